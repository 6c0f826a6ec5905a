package io.kelvin.core;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks and errors that the parsers of a query's parts share. */
final class QueryFields {
  private QueryFields() {}

  @SuppressWarnings("AnnotateFormatMethod")
  static KelvinException createError(String format, Object... arguments) {
    return new KelvinException(
        ErrorCode.INVALID_QUERY, String.format(Locale.ROOT, format, arguments));
  }

  /** Refuses a well-formed query whose result is too large. */
  static void checkResultLimit(String quantity, double value, long limit) {
    if (value > limit) {
      throw new KelvinException(
          ErrorCode.REFUSED,
          String.format(Locale.ROOT, "%s is %.0f; the limit is %d", quantity, value, limit));
    }
  }

  static void checkCount(String quantity, int count, int limit) {
    if (count > limit) {
      throw createError("the query has %d %s; the limit is %d", count, quantity, limit);
    }
  }

  static void checkKeys(Map<String, Object> object, String field, List<String> knownKeys) {
    for (String key : object.keySet()) {
      if (!knownKeys.contains(key)) {
        throw createError(
            "%s has the unknown key %s; its keys are %s",
            field, Json.describe(key), String.join(", ", knownKeys));
      }
    }
  }

  /** Reads an array that has one element per entry of {@code elementNames}. */
  static List<Object> readTuple(@Nullable Object value, String field, String... elementNames) {
    if (!(value instanceof List<?> list) || list.size() != elementNames.length) {
      throw createError(
          "%s must be [%s], got %s", field, String.join(", ", elementNames), Json.describe(value));
    }
    return Json.asList(value, field);
  }

  static long readInteger(@Nullable Object value, String field, long min, long max) {
    long integer = Json.asLong(value, field);
    if (integer < min || integer > max) {
      throw createError(
          "%s must be %s, got %d",
          field, integer < min ? "at least " + min : "at most " + max, integer);
    }
    return integer;
  }

  /** Reads a positive integer that sizes the result; one above {@code limit} is refused. */
  static int readSize(@Nullable Object value, String field, int limit) {
    checkResultLimit(field, Json.asDouble(value, field), limit);
    return (int) readInteger(value, field, 1, limit);
  }
}
