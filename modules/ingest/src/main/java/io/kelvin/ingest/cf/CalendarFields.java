package io.kelvin.ingest.cf;

import io.kelvin.core.KelvinException;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.SourceVariable;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Time in separate variables for year, day and time of day, as in NASA's ocean colour and GPM. */
final class CalendarFields {
  private static final double MILLIS_PER_DAY = 86_400_000;

  private record ClockField(double millisPerUnit, String... names) {}

  private static final List<ClockField> CLOCK_FIELDS =
      List.of(
          new ClockField(3_600_000, "hour", "hours", "hr", "hourofday", "hour_of_day"),
          new ClockField(60_000, "minute", "minutes", "min"),
          new ClockField(
              1000,
              "second",
              "seconds",
              "sec",
              "secondofday",
              "second_of_day",
              "seconds_of_day",
              "secondsinday"),
          new ClockField(1, "millisecond", "msec", "milliseconds", "millisec", "msec_of_day"));

  /** Out of a field's range, these are undeclared fill values, as negative ones are. */
  private static final Set<Double> FILL_VALUES =
      Set.of(99.0, 127.0, 255.0, 999.0, 9999.0, 32_767.0, 65_535.0, 99_999.0, 2_147_483_647.0);

  private CalendarFields() {}

  /** Returns the rule for the fields in the group of {@code year}, if they make up a time. */
  static Optional<TimeRule> createRule(VariableCatalog catalog, SourceVariable year) {
    Optional<SourceVariable> month = catalog.findSibling(year, "month");
    Optional<SourceVariable> dayOfMonth =
        catalog.findSibling(year, "dayofmonth", "day_of_month", "day");
    boolean hasMonth = month.isPresent() && dayOfMonth.isPresent();
    if (hasMonth) {
      return Optional.of(
          createRule(
              catalog,
              List.of(year, month.get(), dayOfMonth.get()),
              new DayField(catalog, year, dayOfMonth.get()).createNumericMonthFormula()));
    }
    Optional<TimeRule> ordinalRule =
        createOrdinalRule(catalog, year).filter(rule -> rule.inputs().size() > 2);
    // Without an ordinal rule to correct, such fields only replace the file's start attribute.
    return dayOfMonth
        .filter(
            day ->
                ordinalRule.isPresent()
                    ? ordinalRule.get().inputs().contains(day)
                    : day.getElementCount() > 1 && !hasTimeVariable(catalog, year))
        .flatMap(
            day -> {
              DayField field = new DayField(catalog, year, day);
              return field
                  .findMonth()
                  .map(
                      found ->
                          createRule(
                              catalog, List.of(year, found, day), field.createMonthFormula(found)));
            })
        .or(() -> ordinalRule);
  }

  /** Returns the rule for {@code year} and a day of the year, with or without clock fields. */
  static Optional<TimeRule> createOrdinalRule(VariableCatalog catalog, SourceVariable year) {
    return catalog
        .findSibling(year, "dayofyear", "day_of_year", "doy", "day")
        .map(
            day ->
                createRule(
                    catalog,
                    List.of(year, day),
                    new DayField(catalog, year, day).createOrdinalFormula()));
  }

  private static boolean hasTimeVariable(VariableCatalog catalog, SourceVariable year) {
    return catalog.getAll().stream().anyMatch(TimeSourceFactory::hasTimeMetadata)
        || catalog.findSiblingsWithText(year).stream()
            .filter(TextTimes::isText)
            .anyMatch(text -> TimeNames.isLikelyTime(text) || TextTimes.startsWithDate(text));
  }

  /**
   * Returns the rule for {@code dateFields}, from the year to the day, and the clock fields beside
   * them. {@code dateFormula} maps their values to days since 1970, or to NaN.
   */
  private static TimeRule createRule(
      VariableCatalog catalog,
      List<SourceVariable> dateFields,
      ToDoubleFunction<double[]> dateFormula) {
    SourceVariable year = dateFields.getFirst();
    List<SourceVariable> inputs = new ArrayList<>(dateFields);
    int dayIndex = inputs.size() - 1;
    double[] weights = new double[inputs.size() + CLOCK_FIELDS.size()];
    weights[dayIndex] = MILLIS_PER_DAY;
    for (ClockField field : CLOCK_FIELDS) {
      // Without an hour, or beside max, the name min denotes a minimum.
      boolean hasMinimum =
          inputs.size() == dayIndex + 1 || catalog.findSibling(year, "max").isPresent();
      catalog
          .findSibling(year, field.names)
          .filter(variable -> !(hasMinimum && variable.getName().equalsIgnoreCase("min")))
          .ifPresent(
              variable -> {
                weights[inputs.size()] = field.millisPerUnit;
                inputs.add(variable);
              });
    }
    return new TimeRule(
        "calendar fields " + inputs,
        inputs,
        values -> {
          if (values[0] >= 1 && values[0] < 100 && !(values[0] == 99 && values[1] == 99)) {
            throw createFailure(inputs, values);
          }
          double epochDay = dateFormula.applyAsDouble(values);
          return Double.isNaN(epochDay)
              ? Double.NaN
              : epochDay * MILLIS_PER_DAY
                  + Math.rint(computeTimeOfDay(inputs, values, weights, dayIndex));
        });
  }

  /**
   * Returns the rule for the milliseconds since midnight of {@code hour} and the fields below it.
   */
  static TimeRule createClockRule(VariableCatalog catalog, SourceVariable hour) {
    List<SourceVariable> inputs = new ArrayList<>(List.of(hour));
    catalog.findSibling(hour, "minute").ifPresent(inputs::add);
    catalog.findSibling(hour, "second").filter(_ -> inputs.size() == 2).ifPresent(inputs::add);
    return new TimeRule(
        "the group of clock fields " + inputs,
        inputs,
        values ->
            IntStream.range(0, values.length)
                .mapToDouble(index -> values[index] * CLOCK_FIELDS.get(index).millisPerUnit)
                .sum());
  }

  static boolean isClockField(SourceVariable variable) {
    return CLOCK_FIELDS.stream()
        .flatMap(field -> Arrays.stream(field.names))
        .anyMatch(variable.getName()::equalsIgnoreCase);
  }

  /** Returns the unit of the last field of {@code rule}. */
  static double getResolutionMillis(TimeRule rule) {
    return CLOCK_FIELDS.stream()
        .mapToDouble(ClockField::millisPerUnit)
        .filter(millisPerUnit -> hasClockField(rule, millisPerUnit))
        .min()
        .orElse(TimeFinder.isTimeOfDay(rule.inputs().getFirst()) ? 1000 : MILLIS_PER_DAY);
  }

  /**
   * Returns whether {@code rule}, a result of {@link #createRule}, has a field of at most {@code
   * millisPerUnit}.
   */
  static boolean hasClockField(TimeRule rule, double millisPerUnit) {
    return CLOCK_FIELDS.stream()
        .filter(field -> field.millisPerUnit <= millisPerUnit)
        .flatMap(field -> Arrays.stream(field.names))
        .anyMatch(
            name ->
                rule.inputs().stream().anyMatch(input -> input.getName().equalsIgnoreCase(name)));
  }

  /**
   * Returns milliseconds since midnight. A field counts from the previous field, or else from
   * midnight; a fraction must agree with the next field.
   */
  private static double computeTimeOfDay(
      List<SourceVariable> inputs, double[] values, double[] weights, int dayIndex) {
    double wholeMillis = 0;
    double fractionMillis = values[dayIndex] % 1 * MILLIS_PER_DAY;
    for (int index = dayIndex + 1; index < values.length; index++) {
      double millis = values[index] * weights[index];
      double previousUnit = weights[index - 1];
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
  static boolean isFillValue(double value) {
    return !(value > 0) || FILL_VALUES.contains(value);
  }

  /** Returns the days since 1970, or NaN if there is no such date. */
  static double computeEpochDay(double year, double month, double dayOfMonth) {
    return computeEpochDay(
        () -> LocalDate.of((int) year, (int) month, (int) dayOfMonth),
        year >= 1 && month >= 1 && dayOfMonth >= 1);
  }

  static double computeEpochDay(double year, double dayOfYear) {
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
