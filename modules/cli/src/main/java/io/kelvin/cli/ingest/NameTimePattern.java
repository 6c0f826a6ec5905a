package io.kelvin.cli.ingest;

import io.kelvin.cli.console.Arguments;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Takes a time in UTC from a file's name, by a pattern such as {@code _%Y%m%d_}. */
public final class NameTimePattern {
  private static final Map<String, Integer> DIGIT_COUNTS =
      Map.of("Y", 4, "m", 2, "d", 2, "j", 3, "H", 2, "M", 2, "S", 2);
  private static final Pattern TOKEN = Pattern.compile("(?s)%(.?)|(\\*+)|[^%*]+");
  private static final Pattern FIELD_SETS = Pattern.compile("Y|Ym|Y(md|j)(H|HM|HMS)?");

  private final String text;
  private final Set<String> fields = new HashSet<>();
  private final Pattern pattern;

  public NameTimePattern(String text) {
    this.text = text;
    // A leading field must not begin within a number.
    StringBuilder regex = new StringBuilder(text.startsWith("%") ? "(?<!\\d)" : "");
    TOKEN.matcher(text).results().forEach(token -> regex.append(translateToken(token)));
    List<String> orderedFields =
        List.of("Y", "m", "d", "j", "H", "M", "S").stream().filter(fields::contains).toList();
    if (!FIELD_SETS.matcher(String.join("", orderedFields)).matches()) {
      throw createError("needs %Y, and with each further field the larger ones");
    }
    pattern = Pattern.compile(regex.toString());
  }

  private String translateToken(MatchResult token) {
    String field = token.group(1);
    if (field == null) {
      return token.group(2) == null ? Pattern.quote(token.group()) : ".*?";
    }
    if (field.equals("%")) {
      return "%";
    }
    if (!DIGIT_COUNTS.containsKey(field) || !fields.add(field)) {
      throw createError("has %" + field + "; use each of %Y %m %d %j %H %M %S at most once");
    }
    return "(?<%s>\\d{%d})".formatted(field, DIGIT_COUNTS.get(field));
  }

  /** Fails unless {@code fileName} has exactly one time. */
  Instant findTime(String fileName) {
    List<Instant> times =
        pattern
            .matcher(fileName)
            .results()
            .flatMap(match -> convertMatch(match).stream())
            .distinct()
            .toList();
    if (times.isEmpty()) {
      throw createError("matches no valid time in " + fileName);
    }
    if (times.size() > 1) {
      throw createError(
          "matches %s in %s; add the text beside the right one".formatted(times, fileName));
    }
    return times.getFirst();
  }

  private Optional<Instant> convertMatch(MatchResult match) {
    try {
      int year = getField(match, "Y", 0);
      LocalDate date =
          fields.contains("j")
              ? LocalDate.ofYearDay(year, getField(match, "j", 1))
              : LocalDate.of(year, getField(match, "m", 1), getField(match, "d", 1));
      return Optional.of(
          date.atTime(getField(match, "H", 0), getField(match, "M", 0), getField(match, "S", 0))
              .toInstant(ZoneOffset.UTC));
    } catch (DateTimeException _) {
      return Optional.empty();
    }
  }

  private int getField(MatchResult match, String field, int defaultValue) {
    return fields.contains(field) ? Integer.parseInt(match.group(field)) : defaultValue;
  }

  private RuntimeException createError(String reason) {
    return Arguments.createError("--time-from-name '" + text + "' " + reason);
  }
}
