package io.kelvin.core;

import java.time.LocalDate;

/** The calendar operators, on Unix seconds in UTC and the proleptic Gregorian calendar. */
public final class CalendarFunctions {
  public static final int SECONDS_PER_HOUR = 3600;
  static final int SECONDS_PER_DAY = 24 * SECONDS_PER_HOUR;

  /** A time beyond 27 million years gives a missing value. It is a whole number of days. */
  private static final double MAX_SECONDS = 1e10 * SECONDS_PER_DAY;

  private CalendarFunctions() {}

  public static boolean isCalendarFunction(Operator operator) {
    return switch (operator) {
      case YEAR, MONTH, DAY, DAYOFYEAR, HOUR -> true;
      default -> false;
    };
  }

  /** Returns whether {@code operator} does not start again between two times. */
  public static boolean isMonotonic(Operator operator, double minSeconds, double maxSeconds) {
    Operator enclosingField =
        switch (operator) {
          case DAY -> Operator.MONTH;
          case HOUR -> Operator.DAYOFYEAR;
          default -> Operator.YEAR;
        };
    return operator == Operator.YEAR
        || (computeField(Operator.YEAR, minSeconds) == computeField(Operator.YEAR, maxSeconds)
            && computeField(enclosingField, minSeconds)
                == computeField(enclosingField, maxSeconds));
  }

  static double computeField(Operator operator, double seconds) {
    if (!(seconds >= -MAX_SECONDS && seconds < MAX_SECONDS)) {
      return Double.NaN;
    }
    long wholeSeconds = (long) Math.floor(seconds);
    LocalDate date = LocalDate.ofEpochDay(Math.floorDiv(wholeSeconds, SECONDS_PER_DAY));
    int field =
        switch (operator) {
          case YEAR -> date.getYear();
          case MONTH -> date.getMonthValue();
          case DAY -> date.getDayOfMonth();
          case DAYOFYEAR -> date.getDayOfYear();
          case HOUR -> Math.floorMod(wholeSeconds, SECONDS_PER_DAY) / SECONDS_PER_HOUR;
          default -> throw new IllegalArgumentException(operator + " is no calendar function");
        };
    return field;
  }
}
