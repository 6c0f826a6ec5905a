package io.kelvin.ingest.cf;

import io.kelvin.format.PackedType;
import io.kelvin.ingest.source.ArrayStorage;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.SourceVariable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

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

  /** In the units of the time; both are NaN unless the bounds have at most two distinct values. */
  private record Interval(double start, double end) {}

  /** CDO's multi-year statistics, which have the attribute bounds where CF has climatology. */
  private static final Pattern CLIMATOLOGY_OPERATOR =
      Pattern.compile("\\by(mon|day|drun|seas|hour)(mean|avg|min|max|sum|std|var|range|pctl)");

  /** A step of a climatology of two years spans at least one. */
  private static final double MIN_CLIMATOLOGY_MILLIS = 365 * 86_400_000.0;

  /** NumPy's "not a time", which has no declaration in bounds without units. */
  private static final double NOT_A_TIME = -0x1p63;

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
    Interval[] intervals = readIntervals(time, bounds, decoder.apply(bounds));
    if (haveOverlap(intervals) || isCdoClimatology(time, intervals, catalog)) {
      return time;
    }
    boolean isFloat32 = time.type() == PackedType.FLOAT32 || bounds.type() == PackedType.FLOAT32;
    boolean isChanged = false;
    for (int index = 0; index < times.length; index++) {
      Interval interval = intervals[index];
      if (areEqual(times[index], interval.end, isFloat32)
          && !areEqual(times[index], interval.start, isFloat32)) {
        times[index] = (interval.start + interval.end) / 2;
        isChanged = true;
      }
    }
    return isChanged ? replaceValues(time, times) : time;
  }

  /** Returns the lower bounds of {@code time}, in its units, if {@link #centerTimes} changes it. */
  static Optional<SourceVariable> findMovedStarts(
      SourceVariable time, VariableCatalog catalog, Function<SourceVariable, double[]> decoder) {
    return findBounds(time, catalog)
        .filter(_ -> centerTimes(time, catalog, decoder).storage() instanceof DecodedStorage)
        .map(bounds -> readIntervals(time, bounds, decoder.apply(bounds)))
        .map(intervals -> Arrays.stream(intervals).mapToDouble(Interval::start).toArray())
        .map(starts -> replaceValues(time, starts));
  }

  private static SourceVariable replaceValues(SourceVariable time, double[] values) {
    return new SourceVariable(
        time.path(),
        PackedType.FLOAT64,
        time.dimensions(),
        time.attributes(),
        new DecodedStorage(values));
  }

  private static List<Dimension> listVaryingDimensions(SourceVariable variable) {
    return variable.dimensions().stream().filter(dimension -> dimension.length() != 1).toList();
  }

  /** xarray transposes bounds, and broadcasts them along other dimensions, in part as missing. */
  private static Interval[] readIntervals(
      SourceVariable time, SourceVariable bounds, double[] vertices) {
    List<Dimension> dimensions = bounds.dimensions();
    List<Dimension> timeDimensions = listVaryingDimensions(time);
    long[] strides = new long[timeDimensions.size()];
    List<Dimension> unmatched = new ArrayList<>(dimensions);
    for (int axis = 0; axis < strides.length; axis++) {
      // Dimensions without names can be equal, and match in their order.
      int boundsAxis = Math.max(0, unmatched.indexOf(timeDimensions.get(axis)));
      unmatched.set(boundsAxis, new Dimension("", 1));
      strides[axis] =
          CoordinateTable.countElements(dimensions.subList(boundsAxis + 1, dimensions.size()));
    }
    double[] starts = new double[(int) time.getElementCount()];
    double[] ends = new double[starts.length];
    Arrays.fill(starts, Double.POSITIVE_INFINITY);
    Arrays.fill(ends, Double.NEGATIVE_INFINITY);
    BitSet invalid = new BitSet();
    for (int element = 0; element < vertices.length; element++) {
      double vertex = vertices[element];
      if (Double.isFinite(vertex) && vertex != NOT_A_TIME) {
        int index = 0;
        for (int axis = 0; axis < strides.length; axis++) {
          long length = timeDimensions.get(axis).length();
          index = (int) (index * length + element / strides[axis] % length);
        }
        if (starts[index] < ends[index] && vertex != starts[index] && vertex != ends[index]) {
          invalid.set(index);
        }
        starts[index] = Math.min(starts[index], vertex);
        ends[index] = Math.max(ends[index], vertex);
      }
    }
    DoubleUnaryOperator toTimeUnits = createConverter(bounds, time);
    return IntStream.range(0, starts.length)
        .mapToObj(
            index ->
                invalid.get(index) || starts[index] > ends[index]
                    ? new Interval(Double.NaN, Double.NaN)
                    : new Interval(
                        toTimeUnits.applyAsDouble(starts[index]),
                        toTimeUnits.applyAsDouble(ends[index])))
        .toArray(Interval[]::new);
  }

  /**
   * Returns whether two different, consecutive intervals share over half of the shorter one. Those
   * of a climatology or of a total since a forecast's start do, and only their times tell them
   * apart.
   */
  private static boolean haveOverlap(Interval[] intervals) {
    return IntStream.range(1, intervals.length)
        .anyMatch(
            index -> {
              Interval first = intervals[index - 1];
              Interval second = intervals[index];
              double shared = Math.min(first.end, second.end) - Math.max(first.start, second.start);
              return !first.equals(second)
                  && shared > Math.min(first.end - first.start, second.end - second.start) / 2;
            });
  }

  /** One step of a climatology overlaps no other, so only the file's history identifies it. */
  private static boolean isCdoClimatology(
      SourceVariable time, Interval[] intervals, VariableCatalog catalog) {
    if (!TimeUnits.isAbsolute(time)
        || !CLIMATOLOGY_OPERATOR.matcher(catalog.getFileAttributes().getText("history")).find()) {
      return false;
    }
    double millisPerUnit = TimeUnits.parse(time).millisPerUnit();
    return Arrays.stream(intervals)
        .anyMatch(
            interval -> (interval.end - interval.start) * millisPerUnit >= MIN_CLIMATOLOGY_MILLIS);
  }

  /** A subset may keep the attribute without the variable, or select a step of only one. */
  static Optional<SourceVariable> findBounds(SourceVariable time, VariableCatalog catalog) {
    String name = VariableCatalog.getLastSegment(time.attributes().getText("bounds"));
    return catalog.getAll().stream()
        .filter(
            variable ->
                variable.getName().equals(name)
                    && variable.getElementCount() >= 2 * time.getElementCount()
                    && variable.dimensions().containsAll(listVaryingDimensions(time)))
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
