package io.kelvin.sources;

import io.kelvin.core.Json;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the JSON of STAC and Zarr, in which Python leaves NaN and the infinities unquoted. */
public final class PythonJson {
  private static final Pattern STRING_OR_NON_FINITE =
      Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"|(NaN|-?Infinity)");

  private PythonJson() {}

  /** Those numbers become strings. */
  public static Map<String, Object> parseObject(byte[] bytes) {
    return Json.parseObject(
        STRING_OR_NON_FINITE
            .matcher(Json.decodeText(bytes))
            .replaceAll(
                match ->
                    match.group(1) == null ? Matcher.quoteReplacement(match.group()) : "\"$1\""));
  }
}
