package io.kelvin.result;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.Grid;
import io.kelvin.core.ResultArray;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * A small raster of one step of one result array, in which each pixel has the value of one cell, or
 * the total of a histogram's bins. Row 0 is the southernmost.
 */
public final class ResultSampler {
  private static final int MAX_SIDE_LENGTH = 360;

  /**
   * If the blocks of a step are larger in all, only every n-th row and column of blocks is read.
   */
  private static final long MAX_DECODED_BYTES = 256 << 20;

  private final BlockLayout layout;
  private final ResultArray array;
  private final int step;
  private final int[] rows;
  private final int[] columns;
  private final double[] values;

  public ResultSampler(BlockLayout layout, ResultArray array, int step) {
    this.layout = layout;
    this.array = array;
    this.step = step;
    Grid grid = layout.grid();
    double scale = Math.min(1, (double) MAX_SIDE_LENGTH / Math.max(grid.width(), grid.height()));
    double totalBytes = (double) getBlockBytes() * layout.getSpatialBlockCount();
    int blockStride = (int) Math.ceil(Math.sqrt(totalBytes / MAX_DECODED_BYTES));
    rows = selectCells(grid.height(), scale, layout.heightLog2(), blockStride);
    columns = selectCells(grid.width(), scale, layout.widthLog2(), blockStride);
    values = new double[rows.length * columns.length];
    Arrays.fill(values, array.fillValue());
  }

  public int getWidth() {
    return columns.length;
  }

  public int getHeight() {
    return rows.length;
  }

  /** Returns the pixels by row. Those of chunks that were not added have the fill value. */
  public List<Double> getValues() {
    return Arrays.stream(values).boxed().toList();
  }

  /** Returns the blocks that contain a sampled cell. */
  public NavigableSet<Integer> getBlocks() {
    NavigableSet<Integer> blocks = new TreeSet<>();
    int[] blockColumns = getBlockPositions(columns, layout.widthLog2());
    for (int blockRow : getBlockPositions(rows, layout.heightLog2())) {
      for (int blockColumn : blockColumns) {
        blocks.add(layout.getBlockIndex(step / layout.stepsPerBlock(), blockRow, blockColumn));
      }
    }
    return blocks;
  }

  /** Sets the pixels of {@code block} from its encoded chunk. */
  public void addChunk(int block, byte[] chunk) {
    ByteBuffer elements =
        ByteBuffer.wrap(BloscFrame.decodeFrame(chunk, getBlockBytes()))
            .order(ByteOrder.LITTLE_ENDIAN);
    int binCount = Math.max(1, array.binCount());
    int[] pixelColumns = findPixels(columns, layout.widthLog2(), layout.getBlockColumn(block));
    for (int y : findPixels(rows, layout.heightLog2(), layout.getBlockRow(block))) {
      for (int x : pixelColumns) {
        int firstElement = layout.getCellInBlock(step, rows[y], columns[x]) * binCount;
        double total = 0;
        for (int bin = 0; bin < binCount; bin++) {
          total += array.dataType().getElement(elements, firstElement + bin);
        }
        values[y * columns.length + x] = total;
      }
    }
  }

  private int getBlockBytes() {
    return layout.getCellsPerBlock() * array.getBytesPerCell();
  }

  /** Returns a cell per pixel of one axis: its centre's, or the nearest in a block that is read. */
  private static int[] selectCells(int cellCount, double scale, int blockLog2, int blockStride) {
    int pixelCount = (int) Math.max(1, Math.round(cellCount * scale));
    return IntStream.range(0, pixelCount)
        .map(
            pixel -> {
              int cell = (int) ((pixel + 0.5) * cellCount / pixelCount);
              int readBlock = (cell >> blockLog2) / blockStride * blockStride;
              return Math.min(cell, ((readBlock + 1) << blockLog2) - 1);
            })
        .toArray();
  }

  private static int[] getBlockPositions(int[] cells, int blockLog2) {
    return Arrays.stream(cells).map(cell -> cell >> blockLog2).distinct().toArray();
  }

  private static int[] findPixels(int[] cells, int blockLog2, int blockPosition) {
    return IntStream.range(0, cells.length)
        .filter(pixel -> cells[pixel] >> blockLog2 == blockPosition)
        .toArray();
  }
}
