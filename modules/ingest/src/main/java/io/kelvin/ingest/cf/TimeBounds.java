package io.kelvin.ingest.cf;

import io.kelvin.format.PackedType;
import io.kelvin.ingest.source.ArrayStorage;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.SourceVariable;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;

/**
 * Replaces a time at the upper end of its CF bounds with their midpoint. Time steps are half-open,
 * so the mean of January that is stamped 1 February would count in February.
 */
final class TimeBounds {
  private record DecodedStorage(double[] values) implements ArrayStorage {
    @Override
    public boolean isDecoded() {
      return true;
    }

    @Override
    public long getBufferBytes() {
      return 0;
    }

    @Override
    public BitSet read(NumericArray target, long[] shape) {
      System.arraycopy(values, 0, target.values(), 0, values.length);
      return new BitSet();
    }
  }

  private TimeBounds() {}

  /**
   * Returns {@code time} itself if no value is at its upper bound, and otherwise a variable of the
   * same path, dimensions and units.
   */
  static SourceVariable centerTimes(
      SourceVariable time, VariableCatalog catalog, Function<SourceVariable, double[]> decoder) {
    SourceVariable bounds = findBounds(time, catalog).orElse(null);
    if (bounds == null) {
      return time;
    }
    double[] times = decoder.apply(time);
    double[] ends = decoder.apply(bounds);
    DoubleUnaryOperator toTimeUnits = createConverter(bounds, time);
    boolean isFloat32 = time.type() == PackedType.FLOAT32 || bounds.type() == PackedType.FLOAT32;
    // CF puts the vertices in the last dimension; a transposed file has them in the first.
    boolean isTransposed =
        times.length > 1
            && !bounds.dimensions().subList(0, time.dimensions().size()).equals(time.dimensions());
    boolean isChanged = false;
    for (int index = 0; index < times.length; index++) {
      double first = toTimeUnits.applyAsDouble(ends[isTransposed ? index : 2 * index]);
      double second =
          toTimeUnits.applyAsDouble(ends[isTransposed ? times.length + index : 2 * index + 1]);
      if (areEqual(times[index], Math.max(first, second), isFloat32)
          && !areEqual(times[index], Math.min(first, second), isFloat32)) {
        times[index] = (first + second) / 2;
        isChanged = true;
      }
    }
    return isChanged
        ? new SourceVariable(
            time.path(),
            PackedType.FLOAT64,
            time.dimensions(),
            time.attributes(),
            new DecodedStorage(times))
        : time;
  }

  /** A subset may keep the attribute without the variable, or select a step of only one. */
  private static Optional<SourceVariable> findBounds(SourceVariable time, VariableCatalog catalog) {
    String name = VariableCatalog.getLastSegment(time.attributes().getText("bounds"));
    return catalog.getAll().stream()
        .filter(
            variable ->
                variable.getName().equals(name)
                    && variable.getElementCount() == 2 * time.getElementCount()
                    && (time.getElementCount() == 1
                        || variable.dimensions().containsAll(time.dimensions())))
        .max(
            Comparator.comparingInt(time::countSharedGroups)
                .thenComparingInt(variable -> -variable.path().length()));
  }

  /** Allows for the rounding of a conversion of units, or of an attribute's packing. */
  private static boolean areEqual(double first, double second, boolean isFloat32) {
    return isFloat32
        ? (float) first == (float) second
        : Math.abs(first - second) <= 4 * Math.ulp(first);
  }

  /** Bounds inherit the units and the calendar of their time, but xarray can write others. */
  private static DoubleUnaryOperator createConverter(SourceVariable bounds, SourceVariable time) {
    if (!TimeUnits.isAbsolute(bounds)
        || !TimeUnits.isAbsolute(time)
        || bounds.getUnits().equals(time.getUnits())) {
      return value -> value;
    }
    Map<String, Object> attributes = new HashMap<>(time.attributes().values());
    attributes.putAll(bounds.attributes().values());
    TimeUnits source =
        TimeUnits.parse(
            new SourceVariable(
                bounds.path(),
                bounds.type(),
                bounds.dimensions(),
                new Attributes(attributes),
                bounds.storage()));
    TimeUnits target = TimeUnits.parse(time);
    double epochMillis = source.epoch().toEpochMilli() - (double) target.epoch().toEpochMilli();
    return value ->
        Math.rint(value * source.millisPerUnit() + epochMillis) / target.millisPerUnit();
  }
}
