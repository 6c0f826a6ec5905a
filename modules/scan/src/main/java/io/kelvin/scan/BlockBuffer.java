package io.kelvin.scan;

import io.kelvin.core.Batch;
import io.kelvin.format.ValueConverter;
import java.util.Arrays;

/**
 * Readings of one block, collected from the pages of one chunk. A column is held as float32 if its
 * values in the chunk are, unless only expressions read it.
 */
final class BlockBuffer {
  static final int LENGTH = Batch.CAPACITY + Batch.PADDING;

  /** Has the buffer's cells; its inputs are set when it is emitted. */
  final Batch batch;

  /** By column, whether a collected value may be NaN. */
  final boolean[] mayBeMissing;

  int blockKey;
  int count;

  private final Program program;
  private final PageColumn[] columns;
  private final float[][] floats;
  private final double[][] values;

  /** Work space of {@link Page#LENGTH} elements, which a scanner's buffers share. */
  private final int[] selectedKeys;

  BlockBuffer(Program program, PageColumn[] columns, int inputCount, int[] selectedKeys) {
    this.selectedKeys = selectedKeys;
    this.program = program;
    this.columns = columns;
    batch = new Batch(new int[LENGTH], new double[inputCount][]);
    mayBeMissing = new boolean[columns.length];
    floats = new float[columns.length][0];
    values = new double[columns.length][0];
  }

  boolean holdsFloats(int column) {
    return columns[column].isFloat32() && program.isOutput(column);
  }

  float[] getFloats(int column) {
    if (floats[column].length == 0) {
      floats[column] = new float[LENGTH];
    }
    return floats[column];
  }

  double[] getValues(int column) {
    if (values[column].length == 0) {
      values[column] = new double[LENGTH];
    }
    return values[column];
  }

  void clear() {
    count = 0;
    Arrays.fill(mayBeMissing, false);
  }

  /** Appends the selected readings of a page of {@code pageLength}. */
  void appendSelected(int[] pageCells, boolean[] mayLackValue, long[] selection, int pageLength) {
    int selectedCount = Page.countSelected(selection);
    boolean isWholePage = selectedCount == pageLength;
    boolean hasCells = false;
    for (int column : program.columns()) {
      mayBeMissing[column] |= mayLackValue[column];
      PageColumn source = columns[column];
      ValueConverter converter = mayLackValue[column] ? null : source.getKeyConverter();
      boolean holdsFloats = holdsFloats(column);
      if (converter != null && (isWholePage || hasCells || !holdsFloats)) {
        // Only the selected keys are converted, and they are at most as wide as their values.
        int[] keys = source.getKeys();
        if (!isWholePage) {
          CompressKernels.compress(keys, selection, selectedKeys, 0, pageLength);
          keys = selectedKeys;
        }
        if (holdsFloats) {
          converter.convertKeys(keys, selectedCount, getFloats(column), count);
        } else {
          converter.convertKeys(keys, selectedCount, getValues(column), count);
        }
      } else if (!holdsFloats && isWholePage) {
        System.arraycopy(source.getValues(), 0, getValues(column), count, pageLength);
      } else if (!holdsFloats) {
        CompressKernels.compress(
            source.getValues(), selection, getValues(column), count, pageLength);
      } else if (isWholePage) {
        System.arraycopy(
            source.getFloats(mayLackValue[column]), 0, getFloats(column), count, pageLength);
      } else {
        CompressKernels.compressPairs(
            pageCells,
            source.getFloats(mayLackValue[column]),
            selection,
            batch.cells,
            getFloats(column),
            count,
            pageLength);
        hasCells = true;
      }
    }
    if (isWholePage) {
      System.arraycopy(pageCells, 0, batch.cells, count, pageLength);
    } else if (!hasCells) {
      CompressKernels.compress(pageCells, selection, batch.cells, count, pageLength);
    }
    count += selectedCount;
  }

  /** Appends the readings {@code order[start..end)} of a page. */
  void appendListed(int[] pageCells, boolean[] mayLackValue, int[] order, int start, int end) {
    int offset = count - start;
    for (int position = start; position < end; position++) {
      batch.cells[offset + position] = pageCells[order[position]];
    }
    for (int column : program.columns()) {
      mayBeMissing[column] |= mayLackValue[column];
      if (holdsFloats(column)) {
        float[] source = columns[column].getFloats(mayLackValue[column]);
        float[] target = getFloats(column);
        for (int position = start; position < end; position++) {
          target[offset + position] = source[order[position]];
        }
      } else {
        double[] source = columns[column].getValues();
        double[] target = getValues(column);
        for (int position = start; position < end; position++) {
          target[offset + position] = source[order[position]];
        }
      }
    }
    count += end - start;
  }
}
