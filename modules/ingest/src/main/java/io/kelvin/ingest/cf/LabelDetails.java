package io.kelvin.ingest.cf;

import io.kelvin.core.KelvinException;
import io.kelvin.ingest.source.Container;
import io.kelvin.ingest.source.Container.Unreadable;
import io.kelvin.ingest.source.DetailKeys;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.LabelNumbers;
import io.kelvin.ingest.source.SourceVariable;
import io.kelvin.ingest.source.TextArray;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Finds the {@link io.kelvin.core.Sources details} of components: the values of the coordinates
 * that {@link ComponentLabels} omits, such as polarization(time, band).
 */
final class LabelDetails {
  private static final Pattern SPECTRAL_NAME =
      Pattern.compile("(?i).*(freq|wave_?(length|number)|band|chan).*");

  private static final Pattern VERTICAL_NAME =
      Pattern.compile("(?i)[pz]|.*(pres|lev|depth|height|alt).*");

  /** The significant digits of a nominal level, such as 925, and of a frequency such as 183.31. */
  private static final int LEVEL_DIGIT_COUNT = 3;

  private static final int SPECTRAL_DIGIT_COUNT = 5;

  private static final long MAX_ELEMENT_COUNT = 1 << 22;
  private static final long MAX_TEXT_BYTES = 1 << 26;

  private record TableKey(String coordinatePath, List<Dimension> componentDimensions) {}

  private final Container container;
  private final VariableCatalog catalog;
  private final Function<SourceVariable, double[]> decoder;

  /** One text per component; empty if the coordinate does not identify components. */
  private final Map<TableKey, List<String>> textsByKey = new HashMap<>();

  private final Map<SourceVariable, List<Map<String, String>>> detailsByVariable = new HashMap<>();
  private final Map<String, Boolean> isListedByPath = new HashMap<>();

  // The keys of these two are a path and a dimension.
  private final Map<String, Map<String, String>> directionsByPath = new HashMap<>();
  private final Map<String, String> directionByCoordinatePath = new HashMap<>();

  LabelDetails(
      Container container, VariableCatalog catalog, Function<SourceVariable, double[]> decoder) {
    this.container = container;
    this.catalog = catalog;
    this.decoder = decoder;
  }

  /** Returns the values of {@code component}, sorted by the names of their coordinates. */
  Map<String, String> getDetail(Binding binding, int component) {
    return getDetails(binding).get(component);
  }

  /** Returns the values of the detail if no other component has it, so that they form a label. */
  Optional<String> findUniqueDetail(Binding binding, int component) {
    return Optional.of(getDetail(binding, component))
        .filter(
            detail -> !detail.isEmpty() && Collections.frequency(getDetails(binding), detail) == 1)
        .map(detail -> String.join(";", detail.values()));
  }

  private List<Map<String, String>> getDetails(Binding binding) {
    return detailsByVariable.computeIfAbsent(binding.variable(), _ -> readDetails(binding));
  }

  private List<Map<String, String>> readDetails(Binding binding) {
    if (binding.getExtraDimensions().isEmpty()) {
      return List.of(Map.of());
    }
    Map<String, List<String>> textsByPath = readCoordinates(binding);
    return streamComponents(binding)
        .mapToObj(
            component -> {
              Map<String, String> detail = new TreeMap<>();
              textsByPath.forEach(
                  (path, texts) -> {
                    String name = VariableCatalog.getLastSegment(path);
                    if (!texts.isEmpty()
                        && !texts.get(component).isEmpty()
                        && (!detail.containsKey(name) || isInScope(binding.variable(), path))) {
                      detail.put(name, texts.get(component));
                    }
                  });
              return detail;
            })
        .toList();
  }

  private Map<String, List<String>> readCoordinates(Binding binding) {
    Map<String, List<String>> textsByPath = new TreeMap<>();
    for (SourceVariable coordinate : catalog.getAll()) {
      if (isNumericCoordinateOf(binding, coordinate)) {
        textsByPath.put(
            coordinate.path(),
            getTexts(coordinate.path(), binding, () -> readNumbers(coordinate, binding)));
      }
    }
    for (Unreadable object : container.unreadable()) {
      TextArray text = object.text();
      if (text != null
          && text.getByteCount() <= MAX_TEXT_BYTES
          && isCoordinateOf(binding, object.path(), text.dimensions(), true)
          && catalog.getTimes().stream().noneMatch(time -> time.path().equals(object.path()))) {
        textsByPath.put(
            object.path(),
            getTexts(object.path(), binding, () -> readTexts(object.path(), text, binding)));
      }
    }
    return textsByPath;
  }

  /**
   * Returns details with the direction of each linked coordinate along {@code dimension}, which is
   * empty unless it is strictly monotonic. Measured values differ between the files of a product.
   */
  Map<String, String> findDirections(Binding binding, Dimension dimension) {
    return directionsByPath.computeIfAbsent(
        binding.variable().path() + dimension, _ -> readDirections(binding, dimension));
  }

  private Map<String, String> readDirections(Binding binding, Dimension dimension) {
    Map<String, String> directions = new TreeMap<>();
    for (SourceVariable coordinate : catalog.getAll()) {
      if (Collections.frequency(coordinate.dimensions(), dimension) == 1
          && isNumericCoordinateOf(binding, coordinate)) {
        String key = DetailKeys.formatDirection(coordinate.getName());
        String direction =
            directionByCoordinatePath.computeIfAbsent(
                coordinate.path() + dimension, _ -> readDirection(coordinate, dimension));
        if (!directions.containsKey(key) || isInScope(binding.variable(), coordinate.path())) {
          directions.put(key, direction);
        }
      }
    }
    return directions;
  }

  private String readDirection(SourceVariable coordinate, Dimension dimension) {
    try {
      return CoordinateDirection.findDirection(
          decoder.apply(coordinate),
          coordinate.dimensions(),
          coordinate.dimensions().indexOf(dimension));
    } catch (KelvinException _) {
      // As in getTexts, an unreadable coordinate gives no detail.
      return "";
    }
  }

  private static boolean isSpectral(SourceVariable coordinate) {
    return ComponentLabels.hasBandName(coordinate.path())
        || SPECTRAL_NAME.matcher(coordinate.getName()).matches()
        || SPECTRAL_NAME.matcher(coordinate.attributes().getText("standard_name")).matches();
  }

  private static boolean hasVerticalAttribute(SourceVariable coordinate) {
    return coordinate.attributes().contains("positive")
        || coordinate.attributes().getText("axis").equals("Z");
  }

  private boolean isNumericCoordinateOf(Binding binding, SourceVariable coordinate) {
    return isCoordinateOf(binding, coordinate.path(), coordinate.dimensions(), false)
        && !catalog.isTime(coordinate)
        && !catalog.isBounds(coordinate)
        && !PositionVariables.isLatitude(coordinate)
        && !PositionVariables.isLongitude(coordinate);
  }

  /**
   * A coordinate that any variable lists applies to all that share its named dimension. A text with
   * a name such as polarization counts even if none lists it.
   */
  private boolean isCoordinateOf(
      Binding binding, String path, List<Dimension> dimensions, boolean isText) {
    SourceVariable variable = binding.variable();
    if (Collections.disjoint(dimensions, binding.getExtraDimensions())
        || CoordinateTable.countElements(dimensions) > MAX_ELEMENT_COUNT) {
      return false;
    }
    boolean isAnonymous = dimensions.stream().anyMatch(Dimension::isAnonymous);
    if (isAnonymous && !variable.dimensions().containsAll(dimensions)) {
      return false;
    }
    String name = VariableCatalog.getLastSegment(path);
    boolean isDeclared =
        VariableCatalog.listsCoordinatePath(variable, path)
            || ((!isAnonymous || path.equals(variable.path())) && isListed(path))
            || (isInScope(variable, path)
                && dimensions.stream().anyMatch(dimension -> dimension.name().equals(name)));
    return isDeclared
        ? dimensions.size() > 1
        : isText && isInScope(variable, path) && ComponentLabels.hasBandName(path);
  }

  private boolean isListed(String path) {
    return isListedByPath.computeIfAbsent(
        path,
        _ ->
            catalog.getAll().stream()
                .anyMatch(variable -> VariableCatalog.listsCoordinatePath(variable, path)));
  }

  private static boolean isInScope(SourceVariable variable, String path) {
    return variable.path().startsWith(path.substring(0, path.lastIndexOf('/') + 1));
  }

  /**
   * Along a short track or series, a varying coordinate such as prn(time, slot) is constant too.
   */
  private static boolean mayIdentifyComponents(String name, Binding binding) {
    return binding.space().geolocation().getRank() > 1
        || SPECTRAL_NAME.matcher(name).matches()
        || VERTICAL_NAME.matcher(name).matches();
  }

  private List<String> getTexts(String path, Binding binding, Supplier<List<String>> reader) {
    return textsByKey.computeIfAbsent(
        new TableKey(path, binding.getExtraDimensions()),
        _ -> {
          try {
            return reader.get();
          } catch (KelvinException _) {
            // A file stays readable even if a coordinate that its tile does not hold is not.
            return List.of();
          }
        });
  }

  /** A band whose name varies within the file has all its names, as in H|V. */
  private static List<String> readTexts(String path, TextArray text, Binding binding) {
    CoordinateTable<String> table =
        new CoordinateTable<>(
            binding.getExtraDimensions(), text.dimensions(), text.read(), String::isEmpty);
    List<String> texts =
        streamComponents(binding)
            .mapToObj(component -> String.join("|", table.getValues(component)))
            .toList();
    boolean identifiesComponents =
        ComponentLabels.hasBandName(path)
            || (mayIdentifyComponents(VariableCatalog.getLastSegment(path), binding)
                && table.isConstant()
                && Set.copyOf(texts).size() > 1);
    return identifiesComponents && !ComponentLabels.describesFile(path, texts) ? texts : List.of();
  }

  /**
   * A number that is measured per file, such as height(time=1, level), is constant too. So values
   * count only if they repeat or are nominal, with few significant digits. Nominal levels apply to
   * several readings, unlike the depths of a single profile.
   */
  private List<String> readNumbers(SourceVariable coordinate, Binding binding) {
    double[] elements = decoder.apply(coordinate);
    CoordinateTable<Double> table =
        new CoordinateTable<>(
            binding.getExtraDimensions(),
            coordinate.dimensions(),
            index -> elements[index],
            value -> !Double.isFinite(value));
    double[] values =
        streamComponents(binding)
            .mapToDouble(
                component -> table.getValues(component).stream().findFirst().orElse(Double.NaN))
            .toArray();
    boolean isSpectral = isSpectral(coordinate);
    int digitCount = isSpectral ? SPECTRAL_DIGIT_COUNT : LEVEL_DIGIT_COUNT;
    boolean isCandidate =
        isSpectral
            || mayIdentifyComponents(coordinate.getName(), binding)
            || hasVerticalAttribute(coordinate);
    List<Dimension> readingDimensions = binding.space().dimensions();
    boolean isShared =
        !readingDimensions.isEmpty()
            && Collections.disjoint(coordinate.dimensions(), readingDimensions);
    boolean isNominal =
        Arrays.stream(values)
            .filter(Double::isFinite)
            .allMatch(
                value -> LabelNumbers.roundValue(value, digitCount).floatValue() == (float) value);
    return isCandidate
            && table.isConstant()
            && (table.isRepeated() || (isNominal && (isSpectral || isShared)))
        ? ComponentLabels.formatCoordinate(coordinate, values)
        : List.of();
  }

  private static IntStream streamComponents(Binding binding) {
    return IntStream.range(0, (int) binding.getComponentCount());
  }
}
