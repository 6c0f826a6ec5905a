package io.kelvin.ingest.cf;

import io.kelvin.format.PackedType;
import io.kelvin.ingest.source.ArrayStorage;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Container;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.SourceVariable;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Restores the coordinates that CF's coordinate subsampling stores as tie points, for the methods
 * linear and bi_linear. {@link UnlocatedMeasurements} reports all other tie points.
 */
final class TiePoints {
  /** An entry of coordinate_interpolation, such as "lat: lon: interpolation_variable". */
  private static final Pattern INTERPOLATION =
      Pattern.compile("((?:[^\\s:]++:\\s*+){1,32}+)([^\\s:]+)");

  /** An entry of tie_point_mapping: the full dimension, then the variable of tie point indices. */
  private static final Pattern MAPPING = Pattern.compile("([^\\s:]+):\\s*([^\\s:]+)");

  private static final Set<String> METHODS = Set.of("linear", "bi_linear");

  /** The attributes that still apply after decoding. */
  private static final Set<String> DESCRIPTIVE_ATTRIBUTES =
      Set.of("units", "standard_name", "long_name", "calendar", "axis");

  /** A full dimension, and the variable that gives the index of each tie point in it. */
  private record Axis(Dimension dimension, SourceVariable indices) {}

  private TiePoints() {}

  /** Returns {@code container} with each subsampled coordinate at full resolution. */
  static Container interpolate(Container container, Function<SourceVariable, double[]> decoder) {
    VariableCatalog catalog = new VariableCatalog(container);
    Map<SourceVariable, SourceVariable> replacements = new HashMap<>();
    for (SourceVariable measurement : catalog.getAll()) {
      String text = measurement.attributes().getText("coordinate_interpolation");
      for (MatchResult entry : INTERPOLATION.matcher(text).results().toList()) {
        Map<Dimension, Axis> axes = findAxes(container, catalog, measurement, entry.group(2));
        Stream.of(entry.group(1).split("[:\\s]+"))
            .flatMap(name -> catalog.findSibling(measurement, name).stream())
            .filter(_ -> !axes.isEmpty())
            .forEach(
                coordinate ->
                    replacements.put(coordinate, createVariable(coordinate, axes, decoder)));
      }
    }
    return container.withVariables(
        catalog.getAll().stream()
            .map(variable -> replacements.getOrDefault(variable, variable))
            .toList());
  }

  /** Returns the axes by tie point dimension, or none if the method is not supported. */
  private static Map<Dimension, Axis> findAxes(
      Container container, VariableCatalog catalog, SourceVariable measurement, String name) {
    String mapping =
        Stream.concat(
                catalog.findSibling(measurement, name).map(SourceVariable::attributes).stream(),
                container.unreadable().stream()
                    .filter(object -> object.path().equals(measurement.getGroupPath() + name))
                    .map(Container.Unreadable::attributes))
            .filter(attributes -> METHODS.contains(attributes.getText("interpolation_name")))
            .map(attributes -> attributes.getText("tie_point_mapping"))
            .findFirst()
            .orElse("");
    Map<Dimension, Axis> axes = new HashMap<>();
    for (MatchResult entry : MAPPING.matcher(mapping).results().toList()) {
      Optional<Dimension> dimension = catalog.findDimension(measurement, entry.group(1));
      Optional<SourceVariable> indices = catalog.findSibling(measurement, entry.group(2));
      if (dimension.isEmpty() || indices.isEmpty() || indices.get().dimensions().size() != 1) {
        throw Failures.createInvalid(
            "tie_point_mapping of %s has the entry '%s'; expected a dimension and a one-dimensional variable"
                .formatted(name, entry.group()));
      }
      axes.put(indices.get().dimensions().getFirst(), new Axis(dimension.get(), indices.get()));
    }
    return axes;
  }

  private static SourceVariable createVariable(
      SourceVariable coordinate,
      Map<Dimension, Axis> axes,
      Function<SourceVariable, double[]> decoder) {
    List<Dimension> dimensions =
        coordinate.dimensions().stream()
            .map(own -> axes.containsKey(own) ? axes.get(own).dimension : own)
            .toList();
    ArrayStorage storage =
        new ArrayStorage() {
          @Override
          public boolean isDecoded() {
            return true;
          }

          @Override
          public long getBufferBytes() {
            long[] shape = dimensions.stream().mapToLong(Dimension::length).toArray();
            return NumericArray.countElements(2L * Double.BYTES, NumericArray.countElements(shape));
          }

          @Override
          public BitSet read(NumericArray target, long[] shape) {
            double[] values = decoder.apply(coordinate);
            int stride = 1;
            for (int index = shape.length - 1; index >= 0 && target.getLength() > 0; index--) {
              Axis axis = axes.get(coordinate.dimensions().get(index));
              if (axis != null) {
                values =
                    interpolateAxis(
                        values,
                        stride,
                        readIndices(axis, decoder),
                        PositionVariables.isLongitude(coordinate));
              }
              stride *= (int) shape[index];
            }
            System.arraycopy(values, 0, target.values(), 0, target.getLength());
            return new BitSet();
          }
        };
    Map<String, Object> attributes = new HashMap<>(coordinate.attributes().values());
    attributes.keySet().retainAll(DESCRIPTIVE_ATTRIBUTES);
    return new SourceVariable(
        coordinate.path(), PackedType.FLOAT64, dimensions, new Attributes(attributes), storage);
  }

  private static double[] readIndices(Axis axis, Function<SourceVariable, double[]> decoder) {
    double[] indices = decoder.apply(axis.indices);
    boolean isValid =
        indices.length > 0
            && indices[0] == 0
            && indices[indices.length - 1] == axis.dimension.length() - 1;
    for (int tiePoint = 1; tiePoint < indices.length; tiePoint++) {
      isValid &= indices[tiePoint] > indices[tiePoint - 1];
    }
    if (!isValid) {
      throw Failures.createInvalid(
          "tie point indices %s do not increase from 0 to the last index of dimension %s"
              .formatted(axis.indices, axis.dimension));
    }
    return indices;
  }

  /** Interpolates along the axis with {@code stride}; a longitude follows the shorter arc. */
  private static double[] interpolateAxis(
      double[] values, int stride, double[] indices, boolean isLongitude) {
    int length = (int) indices[indices.length - 1] + 1;
    double[] output = new double[values.length / indices.length * length];
    int outputIndex = 0;
    for (int start = 0; start < values.length; start += indices.length * stride) {
      int tiePoint = 0;
      for (int index = 0; index < length; index++) {
        while (tiePoint + 1 < indices.length && indices[tiePoint + 1] <= index) {
          tiePoint++;
        }
        for (int offset = 0; offset < stride; offset++) {
          int inputIndex = start + tiePoint * stride + offset;
          double value = values[inputIndex];
          if (index > indices[tiePoint]) {
            double fraction =
                (index - indices[tiePoint]) / (indices[tiePoint + 1] - indices[tiePoint]);
            double difference = values[inputIndex + stride] - value;
            value =
                isLongitude && Math.abs(difference) > 180
                    ? Math.IEEEremainder(
                        value + fraction * Math.IEEEremainder(difference, 360), 360)
                    : value + fraction * difference;
          }
          output[outputIndex++] = value;
        }
      }
    }
    return output;
  }
}
