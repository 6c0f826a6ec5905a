package io.kelvin.ingest.layout;

import io.kelvin.core.KelvinException;
import io.kelvin.core.ShellWords;
import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.VariableKeys;
import io.kelvin.ingest.source.Failures;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a caller states about the file that it reads. Each part of the layout, and the packing of
 * each variable, comes from the first layer that has it: the flags, the layout file, a saved
 * layout, the statements, a profile, and the file's declarations. Fill values add up, and a stated
 * time precedes a saved one.
 *
 * @param savedLayouts the dataset's layouts, the oldest first
 * @param savesLayout whether the command has {@code --save-layout}
 * @param commandWords the start of the command that a refusal prints
 */
public record LayoutRequest(
    Layout flags,
    Layout layoutFile,
    List<Layout> savedLayouts,
    Statements statements,
    boolean savesLayout,
    List<String> commandWords) {
  public static final int MAX_PRINTED_CANDIDATE_COUNT = 12;

  public LayoutRequest(Layout flags, List<Layout> savedLayouts, List<String> commandWords) {
    this(flags, Layout.EMPTY, savedLayouts, Statements.NONE, false, commandWords);
  }

  /** Returns the flags over the layout file. The packing needs {@link #mergeLayers}. */
  public Layout options() {
    return flags.withDefaults(layoutFile);
  }

  /** Merges the layers that {@code --save-layout} stores, for the file of {@code keys}. */
  public Layout mergeLayers(Layout saved, VariableKeys keys) {
    return flags
        .withDefaults(layoutFile, keys)
        .withDefaults(removeReplacedFillValues(saved, keys), keys);
  }

  /**
   * With {@code --save-layout}, the options' fill values replace those saved for their variable.
   */
  public Layout removeReplacedFillValues(Layout saved, VariableKeys keys) {
    return savesLayout
        ? saved.withOptions(saved.options().withoutFillValuesOf(options().options(), keys))
        : saved;
  }

  /** Throws if one variable would replace a saved fill value of all, which no layout can state. */
  public void checkFillValuesAreReplaceable(Layout saved, VariableKeys keys) {
    if (savesLayout) {
      options()
          .options()
          .findKeyReplacingSharedFillValue(saved.options(), keys)
          .ifPresent(
              key -> {
                throw Failures.createInvalid(
                    "--save-layout cannot replace the saved fill values %s of all variables for %s alone; repeat them with --fill to keep them, or add --fill nan to remove them"
                        .formatted(
                            saved.options().fillValues().get(IngestOptions.ALL_VARIABLES), key));
              });
    }
  }

  /** Returns the source's time for a file of {@code format}, unless the options have a time. */
  public @Nullable String findSourceTime(String format) {
    return options().options().time() == null ? statements.findTime(format) : null;
  }

  public static LayoutRequest fromOptions(IngestOptions options) {
    return new LayoutRequest(
        Layout.fromOptions(options), List.of(), List.of("kelvin", "ingest", "DATASET"));
  }

  /** Returns this request with {@code path}, or the flags that list it, at its command's end. */
  public LayoutRequest withFile(String path) {
    List<String> words = new ArrayList<>(commandWords);
    words.addAll(
        statements.sourceWords().isEmpty()
            ? List.of(path.startsWith("-") ? "./" + path : path)
            : statements.sourceWords());
    return new LayoutRequest(flags, layoutFile, savedLayouts, statements, savesLayout, words);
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
    if (!options().toJson().isEmpty()) {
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
    Layout combined = flags.withDefaults(Layout.fromOptions(packing));
    return createRefusal(
        "the dataset's saved layout has %s, but was saved for other variables, data types or metadata; if these values are not this file's, give its own, such as --scale 1, --valid-range none or --fill nan"
            .formatted(ShellWords.join(packing.formatFlags())),
        List.of(new Candidate(combined, "the saved values apply")));
  }

  /** Returns the error that states {@code problem}, and each candidate's effect and command. */
  public KelvinException createRefusal(String problem, List<Candidate> candidates) {
    StringBuilder message = new StringBuilder(problem);
    message.append(candidates.isEmpty() ? "" : "; run the command of the right interpretation:");
    for (Candidate candidate : candidates.stream().limit(MAX_PRINTED_CANDIDATE_COUNT).toList()) {
      List<String> words = new ArrayList<>(commandWords);
      words.addAll(formatFlags(candidate.layout()));
      words.add("--save-layout");
      message.append("\n  ").append(candidate.effect().replaceAll("\\p{Cntrl}", " "));
      message.append("\n    ").append(ShellWords.join(words));
    }
    if (candidates.size() > MAX_PRINTED_CANDIDATE_COUNT) {
      message.append("\n  and more");
    }
    return Failures.createInvalid(message.toString());
  }

  /** The command names the file and not its manifest, so it needs the manifest's time as a flag. */
  private List<String> formatFlags(Layout selection) {
    boolean needsTime = statements.sourceWords().isEmpty() && options().options().time() == null;
    IngestOptions time = IngestOptions.DEFAULTS.withTime(needsTime ? statements.time() : null);
    // The command repeats --layout, and so needs only the flags over it.
    return selection.withDefaults(flags).withDefaults(Layout.fromOptions(time)).formatFlags();
  }
}
