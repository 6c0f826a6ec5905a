package io.kelvin.scan;

import static io.kelvin.scan.Species.DOUBLES;
import static io.kelvin.scan.Species.DOUBLE_LANES;
import static io.kelvin.scan.Species.HALF_INTS;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.Grid;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * Maps the readings of a page to cells, with the arithmetic of {@link Grid#findColumn} and {@link
 * Grid#findRow}.
 *
 * <p>A block key is the row-major number of a block, which is cheaper than its index on the curve.
 */
final class CellMapper {
  /** The index of each reading's cell within its block. */
  final int[] cells = new int[Page.LENGTH];

  final int[] blockKeys = new int[Page.LENGTH];

  private final BlockLayout layout;
  private final Grid grid;
  private final double columnScale;
  private final double rowScale;

  CellMapper(BlockLayout layout) {
    this.layout = layout;
    grid = layout.grid();
    columnScale = grid.getColumnScale();
    rowScale = grid.getRowScale();
  }

  /** Maps readings that are all in the grid, at {@code (longitude - west) + longitudeShift}. */
  void mapInterior(
      double[] latitudes, double[] longitudes, double longitudeShift, int step, int count) {
    computeIndices(longitudes, grid.west(), longitudeShift, columnScale, cells, count);
    computeIndices(latitudes, grid.south(), 0, rowScale, blockKeys, count);
    combineIndices(step, count);
  }

  /** Maps any readings, and removes those outside the grid from {@code selection}. */
  void mapBoundary(double[] latitudes, double[] longitudes, int step, long[] selection, int count) {
    computeBoundaryColumns(longitudes, selection, count);
    computeBoundaryRows(latitudes, selection, count);
    combineIndices(step, count);
  }

  /** Moves readings that were mapped to step 0 to their steps, or out of {@code selection}. */
  void applyTimes(double[] timesMillis, long[] selection, int count) {
    double stepStart = Double.NaN;
    double stepEnd = Double.NaN;
    int cellOffset = 0;
    int keyOffset = 0;
    for (int index = 0; index < count; index++) {
      double time = timesMillis[index];
      if (!(time >= stepStart && time < stepEnd)) {
        int step = Double.isNaN(time) ? -1 : grid.findStep((long) time);
        if (step < 0) {
          Page.deselect(selection, index);
          continue;
        }
        stepStart = (double) grid.getStepStartMillis(step);
        stepEnd = (double) grid.getStepStartMillis(step + 1);
        cellOffset = layout.getCellInBlock(step, 0, 0);
        keyOffset = getFirstKey(step);
      }
      cells[index] += cellOffset;
      blockKeys[index] += keyOffset;
    }
  }

  private int getFirstKey(int step) {
    return step / layout.stepsPerBlock() * layout.getSpatialBlockCount();
  }

  private static void computeIndices(
      double[] degrees, double origin, double shift, double scale, int[] output, int count) {
    for (int index = 0; index < count; index += DOUBLE_LANES) {
      DoubleVector position =
          DoubleVector.fromArray(DOUBLES, degrees, index).sub(origin).add(shift).mul(scale);
      ((IntVector) position.convertShape(VectorOperators.D2I, HALF_INTS, 0))
          .intoArray(output, index);
    }
  }

  private void computeBoundaryColumns(double[] longitudes, long[] selection, int count) {
    double west = grid.west();
    double span = grid.span();
    double scale = columnScale;
    int[] output = cells;
    for (int word = 0; word < Page.getWordCount(count); word++) {
      long bits = 0;
      for (int bit = 0; bit < Long.SIZE; bit += DOUBLE_LANES) {
        int index = word * Long.SIZE + bit;
        DoubleVector offset = DoubleVector.fromArray(DOUBLES, longitudes, index).sub(west);
        offset = offset.add(360.0, offset.lt(0.0));
        offset = offset.add(360.0, offset.lt(0.0));
        offset = offset.sub(360.0, offset.compare(VectorOperators.GE, 360.0));
        VectorMask<Double> isSelected = offset.lt(span);
        DoubleVector position = DoubleVector.zero(DOUBLES).blend(offset.mul(scale), isSelected);
        ((IntVector) position.convertShape(VectorOperators.D2I, HALF_INTS, 0))
            .intoArray(output, index);
        bits |= isSelected.toLong() << bit;
      }
      selection[word] &= bits;
    }
  }

  private void computeBoundaryRows(double[] latitudes, long[] selection, int count) {
    double south = grid.south();
    double limit = grid.getLatitudeLimit();
    double scale = rowScale;
    int[] output = blockKeys;
    for (int word = 0; word < Page.getWordCount(count); word++) {
      long bits = 0;
      for (int bit = 0; bit < Long.SIZE; bit += DOUBLE_LANES) {
        int index = word * Long.SIZE + bit;
        DoubleVector latitude = DoubleVector.fromArray(DOUBLES, latitudes, index);
        VectorMask<Double> isSelected =
            latitude.compare(VectorOperators.GE, south).and(latitude.lt(limit));
        DoubleVector position =
            DoubleVector.zero(DOUBLES).blend(latitude.sub(south).mul(scale), isSelected);
        ((IntVector) position.convertShape(VectorOperators.D2I, HALF_INTS, 0))
            .intoArray(output, index);
        bits |= isSelected.toLong() << bit;
      }
      selection[word] &= bits;
    }
  }

  /** Turns the columns in {@link #cells} and the rows in {@link #blockKeys} into cells and keys. */
  private void combineIndices(int step, int count) {
    int[] cells = this.cells;
    int[] blockKeys = this.blockKeys;
    int lastColumn = grid.width() - 1;
    int lastRow = grid.height() - 1;
    int widthLog2 = layout.widthLog2();
    int heightLog2 = layout.heightLog2();
    int columnMask = (1 << widthLog2) - 1;
    int rowMask = (1 << heightLog2) - 1;
    int blockColumnCount = layout.getBlockColumnCount();
    int firstCell = layout.getCellInBlock(step, 0, 0);
    int firstKey = getFirstKey(step);
    for (int index = 0; index < count; index += Species.INT_LANES) {
      IntVector column = IntVector.fromArray(Species.INTS, cells, index).min(lastColumn);
      IntVector row = IntVector.fromArray(Species.INTS, blockKeys, index).min(lastRow);
      row.and(rowMask)
          .lanewise(VectorOperators.LSHL, widthLog2)
          .or(column.and(columnMask))
          .or(firstCell)
          .intoArray(cells, index);
      row.lanewise(VectorOperators.LSHR, heightLog2)
          .mul(blockColumnCount)
          .add(column.lanewise(VectorOperators.LSHR, widthLog2))
          .add(firstKey)
          .intoArray(blockKeys, index);
    }
  }
}
