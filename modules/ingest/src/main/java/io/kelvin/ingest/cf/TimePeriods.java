package io.kelvin.ingest.cf;

import io.kelvin.ingest.layout.TimeExpression;
import io.kelvin.ingest.layout.TimeExpression.Role;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.FileTime;
import io.kelvin.ingest.source.SourceVariable;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks which instant stands for the readings of a period that the file declares. */
record TimePeriods(CfFile file, ReadingSpace space) {
  /** NASA's ocean colour composites declare so that they cover whole calendar days. */
  private static final Pattern CALENDAR_PERIOD =
      Pattern.compile("(?i)(\\d+-)?(day|month|year|season)s?");

  /** Returns the time that applies, or each interpretation of the declared {@code time}. */
  Choice<TimeExpression> checkDeclared(TimeExpression time) {
    if (!time.hasRole(Role.TIME)) {
      return Choice.of(time);
    }
    return time.hasStart() ? checkCoverage(time) : checkForecastInterval(time);
  }

  private Choice<TimeExpression> checkCoverage(TimeExpression startExpression) {
    FileTime start = file.findStart().orElseThrow();
    Attributes attributes = file.findStartAttributes();
    Optional<String> zone = TimeDeclarations.findOtherZone(attributes);
    if (zone.isPresent() && start.lacksZone(attributes)) {
      return new Choice<>(
          List.of(startExpression),
          "the time is ambiguous: the start %s states no zone, and the file has the time zone '%.80s'; if the start is in that zone, give --time with its instant"
              .formatted(start, zone.get()));
    } else if (!start.precedesPeriod(attributes)) {
      return Choice.of(startExpression);
    }
    TimeExpression nominal = TimeExpression.parse(TimeExpression.NOMINAL_START);
    return CALENDAR_PERIOD.matcher(attributes.getText("temporal_range")).matches()
        ? Choice.of(nominal)
        : new Choice<>(
            List.of(nominal, startExpression),
            "the time is ambiguous: the start is %s, but most of the coverage is on later dates (%s)"
                .formatted(start, start.describeDifferentEnd(attributes).orElse("")));
  }

  /**
   * An interval from a forecast's reference time is either a total since that time, which keeps its
   * valid time, or the first of consecutive intervals, which get their midpoints.
   */
  private Choice<TimeExpression> checkForecastInterval(TimeExpression expression) {
    String operand = expression.getOperand(Role.TIME);
    TimeRules rules = new TimeRules(file, space, null);
    SourceVariable time = rules.resolve(operand);
    if (!time.attributes().contains("bounds")) {
      return Choice.of(expression);
    }
    SourceVariable starts =
        TimeBounds.findMovedStarts(time, file.getCatalog(), file::decode).orElse(null);
    if (starts == null) {
      return Choice.of(expression);
    }
    TimeUnits units = TimeUnits.parse(time);
    TimeRule startRule =
        TimeRule.create(starts.path(), List.of(starts), values -> units.toUnixMillis(values[0], 0));
    for (SourceVariable variable : file.getCatalog().getAll()) {
      TimeRule reference = findReferenceRule(variable, time, units, rules);
      if (reference != null
          && new ReadingValues(file::decode)
              .pair(space, startRule, reference)
              .allMatch((start, referenceMillis) -> Math.abs(start - referenceMillis) < 1000)) {
        String referenceOperand =
            TimeVariables.isForecastReference(variable)
                ? TimeExpression.formatOperand(variable.path())
                : operand;
        return new Choice<>(
            List.of(
                new TimeExpression(Map.of(Role.REFERENCE, referenceOperand, Role.OFFSET, operand)),
                expression),
            "the time is ambiguous: the bounds of %s start at the forecast's reference time (%s), so the values are either totals since that time, which keep their valid time, or those of consecutive intervals, which get their midpoints"
                .formatted(time, variable));
      }
    }
    return Choice.of(expression);
  }

  /** Returns null unless {@code variable} gives the reference time of the forecast {@code time}. */
  private static @Nullable TimeRule findReferenceRule(
      SourceVariable variable, SourceVariable time, TimeUnits units, TimeRules rules) {
    if (variable.equals(time)) {
      return null;
    } else if (TimeVariables.isForecastReference(variable)) {
      return rules
          .findRule(TimeExpression.parse(TimeExpression.formatOperand(variable.path())))
          .orElse(null);
    }
    OptionalDouble millisPerUnit = TimeUnits.parseDuration(variable.getUnits());
    return variable.attributes().getText("standard_name").equals("forecast_period")
            && millisPerUnit.isPresent()
            && rules.isFitting(variable)
        ? TimeRule.create(
            variable.path(),
            List.of(time, variable),
            values -> units.toUnixMillis(values[0], -values[1] * millisPerUnit.getAsDouble()))
        : null;
  }
}
