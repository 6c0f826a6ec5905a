package io.kelvin.format;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/** A growable little-endian byte sequence. */
final class ByteWriter {
  private ByteBuffer buffer;

  ByteWriter() {
    this(256);
  }

  ByteWriter(int initialCapacity) {
    buffer = ByteBuffer.allocate(initialCapacity).order(ByteOrder.LITTLE_ENDIAN);
  }

  int getLength() {
    return buffer.position();
  }

  /** Returns a view of the bytes written, valid until the next write. */
  ByteBuffer getBytes() {
    return buffer.slice(0, getLength());
  }

  ByteBuffer copyBytes() {
    return ByteBuffer.allocate(getLength()).put(getBytes()).flip();
  }

  void clear() {
    buffer.clear();
  }

  ByteWriter writeByte(int value) {
    reserveBytes(1).put((byte) value);
    return this;
  }

  ByteWriter writeShort(int value) {
    reserveBytes(Short.BYTES).putShort((short) value);
    return this;
  }

  ByteWriter writeInt(int value) {
    reserveBytes(Integer.BYTES).putInt(value);
    return this;
  }

  ByteWriter writeDouble(double value) {
    reserveBytes(Double.BYTES).putDouble(value);
    return this;
  }

  /** Appends the zigzag code of {@code value} in LEB128, as Protocol Buffers do for sint64. */
  ByteWriter writeSignedVarint(long value) {
    long bits = (value << 1) ^ (value >> 63);
    for (; (bits & ~0x7FL) != 0; bits >>>= 7) {
      writeByte((int) bits | 0x80);
    }
    return writeByte((int) bits);
  }

  void writeInts(int[] values, int count) {
    reserveBytes(count * Integer.BYTES).asIntBuffer().put(values, 0, count);
    buffer.position(buffer.position() + count * Integer.BYTES);
  }

  /** Appends the first {@code byteCount} bytes of {@code values}. */
  void writeLongs(long[] values, int byteCount) {
    reserveBytes(byteCount + Long.BYTES)
        .asLongBuffer()
        .put(values, 0, Math.ceilDiv(byteCount, Long.BYTES));
    buffer.position(buffer.position() + byteCount);
  }

  /** Appends the remaining bytes of {@code bytes} and advances its position. */
  void writeBytes(ByteBuffer bytes) {
    reserveBytes(bytes.remaining()).put(bytes);
  }

  /** Appends a u16 byte count and the UTF-8 bytes. */
  void writeString(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    writeShort(bytes.length).writeBytes(ByteBuffer.wrap(bytes));
  }

  private ByteBuffer reserveBytes(int length) {
    if (buffer.remaining() < length) {
      int capacity = Math.max(2 * buffer.capacity(), getLength() + length);
      buffer = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN).put(buffer.flip());
    }
    return buffer;
  }
}
