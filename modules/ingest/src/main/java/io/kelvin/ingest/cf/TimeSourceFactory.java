package io.kelvin.ingest.cf;

import static io.kelvin.ingest.cf.TimeSource.MILLIS_PER_DAY;

import io.kelvin.core.KelvinException;
import io.kelvin.format.PackedType;
import io.kelvin.ingest.cf.TimeSource.Kind;
import io.kelvin.ingest.cf.TimeSource.Rank;
import io.kelvin.ingest.source.Instants;
import io.kelvin.ingest.source.SourceVariable;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalDouble;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.stream.Stream;

/** Classifies the rules and variables of a file as {@link TimeSource}s. */
record TimeSourceFactory(
    VariableCatalog catalog, ReadingSpace space, Function<SourceVariable, double[]> decoder) {
  private static final double UNIX_EPOCH_MJD = 40_587;
  private static final double UNIX_EPOCH_JULIAN_DATE = 2_440_587.5;

  /** A larger scalar counts from an epoch. */
  private static final double MAX_DURATION_MILLIS = 366 * MILLIS_PER_DAY;

  TimeSource createFromRule(TimeRule rule) {
    if (rule.inputs().isEmpty()) {
      return new TimeSource(rule, Kind.ATTRIBUTE, Rank.FILE_START, 0, space, decoder);
    }
    SourceVariable first = rule.inputs().getFirst();
    if (!TimeUnits.isAbsolute(first)) {
      return createFromFields(rule, Kind.FIELDS);
    }
    boolean isValidTime = TimeNames.isForecastReference(first) && rule.hasOffset();
    Rank rank = isValidTime ? Rank.DECLARED : getRank(first);
    if (TextTimes.isText(first)) {
      double resolutionMillis = Instants.getResolutionMillis(TextTimes.readFirstValue(first));
      return new TimeSource(rule, Kind.TEXT, rank, resolutionMillis, space, decoder);
    }
    return new TimeSource(rule, Kind.NUMBER, rank, getPrecisionMillis(first), space, decoder);
  }

  TimeSource createFromFields(TimeRule rule, Kind kind) {
    double resolutionMillis = CalendarFields.getResolutionMillis(rule);
    return new TimeSource(rule, kind, Rank.OBSERVATION_NAME, resolutionMillis, space, decoder);
  }

  /** Applies {@code ruleFactory} if {@code time} is usable, and else returns an unusable source. */
  TimeSource createFromVariable(
      SourceVariable time, Function<SourceVariable, TimeRule> ruleFactory) {
    if (TextTimes.isText(time)) {
      String text = TextTimes.readFirstValue(time);
      if (text.isEmpty() || Instants.parse(text).isPresent()) {
        return createFromRule(ruleFactory.apply(time));
      }
      boolean isClock = !Double.isNaN(TextTimes.parseClockMillis(text));
      return new TimeSource(
          new TimeRule(time.path(), List.of(time), values -> values[0]),
          isClock ? Kind.CLOCK : Kind.UNPARSED,
          getRank(time),
          0,
          space,
          input ->
              TextTimes.mapValues(
                  input,
                  isClock ? TextTimes::parseClockMillis : value -> value.equals(text) ? 0 : 1));
    }
    try {
      return TimeUnits.isAbsolute(time)
          ? createFromRule(ruleFactory.apply(time))
          : createFromUnusableNumber(time);
    } catch (KelvinException _) {
      return createFromUnusableNumber(time);
    }
  }

  /** Returns whether {@code variable} is a text, or has the name or the units of a time. */
  static boolean hasTimeMetadata(SourceVariable variable) {
    return hasTimeName(variable)
        || TimeNames.isLikelyTime(variable)
        || TimeUnits.isAbsolute(variable);
  }

  /** Returns whether {@code variable}, which fits the readings, may hold their time. */
  boolean isPossibleTime(SourceVariable variable) {
    boolean isScalar = variable.getElementCount() == 1;
    boolean isMarked = !isScalar || TimeNames.isDeclaredTime(variable) || isListed(variable);
    if (TimeNames.isForecastReference(variable)
        || !(isMarked
            || variable.getGroupPath().equals(space.geolocation().lat().getGroupPath()))) {
      return false;
    } else if (hasTimeName(variable)) {
      return isMarked || !isDuration(variable);
    }
    return !isEventTime(variable)
        && !(isScalar && TimeNames.hasWord(variable, "end", "stop"))
        && (!TextTimes.isText(variable) || (isMarked && TextTimes.startsWithDate(variable)));
  }

  /** Beside obs_time_max, obs_time_min is a minimum even if its units are minutes. */
  boolean isEventTime(SourceVariable time) {
    return TimeNames.hasEventName(time)
        || (TimeNames.hasMinuteSuffix(time) && hasMaximumSibling(time));
  }

  boolean hasMaximumSibling(SourceVariable time) {
    return catalog.findSibling(time, time.getName().replaceFirst("(?i)min", "max")).isPresent();
  }

  /** Returns whether {@code time} is listed, or is one step of a dimension of the measurements. */
  boolean isListed(SourceVariable time) {
    return catalog.isListedAsCoordinate(time)
        || (time.getElementCount() == 1
            && time.dimensions().stream().anyMatch(dimension -> !dimension.isAnonymous())
            && catalog.getAll().stream()
                .anyMatch(
                    variable ->
                        variable.dimensions().containsAll(time.dimensions())
                            && space.bind(variable).hasAllAxes()));
  }

  /**
   * Returns whether {@code rule} is a CF time that no other source overrules: the coordinate
   * variable of the measurements, or a declared time that varies and is more than a date per
   * reading.
   */
  boolean isAuthoritative(TimeRule rule) {
    if (rule.inputs().isEmpty()) {
      return false;
    }
    SourceVariable time = rule.inputs().getFirst();
    if (TextTimes.isText(time) || !TimeUnits.isAbsolute(time)) {
      return false;
    } else if (rule.hasOffset()) {
      return true;
    }
    boolean isCoordinate =
        ProjectedGrid.isCoordinateVariable(time)
            && findMeasurements(space)
                .anyMatch(variable -> variable.dimensions().containsAll(time.dimensions()));
    if (TimeNames.isForecastReference(time) || !(isCoordinate || TimeNames.isDeclaredTime(time))) {
      return false;
    } else if (time.getElementCount() == 1) {
      // Only a variable named time gets its offset added; the comparison refuses any other.
      return isCoordinate
          && (TimeNames.isNamedTime(time) || catalog.findAll(TimeNames::isKnownOffset).isEmpty());
    } else if (Arrays.stream(time.getShape()).filter(length -> length > 1).count() > 1) {
      return true;
    }
    TimeSource source = createFromRule(rule);
    return source.isDecodable()
        && !source.isConstant()
        && (isCoordinate || source.getSpace().timeRank() > 0 || !source.isAtMidnight());
  }

  /** Returns whether {@code other} adds a dimension that a measurement along {@code rule} lacks. */
  boolean repeatsMeasurement(TimeRule rule, TimeRule other) {
    ReadingSpace original = rule.extendSpace(space);
    ReadingSpace extended = other.extendSpace(original);
    return findMeasurements(original).anyMatch(variable -> !extended.bind(variable).hasAllAxes());
  }

  /** Returns whether {@code rule} gives no time to a value of a measurement. */
  boolean dropsMeasurement(TimeRule rule) {
    TimeSource times = createFromRule(rule);
    return times
            .evaluate(times.getSpace(), times.findAxes(times.getSpace()))
            .anyMatch(Double::isNaN)
        && findMeasurements(space)
            .filter(
                variable -> !rule.inputs().contains(variable) && !PlacementCheck.isFlag(variable))
            .anyMatch(
                variable -> new TimeComparison(createValidityMask(variable), times).hasGaps());
  }

  /** Returns an unusable source that is missing exactly where {@code variable} is. */
  TimeSource createValidityMask(SourceVariable variable) {
    TimeRule rule = new TimeRule(variable.path(), List.of(variable), values -> values[0]);
    return new TimeSource(rule, Kind.UNPARSED, Rank.UNKNOWN_NAME, 0, space, decoder);
  }

  Stream<SourceVariable> findMeasurements(ReadingSpace target) {
    return catalog.getAll().stream()
        .filter(
            variable ->
                target.bind(variable).hasAllAxes()
                    && !variable.equals(space.geolocation().lat())
                    && !variable.equals(space.geolocation().lon())
                    && !hasTimeMetadata(variable)
                    && !catalog.isBounds(variable));
  }

  private static boolean hasTimeName(SourceVariable time) {
    return TimeNames.isDeclaredTime(time)
        || TimeNames.hasObservationName(time)
        || TimeNames.isKnownOffset(time)
        || TimeFinder.isTimeOfDay(time);
  }

  private Rank getRank(SourceVariable time) {
    if (TimeNames.isForecastReference(time)) {
      return Rank.REFERENCE;
    } else if (TimeNames.isNamedTime(time)
        || TimeNames.isNamedAfter(time, space.geolocation().lat())) {
      return Rank.NAMED_TIME;
    } else if (TimeNames.isDeclaredTime(time)) {
      return Rank.DECLARED;
    } else if (time.getElementCount() == 1 && TimeNames.hasWord(time, "start")) {
      return isListed(time) ? Rank.REFERENCE : Rank.FILE_START;
    } else if (!hasTimeName(time) && (!TimeNames.hasMinuteSuffix(time) || isEventTime(time))) {
      return Rank.UNKNOWN_NAME;
    }
    return isListed(time) ? Rank.LISTED : Rank.OBSERVATION_NAME;
  }

  /** Distinguishes a {@code scalar} such as scan_time = 1.5 s from an offset or an MJD in days. */
  private boolean isDuration(SourceVariable scalar) {
    OptionalDouble millisPerUnit = TimeUnits.parseDuration(scalar.getUnits());
    return millisPerUnit.isPresent()
        && !TimeNames.hasWord(scalar, "offset", "dtime")
        && !(decoder.apply(scalar)[0] * millisPerUnit.getAsDouble() > MAX_DURATION_MILLIS);
  }

  private TimeSource createFromUnusableNumber(SourceVariable time) {
    boolean isClock = TimeFinder.isTimeOfDay(time);
    boolean isMjd = TimeNames.hasWord(time, "mjd");
    DoubleUnaryOperator toMillis;
    if (isMjd || TimeNames.hasWord(time, "julian")) {
      double epoch = isMjd ? UNIX_EPOCH_MJD : UNIX_EPOCH_JULIAN_DATE;
      toMillis = value -> (value - epoch) * MILLIS_PER_DAY;
    } else if (TimeNames.isKnownOffset(time) || TimeNames.hasWord(time, "offset")) {
      // An offset of 0 changes no time.
      toMillis = value -> value == 0 ? Double.NaN : value;
    } else {
      toMillis = value -> value * 1000;
    }
    return new TimeSource(
        new TimeRule(time.path(), List.of(time), values -> toMillis.applyAsDouble(values[0])),
        isClock ? Kind.CLOCK : Kind.UNPARSED,
        getRank(time),
        isMjd ? MILLIS_PER_DAY : 0,
        space,
        decoder);
  }

  private double getPrecisionMillis(SourceVariable time) {
    if (time.type() != PackedType.FLOAT32) {
      return 0;
    }
    TimeUnits units = TimeUnits.parse(time);
    return Arrays.stream(decoder.apply(time))
        .filter(value -> TimeRule.isInRange(units.toUnixMillis(value, 0)))
        .map(value -> Math.ulp((float) value) * units.millisPerUnit())
        .max()
        .orElse(0);
  }
}
