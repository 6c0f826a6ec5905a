package io.kelvin.ingest.layout;

import io.kelvin.core.KelvinException;
import io.kelvin.core.ShellWords;
import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.source.Failures;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * What a caller states about the files that it reads.
 *
 * @param options the flags, as a layout
 * @param savedLayouts the dataset's layouts, the oldest first
 * @param commandWords the start of the command that a refusal prints, up to the file's path
 */
public record LayoutRequest(Layout options, List<Layout> savedLayouts, List<String> commandWords) {
  public static final int MAX_PRINTED_CANDIDATE_COUNT = 12;

  public static LayoutRequest fromOptions(IngestOptions options) {
    return new LayoutRequest(
        Layout.fromOptions(options), List.of(), List.of("kelvin", "ingest", "DATASET"));
  }

  /** Returns this request with {@code path} as the last word of its command. */
  public LayoutRequest withFile(String path) {
    List<String> words = new ArrayList<>(commandWords);
    words.add(path.startsWith("-") ? "./" + path : path);
    return new LayoutRequest(options, savedLayouts, words);
  }

  /** Returns the saved layouts whose format and variables {@code file} has, the newest first. */
  public List<Layout> findSavedLayouts(FileTraits file) {
    return savedLayouts.reversed().stream()
        .filter(layout -> isApplicable(layout, file))
        .map(layout -> Profile.expandGranuleKey(layout, file, Map.of()))
        .toList();
  }

  /**
   * Merges the built-in profiles that match {@code file}; an earlier one takes precedence. Each
   * contributes its first layout whose variables the file has, and that meets {@code condition}.
   */
  public static Layout findProfileLayout(FileTraits file, Predicate<Layout> condition) {
    return findProfileLayouts(file, condition).values().stream()
        .reduce(Layout.EMPTY, Layout::withDefaults);
  }

  private static Map<String, Layout> findProfileLayouts(
      FileTraits file, Predicate<Layout> condition) {
    Map<String, Layout> layoutsByName = new LinkedHashMap<>();
    for (Profile profile : Profile.getBuiltIn()) {
      profile.findLayouts(file).stream()
          .filter(layout -> isApplicable(layout, file) && condition.test(layout))
          .findFirst()
          .ifPresent(layout -> layoutsByName.putIfAbsent(profile.name(), layout));
    }
    return layoutsByName;
  }

  /** Names what a layout is merged from: the options, {@code saved}, profiles and declarations. */
  public List<String> listSources(Layout saved, FileTraits file, Predicate<Layout> condition) {
    List<String> sources = new ArrayList<>();
    if (!options.toJson().isEmpty()) {
      sources.add("options");
    }
    if (!saved.equals(Layout.EMPTY)) {
      sources.add("saved layout");
    }
    findProfileLayouts(file, condition).keySet().forEach(name -> sources.add("profile " + name));
    sources.add("declarations");
    return sources;
  }

  private static boolean isApplicable(Layout layout, FileTraits file) {
    return (layout.format() == null || layout.format().equals(file.format()))
        && (file.format().equals(Layout.GEOTIFF)
            || layout.listRequiredPaths().stream().allMatch(file::hasPath));
  }

  /** Returns the error for the {@code packing} of a saved layout that does not fit the file. */
  public KelvinException createPackingRefusal(IngestOptions packing) {
    return createRefusal(
        "the dataset's saved layout has %s, but was saved for other variables, data types or metadata; if these values are not this file's, give its own, such as --scale 1"
            .formatted(ShellWords.join(packing.formatFlags())),
        List.of(new Candidate(Layout.fromOptions(packing), "the saved values apply")));
  }

  /** Returns the error that states {@code problem}, and each candidate's effect and command. */
  public KelvinException createRefusal(String problem, List<Candidate> candidates) {
    StringBuilder message = new StringBuilder(problem);
    message.append(candidates.isEmpty() ? "" : "; run the command of the right interpretation:");
    for (Candidate candidate : candidates.stream().limit(MAX_PRINTED_CANDIDATE_COUNT).toList()) {
      List<String> words = new ArrayList<>(commandWords);
      words.addAll(candidate.layout().withDefaults(options).formatFlags());
      words.add("--save-layout");
      message.append("\n  ").append(candidate.effect().replaceAll("\\p{Cntrl}", " "));
      message.append("\n    ").append(ShellWords.join(words));
    }
    if (candidates.size() > MAX_PRINTED_CANDIDATE_COUNT) {
      message.append("\n  and more");
    }
    return Failures.createInvalid(message.toString());
  }
}
