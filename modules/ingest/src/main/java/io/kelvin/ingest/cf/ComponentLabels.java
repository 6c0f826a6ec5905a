package io.kelvin.ingest.cf;

import io.kelvin.core.KelvinException;
import io.kelvin.ingest.source.Container;
import io.kelvin.ingest.source.Container.Unreadable;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.SourceVariable;
import io.kelvin.ingest.source.TextArray;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Labels the components of variables by the coordinate variables of their further dimensions. */
final class ComponentLabels {
  /**
   * A calibrated wavelength varies slightly between files, so the fewest digits that suffice count.
   */
  private static final List<Integer> DIGIT_COUNTS = List.of(4, 6);

  private static final long MAX_TEXT_BYTES = 1 << 18;

  private final Container container;
  private final VariableCatalog catalog;
  private final Function<SourceVariable, double[]> decoder;

  /**
   * By a group's or variable's path and a dimension; empty if no coordinate identifies the indices.
   */
  private final Map<String, List<String>> labelsByPath = new HashMap<>();

  ComponentLabels(
      Container container, VariableCatalog catalog, Function<SourceVariable, double[]> decoder) {
    this.container = container;
    this.catalog = catalog;
    this.decoder = decoder;
  }

  /** Returns nothing if no further dimension has a coordinate variable. */
  Optional<String> findLabel(Binding binding, int component) {
    List<String> parts = new ArrayList<>();
    boolean hasCoordinate = false;
    long remaining = component;
    for (Dimension dimension : binding.getExtraDimensions().reversed()) {
      int index = (int) (remaining % dimension.length());
      remaining /= dimension.length();
      List<String> labels = findLabels(binding.variable().getGroupPath(), dimension);
      if (labels.isEmpty()) {
        labels = findAuxiliaryLabels(binding.variable(), dimension);
      }
      hasCoordinate |= !labels.isEmpty();
      parts.addFirst(labels.isEmpty() ? "#" + index : labels.get(index));
    }
    return hasCoordinate ? Optional.of(String.join(",", parts)) : Optional.empty();
  }

  /** Searches {@code groupPath} and then its ancestors. */
  private List<String> findLabels(String groupPath, Dimension dimension) {
    List<String> labels =
        labelsByPath.computeIfAbsent(
            groupPath + dimension, _ -> readLabels(groupPath + dimension.name(), dimension));
    return labels.isEmpty() && groupPath.length() > 1
        ? findLabels(
            groupPath.substring(0, groupPath.lastIndexOf('/', groupPath.length() - 2) + 1),
            dimension)
        : labels;
  }

  /**
   * Uses the first coordinate, by path, that {@code variable} lists and that has distinct values.
   */
  private List<String> findAuxiliaryLabels(SourceVariable variable, Dimension dimension) {
    return labelsByPath.computeIfAbsent(
        variable.path() + dimension,
        _ ->
            catalog.getAll().stream()
                .filter(coordinate -> coordinate.dimensions().equals(List.of(dimension)))
                .filter(coordinate -> VariableCatalog.listsCoordinate(variable, coordinate))
                .map(SourceVariable::path)
                .sorted()
                .map(path -> readLabels(path, dimension))
                .filter(labels -> !labels.isEmpty())
                .findFirst()
                .orElse(List.of()));
  }

  private List<String> readLabels(String path, Dimension dimension) {
    List<List<String>> candidates = new ArrayList<>();
    try {
      for (SourceVariable variable : catalog.getAll()) {
        if (variable.path().equals(path) && variable.dimensions().equals(List.of(dimension))) {
          double[] values = decoder.apply(variable);
          for (int digitCount : DIGIT_COUNTS) {
            candidates.add(
                Arrays.stream(values).mapToObj(value -> formatValue(value, digitCount)).toList());
          }
        }
      }
      for (Unreadable object : container.unreadable()) {
        TextArray text = object.text();
        if (text != null
            && object.path().equals(path)
            && text.dimensions().equals(List.of(dimension))
            && text.getByteCount() <= MAX_TEXT_BYTES) {
          candidates.add(
              IntStream.range(0, (int) dimension.length()).mapToObj(text.read()).toList());
        }
      }
    } catch (KelvinException _) {
      // A file stays readable even if a coordinate that its tile does not hold is not.
    }
    return candidates.stream()
        .filter(labels -> Set.copyOf(labels).size() == labels.size())
        .findFirst()
        .orElse(List.of());
  }

  private static String formatValue(double value, int digitCount) {
    if (!Double.isFinite(value)) {
      return "";
    }
    BigDecimal number =
        value == Math.rint(value)
            ? BigDecimal.valueOf(value)
            : BigDecimal.valueOf((float) value).round(new MathContext(digitCount));
    return number.stripTrailingZeros().toPlainString();
  }
}
