package io.kelvin.result;

import java.nio.ByteBuffer;

/** Transposes elements into planes: the first byte of every element, then the second, and so on. */
final class ByteShuffle {
  private static final long EVEN_BYTES = 0x00FF_00FF_00FF_00FFL;
  private static final long EVEN_SHORTS = 0x0000_FFFF_0000_FFFFL;

  private ByteShuffle() {}

  /** The buffers are little-endian, and {@code elementBytes} is a multiple of 4. */
  static void shuffleBytes(
      ByteBuffer source, int offset, int length, int elementBytes, ByteBuffer planes) {
    int count = length / elementBytes;
    for (int plane = 0; plane < elementBytes; plane += Integer.BYTES) {
      shuffleFourPlanes(source, offset + plane, elementBytes, count, planes, plane * count);
    }
    for (int element = count & -Long.BYTES; element < count; element++) {
      for (int plane = 0; plane < elementBytes; plane++) {
        planes.put(plane * count + element, source.get(offset + element * elementBytes + plane));
      }
    }
  }

  /** Transposes 8 elements at a time, as two 4 x 4 byte matrices in the halves of four longs. */
  private static void shuffleFourPlanes(
      ByteBuffer source, int offset, int stride, int count, ByteBuffer target, int targetOffset) {
    for (int element = 0; element <= count - Long.BYTES; element += Long.BYTES) {
      int position = offset + element * stride;
      long first = loadPair(source, position, stride);
      long second = loadPair(source, position + stride, stride);
      long third = loadPair(source, position + 2 * stride, stride);
      long fourth = loadPair(source, position + 3 * stride, stride);

      long swap = ((first >>> Byte.SIZE) ^ second) & EVEN_BYTES;
      first ^= swap << Byte.SIZE;
      second ^= swap;
      swap = ((third >>> Byte.SIZE) ^ fourth) & EVEN_BYTES;
      third ^= swap << Byte.SIZE;
      fourth ^= swap;

      swap = ((first >>> Short.SIZE) ^ third) & EVEN_SHORTS;
      target.putLong(targetOffset + element, first ^ (swap << Short.SIZE));
      target.putLong(targetOffset + 2 * count + element, third ^ swap);
      swap = ((second >>> Short.SIZE) ^ fourth) & EVEN_SHORTS;
      target.putLong(targetOffset + count + element, second ^ (swap << Short.SIZE));
      target.putLong(targetOffset + 3 * count + element, fourth ^ swap);
    }
  }

  /** Returns four bytes of an element in the low half, and of the fourth next one in the high. */
  private static long loadPair(ByteBuffer source, int position, int stride) {
    return Integer.toUnsignedLong(source.getInt(position))
        | ((long) source.getInt(position + 4 * stride) << Integer.SIZE);
  }

  static void unshuffleBytes(
      byte[] planes, int length, int elementBytes, byte[] target, int targetOffset) {
    int count = length / elementBytes;
    for (int plane = 0; plane < elementBytes; plane++) {
      for (int element = 0; element < count; element++) {
        target[targetOffset + element * elementBytes + plane] = planes[plane * count + element];
      }
    }
  }
}
