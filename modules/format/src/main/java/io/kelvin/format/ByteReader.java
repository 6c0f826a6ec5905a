package io.kelvin.format;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/** A little-endian cursor over a buffer's remaining bytes that reports overruns as corruption. */
final class ByteReader {
  private static final ValueLayout INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final ValueLayout LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private final ByteBuffer buffer;
  private final MemorySegment segment;
  private int position;

  ByteReader(ByteBuffer bytes) {
    buffer = bytes.slice().order(ByteOrder.LITTLE_ENDIAN);
    segment = MemorySegment.ofBuffer(buffer);
  }

  /** Advances by {@code length} bytes and returns the offset of the first. */
  int skipBytes(int length) {
    position += Corruption.checkRange("the length of a field", length, 0, getRemainingLength());
    return position - length;
  }

  int getRemainingLength() {
    return buffer.limit() - position;
  }

  int readUnsignedByte() {
    return Byte.toUnsignedInt(buffer.get(skipBytes(1)));
  }

  int peekUnsignedByte() {
    int value = readUnsignedByte();
    position--;
    return value;
  }

  /** Reads what {@link ByteWriter#writeSignedVarint} writes. */
  long readSignedVarint() {
    long bits = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readUnsignedByte();
      bits |= (next & 0x7FL) << shift;
      if (next < 0x80) {
        return (bits >>> 1) ^ -(bits & 1);
      }
    }
    throw Corruption.createError("a varint has more than 10 bytes");
  }

  /** Reads a signed varint that must be from 0 to {@code max}. */
  int readCount(String subject, int max) {
    return Corruption.checkRange(
        subject, Math.clamp(readSignedVarint(), -1, Integer.MAX_VALUE), 0, max);
  }

  /** Returns a little-endian view of the next {@code length} bytes. */
  ByteBuffer readSlice(int length) {
    return buffer.slice(skipBytes(length), length).order(ByteOrder.LITTLE_ENDIAN);
  }

  int readUnsignedShort() {
    return buffer.getChar(skipBytes(Short.BYTES));
  }

  int readInt() {
    return buffer.getInt(skipBytes(Integer.BYTES));
  }

  long readLong() {
    return buffer.getLong(skipBytes(Long.BYTES));
  }

  double readDouble() {
    return buffer.getDouble(skipBytes(Double.BYTES));
  }

  void readInts(int[] target, int count) {
    MemorySegment.copy(segment, INT, skipBytes(count * Integer.BYTES), target, 0, count);
  }

  /** Reads {@code byteCount} bytes into words, and pads them with zeros to one more word. */
  void readLongs(long[] target, int byteCount) {
    int wordCount = byteCount / Long.BYTES;
    MemorySegment.copy(segment, LONG, skipBytes(wordCount * Long.BYTES), target, 0, wordCount);
    long lastWord = 0;
    for (int shift = 0; shift < byteCount % Long.BYTES * Byte.SIZE; shift += Byte.SIZE) {
      lastWord |= (long) readUnsignedByte() << shift;
    }
    target[wordCount] = lastWord;
  }

  void readBytes(byte[] target, int length) {
    buffer.get(skipBytes(length), target, 0, length);
  }

  String readString() {
    byte[] bytes = new byte[readUnsignedShort()];
    readBytes(bytes, bytes.length);
    return new String(bytes, StandardCharsets.UTF_8);
  }
}
