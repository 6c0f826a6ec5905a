package io.kelvin.ingest.cf;

import io.kelvin.core.KelvinException;
import io.kelvin.core.Units;
import io.kelvin.ingest.source.Container;
import io.kelvin.ingest.source.Container.Unreadable;
import io.kelvin.ingest.source.DetailKeys;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.LabelNumbers;
import io.kelvin.ingest.source.SourceVariable;
import io.kelvin.ingest.source.TextArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Labels the components of variables by the coordinate variables of their further dimensions. */
final class ComponentLabels {
  /** A label has the fewest digits that suffice. Its detail has the exact value. */
  private static final List<Integer> DIGIT_COUNTS =
      List.of(LabelNumbers.MIN_DIGIT_COUNT, LabelNumbers.EXACT_DIGIT_COUNT);

  /** One number, other than a pressure or a small integer, for which the label's digits suffice. */
  private static final Pattern ROUNDED_LABEL =
      Pattern.compile("(?!-?\\d{1,3}$)-?[\\d.]+( (m|s|Hz))?");

  /** A label states a coordinate in the one of these units that has its dimension. */
  private static final List<String> LABEL_UNITS = List.of("Pa", "m", "s", "Hz");

  private static final Pattern INTEGER = Pattern.compile("-?\\d+");

  private static final Pattern FILE_ID_NAME =
      Pattern.compile("(?i)id|(scene|granule|file)_?(id|name)?");

  /** Like a time, these differ from file to file for one component. */
  private static final Pattern FILE_NAME_OR_DATE =
      Pattern.compile(
          "(?i)\\.(g?tiff?|jp2|nc4?|h5|he5|hdf5?|img|dat|bin|vrt|png|gri?b2?)$|\\d{4}-\\d\\d-\\d\\d");

  /** Other single texts, such as a station's name, differ between the files of one quantity. */
  private static final Pattern BAND_NAME =
      Pattern.compile("(?i)(pol|polari[sz]ation|band|channel)s?(_?(id|name))?");

  private static final Pattern POLARIZATION_PATH =
      Pattern.compile("(?i).*[/_]pol(ari[sz]ations?)?(_?(id|name))?");

  private static final long MAX_TEXT_BYTES = 1 << 18;

  private final Container container;
  private final VariableCatalog catalog;
  private final Function<SourceVariable, double[]> decoder;
  private final LabelDetails details;

  /** By a coordinate's path and a dimension; empty if there is no such coordinate. */
  private final Map<String, List<String>> labelsByPath = new HashMap<>();

  /** By a variable's path and a dimension; empty if no coordinate identifies the indices. */
  private final Map<String, List<String>> chosenLabelsByPath = new HashMap<>();

  private final Map<String, List<String>> inheritedLabelsByPath = new HashMap<>();

  private record LabelKey(List<Dimension> dimensions, String label) {}

  private final Map<LabelKey, String> exactLabels = new HashMap<>();

  ComponentLabels(
      Container container, VariableCatalog catalog, Function<SourceVariable, double[]> decoder) {
    this.container = container;
    this.catalog = catalog;
    this.decoder = decoder;
    details = new LabelDetails(container, catalog, decoder);
  }

  /**
   * Returns values by coordinate. If the label has only an index for a dimension, as in #0,500 or
   * 19#2, they include the label that another variable has for that index. Without any such value,
   * they are the directions of measured coordinates.
   */
  Map<String, String> findDetail(Binding binding, int component, boolean isAuxiliary) {
    Map<String, String> detail = new TreeMap<>(details.getDetail(binding, component));
    if (findOwnLabel(binding, component, isAuxiliary).isPresent()) {
      List<Dimension> dimensions = binding.getExtraDimensions();
      for (int axis = 0; axis < dimensions.size(); axis++) {
        List<String> labels = getInheritedLabels(binding.variable(), dimensions.get(axis));
        if (!labels.isEmpty()) {
          detail.put(
              "#" + dimensions.get(axis).name(), labels.get(getIndex(dimensions, axis, component)));
        }
      }
    }
    // Sources compares the values of other details with labels, which a direction would prevent.
    if (detail.isEmpty()) {
      for (Dimension dimension : binding.getExtraDimensions()) {
        if (isOnlyNumbered(getChosenLabels(binding.variable(), dimension))
            && isOnlyNumbered(getInheritedLabels(binding.variable(), dimension))) {
          detail.putAll(details.findDirections(binding, dimension));
        }
      }
    }
    if (detail.isEmpty()) {
      findLabel(binding, component, isAuxiliary)
          .filter(ROUNDED_LABEL.asMatchPredicate())
          .ifPresent(
              label -> {
                String exact = exactLabels.get(new LabelKey(binding.getExtraDimensions(), label));
                if (exact != null) {
                  detail.put(DetailKeys.formatExactLabel(label), exact);
                }
              });
    }
    return detail;
  }

  /** Returns whether {@code labels} are absent, or count the indices from 0 or 1. */
  private static boolean isOnlyNumbered(List<String> labels) {
    int first = !labels.isEmpty() && labels.getFirst().equals("1") ? 1 : 0;
    return IntStream.range(0, labels.size())
        .allMatch(index -> labels.get(index).equals(Integer.toString(first + index)));
  }

  /**
   * Returns whether the labels of the components identify their indices along {@code dimension}.
   */
  boolean hasLabels(Binding binding, Dimension dimension) {
    return !getChosenLabels(binding.variable(), dimension).isEmpty()
        || !getInheritedLabels(binding.variable(), dimension).isEmpty()
        || IntStream.range(0, (int) binding.getComponentCount())
            .anyMatch(component -> details.findUniqueDetail(binding, component).isPresent());
  }

  static boolean hasBandName(String path) {
    return BAND_NAME.matcher(VariableCatalog.getLastSegment(path)).matches()
        || POLARIZATION_PATH.matcher(path).matches();
  }

  /** A variable without coordinates inherits labels, so that all of a dimension have one order. */
  Optional<String> findLabel(Binding binding, int component, boolean isAuxiliary) {
    return findOwnLabel(binding, component, isAuxiliary)
        .or(() -> joinLabels(binding, component, this::getInheritedLabels, List.of()))
        .or(() -> details.findUniqueDetail(binding, component));
  }

  /**
   * Returns nothing if no further dimension has a coordinate variable, and no band is named. An
   * auxiliary variable, such as a mask, can be shared by the files of several bands.
   */
  private Optional<String> findOwnLabel(Binding binding, int component, boolean isAuxiliary) {
    List<String> bands =
        isAuxiliary
            ? List.of()
            : chosenLabelsByPath.computeIfAbsent(
                binding.variable().path(), _ -> readSingleBandLabels(binding));
    return joinLabels(binding, component, this::getChosenLabels, bands);
  }

  private static Optional<String> joinLabels(
      Binding binding,
      int component,
      BiFunction<SourceVariable, Dimension, List<String>> labelFinder,
      List<String> bands) {
    List<Dimension> dimensions = binding.getExtraDimensions();
    List<String> parts = new ArrayList<>();
    boolean hasCoordinate = false;
    for (int axis = 0; axis < dimensions.size(); axis++) {
      int index = getIndex(dimensions, axis, component);
      List<String> labels = labelFinder.apply(binding.variable(), dimensions.get(axis));
      hasCoordinate |= !labels.isEmpty();
      parts.add(labels.isEmpty() ? "#" + index : labels.get(index));
    }
    if (!bands.isEmpty()) {
      return Optional.of(
          (parts.isEmpty() ? "" : String.join(",", parts) + ";") + String.join(";", bands));
    }
    return hasCoordinate ? Optional.of(String.join(",", parts)) : Optional.empty();
  }

  /** Returns the index along {@code axis} of the row-major {@code component}. */
  private static int getIndex(List<Dimension> dimensions, int axis, int component) {
    long stride = CoordinateTable.countElements(dimensions.subList(axis + 1, dimensions.size()));
    return (int) (component / stride % dimensions.get(axis).length());
  }

  private List<String> getChosenLabels(SourceVariable variable, Dimension dimension) {
    return chosenLabelsByPath.computeIfAbsent(
        variable.path() + dimension, _ -> chooseLabels(variable, dimension));
  }

  private List<String> getInheritedLabels(SourceVariable variable, Dimension dimension) {
    return inheritedLabelsByPath.computeIfAbsent(
        variable.path() + dimension, _ -> inheritLabels(variable, dimension));
  }

  /**
   * Returns the labels of the nearest other variable of {@code dimension}, or none if those of
   * {@code variable} identify each index.
   */
  private List<String> inheritLabels(SourceVariable variable, Dimension dimension) {
    List<String> own = getChosenLabels(variable, dimension);
    if (dimension.isAnonymous() || areIndependentOfOrder(own)) {
      return List.of();
    }
    List<SourceVariable> labelled =
        catalog.findAll(
            other ->
                other.dimensions().contains(dimension)
                    && !getChosenLabels(other, dimension).isEmpty());
    return VariableCatalog.prefer(
            VariableCatalog.preferHighest(labelled, variable::countSharedGroups),
            other -> areIndependentOfOrder(getChosenLabels(other, dimension)))
        .stream()
        .min(Comparator.comparing(SourceVariable::path))
        .map(other -> getChosenLabels(other, dimension))
        .filter(labels -> !labels.equals(own))
        .orElse(List.of());
  }

  /** Is false if {@link #combineLabels} numbered a repetition. */
  private static boolean areIndependentOfOrder(List<String> labels) {
    return !labels.isEmpty() && labels.stream().noneMatch(label -> label.endsWith("#2"));
  }

  /** Returns the texts that name the only band or polarization of the variable. */
  private List<String> readSingleBandLabels(Binding binding) {
    SourceVariable variable = binding.variable();
    Map<String, String> textsByName = new TreeMap<>();
    for (Unreadable object : container.unreadable()) {
      String name = VariableCatalog.getLastSegment(object.path());
      TextArray text = object.text();
      if (text != null
          && BAND_NAME.matcher(name).matches()
          && binding.getExtraDimensions().stream()
              .noneMatch(dimension -> text.dimensions().equals(List.of(dimension)))
          && text.getByteCount() <= MAX_TEXT_BYTES
          && (VariableCatalog.listsCoordinatePath(variable, object.path())
              || variable.dimensions().stream()
                  .anyMatch(dimension -> dimension.name().equals(name)))
          && variable
              .path()
              .startsWith(object.path().substring(0, object.path().length() - name.length()))) {
        try {
          long count = text.getByteCount() / Math.max(1, text.elementBytes());
          List<String> values =
              IntStream.range(0, (int) count).mapToObj(text.read()).distinct().toList();
          if (values.size() == 1 && !describesFile(object.path(), values)) {
            textsByName.put(name, values.getFirst());
          }
        } catch (KelvinException _) {
          // As in readLabels, an unreadable coordinate gives no label.
        }
      }
    }
    return textsByName.values().stream().filter(label -> !label.isEmpty()).toList();
  }

  /**
   * Integers without units may only number the indices of each file, so the listed coordinates
   * count beside them, as they do beside repeated values. A polarization always counts.
   */
  private List<String> chooseLabels(SourceVariable variable, Dimension dimension) {
    List<String> own = findLabels(variable.getGroupPath(), dimension);
    boolean isOwnSufficient =
        areDistinct(own) && !own.stream().allMatch(INTEGER.asMatchPredicate());
    List<List<String>> coordinates =
        Stream.concat(
                Stream.of(own),
                listAuxiliaryPaths(variable)
                    .filter(path -> !isOwnSufficient || POLARIZATION_PATH.matcher(path).matches())
                    .filter(path -> !describesFile(path, getLabels(path, dimension)))
                    .map(path -> getLabels(path, dimension)))
            .filter(labels -> labels.stream().anyMatch(label -> !label.isEmpty()))
            .distinct()
            .toList();
    return coordinates.isEmpty() ? List.of() : combineLabels(coordinates);
  }

  /** Joins the values at each index, and numbers the repetitions that remain. */
  private static List<String> combineLabels(List<List<String>> coordinates) {
    Map<String, Integer> counts = new HashMap<>();
    List<String> combined = new ArrayList<>();
    for (int index = 0; index < coordinates.getFirst().size(); index++) {
      StringJoiner label = new StringJoiner(";");
      for (List<String> labels : coordinates) {
        label.add(labels.get(index));
      }
      int count = counts.merge(label.toString(), 1, Integer::sum);
      combined.add(count == 1 ? label.toString() : label + "#" + count);
    }
    return combined;
  }

  /** A scene's id that all indices share is no property of a component, unlike a polarization. */
  static boolean describesFile(String path, List<String> labels) {
    return labels.stream().anyMatch(FILE_NAME_OR_DATE.asPredicate())
        || (Set.copyOf(labels).size() == 1
            && FILE_ID_NAME.matcher(VariableCatalog.getLastSegment(path)).matches());
  }

  private static boolean areDistinct(List<String> labels) {
    return Set.copyOf(labels).size() == labels.size();
  }

  /** Searches {@code groupPath} and then its ancestors. */
  private List<String> findLabels(String groupPath, Dimension dimension) {
    List<String> labels = getLabels(groupPath + dimension.name(), dimension);
    return labels.isEmpty() && groupPath.length() > 1
        ? findLabels(
            groupPath.substring(0, groupPath.lastIndexOf('/', groupPath.length() - 2) + 1),
            dimension)
        : labels;
  }

  /**
   * Returns the sorted paths of the numeric and text coordinates that {@code variable} lists, but
   * for times.
   */
  private Stream<String> listAuxiliaryPaths(SourceVariable variable) {
    return Stream.concat(
            catalog.getAll().stream()
                .filter(coordinate -> !coordinate.attributes().getText("units").contains(" since "))
                .map(SourceVariable::path),
            container.unreadable().stream().map(Unreadable::path))
        .filter(path -> VariableCatalog.listsCoordinatePath(variable, path))
        .sorted();
  }

  private List<String> getLabels(String path, Dimension dimension) {
    return labelsByPath.computeIfAbsent(path + dimension, _ -> readLabels(path, dimension));
  }

  private List<String> readLabels(String path, Dimension dimension) {
    List<List<String>> candidates = new ArrayList<>();
    try {
      for (SourceVariable variable : catalog.getAll()) {
        if (variable.path().equals(path) && variable.dimensions().equals(List.of(dimension))) {
          double[] values = decoder.apply(variable);
          List<String> labels = formatCoordinate(variable, values);
          List<String> exact =
              formatValues(values, LabelNumbers.EXACT_DIGIT_COUNT, parseUnits(variable));
          for (int index = 0; index < values.length; index++) {
            exactLabels.putIfAbsent(
                new LabelKey(List.of(dimension), labels.get(index)), exact.get(index));
          }
          candidates.add(labels);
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
    return VariableCatalog.prefer(candidates, ComponentLabels::areDistinct).stream()
        .findFirst()
        .orElse(List.of());
  }

  /** Formats {@code values} of {@code coordinate} with the fewest digits that distinguish them. */
  static List<String> formatCoordinate(SourceVariable coordinate, double[] values) {
    Units units = parseUnits(coordinate);
    return VariableCatalog.prefer(
            DIGIT_COUNTS.stream().map(count -> formatValues(values, count, units)).toList(),
            ComponentLabels::areDistinct)
        .getFirst();
  }

  private static Units parseUnits(SourceVariable coordinate) {
    return Units.parse(coordinate.attributes().getText("units"));
  }

  private static List<String> formatValues(double[] values, int digitCount, Units units) {
    for (String symbol : LABEL_UNITS) {
      Units labelUnits = Units.parse(symbol);
      if (labelUnits.exponents().equals(units.exponents())
          && units.epoch().isEmpty()
          && Double.isFinite(units.factor())) {
        double factor = units.factor() / labelUnits.factor();
        return Arrays.stream(values)
            .mapToObj(
                value ->
                    Double.isFinite(value)
                        ? LabelNumbers.formatNumber(
                                LabelNumbers.convertUnits(
                                    LabelNumbers.roundValue(value, digitCount), factor))
                            + " "
                            + symbol
                        : "")
            .toList();
      }
    }
    return Arrays.stream(values).mapToObj(value -> formatValue(value, digitCount)).toList();
  }

  private static String formatValue(double value, int digitCount) {
    if (!Double.isFinite(value)) {
      return "";
    }
    return LabelNumbers.formatNumber(LabelNumbers.roundFractionalValue(value, digitCount));
  }
}
