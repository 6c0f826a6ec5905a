package io.kelvin.ingest.cf;

import io.kelvin.ingest.layout.TimeExpression;
import io.kelvin.ingest.layout.TimeExpression.Role;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Instants;
import io.kelvin.ingest.source.SourceVariable;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Classifies a variable as a time from its own metadata, and the first value of a text. */
final class TimeVariables {
  /** The names of calendar fields, in descending order of their units. */
  static final Map<Role, Words> FIELD_NAMES =
      Collections.unmodifiableMap(
          new EnumMap<>(
              Map.of(
                  Role.YEAR, Words.YEAR,
                  Role.MONTH, Words.MONTH,
                  Role.DAY, Words.DAY,
                  Role.DAY_OF_YEAR, Words.DAY_OF_YEAR,
                  Role.HOUR, Words.HOUR,
                  Role.MINUTE, Words.MINUTE,
                  Role.SECOND, Words.SECOND,
                  Role.MILLISECOND, Words.MILLISECOND)));

  private static final Pattern TIME_OF_DAY_UNITS =
      Pattern.compile(
          "(?i)(?:utc )?(\\w+) (?:(?:of|in) (?:the )?day|(?:since|after|from) midnight)(?: \\(?utc\\)?)?");

  /** Counts from an event that has no date, as in "seconds since start of granule". */
  private static final Pattern ELAPSED_UNITS =
      Pattern.compile("(?i)(\\w+) (?:since|after|from) \\D+");

  /** Units that state nothing, or that may be those of a time; unlike "K" or "m/s". */
  private static final Pattern POSSIBLE_TIME_UNITS =
      Pattern.compile(
          "(?i)|1|-|none|n/?a|(unit|dimension)less|(?!.*(/|-1\\b|\\bper\\b)).*(yy|hh|%|since).*[a-z\\d].*");

  private TimeVariables() {}

  static boolean isNamedTime(SourceVariable variable) {
    return variable.getName().equalsIgnoreCase("time");
  }

  /** Returns whether {@code variable} is named time, or has an attribute that marks it as such. */
  static boolean isMarked(SourceVariable variable) {
    Attributes attributes = variable.attributes();
    return isNamedTime(variable)
        || attributes.getText("standard_name").equalsIgnoreCase("time")
        || attributes.getText("axis").equalsIgnoreCase("T")
        || attributes.getText("_CoordinateAxisType").equalsIgnoreCase("time");
  }

  /** Returns whether {@code variable} is marked, has an epoch, or has the name of a field. */
  static boolean isTime(SourceVariable variable) {
    return isMarked(variable)
        || (TextTimes.isText(variable)
            ? Words.TIME.occursInName(variable)
            : TimeUnits.isAbsolute(variable) || hasTimeOfDayUnits(variable))
        || findFieldRole(variable).isPresent();
  }

  /** Returns whether the values are instants: numbers with an epoch, or ISO 8601 text. */
  static boolean isDeclared(SourceVariable variable) {
    if (!TextTimes.isText(variable)) {
      return TimeUnits.isAbsolute(variable);
    }
    return (isMarked(variable) || hasTimeWord(variable))
        ? Instants.parse(TextTimes.readFirstValue(variable)).isPresent()
        : TextTimes.startsWithDate(variable);
  }

  static boolean isForecastReference(SourceVariable variable) {
    return variable.attributes().getText("standard_name").equals("forecast_reference_time");
  }

  /** Returns whether {@code variable} may hold the readings' time or a part of it. */
  static boolean isAlternative(SourceVariable variable) {
    if (isMarked(variable)
        || (ProjectedGrid.isCoordinateVariable(variable) && isDeclared(variable))) {
      return true;
    } else if (Words.UNRELATED_TIME.occursInNameOrLongName(variable)
        || variable.getName().matches("(?i)(utc|gmt)_?offset")) {
      return false;
    } else if (isDeclared(variable)
        || (!TextTimes.isText(variable) && variable.getUnits().matches("(?i).*since.*\\d{4}.*"))) {
      return true;
    }
    String standardName = variable.attributes().getText("standard_name");
    boolean isPart = hasPartHint(variable);
    if (VariableRoles.isFlagOrStaticField(variable)
        || Words.QUALITY.occursInName(variable)
        || (!standardName.isEmpty()
            && !Words.TIME.occursIn(standardName)
            && !Words.OFFSET.occursIn(standardName)
            && !isPart)
        || (isPart
            ? Words.QUANTITY.occursInName(variable)
            : Words.QUANTITY.occursInNameOrLongName(variable))) {
      return false;
    } else if (TextTimes.isText(variable)) {
      return hasTimeWord(variable);
    } else if (findMillisPerUnit(variable).isPresent()) {
      // A single duration such as scan_time is a property of the instrument.
      return isPart
          || variable.getElementCount() > 1
          || (Words.TIME.occursInName(variable)
              && !VariableCatalog.splitWords(variable.getName()).contains("time"))
          || findFieldRole(variable).isPresent();
    }
    String units = variable.getUnits();
    return hasTimeWord(variable)
        && (POSSIBLE_TIME_UNITS.matcher(units).matches()
            || (hasTimeWord(units) && !units.matches(".*(/|-1\\b|\\bper\\b).*")));
  }

  static boolean isEvent(SourceVariable variable) {
    return !isNamedTime(variable)
        && !ProjectedGrid.isCoordinateVariable(variable)
        && ((variable.getElementCount() == 1 && Words.END.occursInName(variable))
            || (isDeclared(variable)
                ? Words.EVENT.occursInName(variable)
                : Words.EVENT.occursInNameOrLongName(variable)));
  }

  /** Returns whether the name or the units hint at a time of day or at an offset. */
  static boolean hasPartHint(SourceVariable variable) {
    return hasClockHint(variable) || hasOffsetHint(variable);
  }

  static boolean hasOffsetHint(SourceVariable variable) {
    return Words.OFFSET.occursInName(variable)
        || (!hasTimeOfDayUnits(variable)
            && !TimeUnits.isAbsolute(variable)
            && ELAPSED_UNITS.matcher(variable.getUnits()).matches());
  }

  static boolean hasClockHint(SourceVariable variable) {
    String name = String.join(" ", VariableCatalog.splitWords(variable.getName()));
    return hasTimeOfDayUnits(variable)
        || Words.CLOCK.occursInName(variable)
        || Words.HOUR.occursInName(variable)
        || name.endsWith("of day")
        || findFieldRole(variable).filter(TimeExpression.CLOCK_ROLES::contains).isPresent();
  }

  /** The words day, second and year are common in other names, so they count only alone. */
  private static boolean hasTimeWord(SourceVariable variable) {
    return Words.TIME.occursInName(variable)
        || hasClockHint(variable)
        || findFieldRole(variable).isPresent()
        || VariableCatalog.getLowerCaseName(variable)
            .matches("(.*_)?dtime|.*(obs|scan)_?time|(obs|scan|acq)_(year|month|day|doy)");
  }

  private static boolean hasTimeWord(String text) {
    return Words.TIME.occursIn(text)
        || Words.CLOCK.occursIn(text)
        || FIELD_NAMES.values().stream().anyMatch(words -> words.occursIn(text))
        || VariableCatalog.splitWords(text).stream()
            .anyMatch(word -> word.length() > 1 && TimeUnits.parseDuration(word).isPresent());
  }

  /** Returns the calendar field whose exact name {@code variable} has. */
  static Optional<Role> findFieldRole(SourceVariable variable) {
    return FIELD_NAMES.entrySet().stream()
        .filter(entry -> entry.getValue().contains(variable.getName()))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  static boolean hasTimeOfDayUnits(SourceVariable variable) {
    return TIME_OF_DAY_UNITS.matcher(variable.getUnits()).matches();
  }

  /** Returns the length of the unit, if that is a duration such as "s" or "seconds of day". */
  static OptionalDouble findMillisPerUnit(SourceVariable variable) {
    return findMillisPerUnit(variable.getUnits());
  }

  static OptionalDouble findMillisPerUnit(String units) {
    Matcher match = TIME_OF_DAY_UNITS.matcher(units);
    if (!match.matches()) {
      match = ELAPSED_UNITS.matcher(units);
    }
    return TimeUnits.parseDuration(
        match.matches() ? match.group(1) : units.replaceFirst("(?i)^utc | \\(?utc\\)?$", ""));
  }
}
