package io.kelvin.ingest.layout;

import java.util.Arrays;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A variable's path or its last segments, in which {@code *} matches any text. */
final class PathPattern {
  private PathPattern() {}

  static boolean matches(String pattern, String path) {
    return compile(pattern).test(path);
  }

  static Predicate<String> compile(String pattern) {
    if (!pattern.contains("*")) {
      String suffix = "/" + pattern;
      return path -> path.equals(pattern) || path.endsWith(suffix);
    }
    return Pattern.compile(
            Arrays.stream(pattern.split("\\*", -1))
                .map(Pattern::quote)
                .collect(Collectors.joining(".*", pattern.startsWith("*") ? "^" : "(?:^|/)", "$")))
        .asPredicate();
  }
}
