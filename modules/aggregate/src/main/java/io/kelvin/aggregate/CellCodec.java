package io.kelvin.aggregate;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Encodes a non-empty sequence of cell indices: an int32 base, a uint8 width of 0, 2 or 4 bytes,
 * and each index minus the base in that width.
 */
final class CellCodec {
  static final int HEADER_BYTES = Integer.BYTES + 1;

  private CellCodec() {}

  /** Returns the most bytes that one index below {@code cellCount} takes. */
  private static int getMaxWidth(long cellCount) {
    return cellCount <= 1 ? 0 : cellCount <= 1 << Character.SIZE ? Character.BYTES : Integer.BYTES;
  }

  static void writeCells(int[] cells, int length, ByteBuffer target) {
    long range = CellRange.findRange(cells, length);
    int min = CellRange.getMinCell(range);
    int width = getMaxWidth(CellRange.getMaxCell(range) - min + 1L);
    int start = target.putInt(min).put((byte) width).position();
    if (width == Character.BYTES) {
      for (int index = 0; index < length; index++) {
        target.putChar(start + index * Character.BYTES, (char) (cells[index] - min));
      }
    } else if (width == Integer.BYTES) {
      for (int index = 0; index < length; index++) {
        target.putInt(start + index * Integer.BYTES, cells[index] - min);
      }
    }
    Buffers.skipBytes(target, length * width);
  }

  static void readCells(ByteBuffer source, int length, int[] cells) {
    int base = source.getInt();
    int width = source.get();
    int start = source.position();
    if (width == Character.BYTES) {
      for (int index = 0; index < length; index++) {
        cells[index] = base + source.getChar(start + index * Character.BYTES);
      }
    } else if (width == Integer.BYTES) {
      for (int index = 0; index < length; index++) {
        cells[index] = base + source.getInt(start + index * Integer.BYTES);
      }
    } else {
      Arrays.fill(cells, 0, length, base);
    }
    Buffers.skipBytes(source, length * width);
  }
}
