package io.kelvin.ingest.cf;

import io.kelvin.core.KelvinException;
import io.kelvin.ingest.layout.Candidate;
import io.kelvin.ingest.layout.Layout;
import io.kelvin.ingest.layout.LayoutRequest;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.SourceVariable;
import java.time.Duration;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The calendar {@code julian}, which most products declare for Gregorian dates. A profile or the
 * user states which of the two it means (journal/declared-geometry.md).
 */
public final class JulianTimes {
  private static final String JULIAN = "julian";
  private static final String STANDARD = "standard";

  private JulianTimes() {}

  /** Returns {@code attributes} with a layout's {@code calendar} in place of {@code julian}. */
  public static Attributes applyCalendar(Attributes attributes, @Nullable String calendar) {
    if (calendar == null || !isJulian(attributes)) {
      return attributes;
    }
    return TimeDeclarations.replaceCalendar(attributes, calendar);
  }

  static SourceVariable applyCalendar(SourceVariable time, @Nullable String calendar) {
    return calendar == null || !isJulian(time.attributes())
        ? time
        : new SourceVariable(
            time.path(),
            time.type(),
            time.dimensions(),
            applyCalendar(time.attributes(), calendar),
            time.storage());
  }

  /** Throws if the two meanings of {@code julian} give {@code time} different epochs. */
  static void checkVariable(SourceVariable time, LayoutRequest request) {
    if (isJulian(time.attributes()) && TimeUnits.isAbsolute(time)) {
      checkCalendar(
          "time variable " + time,
          calendar -> TimeUnits.parse(applyCalendar(time, calendar)).epoch().toEpochMilli(),
          request);
    }
  }

  /**
   * Throws if the two meanings of {@code julian} give different times.
   *
   * @param computeMillis returns a time of {@code subject} under a layout's calendar
   */
  public static void checkCalendar(
      String subject, ToLongFunction<String> computeMillis, LayoutRequest request) {
    long julianMillis = computeMillis.applyAsLong(JULIAN);
    long standardMillis;
    try {
      standardMillis = computeMillis.applyAsLong(STANDARD);
    } catch (KelvinException noSuchDate) {
      // An epoch such as 1900-02-29 is Julian.
      return;
    }
    if (julianMillis != standardMillis) {
      throw request.createRefusal(
          subject + " has the calendar julian, which many products declare for Gregorian dates",
          List.of(
              new Candidate(
                  Layout.EMPTY.withCalendar(STANDARD), "its dates are Gregorian, as written"),
              new Candidate(
                  Layout.EMPTY.withCalendar(JULIAN),
                  "its dates are Julian, which moves each time by %+d days"
                      .formatted(Duration.ofMillis(julianMillis - standardMillis).toDays()))));
    }
  }

  private static boolean isJulian(Attributes attributes) {
    return TimeDeclarations.getCalendar(attributes).equals(JULIAN);
  }
}
