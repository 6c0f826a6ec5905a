package io.kelvin.format;

import static io.kelvin.format.Simd.DOUBLES;
import static io.kelvin.format.Simd.DOUBLE_LANES;
import static io.kelvin.format.Simd.INTS;
import static io.kelvin.format.Simd.INT_LANES;
import static io.kelvin.format.Simd.INT_LANE_BITS;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;

/**
 * Records which readings of a column chunk have a value, and writes that as the column's first
 * field.
 *
 * <pre>
 * u16  W, the number of words that follow; 0 if every value is present, or none is
 * for each page, whose readings are split into at most 32 words, lowest bit first:
 *   u32    bit k is set if all 32 bits of word k are set
 *   u32    bit k is set if word k is mixed
 *   u32[]  the mixed words
 * </pre>
 */
final class ValidityBitmap {
  private final int[] words;
  private int count;
  private int presentCount;

  ValidityBitmap(int capacity) {
    words = new int[capacity / Integer.SIZE + 2];
  }

  /** Sets the bit of each of the first {@code count} values that is not NaN, and no other. */
  void assign(double[] values, int count) {
    this.count = count;
    int wordCount = Math.ceilDiv(count, Integer.SIZE);
    Arrays.fill(values, count, wordCount * Integer.SIZE, Double.NaN);
    Arrays.fill(words, wordCount, words.length, 0);
    int total = 0;
    for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
      int word = 0;
      for (int bit = 0; bit < Integer.SIZE; bit += DOUBLE_LANES) {
        DoubleVector value =
            DoubleVector.fromArray(DOUBLES, values, wordIndex * Integer.SIZE + bit);
        word |= (int) value.eq(value).toLong() << bit;
      }
      words[wordIndex] = word;
      total += Integer.bitCount(word);
    }
    presentCount = total;
  }

  /** Sets the first {@code count} bits, and no other. */
  void fill(int count) {
    this.count = count;
    presentCount = count;
    Arrays.fill(words, 0, count >>> 5, -1);
    Arrays.fill(words, count >>> 5, words.length, 0);
    words[count >>> 5] = (1 << (count & 31)) - 1;
  }

  int getPresentCount() {
    return presentCount;
  }

  /** Returns the bits of the 32 readings from {@code index}. */
  int getWord(int index) {
    int wordIndex = index >>> 5;
    long pair = Integer.toUnsignedLong(words[wordIndex]) | (long) words[wordIndex + 1] << 32;
    return (int) (pair >>> (index & 31));
  }

  /** Returns the first present index at or after {@code start}, wrapping around. One must exist. */
  int findPresentIndex(int start) {
    int index = start < count ? start : 0;
    while (getWord(index) == 0) {
      index = index + Integer.SIZE < count ? index + Integer.SIZE : 0;
    }
    return index + Integer.numberOfTrailingZeros(getWord(index));
  }

  /** Moves the elements of present readings to the start of the array. */
  void removeMissing(int[] elements) {
    if (presentCount < count) {
      compressElements(words, elements, count);
    }
  }

  /**
   * Moves the elements whose bits are set to the start of the array, and returns their number. No
   * bit from {@code count} on may be set in the last word.
   */
  static int compressElements(int[] words, int[] elements, int count) {
    int length = 0;
    if (Simd.HAS_COMPRESS) {
      for (int i = 0; i < count; i += INT_LANES) {
        int bits = (words[i >>> 5] >>> i) & ((1 << INT_LANES) - 1);
        IntVector.fromArray(INTS, elements, i)
            .compress(INT_LANE_BITS.and(~bits).eq(0))
            .intoArray(elements, length);
        length += Integer.bitCount(bits);
      }
    } else {
      for (int i = 0; i < count; i++) {
        elements[length] = elements[i];
        length += (words[i >>> 5] >>> i) & 1;
      }
    }
    return length;
  }

  void writeTo(ByteWriter output, int pageLength) {
    if (presentCount == count || presentCount == 0) {
      output.writeShort(0);
      return;
    }
    int[] encoded = new int[ValidityReader.MAX_WORD_COUNT];
    int length = 0;
    for (int pageStart = 0; pageStart < count; pageStart += pageLength) {
      int header = length;
      length += 2;
      int pageEnd = Math.min(pageStart + pageLength, count);
      for (int start = pageStart, bit = 1; start < pageEnd; start += Integer.SIZE, bit <<= 1) {
        int word = getWord(start) & (-1 >>> Math.max(0, start + Integer.SIZE - pageEnd));
        if (word == -1) {
          encoded[header] |= bit;
        } else if (word != 0) {
          encoded[header + 1] |= bit;
          encoded[length++] = word;
        }
      }
    }
    output.writeShort(length).writeInts(encoded, length);
  }
}
