package io.kelvin.ingest.cf;

import io.kelvin.core.KelvinException;
import io.kelvin.core.ShellWords;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.LatitudeAxis;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.SourceVariable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.DoubleConsumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Detects a valid range that no longer describes its variable. xarray and NCO keep the attributes
 * when they convert longitudes, concatenate files or unpack values.
 */
final class StaleRanges {
  /** More distinct values are no list of codes. */
  private static final int MAX_CODE_COUNT = 16;

  /** NCO spreads the values over 65,532 steps, and other tools over nearly as many. */
  private static final int MIN_FILLED_INT16_SPAN = 65_520;

  /** Nines, VIIRS's -999.3, -888, and the limits of 16 bits, which floating-point data inherit. */
  private static final Pattern COMMON_CODE =
      Pattern.compile("9{2,}\\.(0|9+)|-9{2,}\\.\\d+|-(\\d)\\2{2,}\\.0|(-?3276[78]|65535)\\.0");

  /** The code of ship tracks for a missing longitude, which also continues a track near 180. */
  private static final double AIS_MISSING_LONGITUDE = 181;

  private StaleRanges() {}

  /**
   * Returns {@code column} without its range if that removes well-formed values of the coordinate
   * {@code variable}. Throws if either the range or those values can be wrong.
   */
  static PackedColumn resolveCoordinate(SourceVariable variable, PackedColumn column) {
    boolean isLongitude = PositionVariables.isLongitude(variable);
    boolean isPosition = isLongitude || PositionVariables.isLatitude(variable);
    boolean isAxis = ProjectedGrid.isCoordinateVariable(variable);
    if (!hasRange(column)
        || !(isPosition || isAxis || TimeUnits.isAbsolute(variable))
        || !column.hasValueOutsideRange()) {
      return column;
    }
    PackedColumn unbounded = removeRange(column);
    double[] kept = column.decodeValues();
    double[] values = unbounded.decodeValues();
    if (isPosition) {
      double limit = isLongitude ? PositionLimits.MAX_LONGITUDE : 90;
      Arrays.setAll(
          values,
          index ->
              Math.abs(LatitudeAxis.clampToPole(values[index])) <= limit
                  ? values[index]
                  : Double.NaN);
    }
    // Codes stay missing. A position such as -99.99 has only nines too, and so has an hour.
    List<Number> missingValues = new ArrayList<>(column.packing().missingValues());
    for (int index = 0; index < values.length; index++) {
      if (Double.isNaN(kept[index])
          && !Double.isNaN(values[index])
          && (isAtTypeLimit(column, index)
              || (!isPosition && values[index] <= -999 && isCommonCode(column, index)))) {
        Number code = new NumericArray(column.type(), column.values()).getNumber(index);
        if (!missingValues.contains(code) && missingValues.size() < 2 * MAX_CODE_COUNT) {
          missingValues.add(code);
        }
        values[index] = Double.NaN;
      }
    }
    Outliers removed = Outliers.find(values, index -> Double.isNaN(kept[index]), isLongitude);
    if (removed.indices().isEmpty()) {
      return column;
    }
    int first = removed.indices().nextSetBit(0);
    boolean hasSeveralValues = removed.hasSeveralValues();
    boolean isMonotonic = isMonotonic(removed.streamValid().toArray());
    boolean isContinuous = removed.areContinuous();
    boolean isSingleCode =
        !hasSeveralValues
            && (values[first] == 0
                || (!isPosition && values[first] == -1)
                || isCommonCode(column, first));
    if (isSingleCode && !(isAxis && isMonotonic && isContinuous)) {
      return column;
    }
    boolean isStale;
    boolean isAmbiguous;
    if (isPosition && !isAxis) {
      // Among unordered points, any single value seems to continue its neighbours.
      boolean canBeCode = isLongitude && values[first] == AIS_MISSING_LONGITUDE;
      isAmbiguous =
          hasSeveralValues
              ? (!isLongitude && !isContinuous)
                  || (removed.canBeAdjacentCodes()
                      && removed.areCoordinates()
                      && (!isContinuous || removed.isScattered()))
              : isContinuous && (canBeCode || removed.isScattered());
      isStale = removed.areCoordinates();
    } else if (isMonotonic || isPosition) {
      isStale = isContinuous || isPosition;
      isAmbiguous = !isStale && (isAxis || hasSeveralValues);
    } else {
      isStale = false;
      isAmbiguous =
          hasSeveralValues
              && (isAxis || 2L * removed.indices().cardinality() >= removed.streamValid().count());
    }
    if (isAmbiguous) {
      throw createRefusal(variable, column, removed, "can be that of one of several joined files");
    }
    return isStale
        ? unbounded.withPacking(
            unbounded.packing().withMissingValues(missingValues.toArray(Number[]::new)))
        : column;
  }

  /**
   * Throws if the range of {@code column} contradicts the type or the values of {@code variable}.
   */
  static void checkMeasurement(SourceVariable variable, PackedColumn column) {
    if (!hasRange(column)) {
      return;
    }
    PackedType integerType =
        variable.type().isFloatingPoint() && column.packing().scale() == 1
            ? new RangeAttributes(variable.attributes()).findIntegerType().orElse(null)
            : null;
    if (!column.hasValueOutsideRange()) {
      return;
    }
    if (integerType == null && column.hasValue(value -> Math.abs(value) > 0)) {
      checkRemovedValues(variable, column);
      return;
    }
    double[] kept = column.decodeValues();
    double[] values = removeRange(column).decodeValues();
    Set<Double> codes = new HashSet<>();
    Set<Double> distinctValues = new HashSet<>();
    for (int index = 0; index < values.length && distinctValues.size() <= MAX_CODE_COUNT; index++) {
      if (Double.isNaN(kept[index])
          && !Double.isNaN(values[index])
          && !codes.contains(values[index])
          && !distinctValues.contains(values[index])) {
        (isCommonCode(column, index) || values[index] == -1 ? codes : distinctValues)
            .add(values[index]);
      }
    }
    Outliers removed =
        Outliers.find(
            values, index -> Double.isNaN(kept[index]) && !codes.contains(values[index]), false);
    long keptCount = Arrays.stream(kept).filter(value -> !Double.isNaN(value)).count();
    long fractionCount =
        variable.type().isFloatingPoint()
            ? distinctValues.stream().filter(value -> value != Math.rint(value)).count()
            : 0;
    boolean areMeasured = distinctValues.size() > MAX_CODE_COUNT || fractionCount > 0;
    if (integerType != null && !distinctValues.isEmpty()) {
      // Python stores a literal range as int64, which is no type of packed values.
      boolean isPackedType = integerType.getByteCount() < Long.BYTES;
      if (keptCount == 0
          || (areMeasured && (isPackedType || removed.indices().cardinality() > keptCount))) {
        throw createRefusal(
            variable,
            column,
            removed,
            "has an integer type, like one that was left after the floating-point values were unpacked");
      }
    } else if (areMeasured
        && distinctValues.size() > 1
        && removed.indices().cardinality() > keptCount
        && Arrays.stream(kept).noneMatch(value -> Math.abs(value) > 0)) {
      throw createRefusal(variable, column, removed, "can be left from before a conversion");
    }
  }

  /**
   * Throws if the range removes many distinct values, and these are most of all values, or the
   * values fill 16 bits, as automatic packing makes them. It allocates no array of the values.
   */
  private static void checkRemovedValues(SourceVariable variable, PackedColumn column) {
    DoubleSummaryStatistics kept = new DoubleSummaryStatistics();
    visitValues(column, kept);
    DoubleSummaryStatistics removed = new DoubleSummaryStatistics();
    Set<Double> distinctValues = new HashSet<>();
    visitValues(
        removeRange(column),
        value -> {
          if (value < kept.getMin() || value > kept.getMax()) {
            removed.accept(value);
            if (distinctValues.size() <= MAX_CODE_COUNT) {
              distinctValues.add(value);
            }
          }
        });
    double span =
        Math.max(kept.getMax(), removed.getMax()) - Math.min(kept.getMin(), removed.getMin());
    double scale = Math.abs(column.packing().scale());
    boolean fillsType =
        (column.type() == PackedType.INT16 || column.type() == PackedType.UINT16)
            && scale != 1
            && span >= MIN_FILLED_INT16_SPAN * scale;
    if (distinctValues.size() > MAX_CODE_COUNT
        && (fillsType || removed.getCount() > kept.getCount())) {
      throw createRefusal(
          variable,
          column,
          removed,
          kept.getCount() + removed.getCount(),
          "can be left from before the values were converted or packed again");
    }
  }

  private static void visitValues(PackedColumn column, DoubleConsumer visitor) {
    var _ =
        column.hasValue(
            value -> {
              if (!Double.isNaN(value)) {
                visitor.accept(value);
              }
              return false;
            });
  }

  private static boolean hasRange(PackedColumn column) {
    return !column.packing().packedRange().equals(Packing.ValidRange.UNBOUNDED)
        || !column.packing().unpackedRange().equals(Packing.ValidRange.UNBOUNDED);
  }

  private static PackedColumn removeRange(PackedColumn column) {
    return column.withPacking(
        column.packing().withPackedRange(null, null).withUnpackedRange(null, null));
  }

  private static boolean isCommonCode(PackedColumn column, int index) {
    return isAtTypeLimit(column, index)
        || COMMON_CODE.matcher(Float.toString((float) getPackedValue(column, index))).matches();
  }

  /** Returns whether the packed element is one of the last few values of its type. */
  static boolean isAtTypeLimit(PackedColumn column, int index) {
    return Math.abs(getPackedValue(column, index))
        >= (column.type().isFloatingPoint() ? 1e19 : IntegerTypes.getMaxValue(column.type()) - 2);
  }

  private static double getPackedValue(PackedColumn column, int index) {
    return new NumericArray(column.type(), column.values()).getNumber(index).doubleValue();
  }

  private static boolean isMonotonic(double[] values) {
    double direction = values[values.length - 1] - values[0];
    return IntStream.range(1, values.length)
        .allMatch(
            index ->
                values[index] == values[index - 1]
                    || (values[index] - values[index - 1]) * direction > 0);
  }

  private static KelvinException createRefusal(
      SourceVariable variable, PackedColumn column, Outliers removed, String reason) {
    DoubleSummaryStatistics values =
        removed.indices().stream()
            .mapToDouble(index -> removed.values()[index])
            .summaryStatistics();
    return createRefusal(variable, column, values, removed.streamValid().count(), reason);
  }

  private static KelvinException createRefusal(
      SourceVariable variable,
      PackedColumn column,
      DoubleSummaryStatistics values,
      long totalCount,
      String reason) {
    return Failures.createInvalid(
        "its valid range removes %d of %d values, from %s to %s, and %s; give %s to keep them, or %s to remove them"
            .formatted(
                values.getCount(),
                totalCount,
                values.getMin(),
                values.getMax(),
                reason,
                ShellWords.join(List.of("--valid-range", variable + "=none")),
                formatRangeFlag(variable, column.packing())));
  }

  /** Returns the flag that gives {@code variable} the valid ranges of {@code packing}. */
  static String formatRangeFlag(SourceVariable variable, Packing packing) {
    return ShellWords.join(List.of("--valid-range", variable + "=" + formatPackedRange(packing)));
  }

  private static String formatPackedRange(Packing packing) {
    Scaling scaling = Scaling.fromPacking(packing);
    double first = scaling.packValue(getLimit(packing.unpackedRange().min(), -1));
    double second = scaling.packValue(getLimit(packing.unpackedRange().max(), 1));
    return DoubleStream.of(
            Math.max(Math.min(first, second), getLimit(packing.packedRange().min(), -1)),
            Math.min(Math.max(first, second), getLimit(packing.packedRange().max(), 1)))
        .mapToObj(limit -> Double.isFinite(limit) ? Double.toString(limit) : "")
        .collect(Collectors.joining(":"));
  }

  private static double getLimit(@Nullable Number limit, int sign) {
    return limit == null ? sign * Double.POSITIVE_INFINITY : limit.doubleValue();
  }
}
