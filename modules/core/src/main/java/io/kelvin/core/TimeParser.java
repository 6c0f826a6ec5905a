package io.kelvin.core;

import static io.kelvin.core.QueryFields.createError;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the {@code time} and {@code time_step} of a query into the edges of its time steps. */
final class TimeParser {
  private static final Pattern INSTANT =
      Pattern.compile(
          "(\\d{4})(?:(\\d\\d)(\\d\\d)|[-/](\\d\\d?)(?:[-/](\\d\\d?))?)?"
              + "(?:(?:[Tt]| +)(\\d\\d?)(?::?(\\d\\d)(?::?(\\d\\d)(?:[.,](\\d+))?)?)?"
              + " *(?:[Zz]|UTC|GMT|([+-])(\\d\\d?)(?::?(\\d\\d))?)?)?");
  private static final Pattern DURATION = Pattern.compile("P(T?)([1-9]\\d{0,11})([A-Z])");

  private TimeParser() {}

  /** Returns the start of every step and the end of the last, in Unix milliseconds. */
  static long[] parseStepEdges(@Nullable Object range, @Nullable Object step) {
    return parseStepEdges(range, step, /* refusesZoneDependence= */ false);
  }

  /** Refuses steps of months or years whose edges in UTC differ from those in the start's zone. */
  static void checkZoneIndependence(@Nullable Object range, @Nullable Object step) {
    if (step instanceof String text && text.matches("P\\d+[MY]")) {
      parseStepEdges(range, step, /* refusesZoneDependence= */ true);
    }
  }

  private static long[] parseStepEdges(
      @Nullable Object range, @Nullable Object step, boolean refusesZoneDependence) {
    if (range == null) {
      if (step != null) {
        throw createError("grid.time_step %s requires time: [start, end]", Json.describe(step));
      }
      return new long[] {Long.MIN_VALUE, Long.MAX_VALUE};
    }
    List<Object> texts = QueryFields.readTuple(range, "time", "start", "end");
    OffsetDateTime start = parseInstant(Json.asString(texts.get(0), "time[0]"), "time[0]");
    OffsetDateTime end = parseInstant(Json.asString(texts.get(1), "time[1]"), "time[1]");
    if (toMillis(start) >= toMillis(end)) {
      throw createError(
          "time must have start < end, because the end is exclusive; got %s", Json.describe(range));
    }
    if (step == null) {
      return new long[] {toMillis(start), toMillis(end)};
    }
    String duration = Json.asString(step, "grid.time_step");
    OffsetDateTime utcStart = start.withOffsetSameInstant(ZoneOffset.UTC);
    long[] edges = computeStepEdges(utcStart, end, duration);
    if (refusesZoneDependence && !Arrays.equals(edges, computeStepEdges(start, end, duration))) {
      throw createError(
          "time[0] %s is on another date in UTC, in which grid.time_step %s is added, so the steps"
              + " would not be those of its zone; start in another month, query each step by"
              + " itself, or write %s for the steps of UTC",
          start, duration, utcStart);
    }
    return edges;
  }

  private static long[] computeStepEdges(OffsetDateTime start, OffsetDateTime end, String step) {
    Matcher matcher = DURATION.matcher(step);
    ChronoUnit unit =
        switch (matcher.matches() ? matcher.group(1) + matcher.group(3) : "") {
          case "Y" -> ChronoUnit.YEARS;
          case "M" -> ChronoUnit.MONTHS;
          case "W" -> ChronoUnit.WEEKS;
          case "D" -> ChronoUnit.DAYS;
          case "TH" -> ChronoUnit.HOURS;
          case "TM" -> ChronoUnit.MINUTES;
          case "TS" -> ChronoUnit.SECONDS;
          default ->
              throw createError(
                  "grid.time_step must be an ISO 8601 duration of one unit and a positive whole"
                      + " number, such as P8D, PT6H or P1M; got %s",
                  Json.describe(step));
        };
    // One unit more than this reaches the end, however the day of the month is clamped.
    long unitCount = unit.between(start, end) + 1;
    long amount = Math.min(Long.parseLong(matcher.group(2)), unitCount + 1);
    String quantity = "the number of steps of grid.time_step " + step;
    if (unitCount / amount > QueryLimits.MAX_STEP_COUNT + 1) {
      long stepCount = Math.ceilDiv(unitCount - 1, amount);
      QueryFields.checkResultLimit(quantity, (double) stepCount, QueryLimits.MAX_STEP_COUNT);
    }
    long[] edges = new long[(int) (unitCount / amount) + 3];
    long endMillis = toMillis(end);
    int stepCount = 0;
    edges[0] = toMillis(start);
    while (edges[stepCount] < endMillis) {
      stepCount++;
      edges[stepCount] = Math.min(toMillis(start.plus(stepCount * amount, unit)), endMillis);
    }
    QueryFields.checkResultLimit(quantity, stepCount, QueryLimits.MAX_STEP_COUNT);
    return Arrays.copyOf(edges, stepCount + 1);
  }

  /** A text without a zone is in UTC. */
  private static OffsetDateTime parseInstant(String text, String field) {
    Matcher matcher = INSTANT.matcher(text.strip());
    boolean hasTimeWithoutDay =
        matcher.matches()
            && matcher.group(6) != null
            && matcher.group(3) == null
            && matcher.group(5) == null;
    if (!matcher.matches() || hasTimeWithoutDay) {
      throw createError(
          "%s must be an ISO 8601 date or time such as \"2026-01-31\" or"
              + " \"2026-01-31T12:00:00Z\", got %s",
          field, Json.describe(text));
    }
    String fraction = matcher.group(9) == null ? "" : matcher.group(9);
    int sign = "-".equals(matcher.group(10)) ? -1 : 1;
    try {
      ZoneOffset offset =
          ZoneOffset.ofHoursMinutes(
              sign * readGroup(matcher, 11, 0), sign * readGroup(matcher, 12, 0));
      return LocalDateTime.of(
              readGroup(matcher, 1, 0),
              readGroup(matcher, 2, readGroup(matcher, 4, 1)),
              readGroup(matcher, 3, readGroup(matcher, 5, 1)),
              readGroup(matcher, 6, 0),
              readGroup(matcher, 7, 0),
              readGroup(matcher, 8, 0),
              Integer.parseInt((fraction + "000000000").substring(0, 9)))
          .atOffset(offset);
    } catch (DateTimeException failure) {
      throw createError(
          "%s is not a valid time: %s (%s)",
          field, Json.describe(text), String.valueOf(failure.getMessage()));
    }
  }

  private static int readGroup(Matcher matcher, int group, int defaultValue) {
    String digits = matcher.group(group);
    return digits == null ? defaultValue : Integer.parseInt(digits);
  }

  /** Rounds as pandas does: to microseconds, to float64 seconds, then half-even to milliseconds. */
  private static long toMillis(OffsetDateTime time) {
    long seconds = time.toEpochSecond();
    int nanos = time.get(ChronoField.NANO_OF_SECOND);
    if (nanos % 1_000_000 == 0) {
      return seconds * 1000 + nanos / 1_000_000;
    }
    long micros = seconds * 1_000_000 + (long) Math.rint(nanos / 1000.0);
    return (long) Math.rint(micros / 1e6 * 1000);
  }
}
