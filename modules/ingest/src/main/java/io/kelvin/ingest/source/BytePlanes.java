package io.kelvin.ingest.source;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reverses the byte shuffle, which stores the k-th bytes of all elements together as plane k. */
public final class BytePlanes {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EVEN_BYTES = 0x00FF_00FF_00FF_00FFL;
  private static final long EVEN_SHORTS = 0x0000_FFFF_0000_FFFFL;
  private static final long EVEN_INTS = 0x0000_0000_FFFF_FFFFL;

  private BytePlanes() {}

  /**
   * Interleaves {@code width} planes of {@code count} bytes; both ranges start at {@code start}.
   */
  public static void interleave(byte[] input, byte[] output, int start, int count, int width) {
    int done = width == 2 || width == 4 ? count & -8 : 0;
    if (width == 2) {
      interleaveTwo(input, output, start, count, done);
    } else if (width == 4) {
      interleaveFour(input, output, start, count, done);
    }
    for (int plane = 0; plane < width; plane++) {
      for (int index = done; index < count; index++) {
        output[start + index * width + plane] = input[start + plane * count + index];
      }
    }
  }

  private static void interleaveTwo(byte[] input, byte[] output, int start, int count, int end) {
    for (int index = 0; index < end; index += 8) {
      long low = (long) LONGS.get(input, start + index);
      long high = (long) LONGS.get(input, start + count + index);
      long even = mergeLow(low, high, EVEN_BYTES, 8);
      long odd = mergeHigh(low, high, EVEN_BYTES, 8);
      long first = mergeLow(even, odd, EVEN_SHORTS, 16);
      long second = mergeHigh(even, odd, EVEN_SHORTS, 16);
      LONGS.set(output, start + 2 * index, mergeLow(first, second, EVEN_INTS, 32));
      LONGS.set(output, start + 2 * index + 8, mergeHigh(first, second, EVEN_INTS, 32));
    }
  }

  /** Transposes 4 x 8 bytes at a time in registers; the names list the elements in each word. */
  private static void interleaveFour(byte[] input, byte[] output, int start, int count, int end) {
    for (int index = 0; index < end; index += 8) {
      long plane0 = (long) LONGS.get(input, start + index);
      long plane1 = (long) LONGS.get(input, start + count + index);
      long plane2 = (long) LONGS.get(input, start + 2 * count + index);
      long plane3 = (long) LONGS.get(input, start + 3 * count + index);
      long evenLow = mergeLow(plane0, plane1, EVEN_BYTES, 8);
      long oddLow = mergeHigh(plane0, plane1, EVEN_BYTES, 8);
      long evenHigh = mergeLow(plane2, plane3, EVEN_BYTES, 8);
      long oddHigh = mergeHigh(plane2, plane3, EVEN_BYTES, 8);
      long elements04 = mergeLow(evenLow, evenHigh, EVEN_SHORTS, 16);
      long elements26 = mergeHigh(evenLow, evenHigh, EVEN_SHORTS, 16);
      long elements15 = mergeLow(oddLow, oddHigh, EVEN_SHORTS, 16);
      long elements37 = mergeHigh(oddLow, oddHigh, EVEN_SHORTS, 16);
      int target = start + 4 * index;
      LONGS.set(output, target, mergeLow(elements04, elements15, EVEN_INTS, 32));
      LONGS.set(output, target + 8, mergeLow(elements26, elements37, EVEN_INTS, 32));
      LONGS.set(output, target + 16, mergeHigh(elements04, elements15, EVEN_INTS, 32));
      LONGS.set(output, target + 24, mergeHigh(elements26, elements37, EVEN_INTS, 32));
    }
  }

  /** Alternates the even-numbered fields of {@code bitCount} bits of two words. */
  private static long mergeLow(long first, long second, long mask, int bitCount) {
    return (first & mask) | ((second & mask) << bitCount);
  }

  /** Alternates the odd-numbered fields of {@code bitCount} bits of two words. */
  private static long mergeHigh(long first, long second, long mask, int bitCount) {
    return ((first >>> bitCount) & mask) | (second & ~mask);
  }
}
