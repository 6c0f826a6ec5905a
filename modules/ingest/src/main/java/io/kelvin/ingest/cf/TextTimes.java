package io.kelvin.ingest.cf;

import io.kelvin.core.KelvinException;
import io.kelvin.format.PackedType;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Container;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.Instants;
import io.kelvin.ingest.source.SourceVariable;
import io.kelvin.ingest.source.TextArray;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Presents an array of ISO 8601 strings as a numeric time variable.
 *
 * @param zone the variable's own time zone, which applies to the strings without one; null for UTC
 * @param fileZone a zone other than UTC that only the file declares, and that may be the site's
 */
record TextTimes(TextArray text, @Nullable String zone, @Nullable String fileZone)
    implements ParsedText {
  private static final Set<String> DESCRIPTIVE_ATTRIBUTES =
      Set.of("standard_name", "long_name", "axis", "_CoordinateAxisType", "calendar");

  /** Matches the start of a time of day whose digits are 0 or 9, such as 09:00 or 090000. */
  private static final Pattern CLOCK_PREFIX =
      Pattern.compile("\\s*T?(0?[09]:0[09]|(00){0,2}09|9\\s*[AaPp][Mm])");

  private static final Pattern DATE_PREFIX = Pattern.compile("\\d{4}(-\\d\\d-\\d\\d|\\d{4}T)");

  /** Returns each text variable of {@code container} as a time; its values are parsed when read. */
  static List<SourceVariable> createVariables(Container container) {
    List<SourceVariable> variables = new ArrayList<>();
    for (Container.Unreadable object : container.unreadable()) {
      TextArray text = object.text();
      if (text != null) {
        Map<String, Object> attributes = new HashMap<>(object.attributes().values());
        attributes.keySet().retainAll(DESCRIPTIVE_ATTRIBUTES);
        attributes.remove("calendar", "utc"); // Parsed dates count no leap seconds.
        attributes.put("units", "milliseconds since 1970-01-01");
        String zone = TimeDeclarations.findOtherZone(object.attributes()).orElse(null);
        Attributes declarations =
            TimeDeclarations.inheritFromFile(
                object.attributes(), container.groupAttributes().getFirst().get());
        variables.add(
            new SourceVariable(
                object.path(),
                PackedType.FLOAT64,
                text.dimensions(),
                new Attributes(attributes),
                new TextTimes(
                    text,
                    zone,
                    zone == null
                        ? TimeDeclarations.findOtherZone(declarations).orElse(null)
                        : null)));
      }
    }
    return variables;
  }

  /** Returns whether the values and units of {@code variable} come from this class. */
  static boolean isText(SourceVariable variable) {
    return variable.storage() instanceof TextTimes;
  }

  /** Returns the first string of {@code variable} that is no placeholder, or else "". */
  static String readFirstValue(SourceVariable variable) {
    try {
      return readStrings(variable).filter(value -> !isPlaceholder(value)).findFirst().orElse("");
    } catch (KelvinException _) {
      return "(unreadable)";
    }
  }

  /** Returns whether the first value is a date, in a format that identifiers do not have. */
  static boolean startsWithDate(SourceVariable variable) {
    String value = readFirstValue(variable);
    return DATE_PREFIX.matcher(value).lookingAt() && Instants.parse(value).isPresent();
  }

  /** Returns {@code variable} as milliseconds since midnight; reading throws for another text. */
  static SourceVariable convertToClock(SourceVariable variable) {
    return convert(
        variable,
        value -> {
          double millis = parseClockMillis(value);
          if (Double.isNaN(millis)) {
            throw Failures.createInvalid(
                "%s has the value '%.80s'; expected a time of day such as 15:26:47"
                    .formatted(variable, value));
          }
          return millis;
        });
  }

  /** Returns {@code variable} as a month or time of day if it is one, and else as a hash. */
  static SourceVariable convertToComparable(SourceVariable variable) {
    return TimeVariables.findFieldRole(variable).isPresent()
        ? TextMonths.convertToNumbers(variable)
        : convert(
            variable,
            value -> {
              double millis = parseClockMillis(value);
              return Double.isNaN(millis) ? value.hashCode() - 0x1p32 : millis;
            });
  }

  private static SourceVariable convert(SourceVariable variable, ToDoubleFunction<String> parser) {
    record Converted(TextArray text, ToDoubleFunction<String> parser) implements ParsedText {
      @Override
      public double parseValue(String value) {
        return isPlaceholder(value) && Double.isNaN(parseClockMillis(value))
            ? Double.NaN
            : parser.applyAsDouble(value.strip());
      }
    }
    return new SourceVariable(
        variable.path(),
        variable.type(),
        variable.dimensions(),
        new Attributes(Map.of()),
        new Converted(((TextTimes) variable.storage()).text, parser));
  }

  /** Returns the milliseconds since midnight, or NaN if {@code value} is no time of day. */
  static double parseClockMillis(String value) {
    return Instants.parse("1970-01-01T" + value)
        .map(instant -> (double) instant.toEpochMilli())
        .orElse(Double.NaN);
  }

  private static Stream<String> readStrings(SourceVariable variable) {
    return IntStream.range(0, (int) variable.getElementCount())
        .mapToObj(((TextTimes) variable.storage()).text.read())
        .map(String::strip);
  }

  private static boolean isPlaceholder(String value) {
    return value.chars().noneMatch(character -> character >= '1' && character <= '8')
        && !CLOCK_PREFIX.matcher(value).lookingAt();
  }

  @Override
  public double parseValue(String value) {
    double millis = parseMillis(value);
    if (Double.isNaN(millis)
        || (zone == null && fileZone == null)
        || Instants.endsWithZone(value)) {
      return millis;
    }
    if (zone == null) {
      throw Failures.createInvalid(
          "the time '%.80s' states no zone, and the file has the time_zone '%.80s', which can be that of the site or of the times; state the times' zone with `ncatted -a time_zone,VARIABLE,o,c,ZONE FILE`, where ZONE is UTC or one such as UTC+10"
              .formatted(value, fileZone));
    }
    try {
      return (double)
          LocalDateTime.ofInstant(Instant.ofEpochMilli((long) millis), ZoneOffset.UTC)
              .atZone(ZoneId.of(zone))
              .toInstant()
              .toEpochMilli();
    } catch (DateTimeException _) {
      throw Failures.createInvalid(
          "the time '%.80s' has the time_zone '%.80s'; expected one such as UTC+10 or Australia/Sydney"
              .formatted(value, zone));
    }
  }

  /** Placeholders such as "", "N/A", "0000-00-00" and "-9999" are missing. */
  private static double parseMillis(String value) {
    if (isPlaceholder(value)) {
      return Double.NaN;
    }
    return (double)
        Instants.roundToMillis(
            Instants.parse(value)
                .orElseThrow(
                    () ->
                        Failures.createInvalid(
                            "the time '%.80s' is not an ISO 8601 instant; give --time with another variable or an instant"
                                .formatted(value))));
  }
}
