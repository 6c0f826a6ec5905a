package io.kelvin.cli.ingest;

import io.kelvin.core.Sources;
import io.kelvin.ingest.layout.Candidate;
import io.kelvin.ingest.layout.Layout;
import io.kelvin.ingest.source.DetailKeys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Restates the labels of a file's components in its dataset's terms: by the layout's aliases, by
 * index, or without the details that the dataset's tiles do not record.
 */
final class DatasetLabels {
  /** With more differing labels, a conflict suggests only to match by index. */
  private static final int MAX_SUGGESTED_ALIAS_COUNT = 16;

  private final Map<String, List<String>> storedByName;
  private final Layout layout;

  /** The dataset's sources, by their text without the detail. */
  private final Map<String, List<String>> storedByLabel;

  /**
   * @param storedByName the dataset's variables, each with the sources that its tiles state
   */
  DatasetLabels(Map<String, List<String>> storedByName, Layout layout) {
    this.storedByName = storedByName;
    this.layout = layout;
    storedByLabel =
        storedByName.values().stream()
            .flatMap(List::stream)
            .collect(Collectors.groupingBy(Sources::removeDetail));
  }

  /** Returns the sources that a tile states for the file's {@code sources}, both by name. */
  Map<String, String> restateSources(Map<String, String> sources) {
    Map<String, String> restated = new HashMap<>();
    sources.forEach(
        (name, source) ->
            restated.put(
                name,
                layout.matchesByIndex()
                    ? removeLabel(name, source)
                    : applyAliases(name, adaptDetail(name, source, sources))));
    return restated;
  }

  /** Keeps the group and the units, which are no properties of an index. */
  private static String removeLabel(String name, String source) {
    String path = Sources.removeDetail(source);
    String label = Sources.extractLabel(source);
    if (!label.isEmpty() && !label.startsWith("[" + DetailKeys.UNITS + " ")) {
      path =
          path.substring(0, path.length() - label.length())
              + GroupedNames.getIndexSuffix(name, label);
    }
    Map<String, String> detail = Sources.parseDetail(source);
    detail.keySet().retainAll(List.of(DetailKeys.UNITS));
    return Sources.replaceDetail(path, detail);
  }

  /**
   * The first tile of a component decides whether its direction, exact label and variable name are
   * compared. So a dataset from a release that did not record them accepts the same files as then.
   */
  private String adaptDetail(String name, String source, Map<String, String> sources) {
    Map<String, String> detail = Sources.parseDetail(source);
    List<Map<String, String>> known =
        storedByLabel.getOrDefault(Sources.removeDetail(source), List.of()).stream()
            .map(Sources::parseDetail)
            .toList();
    List<String> unrecordedKeys =
        detail.keySet().stream()
            .filter(key -> known.stream().noneMatch(stored -> stored.containsKey(key)))
            .toList();
    for (String key : unrecordedKeys) {
      if (key.equals(DetailKeys.WAVELENGTH)) {
        RecordedRegions.restateWavelength(name, detail, known, sources);
      } else if (key.equals(DetailKeys.VARIABLE)
          ? !known.isEmpty() || List.of().equals(storedByName.get(name))
          : !known.isEmpty() && (DetailKeys.isDirection(key) || DetailKeys.isExactLabel(key))) {
        detail.remove(key);
      }
    }
    return unrecordedKeys.isEmpty() ? source : Sources.replaceDetail(source, detail);
  }

  private String applyAliases(String name, String source) {
    if (layout.labelAliases().isEmpty() || isKnown(source)) {
      return source;
    }
    List<String> candidates = new ArrayList<>(storedByName.getOrDefault(name, List.of()));
    storedByName.values().forEach(candidates::addAll);
    return candidates.stream()
        .filter(stored -> getPath(stored).equals(getPath(source)))
        .filter(stored -> Sources.haveOtherLabels(source, stored))
        .filter(
            stored -> findDifferences(source, stored).entrySet().stream().allMatch(this::isAlias))
        .findFirst()
        .orElse(source);
  }

  /** Either of two files can be the first of a dataset, so an alias applies in both directions. */
  private boolean isAlias(Map.Entry<String, String> difference) {
    return difference.getValue().equals(layout.labelAliases().get(difference.getKey()))
        || difference.getKey().equals(layout.labelAliases().get(difference.getValue()));
  }

  private boolean isKnown(String source) {
    List<String> known = storedByLabel.getOrDefault(Sources.removeDetail(source), List.of());
    return !known.isEmpty()
        && known.stream().noneMatch(stored -> Sources.haveOtherLabels(source, stored));
  }

  private static String getPath(String source) {
    String path = Sources.removeDetail(source);
    return path.substring(0, path.length() - Sources.extractLabel(source).length());
  }

  /** Maps the label and the details of {@code source} to those of {@code stored} that differ. */
  private static Map<String, String> findDifferences(String source, String stored) {
    Map<String, String> differences = new TreeMap<>();
    String label = Sources.extractLabel(source);
    String storedLabel = Sources.extractLabel(stored);
    if (!label.isEmpty() && !storedLabel.isEmpty()) {
      differences.put(
          label.substring(1, label.length() - 1),
          storedLabel.substring(1, storedLabel.length() - 1));
    }
    differences.entrySet().removeIf(entry -> entry.getKey().equals(entry.getValue()));
    Map<String, String> storedDetail = Sources.parseDetail(stored);
    Sources.parseDetail(source)
        .forEach(
            (key, value) -> {
              String storedValue = storedDetail.getOrDefault(key, "");
              if (!value.isEmpty() && !storedValue.isEmpty() && !value.equals(storedValue)) {
                differences.put(value, storedValue);
              }
            });
    return differences;
  }

  /** Returns the layouts by which the file's {@code sources} would agree with the dataset's. */
  List<Candidate> listCandidates(Map<String, String> sources) {
    Map<String, String> aliases = new TreeMap<>();
    sources.forEach(
        (name, source) ->
            findRival(name, source)
                .ifPresent(stored -> aliases.putAll(findDifferences(source, stored))));
    List<Candidate> candidates = new ArrayList<>();
    if (!aliases.isEmpty() && aliases.size() <= MAX_SUGGESTED_ALIAS_COUNT) {
      candidates.add(
          new Candidate(
              Layout.EMPTY.withLabels(aliases, false),
              aliases.entrySet().stream()
                  .map(alias -> alias.getKey() + " counts as " + alias.getValue())
                  .collect(Collectors.joining(", "))));
    }
    if (!aliases.isEmpty()) {
      candidates.add(
          new Candidate(
              Layout.EMPTY.withLabels(Map.of(), true),
              "components with equal indices are one variable, whatever their labels"));
    }
    return candidates;
  }

  private Optional<String> findRival(String name, String source) {
    return storedByLabel
        .getOrDefault(Sources.removeDetail(source), storedByName.getOrDefault(name, List.of()))
        .stream()
        .filter(stored -> getPath(stored).equals(getPath(source)))
        .filter(stored -> Sources.haveOtherLabels(source, stored))
        .findFirst();
  }
}
