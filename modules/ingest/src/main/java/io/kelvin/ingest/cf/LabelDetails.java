package io.kelvin.ingest.cf;

import io.kelvin.core.KelvinException;
import io.kelvin.ingest.source.Container;
import io.kelvin.ingest.source.Container.Unreadable;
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
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the {@link io.kelvin.core.Sources details} of components: the values of the coordinates
 * that {@link ComponentLabels} omits, such as polarization(time, band).
 */
final class LabelDetails {
  private static final Pattern SPECTRAL_NAME =
      Pattern.compile("(?i).*(freq|wave_?(length|number)).*");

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

  private final Map<SourceVariable, List<String>> detailsByVariable = new HashMap<>();

  LabelDetails(
      Container container, VariableCatalog catalog, Function<SourceVariable, double[]> decoder) {
    this.container = container;
    this.catalog = catalog;
    this.decoder = decoder;
  }

  Optional<String> findDetail(Binding binding, int component) {
    return Optional.of(getDetails(binding).get(component)).filter(detail -> !detail.isEmpty());
  }

  /** Returns the detail if no other component has it, so that it can serve as a label. */
  Optional<String> findUniqueDetail(Binding binding, int component) {
    return findDetail(binding, component)
        .filter(detail -> Collections.frequency(getDetails(binding), detail) == 1);
  }

  private List<String> getDetails(Binding binding) {
    return detailsByVariable.computeIfAbsent(binding.variable(), _ -> readDetails(binding));
  }

  private List<String> readDetails(Binding binding) {
    if (binding.getExtraDimensions().isEmpty()) {
      return List.of("");
    }
    List<List<String>> coordinates = readCoordinates(binding);
    return streamComponents(binding)
        .mapToObj(
            component ->
                coordinates.stream()
                    .map(texts -> texts.get(component))
                    .filter(text -> !text.isEmpty())
                    .collect(Collectors.joining(";")))
        .toList();
  }

  private List<List<String>> readCoordinates(Binding binding) {
    Map<String, List<String>> textsByPath = new TreeMap<>();
    for (SourceVariable coordinate : catalog.getAll()) {
      if (isCoordinateOf(binding, coordinate.path(), coordinate.dimensions(), false)
          && !catalog.isTime(coordinate)
          && !catalog.isBounds(coordinate)
          && !GeolocationFinder.isLatitude(coordinate)
          && !GeolocationFinder.isLongitude(coordinate)) {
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
    return textsByPath.values().stream().filter(texts -> !texts.isEmpty()).distinct().toList();
  }

  /** A text with a name such as polarization counts even if the variable does not list it. */
  private boolean isCoordinateOf(
      Binding binding, String path, List<Dimension> dimensions, boolean isText) {
    SourceVariable variable = binding.variable();
    if (Collections.disjoint(dimensions, binding.getExtraDimensions())
        || !variable.dimensions().containsAll(dimensions)
        || CoordinateTable.countElements(dimensions) > MAX_ELEMENT_COUNT) {
      return false;
    }
    String name = VariableCatalog.getLastSegment(path);
    boolean isInScope =
        variable.path().startsWith(path.substring(0, path.length() - name.length()));
    boolean isDeclared =
        VariableCatalog.listsCoordinatePath(variable, path)
            || (path.equals(variable.path()) && catalog.isListedAsCoordinate(variable))
            || (isInScope
                && dimensions.stream().anyMatch(dimension -> dimension.name().equals(name)));
    return isDeclared
        ? dimensions.size() > 1
        : isText && isInScope && ComponentLabels.hasBandName(path);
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
        ComponentLabels.hasBandName(path) || (table.isConstant() && Set.copyOf(texts).size() > 1);
    return identifiesComponents && !ComponentLabels.describesFile(path, texts) ? texts : List.of();
  }

  /**
   * A number that is measured per file, such as height(time=1, level), is constant too. So values
   * count only if they repeat along the readings or are nominal, with few significant digits.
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
    boolean isSpectral =
        ComponentLabels.hasBandName(coordinate.path())
            || SPECTRAL_NAME.matcher(coordinate.getName()).matches()
            || SPECTRAL_NAME.matcher(coordinate.attributes().getText("standard_name")).matches();
    int digitCount = isSpectral ? SPECTRAL_DIGIT_COUNT : LEVEL_DIGIT_COUNT;
    boolean isRepeated =
        coordinate.dimensions().stream().anyMatch(binding.space().dimensions()::contains);
    boolean isNominal =
        Arrays.stream(values)
            .filter(Double::isFinite)
            .allMatch(
                value -> LabelNumbers.roundValue(value, digitCount).floatValue() == (float) value);
    return table.isConstant() && (isRepeated || isNominal)
        ? ComponentLabels.formatCoordinate(coordinate, values)
        : List.of();
  }

  private static IntStream streamComponents(Binding binding) {
    return IntStream.range(0, (int) binding.getComponentCount());
  }
}
