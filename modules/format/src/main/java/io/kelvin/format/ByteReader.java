package io.kelvin.format;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/** A little-endian cursor over a buffer's remaining bytes that reports overruns as corruption. */
final class ByteReader {
  private final ByteBuffer buffer;
  private final boolean isBigEndian;
  private int position;

  ByteReader(ByteBuffer buffer) {
    this.buffer = buffer;
    this.isBigEndian = buffer.order() == ByteOrder.BIG_ENDIAN;
    this.position = buffer.position();
  }

  /** Advances by {@code length} bytes and returns the buffer index of the first. */
  int skipBytes(int length) {
    Corruption.checkRange("the length of a field", length, 0, getRemainingLength());
    position += length;
    return position - length;
  }

  int getRemainingLength() {
    return buffer.limit() - position;
  }

  int readUnsignedByte() {
    return Byte.toUnsignedInt(buffer.get(skipBytes(1)));
  }

  int readUnsignedShort() {
    short value = buffer.getShort(skipBytes(Short.BYTES));
    return Short.toUnsignedInt(isBigEndian ? Short.reverseBytes(value) : value);
  }

  int readInt() {
    return getInt(skipBytes(Integer.BYTES));
  }

  double readDouble() {
    return Double.longBitsToDouble(Integer.toUnsignedLong(readInt()) | (long) readInt() << 32);
  }

  void readInts(int[] target, int count) {
    int start = skipBytes(count * Integer.BYTES);
    for (int i = 0; i < count; i++) {
      target[i] = getInt(start + i * Integer.BYTES);
    }
  }

  void readBytes(byte[] target, int length) {
    copyBytes(skipBytes(length), target, length);
  }

  String readString() {
    byte[] bytes = new byte[readUnsignedShort()];
    readBytes(bytes, bytes.length);
    return new String(bytes, StandardCharsets.UTF_8);
  }

  /** Copies bytes from a range that {@link #skipBytes} has checked. */
  void copyBytes(int bufferIndex, byte[] target, int length) {
    buffer.get(bufferIndex, target, 0, length);
  }

  private int getInt(int bufferIndex) {
    int value = buffer.getInt(bufferIndex);
    return isBigEndian ? Integer.reverseBytes(value) : value;
  }
}
