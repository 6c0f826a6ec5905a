package io.kelvin.ingest.cf;

import static io.kelvin.ingest.cf.TimeRule.MILLIS_PER_DAY;

import io.kelvin.core.KelvinException;
import io.kelvin.ingest.layout.TimeExpression.Role;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.SourceVariable;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

/** Dates and times of day in separate variables, as in NASA's ocean colour and GPM. */
final class CalendarFields {
  private static final Map<Role, Double> MILLIS_PER_UNIT =
      Map.of(
          Role.HOUR,
          3_600_000.0,
          Role.MINUTE,
          60_000.0,
          Role.SECOND,
          1000.0,
          Role.MILLISECOND,
          1.0);

  /** Out of a field's range, these are undeclared fill values, as negative ones are. */
  private static final Set<Double> FILL_VALUES =
      Set.of(99.0, 127.0, 255.0, 999.0, 9999.0, 32_767.0, 65_535.0, 99_999.0, 2_147_483_647.0);

  private CalendarFields() {}

  /** Returns the rule for a year with a month and a day, or with a day of the year. */
  static TimeRule createDateRule(Map<Role, SourceVariable> fields) {
    List<SourceVariable> inputs = List.copyOf(fields.values());
    int dayIndex = inputs.size() - 1;
    return TimeRule.create(
        "calendar fields " + inputs,
        inputs,
        values -> {
          double epochDay =
              dayIndex == 1
                  ? computeEpochDay(values[0], values[1])
                  : computeEpochDay(values[0], values[1], values[2]);
          boolean isTwoDigitYear =
              values[0] >= 1 && values[0] < 100 && !(values[0] == 99 && values[1] == 99);
          if (isTwoDigitYear
              || (dayIndex == 2
                  && Double.isNaN(epochDay)
                  && Arrays.stream(values, 0, dayIndex + 1)
                      .noneMatch(CalendarFields::isFillValue))) {
            throw createFailure(inputs, Arrays.copyOf(values, inputs.size()));
          }
          return (epochDay + values[dayIndex] % 1) * MILLIS_PER_DAY;
        });
  }

  /** Returns the rule for dates that are numbers with the digits YYYYMMDD. */
  static TimeRule createDigitsRule(SourceVariable date) {
    return TimeRule.create(
        date + " (YYYYMMDD)",
        List.of(date),
        values -> {
          double digits = values[0];
          double epochDay =
              computeEpochDay(
                  Math.floor(digits / 10_000), Math.floor(digits / 100) % 100, digits % 100);
          if (isFillValue(digits) || digits == 99_999_999) {
            return Double.NaN;
          } else if (Double.isNaN(epochDay) || digits < 1000_00_00 || digits > 9999_12_31) {
            throw createFailure(List.of(date), new double[] {digits});
          }
          return (epochDay + digits % 1) * MILLIS_PER_DAY;
        });
  }

  /** Returns the rule for the milliseconds since midnight. */
  static TimeRule createClockRule(Map<Role, SourceVariable> fields) {
    List<SourceVariable> inputs = List.copyOf(fields.values());
    double[] weights =
        fields.keySet().stream()
            .mapToDouble(role -> Objects.requireNonNull(MILLIS_PER_UNIT.get(role)))
            .toArray();
    return TimeRule.create(
        inputs.toString(), inputs, values -> computeTimeOfDay(inputs, values, weights));
  }

  /**
   * Returns milliseconds since midnight. A field counts from the previous field, or else from
   * midnight; a fraction must agree with the next field.
   */
  private static double computeTimeOfDay(
      List<SourceVariable> inputs, double[] values, double[] weights) {
    double wholeMillis = 0;
    double fractionMillis = 0;
    for (int index = 0; index < values.length; index++) {
      double millis = values[index] * weights[index];
      double previousUnit = index == 0 ? MILLIS_PER_DAY : weights[index - 1];
      // The upper bound includes 24:00 and a leap second.
      boolean isInRange =
          millis <= previousUnit || (previousUnit > 1000 && millis < previousUnit + 1000);
      boolean countsFromMidnight =
          !isInRange && millis >= wholeMillis && millis < wholeMillis + previousUnit;
      if (!(millis >= 0)
          || (!isInRange && !countsFromMidnight && FILL_VALUES.contains(values[index]))) {
        return Double.NaN;
      }
      double start = countsFromMidnight ? 0 : wholeMillis;
      boolean contradictsFraction =
          fractionMillis > 0
              && Math.abs(start + millis - wholeMillis - fractionMillis)
                  > weights[index] + previousUnit / 100;
      if (!(isInRange || countsFromMidnight) || contradictsFraction) {
        throw createFailure(inputs, values);
      }
      if (index == values.length - 1) {
        return start + millis;
      }
      wholeMillis = start + Math.floor(values[index]) * weights[index];
      fractionMillis = values[index] % 1 * weights[index];
    }
    return fractionMillis;
  }

  private static KelvinException createFailure(List<SourceVariable> inputs, double[] values) {
    return Failures.createInvalid(
        "the calendar fields %s have the values %s, which are no date with a four-digit year and time of day; give --fill PATH=NUMBER for a fill value, or --time"
            .formatted(inputs, Arrays.toString(values)));
  }

  /** Returns whether {@code value}, which is outside its field's range, denotes a missing one. */
  private static boolean isFillValue(double value) {
    return !(value > 0) || FILL_VALUES.contains(value);
  }

  /** Returns the days since 1970, or NaN if there is no such date. */
  private static double computeEpochDay(double year, double month, double dayOfMonth) {
    return computeEpochDay(
        () -> LocalDate.of((int) year, (int) month, (int) dayOfMonth),
        year >= 1 && month >= 1 && dayOfMonth >= 1);
  }

  private static double computeEpochDay(double year, double dayOfYear) {
    return computeEpochDay(
        () -> LocalDate.ofYearDay((int) year, (int) dayOfYear), year >= 1 && dayOfYear >= 1);
  }

  private static double computeEpochDay(Supplier<LocalDate> date, boolean hasPositiveFields) {
    try {
      return hasPositiveFields ? (double) date.get().toEpochDay() : Double.NaN;
    } catch (DateTimeException _) {
      return Double.NaN;
    }
  }
}
