package io.kelvin.ingest.source;

import io.kelvin.core.FootprintColumns;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.Shape;
import io.kelvin.format.Strides;
import io.kelvin.format.TileData;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Removes the columns of a global grid that repeat a meridian, as 180 repeats -180. */
public final class RepeatedMeridians {
  /** Exceeds the error of a pixel size with 6 significant digits, summed over 360 degrees. */
  private static final double MAX_TOLERANCE_DEGREES = 2e-3;

  /** The tolerance is at most this fraction of the mean spacing of the columns. */
  private static final double MAX_TOLERANCE_COLUMNS = 0.05;

  private final TileData tile;
  private final int columnCount;
  private final double toleranceDegrees;

  /** The longitudes of the first row. */
  private final double[] lons;

  private RepeatedMeridians(TileData tile) {
    this.tile = tile;
    columnCount = tile.shape().columnCount();
    toleranceDegrees = Math.min(MAX_TOLERANCE_DEGREES, MAX_TOLERANCE_COLUMNS * 360 / columnCount);
    lons = decodeRow(tile.lon());
  }

  /**
   * Returns {@code tile} without the columns that have the positions, times and values of an
   * earlier one. A column with other values holds other readings, and stays.
   */
  public static TileData removeColumns(TileData tile, Consumer<String> warnings) {
    TileData reduced = removeAlongRows(tile, warnings);
    // Two-dimensional coordinates can have the longitude in their first dimension.
    Strides lon = tile.lon().strides();
    return lon.row() == 0 || lon.column() == 0
        ? reduced
        : transposeTile(removeAlongRows(transposeTile(reduced), warnings));
  }

  private static TileData removeAlongRows(TileData tile, Consumer<String> warnings) {
    Shape shape = tile.shape();
    Strides lat = tile.lat().strides();
    // The columns of a track or of a list of stations are points, which may coincide.
    boolean isGrid = lat.column() == 0 || (shape.rowCount() > 1 && lat.row() != 0);
    return isGrid
            && shape.getReadingCount() > 0
            && shape.columnCount() > 2
            && tile.lon().strides().column() != 0
        ? new RepeatedMeridians(tile).removeRepetitions(warnings)
        : tile;
  }

  private TileData removeRepetitions(Consumer<String> warnings) {
    double[] distances = computeDistances();
    BitSet repeated = new BitSet();
    int wrapIndex = 0;
    for (int index = 1; index < distances.length; index++) {
      while (distances[index] - distances[wrapIndex] > 360 + toleranceDegrees) {
        wrapIndex++;
      }
      // Sorting an axis in another longitude convention makes the two columns adjacent.
      int original =
          distances[index] - distances[wrapIndex] >= 360 - toleranceDegrees
              ? wrapIndex
              : isGlobalAxis(distances)
                      && distances[index] - distances[index - 1] <= toleranceDegrees
                  ? index - 1
                  : -1;
      if (original >= 0 && isRepetition(original, index, warnings)) {
        repeated.set(index);
      }
    }
    if (repeated.isEmpty()) {
      return tile;
    }
    Shape shape = tile.shape();
    int keptCount = repeated.previousClearBit(columnCount - 1) + 1;
    return new TileData(
        new Shape(shape.layerCount(), shape.rowCount(), keptCount),
        tile.lat(),
        repeated.nextSetBit(0) < keptCount && hasLongitudeAxis()
            ? invalidateLongitudes(repeated)
            : tile.lon(),
        tile.time(),
        tile.variables());
  }

  /**
   * Returns the degrees from the first column to each, or none unless the first row runs in one
   * direction.
   */
  private double[] computeDistances() {
    double[] distances = new double[columnCount];
    double signedSum = 0;
    for (int index = 1; index < columnCount; index++) {
      double step = Math.IEEEremainder(lons[index] - lons[index - 1], 360);
      signedSum += step;
      distances[index] = distances[index - 1] + Math.abs(step);
    }
    return distances[columnCount - 1] - Math.abs(signedSum) <= 2 * toleranceDegrees
        ? distances
        : new double[0];
  }

  private boolean hasLongitudeAxis() {
    Strides lon = tile.lon().strides();
    return (lon.row() == 0 || tile.shape().rowCount() == 1)
        && (lon.layer() == 0 || tile.shape().layerCount() == 1);
  }

  /** Returns whether the gap between the ends is at most about the spacing of the columns. */
  private boolean isGlobalAxis(double[] distances) {
    double span = distances[columnCount - 1];
    return hasLongitudeAxis() && 360 - span <= 1.5 * span / (columnCount - 2);
  }

  private boolean isRepetition(int original, int index, Consumer<String> warnings) {
    if (!haveSameDegrees(tile.lat(), original, index)
        || !haveSameDegrees(tile.lon(), original, index)
        || !Arrays.equals(decodeColumn(tile.time(), original), decodeColumn(tile.time(), index))) {
      return false;
    }
    for (PackedColumn variable : tile.variables()) {
      // Derived corners are extrapolated at the edges of the array, so those of a halo differ.
      if (!FootprintColumns.NAMES.contains(variable.name())
          && !isColumnAxis(variable)
          && hasOtherValue(variable, original, index)) {
        warnings.accept(
            "the longitudes %s and %s are one meridian, but differ in %s, so the readings of both count"
                .formatted(lons[original], lons[index], variable.name()));
        return false;
      }
    }
    return true;
  }

  private boolean haveSameDegrees(PackedColumn coordinate, int firstIndex, int secondIndex) {
    double[] first = decodeColumn(coordinate, firstIndex);
    double[] second = decodeColumn(coordinate, secondIndex);
    return IntStream.range(0, first.length)
        .allMatch(
            row ->
                Math.abs(Math.IEEEremainder(first[row] - second[row], 360)) <= toleranceDegrees
                    || (Double.isNaN(first[row]) && Double.isNaN(second[row])));
  }

  /** A missing value in the column at {@code index} is no loss. */
  private boolean hasOtherValue(PackedColumn variable, int original, int index) {
    double[] kept = decodeColumn(variable, original);
    double[] dropped = decodeColumn(variable, index);
    return IntStream.range(0, kept.length)
        .anyMatch(row -> kept[row] != dropped[row] && !Double.isNaN(dropped[row]));
  }

  /** Returns whether {@code variable} only numbers the columns, as a projection's x does. */
  private boolean isColumnAxis(PackedColumn variable) {
    if (variable.strides().row() != 0 || tile.shape().rowCount() == 1) {
      return false;
    }
    double[] values = decodeRow(variable);
    double direction = values[1] - values[0];
    return IntStream.range(1, columnCount)
        .allMatch(index -> (values[index] - values[index - 1]) * direction > 0);
  }

  /** A reading without a longitude is never selected. */
  private PackedColumn invalidateLongitudes(BitSet indices) {
    double[] values = lons.clone();
    indices.stream().forEach(index -> values[index] = Double.NaN);
    return new PackedColumn(
        "lon", "", PackedType.FLOAT64, values, Strides.PER_COLUMN, Packing.IDENTITY);
  }

  private double[] decodeRow(PackedColumn column) {
    return decodeElements(
        column,
        IntStream.range(0, columnCount)
            .map(index -> column.strides().getElementIndex(0, 0, index)));
  }

  /** Returns the values at the column {@code index} of all rows of all layers. */
  private double[] decodeColumn(PackedColumn column, int index) {
    int rowCount = tile.shape().rowCount();
    return decodeElements(
        column,
        IntStream.range(0, tile.shape().layerCount() * rowCount)
            .map(row -> column.strides().getElementIndex(row / rowCount, row % rowCount, index)));
  }

  private static double[] decodeElements(PackedColumn column, IntStream elementIndices) {
    int[] indices = elementIndices.toArray();
    Object values = NumericArray.allocate(column.type(), indices.length).values();
    for (int index = 0; index < indices.length; index++) {
      System.arraycopy(column.values(), indices[index], values, index, 1);
    }
    return createView(column, values, Strides.PER_COLUMN).decodeValues();
  }

  static TileData transposeTile(TileData tile) {
    Shape shape = tile.shape();
    return new TileData(
        new Shape(shape.layerCount(), shape.columnCount(), shape.rowCount()),
        transposeColumn(tile.lat()),
        transposeColumn(tile.lon()),
        transposeColumn(tile.time()),
        tile.variables().stream().map(RepeatedMeridians::transposeColumn).toList());
  }

  private static PackedColumn transposeColumn(PackedColumn column) {
    Strides strides = column.strides();
    return createView(
        column,
        column.values(),
        new Strides(strides.offset(), strides.layer(), strides.column(), strides.row()));
  }

  private static PackedColumn createView(PackedColumn column, Object values, Strides strides) {
    return new PackedColumn(
        column.name(), column.units(), column.type(), values, strides, column.packing());
  }
}
