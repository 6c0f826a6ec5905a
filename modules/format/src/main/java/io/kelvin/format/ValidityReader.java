package io.kelvin.format;

import static io.kelvin.format.Simd.DOUBLES;
import static io.kelvin.format.Simd.DOUBLE_LANES;
import static io.kelvin.format.Simd.FLOATS;
import static io.kelvin.format.Simd.INTS;
import static io.kelvin.format.Simd.INT_LANES;
import static io.kelvin.format.Simd.INT_LANE_BITS;
import static io.kelvin.format.Simd.LONG_LANE_BITS;
import static jdk.incubator.vector.VectorOperators.ASHR;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;

/** Reads what {@link ValidityBitmap} writes, a page at a time. */
final class ValidityReader {
  /** Exceeds the words of the largest chunk: 512, and 3 for each of at most 20 pages. */
  static final int MAX_WORD_COUNT = 600;

  private static final int PAGE_WORD_COUNT = ColumnDecoder.MAX_PAGE_LENGTH / Integer.SIZE;

  private final int[] encoded = new int[MAX_WORD_COUNT + PAGE_WORD_COUNT + 2];
  private final int[] pageWords = new int[PAGE_WORD_COUNT];
  private int encodedCount;
  private int position;
  private int unreadPresentCount;
  private int pageLength;

  /** Bit k is set if word k of the page has a missing reading. */
  private int incompleteWords;

  private int pagePresentCount;

  void open(ByteReader input, int readingCount, int presentCount) {
    boolean isUniform = presentCount == 0 || presentCount == readingCount;
    encodedCount =
        Corruption.checkRange(
            "a validity bitmap's word count",
            input.readUnsignedShort(),
            isUniform ? 0 : 2,
            isUniform ? 0 : MAX_WORD_COUNT);
    input.readInts(encoded, encodedCount);
    position = 0;
    incompleteWords = 0;
    unreadPresentCount = presentCount;
  }

  /** Advances to the next page, of {@code length} readings. */
  void readPage(int length) {
    pageLength = length;
    pagePresentCount = encodedCount == 0 ? Math.min(length, unreadPresentCount) : readPageWords();
    unreadPresentCount -=
        Corruption.checkRange("a page's value count", pagePresentCount, 0, unreadPresentCount);
  }

  private int readPageWords() {
    int wordCount = Math.ceilDiv(pageLength, Integer.SIZE);
    int existingWords = -1 >>> -wordCount;
    int fullWords = encoded[position] & existingWords;
    incompleteWords = ~fullWords & existingWords;
    for (int k = 0; k < PAGE_WORD_COUNT; k += INT_LANES) {
      IntVector.broadcast(INTS, -1)
          .blend(0, INT_LANE_BITS.and(fullWords >>> k).eq(0))
          .intoArray(pageWords, k);
    }
    int next = position + 2;
    int presentCount = Integer.SIZE * Integer.bitCount(fullWords);
    for (int mixed = encoded[position + 1] & incompleteWords; mixed != 0; mixed &= mixed - 1) {
      int word = encoded[next++];
      pageWords[Integer.numberOfTrailingZeros(mixed)] = word;
      presentCount += Integer.bitCount(word);
    }
    position = Corruption.checkRange("a validity bitmap's length", next, 0, encodedCount);
    if ((pageWords[wordCount - 1] & (-2 << (pageLength - 1))) != 0) {
      throw Corruption.createError("a validity bitmap has bits past the end of a page");
    }
    return presentCount;
  }

  int getPagePresentCount() {
    return pagePresentCount;
  }

  void selectPresent(long[] words) {
    if (encodedCount == 0) {
      Arrays.fill(words, pagePresentCount == 0 ? 0 : -1L);
      return;
    }
    for (int k = 0; k < PAGE_WORD_COUNT / 2; k++) {
      words[k] = Integer.toUnsignedLong(pageWords[2 * k]) | ((long) pageWords[2 * k + 1] << 32);
    }
  }

  /** Spreads the present readings' residuals over the page, with 0 for each missing reading. */
  void expandResiduals(int[] compact, int[] expanded) {
    int next = 0;
    if (Simd.HAS_COMPRESS) {
      for (int k = 0; k < Math.ceilDiv(pageLength, Integer.SIZE); k++) {
        int word = pageWords[k];
        int start = (k * Integer.SIZE) & Simd.INDEX_MASK;
        for (int bit = 0; bit < Integer.SIZE; bit += INT_LANES) {
          int lanes = (word >>> bit) & ((1 << INT_LANES) - 1);
          IntVector source = IntVector.fromArray(INTS, compact, next);
          if (Simd.HAS_MASK_REGISTERS) {
            source.expand(VectorMask.fromLong(INTS, lanes)).intoArray(expanded, start + bit);
          } else {
            IntVector expansion = IntVector.fromArray(INTS, Simd.EXPANSIONS, lanes * INT_LANES);
            expansion
                .selectFrom(source)
                .and(expansion.lanewise(ASHR, 31))
                .intoArray(expanded, start + bit);
          }
          next += Integer.bitCount(lanes);
        }
      }
    } else {
      for (int i = 0; i < pageLength; i++) {
        int bit = (pageWords[i >>> 5] >>> i) & 1;
        expanded[i] = compact[next] & -bit;
        next += bit;
      }
    }
  }

  /** Sets the page's missing readings to NaN. The column must have a present value. */
  void markMissing(float[] values) {
    for (int words = incompleteWords; words != 0; words &= words - 1) {
      int k = Integer.numberOfTrailingZeros(words);
      int word = pageWords[k];
      for (int bit = 0; bit < Integer.SIZE; bit += INT_LANES) {
        FloatVector.fromArray(FLOATS, values, k * Integer.SIZE + bit)
            .blend(Float.NaN, INT_LANE_BITS.and(word >>> bit).eq(0).cast(FLOATS))
            .intoArray(values, k * Integer.SIZE + bit);
      }
    }
  }

  void markMissing(double[] values) {
    for (int words = incompleteWords; words != 0; words &= words - 1) {
      int k = Integer.numberOfTrailingZeros(words);
      long word = pageWords[k];
      for (int bit = 0; bit < Integer.SIZE; bit += DOUBLE_LANES) {
        DoubleVector.fromArray(DOUBLES, values, k * Integer.SIZE + bit)
            .blend(Double.NaN, LONG_LANE_BITS.and(word >>> bit).eq(0).cast(DOUBLES))
            .intoArray(values, k * Integer.SIZE + bit);
      }
    }
  }
}
