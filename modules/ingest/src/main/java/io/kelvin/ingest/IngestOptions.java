package io.kelvin.ingest;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the user states about a file, in place of detection.
 *
 * <p>A variable is given by its path, or by its name where that is unique. {@link #toString()} is
 * the same for equal options.
 *
 * @param lat the latitude variable ({@code --lat})
 * @param lon the longitude variable ({@code --lon})
 * @param time a time variable, optionally followed by {@code =UNITS}, an ISO 8601 instant, or
 *     {@link #DATE_TIME_TAG_NAME} ({@code --time})
 * @param variables the variables to ingest, or empty for all that fit ({@code --variables})
 * @param fillValues packed values that are missing besides those that the file declares, by
 *     variable or {@link #ALL_VARIABLES} ({@code --fill})
 * @param validRanges ranges of packed values that replace those that the file declares, by variable
 *     or {@link #ALL_VARIABLES} ({@code --valid-range})
 * @param scales scalings that replace those that the file declares, by variable or {@link
 *     #ALL_VARIABLES} ({@code --scale})
 * @param assumesComplete whether to read a file that its writer seems not to have closed ({@code
 *     --assume-complete})
 */
public record IngestOptions(
    @Nullable String lat,
    @Nullable String lon,
    @Nullable String time,
    List<String> variables,
    Map<String, List<Double>> fillValues,
    Map<String, ValidRange> validRanges,
    Map<String, Scale> scales,
    boolean assumesComplete) {

  /** The key of an override that applies to every variable except the coordinates. */
  public static final String ALL_VARIABLES = "*";

  /** The value of {@code --time} that selects a GeoTIFF's DateTime tag, by GDAL's name for it. */
  public static final String DATE_TIME_TAG_NAME = "TIFFTAG_DATETIME";

  /** Options that leave everything to detection. */
  public static final IngestOptions DEFAULTS =
      new IngestOptions(null, null, null, List.of(), Map.of(), Map.of(), Map.of(), false);

  /** A closed range of packed values; an infinite bound is no bound. */
  public record ValidRange(double min, double max) {
    public ValidRange {
      if (!(min <= max)) {
        throw new KelvinException(
            ErrorCode.INVALID_INPUT, "--valid-range has minimum " + min + " above maximum " + max);
      }
    }
  }

  /** The map {@code packed * factor + offset}. */
  public record Scale(double factor, double offset) {
    public Scale {
      if (factor == 0 || !Double.isFinite(factor) || !Double.isFinite(offset)) {
        throw new KelvinException(
            ErrorCode.INVALID_INPUT,
            "--scale %s:%s needs a finite non-zero factor and a finite offset"
                .formatted(factor, offset));
      }
    }
  }

  public IngestOptions {
    variables = List.copyOf(variables);
    fillValues = Collections.unmodifiableMap(new TreeMap<>(fillValues));
    validRanges = Collections.unmodifiableMap(new TreeMap<>(validRanges));
    scales = Collections.unmodifiableMap(new TreeMap<>(scales));
  }

  /**
   * Stored tiles' content hashes include this text, so a new option appears only when it is set. Of
   * several fill values it has the last; any effect of the others shows in the tile's bytes, which
   * the hash includes too. {@link #DATE_TIME_TAG_NAME} is omitted, since stored tiles took their
   * time from that tag without an option.
   */
  @Override
  public String toString() {
    Map<String, Double> lastFillValues = new TreeMap<>();
    fillValues.forEach((key, values) -> lastFillValues.put(key, values.getLast()));
    String statedTime = DATE_TIME_TAG_NAME.equals(time) ? null : time;
    return "IngestOptions[lat=%s, lon=%s, time=%s, variables=%s, fillValues=%s, validRanges=%s"
            .formatted(lat, lon, statedTime, variables, lastFillValues, validRanges)
        + (scales.isEmpty() ? "" : ", scales=" + scales)
        + "]";
  }

  public IngestOptions withAssumedCompleteness(boolean isAssumed) {
    return new IngestOptions(lat, lon, time, variables, fillValues, validRanges, scales, isAssumed);
  }

  public IngestOptions withPosition(@Nullable String newLat, @Nullable String newLon) {
    return new IngestOptions(
        newLat, newLon, time, variables, fillValues, validRanges, scales, assumesComplete);
  }

  public IngestOptions withTime(@Nullable String newTime) {
    return new IngestOptions(
        lat, lon, newTime, variables, fillValues, validRanges, scales, assumesComplete);
  }

  public IngestOptions withVariables(List<String> newVariables) {
    return new IngestOptions(
        lat, lon, time, newVariables, fillValues, validRanges, scales, assumesComplete);
  }

  public IngestOptions withScales(Map<String, Scale> newScales) {
    return new IngestOptions(
        lat, lon, time, variables, fillValues, validRanges, newScales, assumesComplete);
  }

  public boolean hasPacking() {
    return !fillValues.isEmpty() || !validRanges.isEmpty() || !scales.isEmpty();
  }

  public boolean hasPosition() {
    return lat != null || lon != null;
  }

  /**
   * Merges these options with the layer below them, per variable. Fill values add up. A valid range
   * or a scale hides only that of its own variable.
   */
  public IngestOptions withDefaults(IngestOptions defaults, VariableKeys keys) {
    Map<String, List<Double>> mergedFillValues = new TreeMap<>(defaults.fillValues);
    fillValues.forEach(
        (key, values) ->
            mergedFillValues.merge(
                key,
                values,
                (lower, own) -> Stream.concat(lower.stream(), own.stream()).distinct().toList()));
    Map<String, ValidRange> mergedRanges = selectUncovered(defaults.validRanges, validRanges, keys);
    mergedRanges.putAll(validRanges);
    Map<String, Scale> mergedScales = selectUncovered(defaults.scales, scales, keys);
    mergedScales.putAll(scales);
    return new IngestOptions(
        hasPosition() ? lat : defaults.lat,
        hasPosition() ? lon : defaults.lon,
        time != null ? time : defaults.time,
        variables.isEmpty() ? defaults.variables : variables,
        mergedFillValues,
        mergedRanges,
        mergedScales,
        assumesComplete || defaults.assumesComplete);
  }

  /**
   * Returns only the fill values, valid ranges and scales that a file would lose if it were read by
   * {@code flags} alone. The fill value NaN in {@code flags} declines those of its variable.
   *
   * @param isPresent accepts the keys, variables or {@link #ALL_VARIABLES}, that the file has
   */
  public IngestOptions selectOmittedPacking(
      IngestOptions flags, VariableKeys keys, Predicate<String> isPresent) {
    Map<String, List<Double>> omittedFillValues = new TreeMap<>();
    fillValues.forEach(
        (key, values) ->
            omittedFillValues.put(
                key,
                values.stream()
                    .filter(value -> !value.isNaN())
                    .filter(value -> !keys.isCovered(key, flags.listKeysOfFillValue(value)))
                    .toList()));
    omittedFillValues.values().removeIf(List::isEmpty);
    Map<String, ValidRange> omittedRanges = selectUncovered(validRanges, flags.validRanges, keys);
    Map<String, Scale> omittedScales = selectUncovered(scales, flags.scales, keys);
    Stream.of(omittedFillValues, omittedRanges, omittedScales)
        .forEach(values -> values.keySet().removeIf(isPresent.negate()));
    return new IngestOptions(
        null, null, null, List.of(), omittedFillValues, omittedRanges, omittedScales, false);
  }

  /**
   * Returns these options without the fill values of the variables that have some in {@code flags}.
   */
  public IngestOptions withoutFillValuesOf(IngestOptions flags, VariableKeys keys) {
    Map<String, List<Double>> rest = selectUncovered(fillValues, flags.fillValues, keys);
    return new IngestOptions(lat, lon, time, variables, rest, validRanges, scales, assumesComplete);
  }

  /** Returns a variable whose own fill values omit one that {@code saved} has for all variables. */
  public Optional<String> findKeyReplacingSharedFillValue(IngestOptions saved, VariableKeys keys) {
    List<Double> sharedValues =
        saved
            .withoutFillValuesOf(this, keys)
            .fillValues
            .getOrDefault(ALL_VARIABLES, List.of())
            .stream()
            .filter(value -> !value.isNaN())
            .toList();
    return fillValues.entrySet().stream()
        .filter(entry -> !entry.getValue().containsAll(sharedValues))
        .map(Map.Entry::getKey)
        .filter(key -> keys.isCovered(key, List.of(ALL_VARIABLES)))
        .findFirst();
  }

  /** Returns the keys that have {@code value} or NaN among their fill values. */
  private List<String> listKeysOfFillValue(Double value) {
    return fillValues.entrySet().stream()
        .filter(entry -> entry.getValue().contains(value) || entry.getValue().contains(Double.NaN))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static <T> Map<String, T> selectUncovered(
      Map<String, T> values, Map<String, T> higherValues, VariableKeys keys) {
    Map<String, T> uncovered = new TreeMap<>(values);
    uncovered.keySet().removeIf(key -> keys.isCovered(key, higherValues.keySet()));
    return uncovered;
  }

  /** Returns the words of a command line that has these options. */
  public List<String> formatFlags() {
    List<String> words = new ArrayList<>();
    addFlag(words, "--lat", Stream.ofNullable(lat).toList());
    addFlag(words, "--lon", Stream.ofNullable(lon).toList());
    addFlag(words, "--time", Stream.ofNullable(time).toList());
    addFlag(
        words,
        "--variables",
        variables.isEmpty() ? List.of() : List.of(String.join(",", variables)));
    addFlag(words, "--fill", formatFillValues());
    addFlag(words, "--valid-range", formatValidRanges());
    addFlag(words, "--scale", formatScales());
    if (assumesComplete) {
      words.add("--assume-complete");
    }
    return words;
  }

  private static void addFlag(List<String> words, String flag, List<String> values) {
    values.forEach(value -> words.addAll(List.of(flag, value)));
  }

  public List<String> formatFillValues() {
    return formatAssignments(fillValues, values -> values.stream().map(String::valueOf));
  }

  public List<String> formatValidRanges() {
    return formatAssignments(validRanges, range -> Stream.of(range.min + ":" + range.max));
  }

  public List<String> formatScales() {
    return formatAssignments(scales, scale -> Stream.of(scale.factor + ":" + scale.offset));
  }

  private static <T> List<String> formatAssignments(
      Map<String, T> values, Function<T, Stream<String>> formatter) {
    List<String> assignments = new ArrayList<>();
    values.forEach(
        (key, value) ->
            formatter
                .apply(value)
                .forEach(
                    text -> assignments.add(key.equals(ALL_VARIABLES) ? text : key + "=" + text)));
    return assignments;
  }

  /**
   * Builds options from the text of command-line flags.
   *
   * @param fillValues each {@code [VARIABLE=]NUMBER}
   * @param validRanges each {@code [VARIABLE=]MIN:MAX}, where either bound may be empty, or {@code
   *     [VARIABLE=]none}
   * @param scales each {@code [VARIABLE=]FACTOR[:OFFSET]}
   */
  public static IngestOptions parse(
      @Nullable String lat,
      @Nullable String lon,
      @Nullable String time,
      List<String> variables,
      List<String> fillValues,
      List<String> validRanges,
      List<String> scales) {
    Map<String, List<Double>> parsedFillValues = new TreeMap<>();
    for (String text : fillValues) {
      parsedFillValues
          .computeIfAbsent(getKey(text), _ -> new ArrayList<>())
          .add(parseNumber("--fill", getValue(text)));
    }
    Map<String, ValidRange> parsedRanges = new TreeMap<>();
    for (String text : validRanges) {
      putOnce(parsedRanges, "--valid-range", getKey(text), parseRange(getValue(text)));
    }
    Map<String, Scale> parsedScales = new TreeMap<>();
    for (String text : scales) {
      putOnce(parsedScales, "--scale", getKey(text), parseScale(getValue(text)));
    }
    List<String> names = variables.stream().map(String::strip).filter(v -> !v.isEmpty()).toList();
    return new IngestOptions(
        lat, lon, time, names, parsedFillValues, parsedRanges, parsedScales, false);
  }

  /** Adds the {@code value} of {@code flag} for a variable, unless it has another one already. */
  public static <T> void putOnce(Map<String, T> values, String flag, String key, T value) {
    T previous = values.put(key, value);
    if (previous != null && !previous.equals(value)) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "%s has two different values for %s; give one"
              .formatted(flag, key.equals(ALL_VARIABLES) ? "all variables" : key));
    }
  }

  private static String getKey(String assignment) {
    int separator = assignment.lastIndexOf('=');
    return separator < 0 ? ALL_VARIABLES : assignment.substring(0, separator).strip();
  }

  private static String getValue(String assignment) {
    return assignment.substring(assignment.lastIndexOf('=') + 1).strip();
  }

  private static ValidRange parseRange(String text) {
    String[] bounds = (text.equalsIgnoreCase("none") ? ":" : text).split("[:,]", -1);
    if (bounds.length != 2) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT, "--valid-range '" + text + "' is neither MIN:MAX nor none");
    }
    return new ValidRange(
        bounds[0].isBlank() ? Double.NEGATIVE_INFINITY : parseNumber("--valid-range", bounds[0]),
        bounds[1].isBlank() ? Double.POSITIVE_INFINITY : parseNumber("--valid-range", bounds[1]));
  }

  private static Scale parseScale(String text) {
    String[] numbers = text.split(":", 2);
    return new Scale(
        parseNumber("--scale", numbers[0]),
        numbers.length == 1 ? 0 : parseNumber("--scale", numbers[1]));
  }

  private static double parseNumber(String flag, String text) {
    try {
      return text.equalsIgnoreCase("nan") ? Double.NaN : Double.parseDouble(text);
    } catch (NumberFormatException e) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT, flag + " value '" + text + "' is not a number", e);
    }
  }
}
