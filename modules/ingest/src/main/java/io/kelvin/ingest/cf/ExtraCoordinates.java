package io.kelvin.ingest.cf;

import io.kelvin.core.CoordinateHashes;
import io.kelvin.core.GranuleKey;
import io.kelvin.core.KelvinException;
import io.kelvin.ingest.cf.VariableSelector.Selection;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Container;
import io.kelvin.ingest.source.Container.Unreadable;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.SourceVariable;
import io.kelvin.ingest.source.TextArray;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds the coordinates of a tile's variables other than position and time, such as a level. */
final class ExtraCoordinates {
  private static final long MAX_TEXT_BYTES = 1 << 20;

  private final ReadingSpace space;
  private final List<Selection> selections;
  private final Set<String> listedNames = new HashSet<>();
  private final Set<Dimension> usedDimensions = new HashSet<>();
  private final Set<String> usedGroupPaths = new HashSet<>();

  ExtraCoordinates(ReadingSpace space, List<Selection> selections, Attributes fileAttributes) {
    this.space = space;
    this.selections = selections;
    addListedNames(fileAttributes);
    usedGroupPaths.add(space.geolocation().lat().getGroupPath());
    for (Selection selection : selections) {
      SourceVariable variable = selection.binding().variable();
      addListedNames(variable.attributes());
      usedDimensions.addAll(variable.dimensions());
      usedGroupPaths.add(variable.getGroupPath());
    }
  }

  /**
   * Returns {@link io.kelvin.core.TileMetadata#coordinateHashes}.
   *
   * @param inputs the variables that give the positions and times
   */
  Map<String, Long> hashCoordinates(
      Container container,
      VariableCatalog catalog,
      List<SourceVariable> inputs,
      Function<SourceVariable, double[]> decoder) {
    Map<SourceVariable, List<String>> storedNames = new HashMap<>();
    selections.forEach(
        selection -> storedNames.put(selection.binding().variable(), selection.names()));
    Set<String> usedNames =
        storedNames.values().stream().flatMap(List::stream).collect(Collectors.toSet());
    Map<String, Long> hashes = new HashMap<>();
    for (SourceVariable variable : catalog.getAll()) {
      boolean hasAxis = space.bind(variable).hasAnyAxis();
      if (inputs.contains(variable)
          || catalog.isBounds(variable)
          || !isCoordinate(
              variable.path(), variable.dimensions(), variable.attributes(), hasAxis)) {
        continue;
      }
      if (storedNames.containsKey(variable)) {
        storedNames.get(variable).forEach(name -> hashes.put(name, CoordinateHashes.UNKNOWN));
      } else {
        hashes.put(
            usedNames.add(variable.getName()) ? variable.getName() : variable.path(),
            computeHash(() -> hashValues(decoder.apply(variable), variable.getUnits(), hasAxis)));
      }
    }
    inputs.stream()
        .filter(
            input -> TimeVariables.isForecastReference(input) && !space.bind(input).hasAnyAxis())
        .findFirst()
        .ifPresent(
            input ->
                hashes.put(
                    GranuleKey.REFERENCE_TIME,
                    computeHash(() -> hashValues(decoder.apply(input), input.getUnits(), false))));
    for (Unreadable object : container.unreadable()) {
      TextArray text = object.text();
      if (text != null
          && text.dimensions().stream().noneMatch(space.dimensions()::contains)
          && isCoordinate(object.path(), text.dimensions(), object.attributes(), false)) {
        String name = VariableCatalog.getLastSegment(object.path());
        hashes.put(usedNames.add(name) ? name : object.path(), computeHash(() -> hashText(text)));
      }
    }
    return hashes;
  }

  /** {@code hasAxis} tells whether the array varies along a dimension of the readings. */
  private boolean isCoordinate(
      String path, List<Dimension> dimensions, Attributes attributes, boolean hasAxis) {
    String name = VariableCatalog.getLastSegment(path);
    String groupPath = path.substring(0, path.length() - name.length());
    if (new GridMapping(path, attributes).hasDefinition()
        || usedGroupPaths.stream().noneMatch(used -> used.startsWith(groupPath))
        || dimensions.stream()
            .anyMatch(
                dimension -> dimension.length() != 1 && !usedDimensions.contains(dimension))) {
      return false;
    }
    boolean isListed = listedNames.contains(name);
    boolean isVerticalAxis = attributes.getText("axis").equalsIgnoreCase("Z");
    boolean resemblesCoordinate =
        attributes.contains("positive")
            || CoordinateHashes.isLevelName(name)
            || CoordinateHashes.isLevelName(attributes.getText("standard_name"));
    if (hasAxis) {
      // Other coordinates of the readings, such as scan angles, follow from their positions.
      return isVerticalAxis || (isListed && resemblesCoordinate);
    }
    boolean isDimension =
        dimensions.size() == 1
            && dimensions.getFirst().name().equals(name)
            && usedDimensions.contains(dimensions.getFirst());
    // In a file of one reading, every measurement is a scalar.
    return isListed
        || isVerticalAxis
        || isDimension
        || (resemblesCoordinate && !space.dimensions().isEmpty());
  }

  private void addListedNames(Attributes attributes) {
    for (String entry : attributes.getText("coordinates").split("[\\s,]+", -1)) {
      listedNames.add(VariableCatalog.getLastSegment(entry));
    }
  }

  /** A file stays readable even if a coordinate that its tile does not hold is not. */
  private static long computeHash(LongSupplier hasher) {
    try {
      return hasher.getAsLong();
    } catch (KelvinException _) {
      return CoordinateHashes.UNKNOWN;
    }
  }

  /** What could be a variable of the tile has the hash that it would have as one. */
  private static long hashValues(double[] values, String units, boolean hasAxis) {
    if (values.length > 1 && !hasAxis) {
      return CoordinateHashes.hashNumbers(values, units);
    }
    DoubleSummaryStatistics range =
        Arrays.stream(values).filter(Double::isFinite).summaryStatistics();
    return CoordinateHashes.hashRange(range.getMin(), range.getMax(), units);
  }

  private static long hashText(TextArray text) {
    long count =
        NumericArray.countElements(
            text.dimensions().stream().mapToLong(Dimension::length).toArray());
    return Math.max(count, text.getByteCount()) > MAX_TEXT_BYTES
        ? CoordinateHashes.UNKNOWN
        : CoordinateHashes.hashText(
            IntStream.range(0, (int) count)
                .mapToObj(text.read())
                .collect(Collectors.joining("\n")));
  }
}
