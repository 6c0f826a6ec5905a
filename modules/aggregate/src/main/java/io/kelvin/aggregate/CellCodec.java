package io.kelvin.aggregate;

import static io.kelvin.aggregate.Species.HALF_SHORTS;
import static io.kelvin.aggregate.Species.INTS;
import static io.kelvin.aggregate.Species.INT_LANES;

import java.nio.ByteBuffer;
import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;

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
      short[] offsets = Workspace.getForCurrentThread().shorts;
      narrowCells(cells, length, min, offsets);
      target.asShortBuffer().put(offsets, 0, length);
    } else if (width == Integer.BYTES) {
      for (int index = 0; index < length; index++) {
        target.putInt(start + index * Integer.BYTES, cells[index] - min);
      }
    }
    Buffers.skipBytes(target, length * width);
  }

  private static void narrowCells(int[] cells, int length, int base, short[] offsets) {
    for (int index = 0; index < length; index += INT_LANES) {
      IntVector vector = IntVector.fromArray(INTS, cells, index).sub(base);
      ((ShortVector) vector.convertShape(VectorOperators.I2S, HALF_SHORTS, 0))
          .intoArray(offsets, index);
    }
  }

  private static void widenOffsets(short[] offsets, int length, int base, int[] cells) {
    for (int index = 0; index < length; index += INT_LANES) {
      ShortVector vector = ShortVector.fromArray(HALF_SHORTS, offsets, index);
      ((IntVector) vector.convertShape(VectorOperators.ZERO_EXTEND_S2I, INTS, 0))
          .add(base)
          .intoArray(cells, index);
    }
  }

  static void readCells(ByteBuffer source, int length, int[] cells) {
    int base = source.getInt();
    int width = source.get();
    int start = source.position();
    if (width == Character.BYTES) {
      short[] offsets = Workspace.getForCurrentThread().shorts;
      source.asShortBuffer().get(offsets, 0, length);
      widenOffsets(offsets, length, base, cells);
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
