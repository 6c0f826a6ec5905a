package io.kelvin.ingest.cf;

import static io.kelvin.ingest.cf.TimeRule.MILLIS_PER_DAY;
import static io.kelvin.ingest.layout.TimeExpression.formatOperand;

import io.kelvin.ingest.layout.TimeExpression;
import io.kelvin.ingest.layout.TimeExpression.Role;
import io.kelvin.ingest.layout.TimeExpression.Rollover;
import io.kelvin.ingest.source.SourceVariable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Enumerates the composite times that a variable without an epoch can be a part of.
 *
 * @param variables the file's alternative times that fit the positions
 */
record TimeCompositions(TimeRules rules, TimeEquality equality, List<SourceVariable> variables) {
  /** Returns the expressions that use {@code part}, each with a rollover mode if it needs one. */
  List<TimeExpression> listExpressions(SourceVariable part) {
    Role role = TimeVariables.findFieldRole(part).orElse(Role.TIME);
    boolean isClockField = TimeExpression.CLOCK_ROLES.contains(role);
    List<Map<Role, String>> results = new ArrayList<>();
    if (role != Role.TIME && !isClockField) {
      findFieldDate(part).ifPresent(date -> results.add(merge(date, findClockFields(part))));
    } else if (isClockField) {
      listDates(part).forEach(date -> results.add(merge(date, findClockFields(part))));
    } else if (TextTimes.isText(part)
        ? !Double.isNaN(TextTimes.parseClockMillis(TextTimes.readFirstValue(part)))
        : TimeVariables.findMillisPerUnit(part).isPresent()) {
      boolean isClock = TextTimes.isText(part) || TimeVariables.hasClockHint(part);
      for (Map<Role, String> date : listDates(part)) {
        String reference = date.get(Role.DATE);
        boolean hasTimeOfDay = reference != null && hasTimeOfDay(reference);
        if (hasTimeOfDay && !TextTimes.isText(part) && !TimeVariables.hasTimeOfDayUnits(part)) {
          results.add(
              Map.of(
                  Role.REFERENCE,
                  Objects.requireNonNull(reference),
                  Role.OFFSET,
                  formatOperand(part.path())));
        }
        if (!hasTimeOfDay || isClock || TimeExpression.START.equals(reference)) {
          results.add(merge(date, Map.of(Role.TIME_OF_DAY, formatOperand(part.path()))));
        }
      }
    } else if (isDigitsDate(part)) {
      results.add(Map.of(Role.DATE, formatOperand(part.path())));
    }
    return results.stream()
        .map(TimeExpression::new)
        .flatMap(expression -> listRollovers(expression).stream())
        .toList();
  }

  /** Returns whether {@code expression} gives the role of a day of the year to {@code day}. */
  static boolean hasUndeclaredRole(TimeExpression expression) {
    return expression.hasRole(Role.DAY_OF_YEAR)
        && Words.DAY.contains(
            VariableCatalog.getLastSegment(expression.getOperand(Role.DAY_OF_YEAR)));
  }

  /** Returns {@code expression} with each rollover mode that applies, unless it states one. */
  List<TimeExpression> listRollovers(TimeExpression expression) {
    boolean isTimestamp =
        expression.hasRole(Role.YEAR)
            && !expression.hasRole(Role.TIME_OF_DAY)
            && rules
                    .resolve(
                        expression.getOperand(
                            expression.hasRole(Role.DAY) ? Role.DAY : Role.DAY_OF_YEAR))
                    .getElementCount()
                > 1;
    if (isTimestamp || expression.hasRole(Role.ROLLOVER) || !isWithinDay(expression)) {
      return List.of(expression);
    }
    return Arrays.stream(Rollover.values())
        .filter(mode -> mode != Rollover.ON_DECREASE || !rules.space().isGrid())
        .filter(mode -> mode != Rollover.AFTER_START || rules.file().findUsableStart().isPresent())
        .map(mode -> expression.withOperand(Role.ROLLOVER, mode.getKey()))
        .toList();
  }

  /** A clock that counts beyond its day does not restart at midnight. */
  private boolean isWithinDay(TimeExpression expression) {
    TimeRule clock = rules.createClock(expression);
    return !clock.inputs().isEmpty()
        && equality
            .values()
            .streamValid(rules.space(), clock)
            .allMatch(millis -> millis >= 0 && millis <= MILLIS_PER_DAY + 1000);
  }

  private boolean hasTimeOfDay(String operand) {
    return (operand.equals(TimeExpression.START)
            || TimeVariables.isDeclared(rules.resolve(operand)))
        && !equality.isAtMidnight(rules.createAbsolute(operand));
  }

  /** Returns the dates in variables, or if there is none, the start. */
  private List<Map<Role, String>> listDates(SourceVariable part) {
    List<Map<Role, String>> dates = new ArrayList<>();
    findFieldDate(part).ifPresent(dates::add);
    for (SourceVariable date : variables) {
      boolean isReference =
          TimeVariables.isDeclared(date)
              && (date.getElementCount() == 1
                  || TimeVariables.isNamedTime(date)
                  || !hasTimeOfDay(formatOperand(date.path())));
      if (!date.equals(part) && (isReference || isDigitsDate(date))) {
        dates.add(Map.of(Role.DATE, formatOperand(date.path())));
      }
    }
    if (dates.isEmpty() && rules.file().findUsableStart().isPresent()) {
      dates.add(Map.of(Role.DATE, TimeExpression.START));
    }
    return dates;
  }

  private static boolean isDigitsDate(SourceVariable variable) {
    return !TimeUnits.isAbsolute(variable)
        && VariableCatalog.splitWords(variable.getName()).stream()
            .anyMatch(word -> word.matches("dates?|yyyymmdd|ymd"));
  }

  private Optional<Map<Role, String>> findFieldDate(SourceVariable neighbor) {
    Map<Role, String> fields = findFields(neighbor, EnumSet.range(Role.YEAR, Role.DAY_OF_YEAR));
    if (fields.containsKey(Role.MONTH) && fields.containsKey(Role.DAY)) {
      fields.remove(Role.DAY_OF_YEAR);
    } else {
      fields.remove(Role.MONTH);
      fields.computeIfAbsent(Role.DAY_OF_YEAR, _ -> fields.get(Role.DAY));
      fields.remove(Role.DAY);
    }
    return fields.containsKey(Role.YEAR) && fields.size() > 1
        ? Optional.of(fields)
        : Optional.empty();
  }

  private Map<Role, String> findClockFields(SourceVariable neighbor) {
    Map<Role, String> fields = findFields(neighbor, TimeExpression.CLOCK_ROLES);
    if (fields.containsKey(Role.HOUR)
        && rules.file().getCatalog().findSibling(neighbor, "max").isEmpty()) {
      // Beside an hour and without max, the name min denotes the minute.
      rules
          .file()
          .getCatalog()
          .findSibling(neighbor, "min")
          .ifPresent(minute -> fields.putIfAbsent(Role.MINUTE, formatOperand(minute.path())));
    }
    return fields;
  }

  private Map<Role, String> findFields(SourceVariable neighbor, Set<Role> roles) {
    Map<Role, String> fields = new EnumMap<>(Role.class);
    for (SourceVariable field : Stream.concat(Stream.of(neighbor), variables.stream()).toList()) {
      TimeVariables.findFieldRole(field)
          .filter(
              role -> roles.contains(role) && field.getGroupPath().equals(neighbor.getGroupPath()))
          .ifPresent(role -> fields.putIfAbsent(role, formatOperand(field.path())));
    }
    return fields;
  }

  private static Map<Role, String> merge(Map<Role, String> date, Map<Role, String> clock) {
    Map<Role, String> operands = new EnumMap<>(date);
    operands.putAll(clock);
    return operands;
  }
}
