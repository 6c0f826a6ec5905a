package io.kelvin.ingest.cf;

import io.kelvin.ingest.source.SourceVariable;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Time in separate variables for year, day and time of day, as in NASA's ocean colour and GPM. */
final class CalendarFields {
  private static final double MILLIS_PER_DAY = 86_400_000;

  private record ClockField(double millisPerUnit, String... names) {}

  /** Alternative ways to give the time of day; the first field of each is required. */
  private static final List<List<ClockField>> CLOCKS =
      List.of(
          List.of(
              new ClockField(3_600_000, "hour"),
              new ClockField(60_000, "minute"),
              new ClockField(1000, "second"),
              new ClockField(1, "millisecond", "msec")),
          List.of(new ClockField(1, "msec", "millisecond", "milliseconds", "msec_of_day")),
          List.of(new ClockField(1000, "secondofday", "second_of_day", "seconds_of_day")));

  private CalendarFields() {}

  /** Returns the rule for the fields in the group of {@code year}, if they make up a time. */
  static Optional<TimeRule> createRule(VariableCatalog catalog, SourceVariable year) {
    Optional<SourceVariable> month = catalog.findSibling(year, "month");
    Optional<SourceVariable> dayOfMonth =
        catalog.findSibling(year, "dayofmonth", "day_of_month", "day");
    boolean hasMonth = month.isPresent() && dayOfMonth.isPresent();
    Optional<SourceVariable> day =
        hasMonth ? dayOfMonth : catalog.findSibling(year, "dayofyear", "day_of_year", "doy", "day");
    Optional<List<ClockField>> clock =
        CLOCKS.stream()
            .filter(fields -> catalog.findSibling(year, fields.getFirst().names).isPresent())
            .findFirst();
    if (day.isEmpty() || (clock.isEmpty() && !hasMonth)) {
      return Optional.empty();
    }
    List<SourceVariable> inputs = new ArrayList<>(List.of(year, day.get()));
    if (hasMonth) {
      inputs.add(1, month.get());
    }
    int dateFieldCount = inputs.size();
    double[] weights = new double[dateFieldCount + CLOCKS.getFirst().size()];
    for (ClockField field : clock.orElse(List.of())) {
      catalog
          .findSibling(year, field.names)
          .ifPresent(
              variable -> {
                weights[inputs.size()] = field.millisPerUnit;
                inputs.add(variable);
              });
    }
    return Optional.of(
        new TimeRule(
            "calendar fields " + inputs,
            inputs,
            values -> {
              double timeOfDay = 0;
              for (int index = dateFieldCount; index < values.length; index++) {
                timeOfDay += values[index] >= 0 ? values[index] * weights[index] : Double.NaN;
              }
              return computeEpochDay(values, hasMonth) * MILLIS_PER_DAY + Math.rint(timeOfDay);
            }));
  }

  private static double computeEpochDay(double[] values, boolean hasMonth) {
    int year = (int) values[0];
    if (year < 1 || !(values[1] >= 1) || (hasMonth && !(values[2] >= 1))) {
      return Double.NaN;
    }
    try {
      return (double)
          (hasMonth
                  ? LocalDate.of(year, (int) values[1], (int) values[2])
                  : LocalDate.ofYearDay(year, (int) values[1]))
              .toEpochDay();
    } catch (DateTimeException _) {
      return Double.NaN;
    }
  }
}
