package io.kelvin.catalog;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;

/** Creates the exceptions that reject a command or a read. */
final class Rejections {
  private Rejections() {}

  @SuppressWarnings("AnnotateFormatMethod")
  static KelvinException create(ErrorCode code, String format, Object... arguments) {
    return new KelvinException(code, format.formatted(arguments));
  }

  /** Rejects a name that is empty, too long, or has a control character. */
  static void checkName(String field, String value, int maxLength) {
    if (value.isEmpty()
        || value.length() > maxLength
        || value.chars().anyMatch(Character::isISOControl)) {
      throw create(
          ErrorCode.INVALID_INPUT,
          "%s must have 1 to %d characters and no control character, got %s",
          field,
          maxLength,
          Json.describe(value));
    }
  }
}
