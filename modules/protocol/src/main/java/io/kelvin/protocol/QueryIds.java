package io.kelvin.protocol;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.util.HexFormat;

/** The text form of a query id: 16 hexadecimal digits. */
public final class QueryIds {
  private static final int DIGIT_COUNT = 16;

  private QueryIds() {}

  public static String format(long queryId) {
    return HexFormat.of().toHexDigits(queryId);
  }

  public static long parse(String text) {
    if (text.length() != DIGIT_COUNT || !text.chars().allMatch(HexFormat::isHexDigit)) {
      throw createNotFoundError(text);
    }
    return HexFormat.fromHexDigitsToLong(text);
  }

  public static KelvinException createNotFoundError(String text) {
    return new KelvinException(ErrorCode.NOT_FOUND, "no query has the id " + Json.describe(text));
  }
}
