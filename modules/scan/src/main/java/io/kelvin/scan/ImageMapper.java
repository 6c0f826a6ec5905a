package io.kelvin.scan;

import static io.kelvin.scan.Species.INTS;
import static io.kelvin.scan.Species.INT_LANES;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.GeographicMapping;
import io.kelvin.format.ChunkShape;
import io.kelvin.format.ColumnDecoder;
import jdk.incubator.vector.IntVector;

/**
 * Maps a chunk in which lat depends only on the row and lon only on the position in it, as in an
 * image with 1-D axes. Each row and each position is mapped once, and a cell is the union of the
 * bits of its two parts.
 */
final class ImageMapper {
  private static final int OUTSIDE = -1;

  private final BlockLayout layout;
  private final GeographicMapping grid;
  private final double[] degrees = new double[Page.LENGTH];
  private final int[] rowCells = new int[Page.LENGTH];
  private final int[] rowKeys = new int[Page.LENGTH];
  private final int[] columnCells = new int[Page.LENGTH];
  private final int[] columnKeys = new int[Page.LENGTH];
  private int rowLength;

  ImageMapper(BlockLayout layout, GeographicMapping grid) {
    this.layout = layout;
    this.grid = grid;
  }

  static boolean canMap(PageColumn latitudes, PageColumn longitudes) {
    return latitudes.dependsOnlyOn(ColumnDecoder.Dimension.ROW)
        && longitudes.dependsOnlyOn(ColumnDecoder.Dimension.POSITION)
        && !(latitudes.isConstant() && longitudes.isConstant());
  }

  /** Maps the axes of a chunk that it {@link #canMap}. */
  void mapAxes(PageColumn latitudes, PageColumn longitudes, ChunkShape shape, int step) {
    rowLength = shape.rowLength();
    int rowCount = shape.getRowCount();
    latitudes.convertAxis(degrees, rowCount);
    AxisKernels.mapAnyLatitudes(degrees, grid, rowCells, rowCount);
    int firstCell = layout.getCellInBlock(step, 0, 0);
    int firstKey = CellMapper.getFirstKey(layout, step);
    for (int index = 0; index < rowCount; index++) {
      int row = Math.min(rowCells[index], grid.height() - 1);
      rowKeys[index] = firstKey + (row >> layout.heightLog2()) * layout.getBlockColumnCount();
      rowCells[index] =
          row < 0
              ? OUTSIDE
              : firstCell | (row & ((1 << layout.heightLog2()) - 1)) << layout.widthLog2();
    }
    longitudes.convertAxis(degrees, rowLength);
    AxisKernels.mapAnyLongitudes(degrees, grid, columnCells, rowLength);
    for (int index = 0; index < rowLength; index++) {
      int column = Math.min(columnCells[index], grid.width() - 1);
      columnKeys[index] = column >> layout.widthLog2();
      columnCells[index] = column < 0 ? OUTSIDE : column & ((1 << layout.widthLog2()) - 1);
    }
  }

  /**
   * Maps the page that starts at reading {@code start} of the chunk. The cell of a reading outside
   * the grid is negative.
   */
  void mapCells(int start, int count, int[] cells) {
    int row = start / rowLength;
    for (int offset = 0; offset < count; offset += rowLength) {
      IntVector rowCell = IntVector.broadcast(INTS, rowCells[row++]);
      for (int index = 0; index < rowLength; index += INT_LANES) {
        IntVector.fromArray(INTS, columnCells, index).or(rowCell).intoArray(cells, offset + index);
      }
    }
  }

  void mapKeys(int start, int count, int[] blockKeys) {
    int row = start / rowLength;
    for (int offset = 0; offset < count; offset += rowLength) {
      IntVector rowKey = IntVector.broadcast(INTS, rowKeys[row++]);
      for (int index = 0; index < rowLength; index += INT_LANES) {
        IntVector.fromArray(INTS, columnKeys, index)
            .add(rowKey)
            .intoArray(blockKeys, offset + index);
      }
    }
  }
}
