package io.kelvin.aggregate;

import static io.kelvin.aggregate.Species.DOUBLE_LANES;
import static io.kelvin.aggregate.Species.INTS;
import static io.kelvin.aggregate.Species.LONGS;

import io.kelvin.core.Batch;
import java.nio.ByteBuffer;
import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;

/**
 * The (cell, key, repeat count) rows of one batch, and their little-endian encoding.
 *
 * <pre>
 * uint16  row count
 * uint8   flags: 1 = 64-bit keys, 2 = has repeat counts
 * ...     cells, as {@link CellCodec} writes them
 * ...     keys, int32 or int64
 * ...     repeat counts, uint16, if flagged; otherwise each is 1
 * </pre>
 */
final class KeySegment {
  private static final int HAS_LONG_KEYS = 1;
  private static final int HAS_REPEAT_COUNTS = 2;
  private static final int MAX_ROW_BYTES = Integer.BYTES + Long.BYTES + Character.BYTES;
  private static final ThreadLocal<KeySegment> INSTANCES = ThreadLocal.withInitial(KeySegment::new);

  final int[] cells = new int[Workspace.LENGTH];
  final long[] keys = new long[Workspace.LENGTH];
  final char[] repeatCounts = new char[Workspace.LENGTH];
  int rowCount;

  private final int[] intKeys = new int[Workspace.LENGTH];
  private final ByteBuffer encoded = Buffers.allocate((long) Workspace.LENGTH * MAX_ROW_BYTES);

  static KeySegment getForCurrentThread() {
    return INSTANCES.get();
  }

  /** Returns the encoding of the batch's values that are not missing, in a reused buffer. */
  ByteBuffer encodeBatch(Batch batch, KeyField field) {
    if (field.isFloat32()) {
      field.encodeIntKeys(batch, intKeys);
      widenKeys(batch.count);
    } else {
      field.encodeLongKeys(batch, keys);
    }
    if (batch.mayBeMissing(field.input())) {
      removeMissingKeys(batch, field.isFloat32() ? Integer.MIN_VALUE : Long.MIN_VALUE);
    } else {
      System.arraycopy(batch.cells, 0, cells, 0, batch.count);
      rowCount = batch.count;
    }
    encoded.clear();
    if (rowCount == 0) {
      return encoded.flip();
    }
    // Repeat counts make a row at most half as large again.
    boolean hasRepeatCounts = countRepeatedRows() * 3 > rowCount;
    if (hasRepeatCounts) {
      combineRepeatedRows();
    }
    int flags = (field.isFloat32() ? 0 : HAS_LONG_KEYS) | (hasRepeatCounts ? HAS_REPEAT_COUNTS : 0);
    encoded.putChar((char) rowCount).put((byte) flags);
    CellCodec.writeCells(cells, rowCount, encoded);
    if (field.isFloat32()) {
      for (int row = 0; row < rowCount; row++) {
        intKeys[row] = (int) keys[row];
      }
      encoded.asIntBuffer().put(intKeys, 0, rowCount);
    } else {
      encoded.asLongBuffer().put(keys, 0, rowCount);
    }
    Buffers.skipBytes(encoded, rowCount * field.getDataType().getByteCount());
    if (hasRepeatCounts) {
      encoded.asCharBuffer().put(repeatCounts, 0, rowCount);
      Buffers.skipBytes(encoded, rowCount * Character.BYTES);
    }
    return encoded.flip();
  }

  private void widenKeys(int length) {
    for (int row = 0; row < length; row++) {
      keys[row] = intKeys[row];
    }
  }

  private static int isNonZero(long value) {
    return (int) ((value | -value) >>> (Long.SIZE - 1));
  }

  private void removeMissingKeys(Batch batch, long missingKey) {
    int[] batchCells = batch.cells;
    int keptCount = 0;
    for (int index = 0; index < batch.count; index++) {
      long key = keys[index];
      keys[keptCount] = key;
      cells[keptCount] = batchCells[index];
      keptCount += isNonZero(key ^ missingKey);
    }
    rowCount = keptCount;
  }

  /** Counts the rows that equal their predecessor, except in the last partial vector. */
  private int countRepeatedRows() {
    int repeatedCount = 0;
    for (int row = 1; row <= rowCount - DOUBLE_LANES; row += DOUBLE_LANES) {
      long equalKeys =
          LongVector.fromArray(LONGS, keys, row)
              .eq(LongVector.fromArray(LONGS, keys, row - 1))
              .toLong();
      long equalCells =
          IntVector.fromArray(INTS, cells, row)
              .eq(IntVector.fromArray(INTS, cells, row - 1))
              .toLong();
      repeatedCount += Long.bitCount(equalKeys & equalCells);
    }
    return repeatedCount;
  }

  private void combineRepeatedRows() {
    int last = 0;
    repeatCounts[0] = 1;
    for (int row = 1; row < rowCount; row++) {
      if (keys[row] == keys[last] && cells[row] == cells[last]) {
        repeatCounts[last]++;
      } else {
        last++;
        keys[last] = keys[row];
        cells[last] = cells[row];
        repeatCounts[last] = 1;
      }
    }
    rowCount = last + 1;
  }

  /** Reads the segment at the position of {@code source}, and advances the position. */
  void decodeSegment(ByteBuffer source) {
    rowCount = source.getChar();
    int flags = source.get();
    CellCodec.readCells(source, rowCount, cells);
    if ((flags & HAS_LONG_KEYS) != 0) {
      source.asLongBuffer().get(keys, 0, rowCount);
      Buffers.skipBytes(source, rowCount * Long.BYTES);
    } else {
      source.asIntBuffer().get(intKeys, 0, rowCount);
      Buffers.skipBytes(source, rowCount * Integer.BYTES);
      widenKeys(rowCount);
    }
    if ((flags & HAS_REPEAT_COUNTS) != 0) {
      source.asCharBuffer().get(repeatCounts, 0, rowCount);
      Buffers.skipBytes(source, rowCount * Character.BYTES);
    } else {
      Arrays.fill(repeatCounts, 0, rowCount, (char) 1);
    }
  }
}
