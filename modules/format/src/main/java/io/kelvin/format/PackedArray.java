package io.kelvin.format;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;

/**
 * Integers with random access, stored as their differences from the least.
 *
 * <pre>
 * u8             bit width, 0 to 64
 * signed varint  base
 * u8[]           the differences, least significant bit first, padded to a byte
 * </pre>
 */
final class PackedArray {
  /** Eight bytes hold this many bits from any bit position. */
  static final int MAX_SINGLE_LOAD_WIDTH = 57;

  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] bytes;
  private final int offset;
  private final int length;
  private final int width;
  private final long base;

  /** Reads an array of {@code length} values. The offsets of {@code input} index {@code bytes}. */
  PackedArray(byte[] bytes, ByteReader input, int length) {
    this.bytes = bytes;
    this.length = length;
    width = Corruption.checkRange("an array's bit width", input.readUnsignedByte(), 0, Long.SIZE);
    base = input.readSignedVarint();
    offset = input.skipBytes(Math.ceilDiv(length * width, Byte.SIZE));
  }

  static void writeValues(long[] values, ByteWriter output) {
    long base = Arrays.stream(values).min().orElse(0);
    int width = Long.SIZE - Long.numberOfLeadingZeros(Arrays.stream(values).max().orElse(0) - base);
    byte[] packed = new byte[Math.ceilDiv(values.length * width, Byte.SIZE)];
    for (int index = 0; index < values.length; index++) {
      long difference = values[index] - base;
      int position = index * width / Byte.SIZE;
      for (int shift = -(index * width % Byte.SIZE); shift < width; shift += Byte.SIZE) {
        packed[position++] |= (byte) (shift < 0 ? difference << -shift : difference >>> shift);
      }
    }
    output.writeByte(width).writeSignedVarint(base).writeBytes(ByteBuffer.wrap(packed));
  }

  long getLong(int index) {
    int bitPosition = Objects.checkIndex(index, length) * width;
    int position = offset + bitPosition / Byte.SIZE;
    if (width <= MAX_SINGLE_LOAD_WIDTH && position <= bytes.length - Long.BYTES) {
      long loadedBits = (long) LONGS.get(bytes, position);
      return base + ((loadedBits >>> (bitPosition % Byte.SIZE)) & ~(-1L << width));
    }
    long bits = 0;
    for (int shift = -(bitPosition % Byte.SIZE); shift < width; shift += Byte.SIZE) {
      long next = Byte.toUnsignedLong(bytes[position++]);
      bits |= shift < 0 ? next >>> -shift : next << shift;
    }
    return base + (bits & (-1L >>> -width));
  }

  int getInt(int index) {
    return (int) getLong(index);
  }
}
