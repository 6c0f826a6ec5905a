package io.kelvin.format;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;

/** Creates the errors for malformed tiles. */
final class Corruption {
  private Corruption() {}

  static KelvinException createError(String detail) {
    return new KelvinException(ErrorCode.CORRUPT_DATA, "corrupt tile: " + detail);
  }

  /** Returns {@code value}, after checking that it is in the closed range. */
  static int checkRange(String field, int value, int min, int max) {
    if (value < min || value > max) {
      throw createError(field + " is " + value + "; expected " + min + " to " + max);
    }
    return value;
  }
}
