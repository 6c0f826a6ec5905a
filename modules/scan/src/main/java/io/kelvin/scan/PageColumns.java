package io.kelvin.scan;

import static io.kelvin.format.TileIndex.LON_COLUMN;

import io.kelvin.format.ColumnDecoder;
import io.kelvin.format.TileIndex;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The query's columns over one page. A column stays as 32-bit keys for as long as possible, so that
 * only the readings that reach a batch are converted to float64 (journal/scan-passes.md).
 */
final class PageColumns {
  /** By LAT_COLUMN and LON_COLUMN; filled only if the chunk's plan has float32 axes. */
  final float[][] float32Coordinates = new float[2][Page.LENGTH];

  private final double[][] values;
  private final ColumnDecoder[] decoders;

  /** Whether a column is decoded in this chunk, and otherwise constant or unused. */
  private final boolean[] isDecoded;

  /** Whether {@link #values} holds a column's current page. */
  private final boolean[] isConverted;

  private final long[] present = new long[Page.WORD_COUNT];
  private final int[] selectedKeys = new int[Page.LENGTH];
  private ChunkPlan plan = ChunkPlan.SKIPPED;
  private int count;

  /** Converts column i into {@code registers[i]}. */
  PageColumns(int columnCount, double[][] registers) {
    values = registers;
    decoders = new ColumnDecoder[columnCount];
    isDecoded = new boolean[columnCount];
    isConverted = new boolean[columnCount];
  }

  void openChunk(TileIndex index, int chunk, ChunkPlan chunkPlan, ByteBuffer[] bytes) {
    plan = chunkPlan;
    Arrays.fill(isDecoded, false);
    Arrays.fill(isConverted, true);
    for (int position = 0; position < bytes.length; position++) {
      int column = plan.decodedColumns()[position];
      if (decoders[column] == null) {
        decoders[column] = new ColumnDecoder();
      }
      decoders[column].open(index, chunk, plan.tileColumns()[position], bytes[position]);
      isDecoded[column] = true;
    }
    int length = Math.min(index.getReadingCount(chunk), ColumnDecoder.MAX_PAGE_LENGTH);
    for (int position = 0; position < plan.constantColumns().length; position++) {
      Arrays.fill(values[plan.constantColumns()[position]], 0, length, plan.constants()[position]);
    }
  }

  /** Advances to the next page, and returns its length. */
  int readPage(int remainingCount) {
    count = Math.min(remainingCount, ColumnDecoder.MAX_PAGE_LENGTH);
    for (int column : plan.decodedColumns()) {
      count =
          column <= LON_COLUMN && plan.float32Axes() != null
              ? decoders[column].read(float32Coordinates[column])
              : decoders[column].readKeys();
      isConverted[column] = false;
    }
    return count;
  }

  boolean isConstant(int column) {
    return !isDecoded[column];
  }

  /** Returns the keys of a decoded column of one plane. */
  int[] getKeys(int column) {
    return decoders[column].getKeys();
  }

  double[] getValues(int column) {
    if (!isConverted[column]) {
      decoders[column].convertPage(values[column]);
      isConverted[column] = true;
    }
    return values[column];
  }

  /** Returns the readings that have a value in the column, until the next call. */
  long[] findPresent(int column) {
    if (isDecoded[column]) {
      decoders[column].selectPresent(present);
    } else {
      Arrays.fill(present, Double.isNaN(values[column][0]) ? 0 : -1L);
    }
    return present;
  }

  /** Writes the column's values of the {@code selectedCount} selected readings to the output. */
  void copySelected(int column, long[] selection, int selectedCount, double[] output) {
    if (isConverted[column]
        || !decoders[column].hasOnePlane()
        || !Page.containsAll(findPresent(column), selection)) {
      CompressKernels.compress(getValues(column), selection, output, count);
    } else if (selectedCount == count) {
      decoders[column].convertKeys(getKeys(column), count, output);
    } else {
      CompressKernels.compress(getKeys(column), selection, selectedKeys, count);
      decoders[column].convertKeys(selectedKeys, selectedCount, output);
    }
  }
}
