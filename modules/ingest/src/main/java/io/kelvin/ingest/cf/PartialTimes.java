package io.kelvin.ingest.cf;

import static io.kelvin.ingest.cf.TimeSource.MILLIS_PER_DAY;
import static io.kelvin.ingest.cf.TimeSource.MILLIS_PER_HOUR;
import static io.kelvin.ingest.cf.VariableCatalog.getLowerCaseName;

import io.kelvin.core.KelvinException;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.FileTime;
import io.kelvin.ingest.source.Instants;
import io.kelvin.ingest.source.SourceVariable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/**
 * Completes a coarse time with the variables that hold only a part of one: a date, a time of day or
 * an offset. Applies them if the file states their meaning, and otherwise throws.
 *
 * @param catalog the numeric and text variables
 * @param isFitting whether a variable can be a time of the readings
 * @param startFinder returns the file's start, and throws if its attribute is unusable
 */
record PartialTimes(
    TimeSourceFactory sourceFactory,
    VariableCatalog catalog,
    Predicate<SourceVariable> isFitting,
    Supplier<Optional<FileTime>> startFinder) {
  // These match the concatenated lower-case words of a name.
  private static final Pattern DATE_NAME =
      Pattern.compile(
          "(obs|observation|acq|acquisition|sample|measurement|utc)?date(utc)?|yyyymmdd");
  private static final Pattern CLOCK_NAME =
      Pattern.compile(
          "(utc|gmt)?((time|(milli)?sec(ond)?s?|minutes?|hours?)(of(the)?day|(since|after|from)midnight))(utc|gmt)?"
              + "|(utc?|gmt|obs|decimal|fractional)hours?|hours?(utc?|gmt|decimal)");

  // These match a lower-case long_name.
  private static final Pattern CLOCK_DESCRIPTION =
      Pattern.compile(
          "((utc|gmt) )?(time|seconds?|minutes?|hours?) (of (the )?day|(since|after|from) midnight),?( (in )?\\(?(utc|gmt)\\)?)?");
  private static final Pattern OFFSET_DESCRIPTION =
      Pattern.compile(
          "(time )?(difference|offset|deviation) (from|to|relative to) (the )?reference time");

  /** Returns {@code rule}, which replaces or equals {@code preferred}, with the missing parts. */
  TimeRule completeRule(TimeRule rule, TimeRule preferred) {
    if (rule.usesStartAttribute() && rule.usedInputCount() == 1) {
      return findClockRule(rule.inputs().getFirst(), List.of())
          .filter(clockRule -> hasOtherDates(clockRule, rule))
          .orElse(rule);
    }
    TimeRule dated = applyDates(rule);
    // A start attribute replaces dates on its own day, but not their time of day.
    TimeRule dates =
        dated.usedInputCount() > 0
            ? dated
            : preferred.inputs().isEmpty() ? findDateRules().findFirst().orElse(dated) : preferred;
    return applyClock(dated, dates).or(() -> applyOffset(dated)).orElse(dated);
  }

  /** Returns the rule for {@code --time variable} if that is a part of a date. */
  Optional<TimeRule> findDateRule(SourceVariable variable) {
    return findDateRules().filter(rule -> rule.inputs().contains(variable)).findFirst();
  }

  /** Returns the rule for {@code --time clock} beside {@code calendarRules} or other dates. */
  Optional<TimeRule> findClockRule(SourceVariable clock, List<TimeRule> calendarRules) {
    return findClockDates(clock, calendarRules).map(dates -> addClock(dates, clock));
  }

  /** As {@link #findClockRule}, but throws if a single date may not be that of all readings. */
  Optional<TimeRule> findCheckedClockRule(SourceVariable clock, List<TimeRule> calendarRules) {
    return findClockDates(clock, calendarRules).map(dates -> addCheckedClock(dates, clock));
  }

  private Optional<TimeRule> findClockDates(SourceVariable clock, List<TimeRule> calendarRules) {
    return !isClock(clock) || findMillisPerUnit(clock).isEmpty()
        ? Optional.empty()
        : Stream.concat(calendarRules.stream(), findDateRules())
            .filter(dates -> dates.inputs().getFirst().getGroupPath().equals(clock.getGroupPath()))
            .filter(this::lacksHour)
            .findFirst();
  }

  /** Returns whether the dates of {@code clockRule} vary and contradict {@code startDayRule}. */
  boolean hasOtherDates(TimeRule clockRule, TimeRule startDayRule) {
    return clockRule.inputs().stream().skip(1).anyMatch(this::hasSeveralValues)
        && new TimeComparison(
                sourceFactory.createFromRule(startDayRule), sourceFactory.createFromRule(clockRule))
            .hasConflict();
  }

  /** Returns the rule for {@code --time clock} if that passes midnight after a single date. */
  Optional<TimeRule> findRolloverRule(SourceVariable clock, TimeRule date) {
    return isClock(clock)
            && findMillisPerUnit(clock).isPresent()
            && !findRollover(date, clock).equals(MidnightRollover.NONE)
        ? Optional.of(addCheckedClock(date, clock))
        : Optional.empty();
  }

  private MidnightRollover findRollover(TimeRule dates, SourceVariable clock) {
    if (!lacksHour(dates)) {
      return MidnightRollover.NONE;
    }
    TimeSource source = sourceFactory.createFromRule(dates);
    double[] dateMillis =
        source
            .evaluate(source.getSpace(), source.findAxes(source.getSpace()))
            .filter(Double::isFinite)
            .map(PartialTimes::truncateToDay)
            .distinct()
            .limit(2)
            .toArray();
    if (dateMillis.length != 1) {
      return MidnightRollover.NONE;
    }
    double millisPerUnit = findMillisPerUnit(clock).orElseThrow();
    double[] clockMillis = decodeValues(clock).map(value -> value * millisPerUnit).toArray();
    double startMillis = findStartMillis(start -> !start.isGenericAttribute()) - dateMillis[0];
    double genericStartMillis = findStartMillis(FileTime::isGenericAttribute) - dateMillis[0];
    double endMillis = findEndMillis() - dateMillis[0];
    MidnightRollover rollover = MidnightRollover.detectRollover(clockMillis, startMillis);
    // Granules of one day that xarray has joined keep the end of the first.
    boolean spansMidnight = rollover.isConfirmed() || startMillis < 0;
    boolean hasUnknownEnd =
        Double.isNaN(endMillis)
            && (rollover.isConfirmed()
                ? hasEndAttribute()
                : MidnightRollover.mayIncludePreviousEvening(
                    Arrays.stream(clockMillis), startMillis));
    if (hasUnknownEnd
        || (Double.isFinite(genericStartMillis)
            && !MidnightRollover.detectRollover(clockMillis, genericStartMillis)
                .equals(MidnightRollover.NONE))
        || (spansMidnight && rollover.contradictsEnd(clockMillis, endMillis))) {
      return MidnightRollover.AMBIGUOUS;
    }
    // Equal dates per reading are either exact or a broadcast scalar, so they are never advanced.
    boolean isScalarDate =
        dates.getUsedInputs().stream()
            .allMatch(input -> input.getElementCount() == 1 || CalendarFields.isClockField(input));
    return isScalarDate || rollover.equals(MidnightRollover.NONE)
        ? rollover
        : MidnightRollover.AMBIGUOUS;
  }

  private TimeRule addCheckedClock(TimeRule dates, SourceVariable clock) {
    TimeRule rule = addClock(dates, clock);
    if (findRollover(dates, clock).isAmbiguous()) {
      // A flag with units reads one variable, so it would drop separate minutes and seconds.
      String unitsAdvice =
          rule.inputs().size() > dates.inputs().size() + 1
              ? ""
              : "--time '%s=UNIT since DATE' if all readings have one date, or ".formatted(clock);
      throw Failures.createInvalid(
          "the time is ambiguous: %s may pass midnight beside a single date; give %s--time with one instant for all, or write each reading's date to the file"
              .formatted(clock, unitsAdvice));
    }
    return rule;
  }

  /**
   * Returns the end attribute, or NaN. A date without a time of day denotes the end of that day.
   */
  private double findEndMillis() {
    for (String name : List.of("time_coverage_end", "end_time", "stop_time")) {
      String text = catalog.getFileAttributes().getText(name);
      Optional<Double> millis = Instants.parse(text).map(end -> (double) end.toEpochMilli());
      if (millis.isPresent()) {
        boolean isDate = millis.get() % MILLIS_PER_DAY == 0 && !text.matches(".*\\d[T:]\\d.*");
        return millis.get() + (isDate ? MILLIS_PER_DAY - 1 : 0);
      }
    }
    return Double.NaN;
  }

  private boolean hasEndAttribute() {
    return catalog.getFileAttributes().values().keySet().stream()
        .map(VariableCatalog::splitWords)
        .anyMatch(
            words -> words.contains("end") || words.contains("ending") || words.contains("stop"));
  }

  private double findStartMillis(Predicate<FileTime> filter) {
    try {
      return startFinder
          .get()
          .filter(filter)
          .map(start -> (double) start.instant().toEpochMilli())
          .orElse(Double.NaN);
    } catch (KelvinException _) {
      // An unusable attribute is an error only if no variable gives the time.
      return Double.NaN;
    }
  }

  private Stream<TimeRule> findDateRules() {
    return findDateSources()
        .filter(source -> source.isUsable() && source.isDecodable() && source.hasValues())
        .map(TimeSource::getRule);
  }

  private Stream<TimeSource> findDateSources() {
    return catalog.getAll().stream()
        .flatMap(variable -> createDateSource(variable).stream())
        .filter(source -> source.getRule().inputs().stream().allMatch(isFitting));
  }

  private Optional<TimeSource> createDateSource(SourceVariable variable) {
    if (getLowerCaseName(variable).equals("year") && !TextTimes.isText(variable)) {
      return CalendarFields.createRule(sourceFactory.catalog(), variable).isPresent()
          ? Optional.empty()
          : CalendarFields.createOrdinalRule(sourceFactory.catalog(), variable)
              .map(rule -> sourceFactory.createFromFields(rule, TimeSource.Kind.FIELDS));
    } else if (!DATE_NAME.matcher(TimeNames.joinWords(variable.getName())).matches()) {
      return Optional.empty();
    } else if (TextTimes.isText(variable)) {
      return Optional.of(sourceFactory.createFromVariable(variable, TimeFinder::createAbsolute));
    }
    return TimeUnits.isAbsolute(variable)
        ? Optional.empty()
        : Optional.of(
            sourceFactory.createFromRule(
                new TimeRule(
                    variable + " (YYYYMMDD)",
                    List.of(variable),
                    values -> parseCompactDate(values[0]))));
  }

  /** Returns the Unix milliseconds of YYYYMMDD with an optional fraction of the day. */
  private static double parseCompactDate(double value) {
    double epochDay =
        CalendarFields.computeEpochDay(value / 10_000, value / 100 % 100, value % 100);
    if (CalendarFields.isFillValue(value) || value >= 99_999_999) {
      return Double.NaN;
    } else if (value < 10_000_000 || Double.isNaN(epochDay)) {
      throw Failures.createInvalid("the date " + value + " does not have the format YYYYMMDD");
    }
    return Math.rint((epochDay + value % 1) * MILLIS_PER_DAY);
  }

  /** Compares a single time with dates; those of each cell of a grid are a measurement. */
  private TimeRule applyDates(TimeRule rule) {
    boolean isAttribute = rule.inputs().isEmpty();
    if (rule.inputs().stream().anyMatch(input -> input.getElementCount() != 1)) {
      return rule;
    }
    for (TimeSource dates : findDateSources().toList()) {
      List<SourceVariable> inputs = dates.getRule().inputs();
      TimeSource chosen = sourceFactory.createFromRule(rule);
      boolean addsDimension = dates.getSpace().timeRank() > 0;
      boolean isImage = dates.findAxes(sourceFactory.space()).size() > 1;
      boolean isMarked =
          inputs.size() > 1 || !dates.isScalar() || sourceFactory.isListed(inputs.getFirst());
      if (!isMarked
          || inputs.stream().anyMatch(input -> isPerCell(input) || rule.inputs().contains(input))
          || (!isAttribute && (addsDimension || isImage || dates.isScalar()))
          || (inputs.size() == 1 && isStaticBesideStep(inputs.getFirst(), rule))) {
        continue;
      }
      if (!dates.isUsable() || !dates.isDecodable()) {
        if (hasSeveralValues(inputs.getLast(), dates)) {
          throw Failures.createInvalid(
              "the time is ambiguous: %s has dates in an unknown format; give --time with a variable or 'PATH=UNIT since DATE', or --time %s if %s applies"
                  .formatted(dates, chosen.formatFlag(), chosen));
        }
      } else if (new TimeComparison(chosen, dates).hasConflict()) {
        // The start of a granule that crosses midnight is more exact than its two dates.
        if (isAttribute
            && inputs.size() > 1
            && !(addsDimension || isImage || dates.isScalar())
            && (chosen.isAtMidnight() || dates.getSpanMillis() > MILLIS_PER_DAY)
            && !sourceFactory.dropsMeasurement(dates.getRule())) {
          return dates.getRule();
        }
        TimeRule alternative = applyClock(dates.getRule(), dates.getRule()).orElse(dates.getRule());
        throw createAmbiguity(alternative.inputs().getFirst(), "the readings' time", chosen);
      }
    }
    return rule;
  }

  /**
   * Returns whether {@code variable} of stations lacks the dimension that the measurements share
   * with {@code rule}.
   */
  private boolean isStaticBesideStep(SourceVariable variable, TimeRule rule) {
    return rule.usedInputCount() == 1
        && sourceFactory.space().dimensions().size() == 1
        && sourceFactory.isAuthoritative(rule)
        && !variable.dimensions().containsAll(rule.inputs().getFirst().dimensions());
  }

  private boolean hasSeveralValues(SourceVariable variable, TimeSource source) {
    return TextTimes.isText(variable)
        ? !source.isDecodable() || !source.isConstant()
        : hasSeveralValues(variable);
  }

  private boolean hasSeveralValues(SourceVariable variable) {
    return decodeValues(variable).distinct().limit(2).count() > 1;
  }

  /** Returns {@code dates} with their time of day, which {@code rule} lacks. */
  private Optional<TimeRule> applyClock(TimeRule rule, TimeRule dates) {
    List<SourceVariable> clocks = findUnusedVariables(dates, PartialTimes::isClock);
    if (clocks.stream().allMatch(clock -> isPerProjectedCell(clock, dates))) {
      return Optional.empty();
    }
    TimeSource chosen = sourceFactory.createFromRule(rule);
    SourceVariable clock = clocks.getFirst();
    if (sourceFactory.isAuthoritative(rule) && !(chosen.isScalar() && hasSeveralValues(clock))) {
      return Optional.empty();
    }
    if (rule.equals(dates) && repeatsSingleTime(clock, chosen)) {
      return Optional.empty();
    }
    // Calendar fields with a time of day can only lack an hour that has another name.
    boolean lacksHour =
        lacksHour(dates)
            && (!CalendarFields.hasClockField(dates, MILLIS_PER_HOUR)
                || (TimeNames.hasWord(clock, "hour", "hours")
                    && decodeValues(clock).anyMatch(hour -> hour >= 1)));
    if (lacksHour && findMillisPerUnit(clock).isPresent()) {
      double millisPerUnit = findMillisPerUnit(clock).getAsDouble();
      if (clocks.size() == 1
          && (TimeNames.hasWord(clock, "utc", "gmt")
              || getDescription(clock).matches(".*\\b(utc|gmt)\\b.*"))
          && Arrays.stream(sourceFactory.decoder().apply(clock))
              .allMatch(value -> value >= 0 && value * millisPerUnit <= MILLIS_PER_DAY)
          && (rule.equals(dates) || !sourceFactory.dropsMeasurement(addClock(dates, clock)))) {
        return Optional.of(addCheckedClock(dates, clock));
      }
      throw createAmbiguity(clock, "the readings' time of day in UTC", chosen);
    } else if (lacksHour || (chosen.isScalar() && hasSeveralValues(clock))) {
      throw createUnitsAmbiguity(clock, chosen);
    }
    return Optional.empty();
  }

  /**
   * Returns whether {@code clock} is within a minute of one declared time, or is 24:00 for
   * midnight.
   */
  private boolean repeatsSingleTime(SourceVariable clock, TimeSource time) {
    OptionalDouble millisPerUnit = findMillisPerUnit(clock);
    if (millisPerUnit.isEmpty()
        || !time.isScalar()
        || !time.hasMinRank(TimeSource.Rank.DECLARED)
        || time.getKind() != TimeSource.Kind.NUMBER) {
      return false;
    }
    double millis = evaluateFirstTime(time);
    double clockMillis = millis - truncateToDay(millis);
    return decodeValues(clock)
        .map(value -> value * millisPerUnit.getAsDouble())
        .allMatch(
            value ->
                clockMillis == 0
                    ? value == MILLIS_PER_DAY
                    : Math.abs(value - clockMillis) < TimeComparison.MIN_CONFLICT_MILLIS);
  }

  private static double evaluateFirstTime(TimeSource source) {
    return source
        .evaluate(source.getSpace(), source.findAxes(source.getSpace()))
        .findFirst()
        .orElse(Double.NaN);
  }

  private boolean lacksHour(TimeRule dates) {
    TimeSource source = sourceFactory.createFromRule(dates);
    return dates.usedInputCount() > 0
        && source.isDecodable()
        && (source.isAtMidnight()
            || (CalendarFields.hasClockField(dates, 60_000)
                && source
                    .evaluate(source.getSpace(), source.findAxes(source.getSpace()))
                    .noneMatch(millis -> millis - truncateToDay(millis) >= MILLIS_PER_HOUR)));
  }

  private static double truncateToDay(double millis) {
    return Math.floor(millis / MILLIS_PER_DAY) * MILLIS_PER_DAY;
  }

  /** Adds {@code clock}, and beside hour_utc also minute_utc and second_utc, to {@code dates}. */
  private TimeRule addClock(TimeRule dates, SourceVariable clock) {
    List<SourceVariable> inputs = new ArrayList<>(List.of(clock));
    List<Double> weights = new ArrayList<>(List.of(findMillisPerUnit(clock).orElseThrow()));
    for (String unit : List.of("minute", "min", "second", "sec")) {
      sourceFactory
          .catalog()
          .findSibling(clock, getLowerCaseName(clock).replace("hour", unit))
          .filter(
              field ->
                  !isClock(field)
                      && !field.equals(clock)
                      && field.dimensions().equals(clock.dimensions()))
          .ifPresent(
              field -> {
                inputs.add(field);
                weights.add(TimeUnits.parseDuration(unit).orElseThrow());
              });
    }
    String description = "%s + the time of day %s".formatted(dates.description(), inputs);
    inputs.addAll(dates.inputs());
    MidnightRollover rollover = findRollover(dates, clock);
    return new TimeRule(
        description,
        inputs,
        values -> {
          double dateMillis =
              dates
                  .formula()
                  .applyAsDouble(Arrays.copyOfRange(values, weights.size(), values.length));
          double clockMillis = values[0] * weights.getFirst();
          dateMillis += rollover.computeDateOffsetMillis(clockMillis);
          if (clockMillis % MILLIS_PER_HOUR != 0) {
            // Such a value includes the minutes and seconds of any other field.
            return truncateToDay(dateMillis) + Math.rint(clockMillis);
          }
          for (int index = 1; index < weights.size(); index++) {
            clockMillis += values[index] * weights.get(index);
          }
          return dateMillis + Math.rint(clockMillis);
        });
  }

  /** Returns {@code rule} with the offset per reading, if it has none of its own per position. */
  private Optional<TimeRule> applyOffset(TimeRule rule) {
    ReadingSpace space = sourceFactory.space();
    List<SourceVariable> offsets =
        findUnusedVariables(
            rule, variable -> isOffset(variable) && space.bind(variable).hasAnyAxis());
    if (rule.hasOffset()
        || offsets.stream()
            .allMatch(
                offset -> !hasOffsetDescription(offset) && isPerProjectedCell(offset, rule))) {
      return Optional.empty();
    }
    TimeSource chosen = sourceFactory.createFromRule(rule);
    SourceVariable offset = offsets.getFirst();
    if (!chosen.findAxes(space).isEmpty() && !chosen.isConstant()) {
      return Optional.empty();
    } else if (rule.usedInputCount() != 1
        || !TimeUnits.isAbsolute(rule.inputs().getFirst())
        || offset.getUnits().isEmpty()) {
      throw createUnitsAmbiguity(offset, chosen);
    } else if (offsets.size() > 1 || !hasOffsetDescription(offset)) {
      throw createAmbiguity(offset, "an offset from the reference time", chosen);
    }
    TimeRule sum = TimeFinder.createWithOffset(rule.inputs().getFirst(), offset);
    // A reading without an offset keeps the reference time.
    return Optional.of(
        new TimeRule(
            sum.description(),
            sum.inputs(),
            values ->
                sum.formula()
                    .applyAsDouble(
                        Double.isNaN(values[1]) ? new double[] {values[0], 0} : values)));
  }

  private static boolean hasOffsetDescription(SourceVariable variable) {
    return OFFSET_DESCRIPTION.matcher(getDescription(variable)).matches();
  }

  /** Returns the numbers that fit the readings of {@code rule} and have a value other than 0. */
  private List<SourceVariable> findUnusedVariables(
      TimeRule rule, Predicate<SourceVariable> condition) {
    ReadingSpace extended = rule.extendSpace(sourceFactory.space());
    return catalog.findAll(
        variable ->
            condition.test(variable)
                && !TimeUnits.isAbsolute(variable)
                && !rule.inputs().contains(variable)
                && extended.bind(variable).getExtraDimensions().isEmpty()
                && isFitting.test(variable)
                && !isPerCell(variable)
                && decodeValues(variable).anyMatch(value -> value != 0));
  }

  /** A grid's time step applies even if a measurement holds each cell's time of observation. */
  private boolean isPerCell(SourceVariable variable) {
    ReadingSpace space = sourceFactory.space();
    return TimeComparison.isGridSubset(space) && space.bind(variable).hasAnyAxis();
  }

  /**
   * Returns whether {@code variable} is an image on a projected grid with the steps of {@code
   * rule}. Unlike a swath, that has a projection, several steps, or a step at midnight or noon and
   * positions without an observation.
   */
  private boolean isPerProjectedCell(SourceVariable variable, TimeRule rule) {
    ReadingSpace space = sourceFactory.space();
    if (space.dimensions().size() != 2
        || !space.bind(variable).hasAllAxes()
        || rule.getUsedInputs().stream().anyMatch(input -> space.bind(input).hasAnyAxis())) {
      return false;
    }
    return rule.extendSpace(space).timeRank() > 0
        || sourceFactory.catalog().findGridMappings().stream()
            .map(mapping -> mapping.attributes().getText("grid_mapping_name"))
            .anyMatch(name -> !name.isEmpty() && !name.equals("latitude_longitude"))
        || (sourceFactory.createFromRule(rule).isMultipleOf(MILLIS_PER_DAY / 2)
            && new TimeComparison(
                    sourceFactory.createValidityMask(space.geolocation().lat()),
                    sourceFactory.createValidityMask(variable))
                .hasGaps());
  }

  private DoubleStream decodeValues(SourceVariable variable) {
    return Arrays.stream(sourceFactory.decoder().apply(variable))
        .filter(value -> !Double.isNaN(value));
  }

  private static boolean isClock(SourceVariable variable) {
    String description = getDescription(variable);
    return (CLOCK_NAME.matcher(TimeNames.joinWords(variable.getName())).matches()
            || TimeFinder.isTimeOfDay(variable)
            || CLOCK_DESCRIPTION.matcher(description).matches())
        && !description.matches(".*\\b(local|solar)\\b.*")
        && !TimeNames.hasWord(variable, "local", "solar")
        && !TimeNames.hasEventName(variable);
  }

  /** Excludes the age of ancillary data, such as GHRSST's wind_speed_dtime_from_sst. */
  private static boolean isOffset(SourceVariable variable) {
    String description = getDescription(variable);
    return !TimeNames.isKnownOffset(variable)
        && (variable.getUnits().isEmpty()
            || TimeUnits.parseDuration(variable.getUnits()).isPresent())
        && (hasOffsetDescription(variable)
            || (getLowerCaseName(variable).matches("(.*_)?dtime")
                && (description.contains("reference time")
                    || !description.matches(
                        ".*(interval|step|between|duration|difference .*from).*"))));
  }

  private static OptionalDouble findMillisPerUnit(SourceVariable clock) {
    return clock.getUnits().isEmpty() && TimeNames.hasWord(clock, "hour", "hours")
        ? OptionalDouble.of(MILLIS_PER_HOUR)
        : TimeUnits.parseDuration(
            clock
                .getUnits()
                .replaceAll(
                    "(?i)^(decimal|UTC) | ((of|in) (the )?day|(since|after|from) midnight)| \\(?UTC\\)?$",
                    ""));
  }

  private static String getDescription(SourceVariable variable) {
    return variable.attributes().getText("long_name").toLowerCase(Locale.ROOT);
  }

  private KelvinException createUnitsAmbiguity(SourceVariable variable, TimeSource chosen) {
    return TimeComparison.createFailure(
        chosen, sourceFactory.createFromVariable(variable, TimeFinder::createAbsolute));
  }

  private static KelvinException createAmbiguity(
      SourceVariable variable, String meaning, TimeSource chosen) {
    return Failures.createInvalid(
        "the time is ambiguous: %s may hold %s; give --time %1$s to use it, or --time %s to ignore it"
            .formatted(variable, meaning, chosen.formatFlag()));
  }
}
