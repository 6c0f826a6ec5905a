package io.kelvin.ingest.source;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses dates and times as flags, attributes and CF units spell them. The default zone is UTC. */
public final class Instants {
  private static final Pattern DATE_TIME =
      Pattern.compile(
          """
          (?: (?<year>[+-]?(?:\\d{4} | \\d{1,3}(?=-))) [-/:] (?<month>\\d{1,2}) [-/:] (?<day>\\d{1,2})
            | (?<compactYear>\\d{4}) (?<compactMonth>\\d\\d) (?<compactDay>\\d\\d)
            | (?<ordinalYear>\\d{4}) -? (?<dayOfYear>\\d{3}) )
          (?: (?: \\s*[T_]\\s* | \\s+ )
              (?: (?<compactHour>\\d\\d) (?<compactMinute>\\d\\d) (?<compactSecond>\\d\\d (?:\\.\\d*)?)?
                | (?<hour>\\d{1,2}) (?: :(?<minute>\\d{1,2}) (?: :(?<second>\\d{1,2} (?:[.,]\\d*)?) )? )? ) )?
          \\s* (?: Z | UTC | GMT | UT )? (?: \\s* (?<zoneSign>[+-] | (?<=\\s)) (?<zoneHour>\\d{1,2}?) (?: :? (?<zoneMinute>\\d\\d) )? )?
          \\s* (?: Z | UTC | \\(UTC\\) )?
          """,
          Pattern.COMMENTS | Pattern.CASE_INSENSITIVE);

  private static final Pattern FULL_YEAR = Pattern.compile("\\s*[+-]?\\d{4}");
  private static final Pattern ZONE_SUFFIX =
      Pattern.compile(
          "(?i)\\d\\s*\\(?(Z|UTC?|GMT)\\b|(:\\d+|T\\d{4,6})(\\.\\d*)?(\\s*[-+]|\\s+)\\d\\d?(:?\\d\\d)?\\s*$");
  private static final int LAST_JULIAN_DATE = 1582_10_04;
  private static final int GREGORIAN_REFORM_DATE = 1582_10_15;

  /** The real-world calendars of CF. Only the proleptic one has a year 0. */
  public enum Calendar {
    PROLEPTIC_GREGORIAN,
    /** Julian before 15 October 1582, and Gregorian from then on. */
    STANDARD,
    JULIAN
  }

  private Instants() {}

  /**
   * Parses {@code text} in the proleptic Gregorian calendar. The year needs four digits, since
   * 10:11:12 and 03/04/20 are no dates of the first century.
   */
  public static Optional<Instant> parse(String text) {
    return FULL_YEAR.matcher(text).lookingAt()
        ? parse(text, Calendar.PROLEPTIC_GREGORIAN)
        : Optional.empty();
  }

  /** Returns nothing unless {@code text} is a time on a date of {@code calendar}. */
  public static Optional<Instant> parse(String text, Calendar calendar) {
    Matcher match = DATE_TIME.matcher(text.strip());
    if (!match.matches()) {
      return Optional.empty();
    }
    try {
      BigDecimal second =
          new BigDecimal(getGroup(match, "second", "compactSecond").replace(',', '.'));
      LocalTime minute =
          LocalTime.of(
              getInt(match, "hour", "compactHour"), getInt(match, "minute", "compactMinute"));
      int zoneSign = "-".equals(match.group("zoneSign")) ? -1 : 1;
      ZoneOffset zone =
          ZoneOffset.ofHoursMinutes(
              zoneSign * getInt(match, "zoneHour"), zoneSign * getInt(match, "zoneMinute"));
      if (second.intValue() > 60) {
        return Optional.empty();
      }
      Instant start = parseDate(match, calendar).atTime(minute).toInstant(zone);
      return Optional.of(start.plusNanos(second.movePointRight(9).longValue()));
    } catch (DateTimeException _) {
      return Optional.empty();
    }
  }

  /** Returns whether {@code text} ends with a time and its zone. */
  public static boolean endsWithZone(String text) {
    return ZONE_SUFFIX.matcher(text).find();
  }

  /** Returns {@code instant} in Unix milliseconds, rounded half-even. */
  public static long roundToMillis(Instant instant) {
    return BigDecimal.valueOf(instant.getEpochSecond(), -3)
        .add(BigDecimal.valueOf(instant.getNano(), 6))
        .setScale(0, RoundingMode.HALF_EVEN)
        .longValueExact();
  }

  private static LocalDate parseDate(Matcher match, Calendar calendar) {
    if (match.group("ordinalYear") != null) {
      int year = getInt(match, "ordinalYear");
      int dayOfYear = LocalDate.ofYearDay(year, getInt(match, "dayOfYear")).getDayOfYear();
      return convertDate(year, 1, 1, calendar).plusDays(dayOfYear - 1L);
    }
    return convertDate(
        getInt(match, "year", "compactYear"),
        getInt(match, "month", "compactMonth"),
        getInt(match, "day", "compactDay"),
        calendar);
  }

  private static LocalDate convertDate(int year, int month, int day, Calendar calendar) {
    int digits = year * 10_000 + month * 100 + day;
    if (calendar == Calendar.PROLEPTIC_GREGORIAN
        || (calendar == Calendar.STANDARD && digits >= GREGORIAN_REFORM_DATE)) {
      return LocalDate.of(year, month, day);
    }
    int astronomicalYear = year < 0 ? year + 1 : year;
    if (year == 0
        || (calendar == Calendar.STANDARD && digits > LAST_JULIAN_DATE)
        || day < 1
        || day > Month.of(month).length(astronomicalYear % 4 == 0)) {
      throw new DateTimeException("the calendar %s has no date %d".formatted(calendar, digits));
    }
    // The Julian leap days that the Gregorian calendar omits shift the date.
    int century = Math.floorDiv(month > 2 ? astronomicalYear : astronomicalYear - 1, 100);
    return LocalDate.of(astronomicalYear, month, 1)
        .plusDays(day - 1L + century - Math.floorDiv(century, 4) - 2);
  }

  private static int getInt(Matcher match, String... groupNames) {
    return Integer.parseInt(getGroup(match, groupNames));
  }

  private static String getGroup(Matcher match, String... groupNames) {
    for (String name : groupNames) {
      if (match.group(name) != null) {
        return match.group(name);
      }
    }
    return "0";
  }
}
