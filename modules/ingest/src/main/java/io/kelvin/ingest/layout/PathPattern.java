package io.kelvin.ingest.layout;

import java.util.Arrays;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A variable's path or its last segments, in which {@code *} matches any text. */
final class PathPattern {
  private PathPattern() {}

  static boolean matches(String pattern, String path) {
    if (!pattern.contains("*")) {
      return path.equals(pattern) || path.endsWith("/" + pattern);
    }
    return path.matches(
        Arrays.stream(pattern.split("\\*", -1))
            .map(Pattern::quote)
            .collect(Collectors.joining(".*", "(.*/)?", "")));
  }
}
