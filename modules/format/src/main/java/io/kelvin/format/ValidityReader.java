package io.kelvin.format;

import static io.kelvin.format.Simd.DOUBLES;
import static io.kelvin.format.Simd.DOUBLE_LANES;
import static io.kelvin.format.Simd.FLOATS;
import static io.kelvin.format.Simd.INTS;
import static io.kelvin.format.Simd.INT_LANES;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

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
    int fullWords = encoded[position];
    int mixedWords = encoded[position + 1];
    int next = position + 2;
    int wordCount = Math.ceilDiv(pageLength, Integer.SIZE);
    int presentCount = 0;
    for (int k = 0; k < wordCount; k++) {
      int isMixed = (mixedWords >>> k) & 1;
      int word = (encoded[next] & -isMixed) | -((fullWords >>> k) & 1);
      next += isMixed;
      pageWords[k] = word;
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

  /** Spreads the present readings' residuals over the page, with 0 for each missing reading. */
  void expandResiduals(int[] compact, int[] expanded) {
    int next = 0;
    if (Simd.HAS_COMPRESS) {
      for (int i = 0; i < pageLength; i += INT_LANES) {
        int bits = (pageWords[i >>> 5] >>> i) & ((1 << INT_LANES) - 1);
        IntVector.fromArray(INTS, compact, next)
            .expand(Simd.toIntMask(bits))
            .intoArray(expanded, i);
        next += Integer.bitCount(bits);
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
    if (pagePresentCount == pageLength) {
      return;
    }
    for (int i = 0; i < pageLength; i += INT_LANES) {
      FloatVector.fromArray(FLOATS, values, i)
          .blend(Float.NaN, Simd.toIntMask(~pageWords[i >>> 5] >>> i).cast(FLOATS))
          .intoArray(values, i);
    }
  }

  void markMissing(double[] values) {
    if (pagePresentCount == pageLength) {
      return;
    }
    for (int i = 0; i < pageLength; i += DOUBLE_LANES) {
      DoubleVector.fromArray(DOUBLES, values, i)
          .blend(Double.NaN, Simd.toLongMask(~pageWords[i >>> 5] >>> i).cast(DOUBLES))
          .intoArray(values, i);
    }
  }
}
