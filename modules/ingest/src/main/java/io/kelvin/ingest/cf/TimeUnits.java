package io.kelvin.ingest.cf;

import io.kelvin.core.KelvinException;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.Instants;
import io.kelvin.ingest.source.SourceVariable;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The meaning of the numbers in a time variable.
 *
 * @param description the units and time scale, for {@code kelvin inspect}
 * @param taiOffsetMillis what converts {@code epoch} to TAI, if the numbers count leap seconds;
 *     empty for ordinary CF times, which do not
 */
record TimeUnits(
    String description, double millisPerUnit, Instant epoch, OptionalLong taiOffsetMillis) {
  private static final Pattern SINCE =
      Pattern.compile(
          """
          (?: (?:UTC|TAI|GPS) \\s+ )? (?<unit>\\S+) (?: \\s+ \\(? (?:UTC|TAI|GPS) \\)? )?
          \\s+ (?:since|after|from) \\s+ (?<epoch>.+?) (?: \\s* \\(? (?<epochScale>TAI|GPS) \\)? )?
          """,
          Pattern.COMMENTS | Pattern.CASE_INSENSITIVE);
  private static final Pattern UTC_EPOCH =
      Pattern.compile("(since|after|from) .{0,40}\\d\\s*\\(?(UTC|Z)\\b", Pattern.CASE_INSENSITIVE);
  private static final Pattern TAI93 =
      Pattern.compile(
          "(?<![a-z])TAI([ _-]?93|(?![a-z]).*1993)|1993.*(?<![a-z])TAI(?![a-z])",
          Pattern.CASE_INSENSITIVE);
  private static final Pattern TAI58 =
      Pattern.compile("(?<![a-z])TAI[ _-]?58", Pattern.CASE_INSENSITIVE);

  /**
   * The epochs of Unix and GPS time, in UTC, are Gregorian dates. IMERG labels them julian, and a
   * subset may have lost the attributes that its profile matches.
   */
  private static final Set<String> SYSTEM_TIME_UNITS =
      Set.of("seconds since 1970-01-01 00:00:00 UTC", "seconds since 1980-01-06 00:00:00 UTC");

  private static final Instant TAI_EPOCH = Instant.parse("1958-01-01T00:00:00Z");
  private static final Instant TAI93_EPOCH = Instant.parse("1993-01-01T00:00:00Z");
  private static final long TAI_MINUS_GPS_MILLIS = 19_000;

  /** The UTC epochs of GPS itself, and of ICESat-2 and GEDI. */
  private static final Set<Instant> GPS_EPOCHS =
      Set.of(Instant.parse("1980-01-06T00:00:00Z"), Instant.parse("2018-01-01T00:00:00Z"));

  /** Returns whether {@code variable} claims to count time from an epoch. */
  static boolean isAbsolute(SourceVariable variable) {
    Matcher match = SINCE.matcher(variable.getUnits());
    return (match.matches() && match.group("epoch").chars().anyMatch(Character::isDigit))
        || findImplicitUnits(variable).isPresent();
  }

  /** Parses the units, calendar and time scale of {@code variable}, or throws. */
  static TimeUnits parse(SourceVariable variable) {
    String calendar = getSupportedCalendar(variable);
    TimeDeclarations.checkZone(variable);
    Matcher match = SINCE.matcher(variable.getUnits());
    if (match.matches()) {
      OptionalDouble millisPerUnit = parseDuration(match.group("unit"));
      Instant epoch = parseEpoch(variable, match.group("epoch"), calendar).orElse(null);
      if (millisPerUnit.isPresent() && epoch != null) {
        TimeScale scale = calendar.equals("tai") ? TimeScale.TAI : getScale(variable, epoch);
        return new TimeUnits(
            variable.getUnits() + (scale == TimeScale.UTC ? "" : ", converted from " + scale),
            millisPerUnit.getAsDouble(),
            epoch,
            scale == TimeScale.UTC && !calendar.equals("utc")
                ? OptionalLong.empty()
                : OptionalLong.of(
                    switch (getEpochScale(variable, scale, epoch, match.group("epochScale"))) {
                      case UTC -> LeapSeconds.getTaiOffsetMillis(epoch);
                      case TAI -> 0;
                      case GPS -> TAI_MINUS_GPS_MILLIS;
                    }));
      }
    }
    return findImplicitUnits(variable).orElseThrow(() -> createUnitsFailure(variable));
  }

  /** Throws if {@code text} is a date that only the proleptic Gregorian calendar has. */
  private static Optional<Instant> parseEpoch(
      SourceVariable variable, String text, String calendar) {
    Optional<Instant> epoch =
        Instants.parse(
            text,
            switch (calendar) {
              case "", "standard", "gregorian" -> Instants.Calendar.STANDARD;
              case "julian" ->
                  isDescribedAsSystemTime(variable)
                      ? Instants.Calendar.STANDARD
                      : Instants.Calendar.JULIAN;
              default -> Instants.Calendar.PROLEPTIC_GREGORIAN;
            });
    if (epoch.isEmpty()
        && Instants.parse(text, Instants.Calendar.PROLEPTIC_GREGORIAN).isPresent()) {
      throw createFailure(
          variable,
          "counts from '%s', which only the calendar proleptic_gregorian has, not '%s'"
              .formatted(text, calendar.isEmpty() ? "standard" : calendar));
    }
    return epoch;
  }

  /** xarray rewrites the units, but keeps IMERG's LongName, which repeats them. */
  private static boolean isDescribedAsSystemTime(SourceVariable variable) {
    String description = variable.getUnits() + " " + variable.attributes().getText("LongName");
    return SYSTEM_TIME_UNITS.stream().anyMatch(description::contains);
  }

  /** Parses the {@code units} of {@code --time PATH=UNITS}, which replace all descriptions. */
  static TimeUnits parseOverride(SourceVariable variable, String units) {
    boolean isProleptic = getSupportedCalendar(variable).equals("proleptic_gregorian");
    Attributes attributes =
        new Attributes(
            Map.of(
                "units",
                units,
                "calendar",
                isProleptic ? "proleptic_gregorian" : "",
                "time_scale",
                "UTC"));
    return parse(
        new SourceVariable(
            variable.path(),
            variable.type(),
            variable.dimensions(),
            attributes,
            variable.storage()));
  }

  /** Returns the error for a time variable whose units have no fixed length or no epoch. */
  static KelvinException createUnitsFailure(SourceVariable variable) {
    return createFailure(
        variable,
        "has the units '%s'; expected 'UNIT since DATE' with a unit from nanoseconds to weeks"
            .formatted(variable.getUnits()));
  }

  /** Returns the milliseconds in a unit of fixed length; months and years have none. */
  static OptionalDouble parseDuration(String unit) {
    return switch (unit.toLowerCase(Locale.ROOT)) {
      case "ns", "nanosecond", "nanoseconds" -> OptionalDouble.of(1e-6);
      case "us", "usec", "usecs", "microsec", "microsecs", "microsecond", "microseconds" ->
          OptionalDouble.of(1e-3);
      case "ms", "msec", "msecs", "millisec", "millisecs", "millisecond", "milliseconds" ->
          OptionalDouble.of(1);
      case "s", "sec", "secs", "second", "seconds" -> OptionalDouble.of(1000);
      case "min", "mins", "minute", "minutes" -> OptionalDouble.of(60_000);
      case "h", "hr", "hrs", "hour", "hours" -> OptionalDouble.of(3_600_000);
      case "d", "day", "days" -> OptionalDouble.of(86_400_000);
      case "week", "weeks" -> OptionalDouble.of(604_800_000);
      default -> OptionalDouble.empty();
    };
  }

  /** Converts {@code value} to Unix milliseconds, adding {@code offsetMillis} before rounding. */
  double toUnixMillis(double value, double offsetMillis) {
    double epochFraction = epoch.get(ChronoField.NANO_OF_SECOND) % 1_000_000 / 1e6;
    double millis =
        Math.rint(value * millisPerUnit + offsetMillis + epochFraction) + epoch.toEpochMilli();
    return taiOffsetMillis.isPresent()
        ? LeapSeconds.convertTaiToUnixMillis(millis + taiOffsetMillis.getAsLong())
        : millis;
  }

  private static String getSupportedCalendar(SourceVariable variable) {
    TimeDeclarations.checkCalendar(variable);
    return TimeDeclarations.getCalendar(variable.attributes());
  }

  private static TimeScale getScale(SourceVariable variable, Instant epoch) {
    List<TimeScale> scales = TimeScale.findInDescriptions(variable);
    TimeScale first = scales.getFirst();
    boolean isTai93 = first == TimeScale.TAI && epoch.equals(TAI93_EPOCH);
    if (scales.size() > 1 && first != TimeScale.UTC && !isTai93) {
      throw createFailure(variable, "is described with the time scales " + scales);
    }
    boolean isGpsStated =
        Stream.of(
                variable.getUnits(),
                variable
                    .attributes()
                    .getText("time_scale", "time_system", "time_standard", "timescale"))
            .anyMatch(text -> text.toUpperCase(Locale.ROOT).contains("GPS"));
    if (first == TimeScale.GPS && !isGpsStated && !GPS_EPOCHS.contains(epoch)) {
      // A description may only name the source of the clock. GPS time does not exist before its
      // epoch.
      if (epoch.isBefore(Collections.min(GPS_EPOCHS))) {
        return TimeScale.UTC;
      }
      throw createFailure(
          variable,
          "is described with GPS, but its units '%s' do not state whether it counts leap seconds"
              .formatted(variable.getUnits()));
    }
    return first;
  }

  /** Returns the scale of the epoch's date, for values that count leap seconds. */
  private static TimeScale getEpochScale(
      SourceVariable variable, TimeScale valueScale, Instant epoch, @Nullable String suffix) {
    if (getSupportedCalendar(variable).equals("tai") || epoch.equals(TAI_EPOCH)) {
      return TimeScale.TAI;
    } else if (valueScale == TimeScale.TAI && epoch.equals(TAI93_EPOCH)) {
      return TimeScale.UTC;
    } else if (suffix != null) {
      return TimeScale.valueOf(suffix.toUpperCase(Locale.ROOT));
    } else if (isDescribedAs(variable, UTC_EPOCH)
        || (valueScale == TimeScale.GPS && GPS_EPOCHS.contains(epoch))) {
      return TimeScale.UTC;
    } else if (valueScale == TimeScale.GPS) {
      throw createFailure(
          variable,
          "is in GPS time, but its units '%s' do not state whether the epoch is in UTC or in GPS time"
              .formatted(variable.getUnits()));
    }
    return valueScale;
  }

  /** HDF-EOS swaths keep TAI93 in {@code Time}, and say no more than that it is in seconds. */
  private static Optional<TimeUnits> findImplicitUnits(SourceVariable variable) {
    String units = variable.getUnits();
    boolean isSeconds = units.isEmpty() || parseDuration(units).orElse(0) == 1000;
    if ((isSeconds || TAI58.matcher(units).find()) && isDescribedAs(variable, TAI58)) {
      return Optional.of(new TimeUnits("TAI58", 1000, TAI_EPOCH, OptionalLong.of(0)));
    }
    if ((isSeconds && variable.path().replace('_', ' ').endsWith("/Geolocation Fields/Time"))
        || ((isSeconds || TAI93.matcher(units).find()) && isDescribedAs(variable, TAI93))) {
      long offsetMillis = LeapSeconds.getTaiOffsetMillis(TAI93_EPOCH);
      return Optional.of(new TimeUnits("TAI93", 1000, TAI93_EPOCH, OptionalLong.of(offsetMillis)));
    }
    return Optional.empty();
  }

  private static boolean isDescribedAs(SourceVariable variable, Pattern pattern) {
    return TimeScale.getDescriptions(variable).stream().anyMatch(pattern.asPredicate());
  }

  private static KelvinException createFailure(SourceVariable variable, String problem) {
    return Failures.createInvalid(
        "time variable %s %s; give --time '%s=[GPS|TAI] UNIT since DATE [UTC|GPS|TAI]', or --time with another variable or an ISO 8601 instant"
            .formatted(variable, problem, variable));
  }
}
