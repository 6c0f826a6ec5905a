package io.kelvin.ingest.source;

import io.kelvin.core.KelvinException;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.Strides;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One time for a whole file.
 *
 * @param origin where it was found
 * @param isStartAttribute whether it is from {@link #findInAttributes}
 */
public record FileTime(Instant instant, String origin, boolean isStartAttribute) {
  /** Attributes for the start of the data, in order of preference; a pair is a date and a time. */
  private static final List<List<String>> ATTRIBUTE_NAMES =
      List.of(
          List.of("time_coverage_start"),
          List.of("start_date", "start_time"),
          List.of("start_time"),
          List.of("rangebeginningdate", "rangebeginningtime"),
          List.of("rangebeginningdatetime"),
          List.of("rev_start_time"),
          List.of("startgranuledatetime"),
          List.of("startutc"),
          List.of("startdate", "starttime"),
          List.of("starttime"),
          List.of("observationstartdatetime"),
          List.of("sensing_start"),
          List.of("sensing_date", "sensing_time"),
          List.of("sensing_time"),
          List.of("product_start_time"),
          List.of("acquisitiondatetime"),
          List.of("acquisition_date", "acquisition_time"),
          List.of("acquisition_time"),
          List.of("date_acquired", "scene_center_time"),
          List.of("date_acquired", "acquisition_time"),
          List.of("start_date", "starttime"),
          List.of("start_date", "time"),
          List.of("acquisition_date", "time"),
          List.of("date_acquired"),
          List.of("acquisition_date"),
          List.of("rangebeginningdate"),
          List.of("start_date"),
          List.of("datetime"),
          List.of("date", "time"),
          List.of("time"));

  /** A Sentinel-2 product is one image, although it also states a stop time. */
  private static final String SENTINEL_2_START_NAME = "product_start_time";

  /** These can be the time of the processing. */
  private static final Set<String> GENERIC_NAMES = Set.of("datetime", "date", "time");

  private static final Pattern DATE_PARTS =
      Pattern.compile("(?<date>[-+/:\\d]+).*", Pattern.DOTALL);

  /** The acquisition time in the file names of Landsat, Sentinel-2, HLS, IMERG, MODIS and VIIRS. */
  private static final List<Pattern> PRODUCT_NAMES =
      List.of(
          Pattern.compile("L[COTEM]0\\d_L\\w{3}_\\d{6}_(\\d{8})_.*"),
          Pattern.compile("L[COTEM]\\d{7}(\\d{7})[A-Z]{3}\\d\\d.*"),
          Pattern.compile("(?:S2[A-D]_MSIL\\w\\w|T\\d\\d[A-Z]{3})_(\\d{8}T\\d{6})_.*"),
          Pattern.compile("S2[A-D]_T?\\d\\d?[A-Z]{3}_(\\d{8}(?:T\\d{6})?)_.*"),
          Pattern.compile("HLS\\.[LS]30\\.T\\w{5}\\.(\\d{7}T\\d{6})\\..*"),
          Pattern.compile("3B-.*\\.3IMERG\\.(\\d{8}-S\\d{6})-E.*"),
          Pattern.compile("(?:M[OYC]D|V[NJ][P12])\\w+\\.A(\\d{7})\\.h\\d\\dv\\d\\d\\..*"));

  /** An entry of the attribute FileHeader, which holds the metadata of a GPM product. */
  private static final Pattern HEADER_ENTRY = Pattern.compile("\\b(\\w+)=([^;=]*);");

  private static final Duration HALF_DAY = Duration.ofHours(12);

  public FileTime(Instant instant, String origin) {
    this(instant, origin, false);
  }

  /** Returns the value of {@code --time} if it is an instant. */
  public static Optional<FileTime> parseFlag(String text) {
    return Instants.parse(text).map(instant -> new FileTime(instant, "--time"));
  }

  /** Returns the next midnight if it is at most 12 hours after this time, and otherwise this. */
  public FileTime toNominalStart() {
    Instant midnight = instant.plus(HALF_DAY).truncatedTo(ChronoUnit.DAYS);
    return midnight.isAfter(instant)
        ? new FileTime(midnight, "the midnight after " + origin)
        : this;
  }

  /**
   * Returns whether the coverage that has this start lies mostly after the next midnight, as that
   * of a composite does whose data day follows local time.
   */
  public boolean precedesPeriod(Attributes attributes) {
    Instant midnight = toNominalStart().instant;
    return isStartAttribute
        && midnight.isAfter(instant)
        && findEnd(attributes).filter(end -> end.isAfter(midnight.plus(HALF_DAY))).isPresent();
  }

  /** Returns the latest time of the end attributes that pair with this start attribute. */
  public Optional<Instant> findEnd(Attributes attributes) {
    Map<String, String> texts = collectTexts(attributes);
    return Stream.of("end", "stop")
        .filter(
            word ->
                listAttributeNames().stream().anyMatch(name -> !toEndName(name, word).equals(name)))
        .map(
            word ->
                listAttributeNames().stream()
                    .map(name -> texts.getOrDefault(toEndName(name, word), ""))
                    .collect(Collectors.joining(" ")))
        .flatMap(text -> Instants.parse(text).stream())
        .max(Instant::compareTo);
  }

  /** Returns whether this start is from attributes that have a time of day without a zone. */
  public boolean lacksZone(Attributes attributes) {
    return isStartAttribute
        && !instant.equals(instant.truncatedTo(ChronoUnit.DAYS))
        && !Instants.endsWithZone(
            collectTexts(attributes).getOrDefault(listAttributeNames().getLast(), ""));
  }

  private List<String> listAttributeNames() {
    return List.of(origin.replaceFirst("^attribute ", "").split(" and ", -1));
  }

  private static String toEndName(String startName, String word) {
    return startName.replace("beginning", "ending").replace("start", word);
  }

  /** Describes the end attribute that pairs with this start, if it states another time. */
  public Optional<String> describeDifferentEnd(Attributes attributes) {
    Map<String, String> texts = collectTexts(attributes);
    for (String name : listAttributeNames()) {
      String start = texts.getOrDefault(name, "");
      for (String word : List.of("end", "stop")) {
        String endName = toEndName(name, word);
        String end = texts.getOrDefault(endName, "");
        if (!end.isEmpty()
            && !end.equals(start)
            && !name.equals(SENTINEL_2_START_NAME)
            && Instants.parse(end).filter(instant::equals).isEmpty()) {
          return Optional.of("%s is '%.80s'".formatted(endName, end));
        }
      }
    }
    return Optional.empty();
  }

  /** Returns the text of each attribute, by its name in lower case. */
  private static Map<String, String> collectTexts(Attributes attributes) {
    Map<String, String> texts = new TreeMap<>();
    for (String name : new TreeMap<>(attributes.values()).keySet()) {
      // GDAL prefixes the global attributes of a NetCDF file that it converts.
      texts.put(
          name.toLowerCase(Locale.ROOT).replace("nc_global#", ""), formatValue(attributes, name));
    }
    HEADER_ENTRY
        .matcher(texts.getOrDefault("fileheader", ""))
        .results()
        .forEach(
            entry -> texts.putIfAbsent(entry.group(1).toLowerCase(Locale.ROOT), entry.group(2)));
    return texts;
  }

  public static Optional<FileTime> findInAttributes(Attributes attributes) {
    Map<String, String> texts = collectTexts(attributes);
    List<String> unparsedNames = new ArrayList<>();
    for (List<String> names : ATTRIBUTE_NAMES) {
      if (texts.keySet().containsAll(names)) {
        String first = texts.getOrDefault(names.getFirst(), "");
        String last = texts.getOrDefault(names.getLast(), "");
        Optional<Instant> instant =
            names.size() == 1 ? Instants.parse(first) : combineClock(first, names.getLast(), last);
        if (instant.isPresent()) {
          for (String name : unparsedNames) {
            checkSubstitute(name, texts.getOrDefault(name, ""), names, last);
          }
          return Optional.of(
              new FileTime(instant.get(), "attribute " + String.join(" and ", names), true));
        }
        if (names.size() == 1) {
          unparsedNames.add(names.getFirst());
        }
      }
    }
    return Optional.empty();
  }

  /**
   * A number other than 0 could be seconds or digits of a clock, so it gets a text that is neither.
   */
  private static String formatValue(Attributes attributes, String name) {
    NumericArray numbers = attributes.getNumbers(name);
    return numbers != null && numbers.getLength() == 1 && numbers.getNumber(0).doubleValue() > 0
        ? numbers.getNumber(0) + " (a number)"
        : attributes.getText(name);
  }

  /** Throws if {@code dateText} alone would replace a time of day that cannot be added to it. */
  private static Optional<Instant> combineClock(String dateText, String clockName, String clock) {
    Optional<Instant> stated = Instants.parse(dateText);
    Matcher parts = DATE_PARTS.matcher(dateText);
    if (stated.isEmpty() || !parts.matches()) {
      return Optional.empty();
    }
    String date = parts.group("date");
    Optional<Instant> combined = Instants.parse(date + " " + clock);
    boolean isMidnight = stated.equals(Instants.parse(date));
    if (combined.isPresent() && (isMidnight || combined.equals(stated))) {
      return combined;
    }
    if (dateText.contains("T" + clock) || dateText.contains(" " + clock)) {
      return Optional.empty(); // dateText has that time of day, with a zone or a fraction.
    }
    boolean isLostClock =
        isMidnight ? clock.matches("\\d.*") : combined.isPresent() && !clock.isEmpty();
    if (isLostClock && Instants.parse(clock).isEmpty()) {
      throw createTimeError(clockName, clock, "is no time of day of '%.80s'".formatted(dateText));
    }
    return Optional.empty();
  }

  /** Throws if a generic attribute, or a date alone, would replace a start that was not parsed. */
  private static void checkSubstitute(
      String unparsedName, String text, List<String> substituteNames, String substituteText) {
    boolean isGeneric = GENERIC_NAMES.contains(substituteNames.getFirst());
    boolean isPlainDate = Instants.parse(substituteText + "T00:00").isPresent();
    if ((isGeneric && text.matches(".*\\d{4}.*") && !GENERIC_NAMES.contains(unparsedName))
        || (isPlainDate && text.matches(".*(\\d:\\d|\\d{10}).*"))) {
      throw createTimeError(unparsedName, text, "is no ISO 8601 time");
    }
  }

  private static KelvinException createTimeError(String name, String text, String reason) {
    return Failures.createInvalid(
        "attribute %s is '%.80s', which %s; give --time, as in --time 2026-01-01T00:00:00Z"
            .formatted(name, text, reason));
  }

  public static Optional<FileTime> findInProductName(String fileName) {
    return PRODUCT_NAMES.stream()
        .map(pattern -> pattern.matcher(fileName))
        .filter(Matcher::matches)
        .flatMap(match -> Instants.parse(match.group(1).replace("-S", "T")).stream())
        .map(instant -> new FileTime(instant, "the file name"))
        .findFirst();
  }

  public PackedColumn toColumn() {
    return PackedColumn.ofTime(new long[] {Instants.roundToMillis(instant)}, Strides.PER_TILE);
  }

  @Override
  public String toString() {
    return instant + " from " + origin;
  }
}
