package io.kelvin.ingest.cf;

import io.kelvin.core.KelvinException;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.TileData;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.LatitudeAxis;
import io.kelvin.ingest.source.SourceVariable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.function.DoublePredicate;
import java.util.stream.Stream;

/**
 * Brings stored positions within the limits of a tile: latitudes from -90 to 90, and longitudes
 * from -180 to 360. Values that are no positions stay outside, and are never selected.
 */
final class PositionLimits {
  /** A larger magnitude, such as -999, is a fill code unless adjacent longitudes lead to it. */
  static final double MAX_LONGITUDE = 720;

  /** The largest step by which an unwrapped track continues beyond {@link #MAX_LONGITUDE}. */
  private static final double MAX_UNWRAPPED_STEP_DEGREES = 90;

  private PositionLimits() {}

  /** Returns {@code lat} itself unless a rounding error puts one of its values beyond a pole. */
  static PackedColumn clampLatitudes(PackedColumn lat, ReadingSpace space) {
    Scaling scaling = Scaling.fromPacking(lat.packing());
    double tolerance =
        isGridAxis(space) || lat.type().isFloatingPoint()
            ? LatitudeAxis.POLE_TOLERANCE_DEGREES
            : Math.max(scaling.getTolerance(90), scaling.getTolerance(-90));
    DoublePredicate needsClamping =
        value -> Math.abs(value) > 90 && Math.abs(value) <= 90 + tolerance;
    if (!lat.hasValueOutside(-90, 90, 90 + tolerance)) {
      return lat;
    }
    double[] values = lat.decodeValues();
    Arrays.setAll(
        values,
        index ->
            needsClamping.test(values[index]) ? Math.copySign(90, values[index]) : values[index]);
    return replaceValues(lat, values);
  }

  /** Shifts the longitudes beyond the limits by multiples of 360 degrees, but not fill codes. */
  static PackedColumn wrapLongitudes(PackedColumn lon, ReadingSpace space) {
    if (!lon.hasValueOutside(-180, 360, MAX_LONGITUDE)) {
      return lon;
    }
    double[] values = lon.decodeValues();
    Scaling scaling = Scaling.fromPacking(lon.packing());
    boolean isScaled = scaling.factor() != 1 || scaling.offset() != 0;
    double westTolerance = isScaled ? scaling.getTolerance(-180) : 0;
    double eastTolerance = isScaled ? scaling.getTolerance(360) : 0;
    boolean isClamped = false;
    for (int index = 0; index < values.length; index++) {
      double value = values[index];
      if (needsWrapping(value) && value >= -180 - westTolerance && value <= 360 + eastTolerance) {
        values[index] = Math.clamp(value, -180, 360);
        isClamped = true;
      }
    }
    double[] plausible =
        Arrays.stream(values)
            .map(value -> Math.abs(value) <= MAX_LONGITUDE ? value : Double.NaN)
            .toArray();
    boolean isAxis = isGridAxis(space);
    Outliers outliers =
        Outliers.find(
            plausible,
            index ->
                needsWrapping(values[index]) && (isAxis || !StaleRanges.isAtTypeLimit(lon, index)),
            true);
    if (!isAxis
        && !hasClosedRange(lon.packing())
        && (!outliers.areCoordinates()
            || (outliers.canBeAdjacentCodes() && !outliers.areContinuous())
            || outliers.isRemoteFromScatteredValues())) {
      return isClamped ? replaceValues(lon, values) : lon;
    }
    BitSet indices = outliers.indices();
    for (int index = 1; index < values.length; index++) {
      addIfContinued(values, index - 1, index, indices);
    }
    for (int index = values.length - 1; index > 0; index--) {
      addIfContinued(values, index, index - 1, indices);
    }
    indices.stream().forEach(index -> values[index] -= 360 * Math.floor(values[index] / 360));
    return replaceValues(lon, values);
  }

  /**
   * Throws if {@link #wrapLongitudes} has left a longitude of {@code tile} beyond the limits that
   * can be either a position or a fill code. One beside an invalid latitude is no position anyway.
   *
   * @param storedLon the longitudes before they were wrapped
   */
  static void checkLongitudes(SourceVariable variable, PackedColumn storedLon, TileData tile) {
    if (!tile.lon().hasValueOutside(-180, 360, MAX_LONGITUDE)) {
      return;
    }
    double[] lats = tile.lat().decodeValues();
    double[] lons = tile.lon().decodeValues();
    for (int layer = 0; layer < tile.shape().layerCount(); layer++) {
      for (int row = 0; row < tile.shape().rowCount(); row++) {
        for (int column = 0; column < tile.shape().columnCount(); column++) {
          int index = tile.lon().strides().getElementIndex(layer, row, column);
          if (needsWrapping(lons[index])
              && !StaleRanges.isAtTypeLimit(storedLon, index)
              && Math.abs(lats[tile.lat().strides().getElementIndex(layer, row, column)]) <= 90) {
            throw createAmbiguityError(variable, storedLon.packing(), lons[index]);
          }
        }
      }
    }
  }

  private static KelvinException createAmbiguityError(
      SourceVariable variable, Packing packing, double lon) {
    return Failures.createInvalid(
        ("the value %s of %s is beyond -180 to 360 and far from the other longitudes, so it can be"
                + " a position or a fill code; give %s to keep such readings, or %s to remove them")
            .formatted(
                (float) lon,
                variable,
                StaleRanges.formatRangeFlag(
                    variable, packing.withUnpackedRange(-MAX_LONGITUDE, MAX_LONGITUDE)),
                StaleRanges.formatRangeFlag(variable, packing.withUnpackedRange(-180.0, 360.0))));
  }

  private static void addIfContinued(double[] values, int neighbor, int index, BitSet indices) {
    if (indices.get(neighbor)
        && Math.abs(values[index]) > MAX_LONGITUDE
        && Math.abs(values[index] - values[neighbor]) <= MAX_UNWRAPPED_STEP_DEGREES) {
      indices.set(index);
    }
  }

  /** Such a range declares that the values within it are longitudes. */
  private static boolean hasClosedRange(Packing packing) {
    return Stream.of(packing.packedRange(), packing.unpackedRange())
        .anyMatch(range -> range.min() != null && range.max() != null);
  }

  /**
   * Returns whether {@code space} is a grid, or one row, column or cell of a grid. The latitude and
   * longitude of a list with one point share their dimension.
   */
  private static boolean isGridAxis(ReadingSpace space) {
    Geolocation pair = space.geolocation();
    return space.isGrid()
        || ((pair.lat().getElementCount() == 1 || pair.lon().getElementCount() == 1)
            && Collections.disjoint(pair.lat().dimensions(), pair.lon().dimensions()));
  }

  private static boolean needsWrapping(double lon) {
    return (lon < -180 || lon > 360) && Math.abs(lon) <= MAX_LONGITUDE;
  }

  private static PackedColumn replaceValues(PackedColumn column, double[] degrees) {
    return new PackedColumn(
        column.name(),
        column.units(),
        PackedType.FLOAT64,
        degrees,
        column.strides(),
        Packing.IDENTITY);
  }
}
