package io.kelvin.ingest.layout;

import io.kelvin.core.Json;
import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.VariableKeys;
import io.kelvin.ingest.source.Failures;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * States how a file is read. A null or empty member is left to the next layer; see {@link
 * LayoutRequest}.
 *
 * @param options the position, time, variables and packing, as the flags state them
 * @param format {@link #GEOTIFF} or {@link #NETCDF}, if the layout applies to only that format
 * @param calendar "standard" or "julian": the meaning of a time's attribute {@code calendar =
 *     julian}
 * @param copiedScaling "apply" or "ignore", for scaling items that a conversion has copied
 * @param labelAliases maps a component's label in the file to its label in the dataset
 * @param matchesByIndex whether components match the dataset's by index, whatever their labels
 * @param granuleKey identifies the granule; see {@link FileTraits#expandTemplate}
 * @param overrides the alternatives that cause no refusal, as {@link PathPattern}s
 */
public record Layout(
    IngestOptions options,
    @Nullable String format,
    @Nullable String calendar,
    @Nullable String copiedScaling,
    Map<String, String> labelAliases,
    boolean matchesByIndex,
    @Nullable String granuleKey,
    List<String> overrides) {
  public static final String GEOTIFF = "geotiff";

  /** NetCDF and HDF5. */
  public static final String NETCDF = "netcdf";

  /** The value of {@code lat} and {@code lon} for positions that the grid mapping defines. */
  public static final String GRID_MAPPING = "@grid_mapping";

  public static final Layout EMPTY = fromOptions(IngestOptions.DEFAULTS);

  private static final Set<String> KEYS =
      Set.of(
          "format",
          "lat",
          "lon",
          "time",
          "variables",
          "fill",
          "valid_range",
          "scale",
          "calendar",
          "copied_scaling",
          "label_aliases",
          "match_by_index",
          "granule_key",
          "overrides");

  public Layout {
    if (format != null && !format.equals(GEOTIFF) && !format.equals(NETCDF)) {
      throw Failures.createInvalid(
          "the layout's format is '%s'; expected %s or %s".formatted(format, NETCDF, GEOTIFF));
    }
    if (calendar != null && !calendar.matches("standard|julian")) {
      throw Failures.createInvalid(
          "--calendar is '%s'; expected standard or julian".formatted(calendar));
    }
    if (copiedScaling != null && !copiedScaling.matches("apply|ignore")) {
      throw Failures.createInvalid(
          "--copied-scaling is '%s'; expected apply or ignore".formatted(copiedScaling));
    }
    labelAliases = Collections.unmodifiableMap(new TreeMap<>(labelAliases));
    overrides = overrides.stream().distinct().sorted().toList();
  }

  public static Layout fromOptions(IngestOptions options) {
    return new Layout(options, null, null, null, Map.of(), false, null, List.of());
  }

  /** Parses the result of {@link #toJson}. An unknown key or a wrong type is invalid input. */
  public static Layout fromJson(Map<String, Object> json) {
    JsonMembers members = new JsonMembers(json, "layout", KEYS);
    String time = members.findString("time");
    if (time != null) {
      TimeExpression.parse(time);
    }
    return new Layout(
        IngestOptions.parse(
            members.findString("lat"),
            members.findString("lon"),
            time,
            members.getStrings("variables"),
            members.getStrings("fill"),
            members.getStrings("valid_range"),
            members.getStrings("scale")),
        members.findString("format"),
        members.findString("calendar"),
        members.findString("copied_scaling"),
        members.getStringMap("label_aliases"),
        Json.getBoolean(json, "match_by_index", false),
        members.findString("granule_key"),
        members.getStrings("overrides"));
  }

  /** Returns the members that are set. Equal layouts have equal JSON text. */
  public Map<String, Object> toJson() {
    Map<String, Object> json =
        Json.createObject(
            "format",
            format,
            "lat",
            options.lat(),
            "lon",
            options.lon(),
            "time",
            options.time(),
            "variables",
            options.variables(),
            "fill",
            options.formatFillValues(),
            "valid_range",
            options.formatValidRanges(),
            "scale",
            options.formatScales(),
            "calendar",
            calendar,
            "copied_scaling",
            copiedScaling,
            "label_aliases",
            labelAliases.isEmpty() ? null : labelAliases,
            "match_by_index",
            matchesByIndex ? true : null,
            "granule_key",
            granuleKey,
            "overrides",
            overrides);
    json.values().removeIf(List.of()::equals);
    return json;
  }

  /** Returns this layout with the members of {@code defaults} that it lacks. */
  public Layout withDefaults(Layout defaults) {
    return withDefaults(defaults, VariableKeys.LITERAL);
  }

  /** Like {@link #withDefaults(Layout)}, for two layouts that can both state a packing. */
  Layout withDefaults(Layout defaults, VariableKeys keys) {
    Map<String, String> aliases = new TreeMap<>(defaults.labelAliases);
    aliases.putAll(labelAliases);
    return new Layout(
            options.withDefaults(defaults.options, keys),
            format != null ? format : defaults.format,
            calendar != null ? calendar : defaults.calendar,
            copiedScaling != null ? copiedScaling : defaults.copiedScaling,
            aliases,
            matchesByIndex || defaults.matchesByIndex,
            granuleKey != null ? granuleKey : defaults.granuleKey,
            overrides)
        .withOverrides(defaults.overrides);
  }

  public Layout withOptions(IngestOptions replacement) {
    return new Layout(
        replacement,
        format,
        calendar,
        copiedScaling,
        labelAliases,
        matchesByIndex,
        granuleKey,
        overrides);
  }

  public Layout withFormat(String replacement) {
    return new Layout(
        options,
        replacement,
        calendar,
        copiedScaling,
        labelAliases,
        matchesByIndex,
        granuleKey,
        overrides);
  }

  public Layout withCalendar(@Nullable String replacement) {
    return new Layout(
        options,
        format,
        replacement,
        copiedScaling,
        labelAliases,
        matchesByIndex,
        granuleKey,
        overrides);
  }

  public Layout withCopiedScaling(@Nullable String replacement) {
    return new Layout(
        options,
        format,
        calendar,
        replacement,
        labelAliases,
        matchesByIndex,
        granuleKey,
        overrides);
  }

  public Layout withLabels(Map<String, String> aliases, boolean isMatchedByIndex) {
    return new Layout(
        options, format, calendar, copiedScaling, aliases, isMatchedByIndex, granuleKey, overrides);
  }

  public Layout withGranuleKey(@Nullable String replacement) {
    return new Layout(
        options,
        format,
        calendar,
        copiedScaling,
        labelAliases,
        matchesByIndex,
        replacement,
        overrides);
  }

  /** Returns this layout with {@code alternatives} added to its overrides. */
  public Layout withOverrides(Collection<String> alternatives) {
    List<String> union = Stream.concat(overrides.stream(), alternatives.stream()).toList();
    return new Layout(
        options, format, calendar, copiedScaling, labelAliases, matchesByIndex, granuleKey, union);
  }

  /** Returns this layout without the overrides that meet {@code condition}. */
  public Layout withoutOverrides(Predicate<String> condition) {
    List<String> rest = overrides.stream().filter(condition.negate()).toList();
    return new Layout(
        options, format, calendar, copiedScaling, labelAliases, matchesByIndex, granuleKey, rest);
  }

  public boolean isOverridden(String alternative) {
    return overrides.stream().anyMatch(pattern -> PathPattern.matches(pattern, alternative));
  }

  /** Returns the words of a command line that states this layout. */
  public List<String> formatFlags() {
    List<String> words = new ArrayList<>(options.formatFlags());
    if (calendar != null) {
      words.addAll(List.of("--calendar", calendar));
    }
    if (copiedScaling != null) {
      words.addAll(List.of("--copied-scaling", copiedScaling));
    }
    labelAliases.forEach(
        (label, alias) -> words.addAll(List.of("--label-alias", label + "=" + alias)));
    if (matchesByIndex) {
      words.add("--match-by-index");
    }
    return words;
  }

  /** Returns the variables that a file needs for this layout to apply. */
  public List<String> listRequiredPaths() {
    List<String> paths = new ArrayList<>(options.variables());
    Stream.of(options.lat(), options.lon())
        .filter(path -> path != null && !path.equals(GRID_MAPPING))
        .forEach(paths::add);
    if (options.time() != null) {
      paths.addAll(TimeExpression.parse(options.time()).listPaths());
    }
    Stream.of(options.fillValues(), options.validRanges(), options.scales())
        .flatMap(values -> values.keySet().stream())
        .filter(key -> !key.equals(IngestOptions.ALL_VARIABLES))
        .forEach(paths::add);
    return paths;
  }
}
