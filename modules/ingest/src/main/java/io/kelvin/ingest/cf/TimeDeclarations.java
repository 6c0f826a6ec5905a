package io.kelvin.ingest.cf;

import io.kelvin.core.ShellWords;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.Instants;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.SourceVariable;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The calendar and the time zone that attributes other than {@code units} declare for a time. */
final class TimeDeclarations {
  private static final List<String> CALENDARS =
      List.of("standard", "gregorian", "proleptic_gregorian", "julian", "utc", "tai");

  /** FMS writes {@code calendar_type}. Case and punctuation do not matter. */
  private static final List<String> CALENDAR_NAMES =
      List.of("calendar", "calendartype", "timecalendar");

  private static final List<String> ZONE_NAMES = List.of("timezone", "utcoffset");

  private static final Pattern UTC =
      Pattern.compile(
          "(?i)((etc/)?(utc?|gmt|z|zulu|coordinated universal|universal|greenwich|n/?a|none)(?!\\p{L})[^1-9]*|[-+\\s0:.]*(h|hours?|\\(?(utc|gmt)\\)?)?)");

  private TimeDeclarations() {}

  /** Returns {@code time} with the calendar and the zone of its file, unless it has its own. */
  static Attributes inheritFromFile(Attributes time, Attributes file) {
    Map<String, Object> values = new HashMap<>(time.values());
    for (List<String> names : List.of(CALENDAR_NAMES, ZONE_NAMES)) {
      if (NumericAttribute.findNames(time, names).isEmpty()) {
        NumericAttribute.findNames(file, names)
            .forEach(name -> values.put(name, file.values().get(name)));
      }
    }
    return new Attributes(values);
  }

  /** Returns the calendar in lower case, or an empty string. */
  static String getCalendar(Attributes attributes) {
    return attributes
        .getText(
            Stream.concat(
                    Stream.of("calendar"),
                    NumericAttribute.findNames(attributes, CALENDAR_NAMES).stream())
                .toArray(String[]::new))
        .toLowerCase(Locale.ROOT);
  }

  /** Returns {@code attributes} with {@code calendar} as their only calendar. */
  static Attributes replaceCalendar(Attributes attributes, String calendar) {
    Map<String, Object> values = new HashMap<>(attributes.values());
    NumericAttribute.findNames(attributes, CALENDAR_NAMES).forEach(values::remove);
    values.put("calendar", calendar);
    return new Attributes(values);
  }

  /** Throws if an attribute of {@code time} declares a calendar other than a real-world one. */
  static void checkCalendar(SourceVariable time) {
    Attributes attributes = time.attributes();
    // xarray's convert_calendar changes only CF's attribute.
    for (String name :
        attributes.contains("calendar")
            ? List.of("calendar")
            : NumericAttribute.findNames(attributes, CALENDAR_NAMES)) {
      String calendar = attributes.getText(name).toLowerCase(Locale.ROOT);
      if (!calendar.isEmpty() && !CALENDARS.contains(calendar)) {
        throw Failures.createInvalid(
            "time variable %s has the %s '%s'; expected one of %s"
                .formatted(time, name, calendar, Failures.formatList(CALENDARS)));
      }
    }
    if (attributes.contains("month_lengths") && !attributes.contains("calendar")) {
      throw Failures.createInvalid(
          "time variable %s defines its calendar by month_lengths; expected one of %s"
              .formatted(time, Failures.formatList(CALENDARS)));
    }
  }

  /**
   * Throws if {@code time} declares a zone that its units lack. Writers also use such an attribute
   * for the zone of a site whose times are in UTC.
   */
  static void checkZone(SourceVariable time) {
    Optional<String> zone = findOtherZone(time.attributes());
    if (zone.isPresent() && !Instants.endsWithZone(time.getUnits())) {
      throw Failures.createInvalid(
          "time variable %s has the time_zone '%.80s', but its units '%s' state no zone; give %s if its times are in UTC, or append the zone's offset to the epoch's time of day, as in '00:00:00 +10:00'"
              .formatted(
                  time,
                  zone.get(),
                  time.getUnits(),
                  ShellWords.join(List.of("--time", time + "=" + time.getUnits()))));
    }
  }

  /** Returns the declared zone, unless it is UTC. */
  static Optional<String> findOtherZone(Attributes attributes) {
    return NumericAttribute.findNames(attributes, ZONE_NAMES).stream()
        .map(
            name -> {
              NumericArray numbers = attributes.getNumbers(name);
              return numbers == null ? attributes.getText(name) : numbers.getNumber(0).toString();
            })
        .filter(zone -> !UTC.matcher(zone).matches())
        .findFirst();
  }
}
