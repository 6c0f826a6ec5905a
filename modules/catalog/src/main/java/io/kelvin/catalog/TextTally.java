package io.kelvin.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kelvin.protocol.proto.StoredTextTally;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Tells exactly whether a multiset of texts has only one distinct text, and which, in the space of
 * the longest. The bytes at one index are all equal if and only if their variance is 0.
 */
final class TextTally {
  private long textCount;

  // By index, of each UTF-8 byte plus 1. A text has the value 0 after its end.
  private long[] sums = {};
  private long[] squareSums = {};

  boolean isEmpty() {
    return textCount == 0;
  }

  /** Adds {@code text} if {@code change} is 1, and removes an added one if it is -1. */
  void addText(String text, int change) {
    byte[] bytes = text.getBytes(UTF_8);
    int length = Math.max(sums.length, bytes.length);
    resizeSums(length);
    for (int index = 0; index < bytes.length; index++) {
      long value = Byte.toUnsignedInt(bytes[index]) + 1L;
      sums[index] += change * value;
      squareSums[index] += change * value * value;
    }
    while (length > 0 && sums[length - 1] == 0) {
      length--;
    }
    resizeSums(length);
    textCount += change;
  }

  /** Returns null if there is no text, or two differ. */
  @Nullable String findCommonText() {
    if (isEmpty()) {
      return null;
    }
    byte[] bytes = new byte[sums.length];
    for (int index = 0; index < bytes.length; index++) {
      long mean = sums[index] / textCount;
      if (sums[index] != textCount * mean || squareSums[index] != textCount * mean * mean) {
        return null;
      }
      bytes[index] = (byte) (mean - 1);
    }
    return new String(bytes, UTF_8);
  }

  long estimateHeapBytes() {
    return 2L * sums.length * Long.BYTES;
  }

  StoredTextTally save() {
    StoredTextTally.Builder stored = StoredTextTally.newBuilder().setTextCount(textCount);
    Arrays.stream(sums).forEach(stored::addSums);
    Arrays.stream(squareSums).forEach(stored::addSquareSums);
    return stored.build();
  }

  void load(StoredTextTally stored) {
    textCount = stored.getTextCount();
    resizeSums(stored.getSumsCount());
    Arrays.setAll(sums, stored::getSums);
    Arrays.setAll(squareSums, stored::getSquareSums);
  }

  private void resizeSums(int length) {
    if (length != sums.length) {
      sums = Arrays.copyOf(sums, length);
      squareSums = Arrays.copyOf(squareSums, length);
    }
  }
}
