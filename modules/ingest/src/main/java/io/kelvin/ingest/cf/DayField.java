package io.kelvin.ingest.cf;

import static io.kelvin.ingest.cf.CalendarFields.computeEpochDay;
import static io.kelvin.ingest.cf.CalendarFields.isFillValue;

import io.kelvin.core.KelvinException;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.FileTime;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.SourceVariable;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Decides whether {@code day} counts within the month or the year. The formulas throw only when
 * evaluated, since another variable may give the time.
 */
record DayField(VariableCatalog catalog, SourceVariable year, SourceVariable day) {
  /** The least value that is no day of any month. */
  private static final int MONTH_DAY_LIMIT = 32;

  // These match the lower-case words of a name or description, joined by spaces.
  private static final Pattern MONTH =
      Pattern.compile(
          "((utc|obs|observation|calendar) )?(months?|mon|mo|mn?th|moy|imon|imonth)"
              + "( ?(of ?(the )?(year|observation)|number|num|no|name|utc))?( 0?1 (to )?12)?");
  private static final Pattern POSSIBLE_MONTH = Pattern.compile("mm|mn|\\w+ month|month \\w+");
  private static final Pattern DAY_OF_MONTH = Pattern.compile(".*\\bday (of|in) (the )?month\\b.*");
  private static final Pattern DAY_OF_YEAR =
      Pattern.compile(".*\\b(day ?(of|in) ?(the )?year|doy|year ?day|julian|ordinal)\\b.*");

  /** Returns the only variable that holds the month of each day, with numeric values. */
  Optional<SourceVariable> findMonth() {
    if (matchesNameOrDescription(day, DAY_OF_YEAR)) {
      return Optional.empty();
    }
    List<SourceVariable> months =
        VariableCatalog.prefer(
            catalog.findSiblingsWithText(year).stream()
                .filter(variable -> isMonth(variable) && hasDateDimensions(variable))
                .toList(),
            variable -> !TextTimes.isText(variable));
    return months.size() == 1
        ? Optional.of(TextMonths.convertToNumbers(months.getFirst()))
        : Optional.empty();
  }

  /** Maps a year, a value of {@code monthField} and a day of either kind to days since 1970. */
  ToDoubleFunction<double[]> createMonthFormula(SourceVariable monthField) {
    boolean isDayOfMonth = matchesNameOrDescription(day, DAY_OF_MONTH);
    return values -> {
      double month = values[1];
      if (values[2] >= MONTH_DAY_LIMIT && !isDayOfMonth) {
        double epochDay = computeEpochDay(values[0], values[2]);
        return isFillValue(values[2])
                && LocalDate.ofEpochDay((long) epochDay).getMonthValue() != month
            ? Double.NaN
            : epochDay;
      }
      if (!isFillValue(month) && (month > 12 || month % 1 != 0)) {
        throw Failures.createInvalid(
            "the calendar field %s has a value that is no month from 1 to 12 or English name of one; give --time"
                .formatted(monthField));
      }
      return computeEpochDay(values[0], month, values[2]);
    };
  }

  /**
   * Maps a year, the variable month and a day of that month, or of the year within it, to days
   * since 1970.
   */
  ToDoubleFunction<double[]> createNumericMonthFormula() {
    boolean isDayOfMonth = matchesNameOrDescription(day, DAY_OF_MONTH);
    return values -> {
      if (isDayOfMonth || values[2] < MONTH_DAY_LIMIT) {
        return computeEpochDay(values[0], values[1], values[2]);
      }
      double epochDay = computeEpochDay(values[0], values[2]);
      return LocalDate.ofEpochDay((long) epochDay).getMonthValue() == values[1]
          ? epochDay
          : Double.NaN;
    };
  }

  /** Maps a year and a day of the year to days since 1970; throws if it may be a day of a month. */
  ToDoubleFunction<double[]> createOrdinalFormula() {
    if (matchesNameOrDescription(day, DAY_OF_YEAR)) {
      return values -> computeEpochDay(values[0], values[1]);
    }
    Optional<String> evidence = findMonthEvidence();
    LocalDate start = findStartDate().orElse(null);
    boolean isGenericStart = findStart().filter(FileTime::isGenericAttribute).isPresent();
    return values -> {
      double epochDay = computeEpochDay(values[0], values[1]);
      if (evidence.isPresent() && values[1] < MONTH_DAY_LIMIT && !Double.isNaN(epochDay)) {
        throw createAmbiguity(evidence.get());
      }
      if (start != null
          && values[0] == start.getYear()
          && ((start.getMonthValue() > 1 && (int) values[1] == start.getDayOfMonth())
              || (!isGenericStart
                  && values[1] < MONTH_DAY_LIMIT
                  && epochDay < (double) (start.toEpochDay() - 1)))) {
        throw createAmbiguity("the file starts on " + start);
      }
      return epochDay;
    };
  }

  private Optional<String> findMonthEvidence() {
    if (matchesNameOrDescription(day, DAY_OF_MONTH)) {
      return findStartDate().filter(date -> date.getMonthValue() == 1).isPresent()
              && findPossibleMonth().isEmpty()
          ? Optional.empty()
          : Optional.of("it is described as one");
    }
    Attributes attributes = catalog.getFileAttributes();
    for (String name : List.of("month", "Month", "MONTH")) {
      NumericArray numbers = attributes.getNumbers(name);
      double month =
          numbers != null && numbers.getLength() == 1
              ? numbers.getNumber(0).doubleValue()
              : TextMonths.parseMonth(attributes.getText(name));
      if (month > 1 && month <= 12) {
        return Optional.of("the file has the attribute " + name);
      }
    }
    return findPossibleMonth().map(variable -> variable + " may be its month");
  }

  /** The axis of a climatology is no month of the readings. */
  private Optional<SourceVariable> findPossibleMonth() {
    return catalog.findSiblingsWithText(year).stream()
        .filter(
            variable ->
                isMonth(variable)
                    ? !ProjectedGrid.isCoordinateVariable(variable)
                    : matchesWords(variable.getName(), POSSIBLE_MONTH)
                        && hasMonthUnits(variable)
                        && hasDateDimensions(variable))
        .findFirst();
  }

  private Optional<LocalDate> findStartDate() {
    return findStart().map(start -> LocalDate.ofInstant(start.instant(), ZoneOffset.UTC));
  }

  private Optional<FileTime> findStart() {
    try {
      return FileTime.findInAttributes(catalog.getFileAttributes());
    } catch (KelvinException _) {
      // An unusable attribute is an error only if no variable gives the time.
      return Optional.empty();
    }
  }

  private KelvinException createAmbiguity(String evidence) {
    return Failures.createInvalid(
        "the time is ambiguous: %s may be a day of the month (%s), but no variable is known to hold its month; give --time, name that variable month, or give %1$s the long_name \"day of year\""
            .formatted(day, evidence));
  }

  private boolean hasDateDimensions(SourceVariable variable) {
    return (ProjectedGrid.isCoordinateVariable(variable) && ProjectedGrid.isCoordinateVariable(day))
        || variable.dimensions().stream()
            .allMatch(
                dimension ->
                    dimension.length() == 1
                        || day.dimensions().contains(dimension)
                        || year.dimensions().contains(dimension));
  }

  private static boolean isMonth(SourceVariable variable) {
    String description = variable.attributes().getText("long_name");
    // Another quantity with such a name, such as the Monin-Obukhov length mo, has a description.
    boolean hasMonthName =
        matchesWords(variable.getName(), MONTH)
            && (variable.getName().length() > 3
                || description.isEmpty()
                || VariableCatalog.splitWords(description).contains("month"));
    return (hasMonthName || matchesWords(description, MONTH)) && hasMonthUnits(variable);
  }

  private static boolean hasMonthUnits(SourceVariable variable) {
    return TextTimes.isText(variable)
        || variable
            .getUnits()
            .matches(
                "(?i)|1|-|none|n/?a|count|utc|unitless|dimensionless|1-12|(?!.* since ).*month.*");
  }

  private static boolean matchesNameOrDescription(SourceVariable variable, Pattern pattern) {
    Attributes attributes = variable.attributes();
    return Stream.of(
            variable.getName(),
            variable.getUnits(),
            attributes.getText("long_name"),
            attributes.getText("standard_name"),
            attributes.getText("description"))
        .anyMatch(text -> matchesWords(text, pattern));
  }

  private static boolean matchesWords(String text, Pattern pattern) {
    return pattern.matcher(String.join(" ", VariableCatalog.splitWords(text))).matches();
  }
}
