package io.kelvin.cli.ingest;

import io.kelvin.cli.console.Arguments;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Takes a time in UTC from a file's name, by a pattern such as {@code _%Y%m%d_}. */
public final class NameTimePattern {
  private static final Map<String, Integer> DIGIT_COUNTS =
      Map.of("Y", 4, "m", 2, "d", 2, "j", 3, "H", 2, "M", 2, "S", 2);
  private static final Pattern TOKEN = Pattern.compile("(?s)%(.?)|[^%]+");
  private static final Pattern FIELD_SETS = Pattern.compile("Y|Ym|Y(md|j)(H|HM|HMS)?");

  private final String text;
  private final Set<String> fields = new HashSet<>();

  /** The parts between the wildcards. */
  private final List<Segment> segments = new ArrayList<>();

  private record Segment(Pattern pattern, boolean startsWithField) {}

  public NameTimePattern(String text) {
    this.text = text;
    for (String part : text.split("\\*+", -1)) {
      StringBuilder regex = new StringBuilder();
      TOKEN.matcher(part).results().forEach(token -> regex.append(translateToken(token)));
      segments.add(new Segment(Pattern.compile(regex.toString()), regex.indexOf("(?<") == 0));
    }
    List<String> orderedFields =
        List.of("Y", "m", "d", "j", "H", "M", "S").stream().filter(fields::contains).toList();
    if (!FIELD_SETS.matcher(String.join("", orderedFields)).matches()) {
      throw createError("needs %Y, and with each further field the larger ones");
    }
  }

  private String translateToken(MatchResult token) {
    String field = token.group(1);
    if (field == null) {
      return Pattern.quote(token.group());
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
    SequencedSet<Instant> times = new LinkedHashSet<>();
    addTimes(fileName, 0, 0, Map.of(), times);
    if (times.isEmpty()) {
      throw createError("matches no valid time in " + fileName);
    }
    if (times.size() > 1) {
      throw createError(
          "matches %s in %s; add the text beside the right one".formatted(times, fileName));
    }
    return times.getFirst();
  }

  /** Adds the time of every match of the segments from {@code segmentIndex}, overlapping or not. */
  private void addTimes(
      String name,
      int segmentIndex,
      int startIndex,
      Map<String, Integer> values,
      Set<Instant> times) {
    if (segmentIndex == segments.size()) {
      convertValues(values).ifPresent(times::add);
      return;
    }
    Segment segment = segments.get(segmentIndex);
    Matcher match = segment.pattern.matcher(name);
    boolean isFirstMatch = true;
    for (int index = startIndex;
        index <= name.length() && match.find(index);
        index = match.start() + 1) {
      // A field begins within a number only in the nearest match after a wildcard.
      boolean splitsNumber =
          segment.startsWithField
              && match.start() > 0
              && Character.isDigit(name.charAt(match.start() - 1));
      if (!splitsNumber || (isFirstMatch && segmentIndex > 0)) {
        Map<String, Integer> extended = new HashMap<>(values);
        match
            .namedGroups()
            .keySet()
            .forEach(field -> extended.put(field, Integer.valueOf(match.group(field))));
        addTimes(name, segmentIndex + 1, match.end(), extended, times);
      }
      if (match.groupCount() == 0) {
        return; // A later match of plain text leaves the other segments less to match.
      }
      isFirstMatch = false;
    }
  }

  private static Optional<Instant> convertValues(Map<String, Integer> values) {
    try {
      int year = values.getOrDefault("Y", 0);
      LocalDate date =
          values.containsKey("j")
              ? LocalDate.ofYearDay(year, values.get("j"))
              : LocalDate.of(year, values.getOrDefault("m", 1), values.getOrDefault("d", 1));
      return Optional.of(
          date.atTime(
                  values.getOrDefault("H", 0),
                  values.getOrDefault("M", 0),
                  values.getOrDefault("S", 0))
              .toInstant(ZoneOffset.UTC));
    } catch (DateTimeException _) {
      return Optional.empty();
    }
  }

  private RuntimeException createError(String reason) {
    return Arguments.createError("--time-from-name '" + text + "' " + reason);
  }
}
