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

  void writeInts(int[] values, int count) {
    reserveBytes(count * Integer.BYTES).asIntBuffer().put(values, 0, count);
    buffer.position(buffer.position() + count * Integer.BYTES);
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
