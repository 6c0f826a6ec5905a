package io.kelvin.ingest.layout;

import io.kelvin.core.Json;
import io.kelvin.ingest.source.Failures;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The layouts of a published product, and the conditions that identify its files.
 *
 * @param variables {@link PathPattern}s that each must match a variable
 * @param attributes regular expressions that each must match the whole of that attribute
 * @param fileName a regular expression that must match the whole name
 * @param hasMidnightReference whether the product defines the reference of its time as a midnight
 * @param layouts the product's layouts; the first that suits the file and the options applies
 */
public record Profile(
    String name,
    List<String> variables,
    Map<String, Pattern> attributes,
    @Nullable Pattern fileName,
    boolean hasMidnightReference,
    List<Layout> layouts) {
  private static final List<Profile> BUILT_IN = loadResource("profiles.json");

  public static List<Profile> getBuiltIn() {
    return BUILT_IN;
  }

  /** Returns whether a built-in profile of {@code file} has a midnight as its reference time. */
  public static boolean hasMidnightReference(FileTraits file) {
    return BUILT_IN.stream()
        .anyMatch(
            profile -> profile.hasMidnightReference() && !profile.findLayouts(file).isEmpty());
  }

  private static List<Profile> loadResource(String name) {
    try (InputStream input = Objects.requireNonNull(Profile.class.getResourceAsStream(name))) {
      return Json.asList(Json.parse(input.readAllBytes()), name).stream()
          .map(profile -> fromJson(Json.asObject(profile, "a profile")))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Profile fromJson(Map<String, Object> json) {
    // The source, which documents the product, is for the reader of the resource.
    new JsonMembers(
            json, "profile", Set.of("name", "source", "match", "midnight_reference", "layouts"))
        .findString("source");
    String name = Json.getString(json, "name");
    Map<String, Object> conditions = Json.getObject(json, "match");
    if (conditions.isEmpty()) {
      throw Failures.createInvalid("the match of profile " + name + " has no condition");
    }
    JsonMembers match =
        new JsonMembers(conditions, "match", Set.of("variables", "attributes", "file_name"));
    Map<String, Pattern> attributes = new TreeMap<>();
    match
        .getStringMap("attributes")
        .forEach((key, regex) -> attributes.put(key, Pattern.compile(regex, Pattern.DOTALL)));
    String fileName = match.findString("file_name");
    return new Profile(
        name,
        match.getStrings("variables"),
        attributes,
        fileName == null ? null : Pattern.compile(fileName),
        Json.getBoolean(json, "midnight_reference", false),
        Json.getList(json, "layouts").stream()
            .map(layout -> Layout.fromJson(Json.asObject(layout, "a layout")))
            .toList());
  }

  /**
   * Returns the layouts if {@code file} matches, and else none. Their granule keys are expanded
   * with the named groups of the regular expressions, and with attributes.
   */
  List<Layout> findLayouts(FileTraits file) {
    Map<String, String> captures = new HashMap<>();
    boolean isMatch =
        (fileName == null || captureGroups(fileName, file.fileName(), captures))
            && variables.stream().allMatch(file::hasPath)
            && attributes.entrySet().stream()
                .allMatch(
                    entry ->
                        file.findAttribute(entry.getKey())
                            .filter(text -> captureGroups(entry.getValue(), text, captures))
                            .isPresent());
    return isMatch
        ? layouts.stream().map(layout -> expandGranuleKey(layout, file, captures)).toList()
        : List.of();
  }

  static Layout expandGranuleKey(Layout layout, FileTraits file, Map<String, String> captures) {
    String template = layout.granuleKey();
    return template == null
        ? layout
        : layout.withGranuleKey(file.expandTemplate(template, captures).orElse(null));
  }

  /** Returns whether {@code pattern} matches, and adds its named groups to {@code captures}. */
  private static boolean captureGroups(Pattern pattern, String text, Map<String, String> captures) {
    Matcher match = pattern.matcher(text);
    if (!match.matches()) {
      return false;
    }
    pattern.namedGroups().keySet().forEach(group -> captures.computeIfAbsent(group, match::group));
    return true;
  }
}
