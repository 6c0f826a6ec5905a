package io.kelvin.cli.ingest;

import io.kelvin.client.KelvinClient;
import io.kelvin.core.DeclarationKeys;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.core.Sources;
import io.kelvin.ingest.TileSource;
import io.kelvin.ingest.layout.LayoutRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Gives a file's variables the names that their sources have in the dataset. A file with /day/sst
 * and /night/sst names them sst and night_sst; one with only the latter would name it sst. The
 * catalog rejects names that another upload has made obsolete. Thread-safe.
 */
public final class GroupedNames {
  private final @Nullable Supplier<Map<String, List<String>>> storedSourcesSupplier;

  /** The dataset's variables, each with the sources that its tiles state. Null until needed. */
  private @Nullable Map<String, List<String>> storedSources;

  GroupedNames(@Nullable Supplier<Map<String, List<String>>> storedSourcesSupplier) {
    this.storedSourcesSupplier = storedSourcesSupplier;
  }

  /** Returns an instance that keeps each file's own names, and states no sources. */
  public static GroupedNames ignoreDataset() {
    return new GroupedNames(null);
  }

  boolean ignoresDataset() {
    return storedSourcesSupplier == null;
  }

  public static GroupedNames forDataset(KelvinClient client, String dataset) {
    return new GroupedNames(
        () -> {
          Map<String, List<String>> sources = new TreeMap<>();
          try {
            for (Object entry : Json.getList(client.describeDataset(dataset), "variables")) {
              Map<String, Object> variable = Json.asObject(entry, "variable");
              sources.put(
                  Json.getString(variable, "name"),
                  Json.asList(variable.getOrDefault("sources", List.of()), "sources").stream()
                      .map(source -> Json.asString(source, "sources"))
                      .toList());
            }
          } catch (KelvinException failure) {
            if (failure.getCode() != ErrorCode.NOT_FOUND) {
              throw failure;
            }
          }
          return sources;
        });
  }

  /**
   * Renames the variables of {@code content}.
   *
   * @param file the file that {@code content} was read from
   * @param request formats the commands that settle a conflict of labels
   */
  TileContent assignNames(
      TileContent content, TileSource file, LayoutRequest request, Consumer<String> warnings) {
    if (storedSourcesSupplier == null) {
      return content.replaceSources(Map.of()).removeDeclarations((_, _) -> true);
    }
    Map<String, List<String>> stored = getStoredSources(content.metadata().sources());
    DatasetLabels labels = new DatasetLabels(stored, file.getLayout());
    Map<String, String> sources = labels.restateSources(content.metadata().sources());
    Map<String, String> newNames;
    try {
      newNames = findNewNames(sources, stored);
    } catch (KelvinException conflict) {
      String message =
          request.createRefusal(conflict.getMessage(), labels.listCandidates(sources)).getMessage();
      throw new KelvinException(conflict.getCode(), message, conflict);
    }
    checkReordering(sources, newNames, file::findUnlabelledVariables);
    newNames.forEach(
        (name, newName) ->
            warnings.accept(
                "variable %s is named %s, to agree with the dataset's other tiles; give --assume-same-groups if it is their %s"
                    .formatted(sources.get(name), newName, name)));
    return content
        .replaceSources(sources)
        .renameVariables(newNames)
        .removeDeclarations(
            (_, key) ->
                file.getLayout().matchesByIndex()
                    && (key.equals(DeclarationKeys.DESCRIPTION)
                        || key.equals(DeclarationKeys.BAND_NAME)
                        || key.equals(DeclarationKeys.UNLABELLED_DIMENSIONS)));
  }

  /**
   * Throws if {@code newNames} reorder components, and a variable that may be their flag has no
   * labels.
   */
  private static void checkReordering(
      Map<String, String> sources,
      Map<String, String> newNames,
      Function<Set<String>, List<String>> unlabelledVariableFinder) {
    NavigableSet<String> reorderedNames = new TreeSet<>();
    newNames.forEach(
        (name, newName) -> {
          String label = Sources.extractLabel(sources.getOrDefault(name, ""));
          String newSuffix = getIndexSuffix(newName, label);
          if (!label.isEmpty()
              && !newSuffix.isEmpty()
              && !newSuffix.equals(getIndexSuffix(name, label))) {
            reorderedNames.add(name);
          }
        });
    List<String> paths =
        reorderedNames.isEmpty() ? List.of() : unlabelledVariableFinder.apply(reorderedNames);
    if (!paths.isEmpty()) {
      String name = reorderedNames.first();
      throw new KelvinException(
          ErrorCode.CONFLICT,
          "variable %s is %s in the file and %s in other tiles, and without dimension names the file does not state whether %s must be reordered too; name the dimensions, omit those variables with --variables, or use another dataset"
              .formatted(sources.get(name), name, newNames.get(name), String.join(", ", paths)));
    }
  }

  /** Reads the dataset's names again, and returns whether they contradict {@code sources}. */
  synchronized boolean refreshNames(Map<String, String> sources) {
    if (storedSourcesSupplier == null || sources.isEmpty()) {
      return false;
    }
    storedSources = storedSourcesSupplier.get();
    try {
      return !findNewNames(sources).isEmpty();
    } catch (KelvinException _) {
      return true; // assignNames applies the aliases, or reports the conflict.
    }
  }

  /** Reads the dataset's sources once, and only if {@code sources} can depend on them. */
  private synchronized Map<String, List<String>> getStoredSources(Map<String, String> sources) {
    if (storedSources == null
        && storedSourcesSupplier != null
        && sources.values().stream()
            .anyMatch(source -> hasGroup(source) || Sources.hasDetail(source))) {
      storedSources = storedSourcesSupplier.get();
    }
    return storedSources == null ? Map.of() : storedSources;
  }

  /**
   * Returns, by the name in the file, each other name that a variable must get.
   *
   * @param sources by the name in the file
   */
  Map<String, String> findNewNames(Map<String, String> sources) {
    return findNewNames(sources, getStoredSources(sources));
  }

  private static Map<String, String> findNewNames(
      Map<String, String> sources, Map<String, List<String>> stored) {
    Map<String, String> namesBySource = new HashMap<>();
    stored.forEach(
        (name, known) ->
            known.forEach(source -> namesBySource.put(Sources.removeDetail(source), name)));
    Map<String, String> newNames = new TreeMap<>();
    Set<String> usedNames = new HashSet<>();
    Map<String, String> unknownSources = new TreeMap<>(sources);
    new TreeMap<>(sources)
        .forEach(
            (name, source) -> {
              String storedName = namesBySource.get(Sources.removeDetail(source));
              if (storedName != null && !usedNames.add(storedName)) {
                throw createConflict(
                    "%s and another one of the file are both named %s in other tiles"
                        .formatted(source, storedName));
              } else if (storedName != null) {
                if (Sources.hasDetail(source)) {
                  checkLabel(storedName, source, stored);
                }
                newNames.put(name, storedName);
                unknownSources.remove(name);
              }
            });
    findReorderedNames(sources, newNames)
        .forEach(
            (name, newName) -> {
              String source = sources.getOrDefault(name, "");
              checkUnknownGroup(name, sources, stored);
              checkLabel(newName, source, stored);
              if (!hasOtherGroup(stored, newName, source) && usedNames.add(newName)) {
                newNames.put(name, newName);
                unknownSources.remove(name);
              }
            });
    unknownSources.forEach(
        (name, source) -> {
          checkUnknownGroup(name, sources, stored);
          String prefixedName = getGroupPrefix(source) + name;
          // A tile of an earlier release has that name if its file had a sibling of this variable.
          boolean hasStoredPrefix =
              hasGroup(source)
                  && List.of().equals(stored.get(prefixedName))
                  && !sources.containsKey(prefixedName);
          String newName = hasStoredPrefix ? prefixedName : name;
          while (usedNames.contains(newName)
              || (!newName.equals(name) && unknownSources.containsKey(newName))
              || hasOtherGroup(stored, newName, source)) {
            newName = newName.equals(name) && hasGroup(source) ? prefixedName : newName + "_";
          }
          checkLabel(name, source, stored);
          checkLabel(newName, source, stored);
          usedNames.add(newName);
          newNames.put(name, newName);
        });
    newNames.entrySet().removeIf(entry -> entry.getKey().equals(entry.getValue()));
    return newNames;
  }

  /**
   * Returns names for the components whose source the dataset lacks, with the index that their
   * label has in {@code storedNames}: if bt[37] becomes bt_1, then qc[37] becomes qc_1.
   */
  private static Map<String, String> findReorderedNames(
      Map<String, String> sources, Map<String, String> storedNames) {
    Map<String, String> suffixesByComponent = new HashMap<>();
    storedNames.forEach(
        (name, storedName) -> {
          String label = Sources.extractLabel(sources.getOrDefault(name, ""));
          String suffix = getIndexSuffix(name, label);
          String storedSuffix = getIndexSuffix(storedName, label);
          if (!label.isEmpty() && !suffix.isEmpty() && !storedSuffix.isEmpty()) {
            suffixesByComponent.putIfAbsent(label + suffix, storedSuffix);
          }
        });
    Map<String, String> newNames = new TreeMap<>();
    sources.forEach(
        (name, source) -> {
          String label = Sources.extractLabel(source);
          String suffix = getIndexSuffix(name, label);
          String newSuffix = suffixesByComponent.getOrDefault(label + suffix, suffix);
          if (!storedNames.containsKey(name) && !newSuffix.equals(suffix)) {
            newNames.put(name, name.substring(0, name.length() - suffix.length()) + newSuffix);
          }
        });
    return newNames;
  }

  /** Returns the indices that end {@code name}, at most one per dimension of {@code label}. */
  static String getIndexSuffix(String name, String label) {
    Matcher matcher =
        Pattern.compile("(_\\d+){1," + label.split(",", -1).length + "}$").matcher(name);
    return matcher.find() ? matcher.group() : "";
  }

  /** Throws if the dataset has one variable of unknown group where the file has two siblings. */
  private static void checkUnknownGroup(
      String name, Map<String, String> sources, Map<String, List<String>> stored) {
    String source = sources.getOrDefault(name, "");
    String prefix = getGroupPrefix(source);
    if (!hasGroup(source) || !name.startsWith(prefix) || stored.containsKey(name)) {
      return;
    }
    String plainName = name.substring(prefix.length());
    if (areSiblings(source, sources.getOrDefault(plainName, ""))
        && stored.containsKey(plainName)
        && !hasGroupedSource(stored, plainName)) {
      throw createConflict(
          "%s would be named %s, but other tiles have only %s, of a group that they do not record"
              .formatted(source, name, plainName));
    }
  }

  /** Throws if {@code name} denotes another level, or a colliding name, in the dataset. */
  private static void checkLabel(String name, String source, Map<String, List<String>> stored) {
    for (String other : stored.getOrDefault(name, List.of())) {
      if ((Sources.haveOtherLabels(source, other) || Sources.haveCollidingNames(source, other))
          && !Sources.haveOtherGroups(source, other)) {
        if (Sources.hasDetail(source) || Sources.hasDetail(other)) {
          // The message omits the details if the sources conflict without them.
          checkLabel(
              name,
              Sources.removeDetail(source),
              Map.of(name, List.of(Sources.removeDetail(other))));
        }
        throw new KelvinException(
            ErrorCode.CONFLICT,
            "variable %s would be named %s, which is %s in other tiles; use another dataset, or give --assume-same-groups if equal names denote the same quantity, level or band. To give the name another meaning, first delete those tiles, even one that --replace would end, with 'kelvin dataset delete-tile'"
                .formatted(source, name, other));
      }
    }
  }

  private static boolean hasOtherGroup(
      Map<String, List<String>> stored, String name, String source) {
    return stored.getOrDefault(name, List.of()).stream()
        .anyMatch(other -> Sources.haveOtherGroups(source, other));
  }

  private static boolean hasGroupedSource(Map<String, List<String>> stored, String name) {
    return stored.getOrDefault(name, List.of()).stream().anyMatch(GroupedNames::hasGroup);
  }

  private static boolean hasGroup(String source) {
    return source.contains("/");
  }

  private static String getGroupPrefix(String source) {
    String group = getParent(source);
    String word = group.substring(group.lastIndexOf('/') + 1).replaceAll("[^\\p{L}\\p{Nd}_]", "_");
    return (word.isEmpty() || !Character.isDigit(word.charAt(0)) ? "" : "_") + word + "_";
  }

  private static boolean areSiblings(String first, String second) {
    return second.endsWith(first.substring(first.lastIndexOf('/')))
        && getParent(getParent(first)).equals(getParent(getParent(second)));
  }

  private static String getParent(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }

  private static KelvinException createConflict(String problem) {
    return new KelvinException(
        ErrorCode.CONFLICT,
        "variable "
            + problem
            + "; ingest each group into its own dataset with --variables, or give --assume-same-groups if equal names denote the same group");
  }
}
