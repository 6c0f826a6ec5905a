package io.kelvin.ingest.cf;

import static io.kelvin.ingest.cf.TimeRule.MILLIS_PER_DAY;

import io.kelvin.core.KelvinException;
import io.kelvin.ingest.layout.TimeExpression;
import io.kelvin.ingest.layout.TimeExpression.Role;
import io.kelvin.ingest.layout.TimeExpression.Rollover;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.FileTime;
import io.kelvin.ingest.source.SourceVariable;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a complete {@link TimeExpression} into the rule that computes the readings' times.
 *
 * @param space the space of the positions
 * @param calendar replaces the calendar julian
 */
record TimeRules(CfFile file, ReadingSpace space, @Nullable String calendar) {
  /** A start attribute may be rounded, or omit the first scans. */
  private static final double START_TOLERANCE_MILLIS = 30 * 60_000;

  TimeRule createRule(TimeExpression expression) {
    if (expression.hasRole(Role.TIME)) {
      TimeRule time = createAbsolute(expression.getOperand(Role.TIME));
      return expression.hasRole(Role.REFERENCE)
          ? time.withFurtherInput(resolve(expression.getOperand(Role.REFERENCE)))
          : time;
    } else if (expression.hasRole(Role.OFFSET)) {
      return createSum(expression.getOperand(Role.REFERENCE), expression.getOperand(Role.OFFSET));
    }
    return createDateAndClock(expression);
  }

  /** Returns nothing if {@code expression} cannot be read. */
  Optional<TimeRule> findRule(TimeExpression expression) {
    try {
      return Optional.of(createRule(expression));
    } catch (KelvinException _) {
      return Optional.empty();
    }
  }

  /** Returns the rule for one operand that states whole times. */
  TimeRule createAbsolute(String operand) {
    Optional<FileTime> instant = findInstant(operand);
    if (instant.isPresent()) {
      return TimeRule.ofConstant(instant.get());
    }
    SourceVariable time = resolve(operand);
    TimeUnits units = parseUnits(time, operand);
    return TimeRule.create(
        "%s (%s)".formatted(time, TextTimes.isText(time) ? "ISO 8601 text" : units.description()),
        List.of(time),
        values -> units.toUnixMillis(values[0], 0));
  }

  private Optional<FileTime> findInstant(String operand) {
    return switch (operand) {
      case TimeExpression.START -> Optional.of(getStart());
      case TimeExpression.NOMINAL_START -> Optional.of(getStart().toNominalStart());
      default -> FileTime.parseFlag(operand);
    };
  }

  private FileTime getStart() {
    return file.findStart()
        .orElseThrow(
            () ->
                Failures.createInvalid(
                    "the time needs the file's start, which no attribute states; give --time"));
  }

  private static TimeUnits parseUnits(SourceVariable time, String operand) {
    String units = TimeExpression.findUnits(operand);
    if (units != null && TextTimes.isText(time)) {
      throw Failures.createInvalid(
          "time variable %s is text, which has no units; give --time %1$s".formatted(time));
    }
    return units == null ? TimeUnits.parse(time) : TimeUnits.parseOverride(time, units);
  }

  private TimeRule createSum(String reference, String offsetOperand) {
    SourceVariable offset = resolve(offsetOperand);
    if (TimeExpression.findUnits(offsetOperand) == null && TimeUnits.isAbsolute(offset)) {
      return createAbsolute(offsetOperand);
    }
    double millisPerUnit = getMillisPerUnit(offset, offsetOperand);
    TimeRule base = createAbsolute(reference);
    String description = "%s + %s (%s)".formatted(base.description(), offset, offset.getUnits());
    if (base.inputs().isEmpty()) {
      double baseMillis = base.createFormula().applyAsDouble(new double[0]);
      return TimeRule.create(
          description,
          List.of(offset),
          values -> baseMillis + Math.rint(values[0] * millisPerUnit));
    }
    TimeUnits units = parseUnits(base.inputs().getFirst(), reference);
    return TimeRule.create(
        description,
        List.of(base.inputs().getFirst(), offset),
        values -> units.toUnixMillis(values[0], values[1] * millisPerUnit));
  }

  static double getMillisPerUnit(SourceVariable duration, String operand) {
    String units =
        Objects.requireNonNullElse(TimeExpression.findUnits(operand), duration.getUnits());
    return TimeVariables.findMillisPerUnit(units)
        .orElseThrow(
            () ->
                Failures.createInvalid(
                    "%s has the units '%s'; expected a duration, which --time can state as in %1$s=seconds"
                        .formatted(duration, units)));
  }

  private TimeRule createDateAndClock(TimeExpression expression) {
    TimeRule date = createDate(expression);
    TimeRule clock = createClock(expression);
    int dateCount = date.inputs().size();
    List<SourceVariable> inputs =
        Stream.concat(date.inputs().stream(), clock.inputs().stream()).toList();
    Rollover mode = Objects.requireNonNullElse(expression.findRollover(), Rollover.NONE);
    double earliestMillis =
        mode == Rollover.AFTER_START
            ? getStart().instant().toEpochMilli() - START_TOLERANCE_MILLIS
            : 0;
    boolean isImage =
        clock.inputs().stream()
            .anyMatch(
                input -> Arrays.stream(input.getShape()).filter(length -> length > 1).count() > 1);
    return new TimeRule(
        clock.inputs().isEmpty()
            ? date.description()
            : "%s + %s%s"
                .formatted(
                    date.description(),
                    clock.description(),
                    mode == Rollover.NONE ? "" : ", rollover " + mode.getKey()),
        inputs,
        () -> {
          ToDoubleFunction<double[]> dateFormula = date.formulaFactory().get();
          ToDoubleFunction<double[]> clockFormula = clock.formulaFactory().get();
          DecreaseCounter decreases = new DecreaseCounter(isImage);
          return values -> {
            double dateMillis = dateFormula.applyAsDouble(values);
            if (Double.isNaN(dateMillis) || clock.inputs().isEmpty()) {
              return Math.rint(dateMillis);
            }
            double midnight = Math.floor(dateMillis / MILLIS_PER_DAY) * MILLIS_PER_DAY;
            double clockMillis =
                Math.rint(
                    clockFormula.applyAsDouble(
                        Arrays.copyOfRange(values, dateCount, values.length)));
            double millis = midnight + clockMillis;
            return millis
                + MILLIS_PER_DAY
                    * switch (mode) {
                      case NONE -> 0;
                      case ON_DECREASE -> decreases.countDays(midnight, clockMillis);
                      case AFTER_START ->
                          millis < earliestMillis && millis + MILLIS_PER_DAY >= earliestMillis
                              ? 1
                              : 0;
                    };
          };
        });
  }

  /** Counts the midnights that a sequence of times of day has passed since its date changed. */
  private static final class DecreaseCounter {
    /** In an image, each row may pass the same midnight, so an increase reverts a decrease. */
    private final boolean isImage;

    private double previousMidnight = Double.NaN;
    private double previousClockMillis;
    private int dayCount;

    DecreaseCounter(boolean isImage) {
      this.isImage = isImage;
    }

    int countDays(double midnight, double clockMillis) {
      if (Double.isNaN(clockMillis)) {
        return 0;
      } else if (midnight != previousMidnight) {
        dayCount = 0;
      } else if (clockMillis < previousClockMillis - MILLIS_PER_DAY / 2) {
        dayCount++;
      } else if (isImage
          && dayCount > 0
          && clockMillis > previousClockMillis + MILLIS_PER_DAY / 2) {
        dayCount--;
      }
      previousMidnight = midnight;
      previousClockMillis = clockMillis;
      return dayCount;
    }
  }

  private TimeRule createDate(TimeExpression expression) {
    if (!expression.hasRole(Role.DATE)) {
      return CalendarFields.createDateRule(
          resolveFields(expression, EnumSet.range(Role.YEAR, Role.DAY_OF_YEAR)));
    }
    String operand = expression.getOperand(Role.DATE);
    if (findInstant(operand).isEmpty() && TimeExpression.findUnits(operand) == null) {
      SourceVariable date = resolve(operand);
      if (!TimeUnits.isAbsolute(date)) {
        return CalendarFields.createDigitsRule(date);
      }
    }
    return createAbsolute(operand);
  }

  /** Returns the rule for the milliseconds since midnight; it has no inputs if there are none. */
  TimeRule createClock(TimeExpression expression) {
    if (!expression.hasRole(Role.TIME_OF_DAY)) {
      return CalendarFields.createClockRule(resolveFields(expression, TimeExpression.CLOCK_ROLES));
    }
    String operand = expression.getOperand(Role.TIME_OF_DAY);
    SourceVariable clock = resolve(operand);
    if (TextTimes.isText(clock)) {
      return TimeRule.ofValues(TextTimes.convertToClock(clock));
    }
    double millisPerUnit = getMillisPerUnit(clock, operand);
    return TimeRule.create(
        "%s (%s)".formatted(clock, clock.getUnits()),
        List.of(clock),
        values -> values[0] * millisPerUnit);
  }

  private Map<Role, SourceVariable> resolveFields(TimeExpression expression, Set<Role> roles) {
    Map<Role, SourceVariable> fields = new EnumMap<>(Role.class);
    for (Role role : roles) {
      if (expression.hasRole(role)) {
        SourceVariable field = resolve(expression.getOperand(role));
        fields.put(role, TextMonths.convertToNumbers(field));
      }
    }
    return fields;
  }

  /** Returns the variable of {@code operand}, or throws if it does not fit the positions. */
  SourceVariable resolve(String operand) {
    String path = TimeExpression.getPath(operand);
    if (path.matches("\\d.*")
        && file.listVariablesWithText().stream()
            .noneMatch(variable -> variable.path().endsWith(path))) {
      throw Failures.createInvalid(
          "--time " + operand + " is neither an ISO 8601 instant nor a variable of the file");
    }
    SourceVariable time = repeatPerScanLine(file.resolveTime(path, space.geolocation().lat()));
    if (!isFitting(time)) {
      throw Failures.createInvalid(
          "--time %s has the dimensions %s, but the coordinates have %s"
              .formatted(time, time.dimensions(), space.dimensions()));
    }
    // A text states its dates, and their zone.
    Attributes attributes =
        TextTimes.isText(time)
            ? time.attributes()
            : TimeDeclarations.inheritFromFile(
                time.attributes(), file.getCatalog().getFileAttributes());
    return JulianTimes.applyCalendar(
        new SourceVariable(time.path(), time.type(), time.dimensions(), attributes, time.storage()),
        calendar);
  }

  /** VIIRS and MODIS record several lines in one scan. Any other {@code time} is returned as is. */
  SourceVariable repeatPerScanLine(SourceVariable time) {
    if (time.dimensions().size() != 1
        || space.dimensions().size() != 2
        || space.isGrid()
        || TextTimes.isText(time)) {
      return time;
    }
    Dimension scans = time.dimensions().getFirst();
    Dimension lines = space.dimensions().getFirst();
    boolean hasWholeScans =
        scans.name().toLowerCase(Locale.ROOT).contains("scan")
            && scans.length() > 0
            && lines.length() % scans.length() == 0;
    return hasWholeScans && !isFitting(time)
        ? IndexMapping.ofRepetition(scans, lines).apply(time)
        : time;
  }

  /** A time may have dimensions that the positions lack, if a variable has them with theirs. */
  boolean isFitting(SourceVariable time) {
    return space.bind(time).getExtraDimensions().isEmpty()
        || file.getCatalog().getAll().stream()
            .anyMatch(
                variable ->
                    !variable.equals(time)
                        && !(space.dimensions().isEmpty() && file.getCatalog().isBounds(variable))
                        && spans(variable, time));
  }

  /** Returns whether {@code variable} has a value for each position at each {@code time}. */
  boolean spans(SourceVariable variable, SourceVariable time) {
    Geolocation pair = space.geolocation();
    return space.extendByTime(time).bind(variable).hasAllAxes()
        && (!space.dimensions().isEmpty() || pair.isScalar() || pair.sharesDimension(variable));
  }
}
