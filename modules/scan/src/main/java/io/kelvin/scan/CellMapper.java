package io.kelvin.scan;

import static io.kelvin.scan.Species.INTS;
import static io.kelvin.scan.Species.INT_LANES;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.CellMapping;
import io.kelvin.core.GeographicMapping;
import io.kelvin.core.Grid;
import io.kelvin.core.ProjectedMapping;
import io.kelvin.format.ChunkShape;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Maps the readings of a page to cells, with the results of {@link CellMapping#findCell}.
 *
 * <p>A block key is the row-major number of a block, which is cheaper than its index on the curve.
 */
abstract class CellMapper {
  /** The index of each reading's cell within its block. */
  final int[] cells = new int[Page.LENGTH];

  final int[] blockKeys = new int[Page.LENGTH];

  final int[] columns = new int[Page.LENGTH];
  final int[] rows = new int[Page.LENGTH];
  final BlockLayout layout;
  private final Grid grid;

  CellMapper(BlockLayout layout) {
    this.layout = layout;
    grid = layout.grid();
  }

  static CellMapper create(BlockLayout layout) {
    return switch (layout.grid().mapping()) {
      case GeographicMapping mapping -> new GeographicCellMapper(layout, mapping);
      case ProjectedMapping mapping -> new ProjectedCellMapper(layout, mapping);
    };
  }

  void beginChunk(ChunkShape shape) {}

  /**
   * Fills {@link #cells} and {@link #blockKeys}, and deselects the readings outside the grid.
   *
   * @param start the index in the chunk of the page's first reading
   */
  abstract void mapPage(
      ChunkPlan chunkPlan,
      PageColumn latitudes,
      PageColumn longitudes,
      int step,
      long[] selection,
      int start,
      int count);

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
        keyOffset = getFirstKey(layout, step);
      }
      cells[index] += cellOffset;
      blockKeys[index] += keyOffset;
    }
  }

  static int getBlockKey(BlockLayout layout, int step, int row, int column) {
    return getFirstKey(layout, step)
        + (row >> layout.heightLog2()) * layout.getBlockColumnCount()
        + (column >> layout.widthLog2());
  }

  static int getFirstKey(BlockLayout layout, int step) {
    return step / layout.stepsPerBlock() * layout.getSpatialBlockCount();
  }

  /** Computes {@link #cells} and {@link #blockKeys} from {@link #rows} and {@link #columns}. */
  void combineIndices(int step, int count) {
    int lastColumn = grid.width() - 1;
    int lastRow = grid.height() - 1;
    int widthLog2 = layout.widthLog2();
    int heightLog2 = layout.heightLog2();
    int columnMask = (1 << widthLog2) - 1;
    int rowMask = (1 << heightLog2) - 1;
    int blockColumnCount = layout.getBlockColumnCount();
    int firstCell = layout.getCellInBlock(step, 0, 0);
    int firstKey = getFirstKey(layout, step);
    for (int index = 0; index < count; index += INT_LANES) {
      IntVector column = IntVector.fromArray(INTS, columns, index).min(lastColumn);
      IntVector row = IntVector.fromArray(INTS, rows, index).min(lastRow);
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
