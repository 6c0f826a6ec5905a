package io.kelvin.format;

import static io.kelvin.format.BitPacker.GROUP_LENGTH;
import static io.kelvin.format.BitUnpacker.MAX_GROUP_COUNT;
import static io.kelvin.format.Simd.INDEX_MASK;
import static io.kelvin.format.Simd.INTS;
import static io.kelvin.format.Simd.INT_LANES;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHL;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;

/** Adds the high parts that {@link SplitPacker} writes to the low parts of residuals. */
final class HighPartDecoder {
  private final int[] summary = new int[MAX_GROUP_COUNT / Integer.SIZE];

  /** The groups that have a high part, followed by a sentinel, and their masks. */
  private final int[] groups = new int[MAX_GROUP_COUNT + 1];

  private final int[] masks = new int[MAX_GROUP_COUNT];
  private final int[] addends = new int[ColumnDecoder.OUTPUT_LENGTH];
  private final BitUnpacker unpacker;
  private int width;
  private int highCount;
  private int nextMask;

  /** Creates a decoder of high parts that are split at most {@code maxDepth} more times. */
  HighPartDecoder(int maxDepth) {
    unpacker = new BitUnpacker(maxDepth);
  }

  /** Reads the fields that precede the low parts, and returns the width of those. */
  int readMasks(ByteReader input, int groupCount) {
    width =
        Corruption.checkRange(
            "a split width",
            input.readUnsignedByte() - SplitPacker.SPLIT_FLAG,
            0,
            SplitPacker.MAX_WIDTH);
    int summaryLength = Math.ceilDiv(groupCount, Integer.SIZE);
    input.readInts(summary, summaryLength);
    int maskCount = 0;
    for (int word = 0; word < summaryLength; word++) {
      for (int bits = summary[word]; bits != 0; bits &= bits - 1) {
        groups[maskCount++] = word * Integer.SIZE + Integer.numberOfTrailingZeros(bits);
      }
    }
    groups[maskCount] = Integer.MAX_VALUE;
    input.readInts(masks, maskCount);
    highCount = countHighParts(0, maskCount);
    nextMask = 0;
    return width;
  }

  /** Reads the fields that follow the low parts. */
  void readHighParts(ByteReader input, boolean isSigned) {
    unpacker.open(input, highCount, isSigned);
  }

  /**
   * Completes the next groups, at most a page, up to before {@code endGroup}.
   *
   * @param origin the index that group 0 would have in {@code residuals}
   */
  void addHighParts(int endGroup, int[] residuals, int origin) {
    int endMask = nextMask;
    while (groups[endMask] < endGroup) {
      endMask++;
    }
    int count = countHighParts(nextMask, endMask);
    computeAddends(unpacker.readResiduals(count), count);
    if (Simd.HAS_COMPRESS) {
      expandAddends(endMask, residuals, origin);
    } else {
      scatterAddends(endMask, residuals, origin);
    }
    nextMask = endMask;
  }

  private int countHighParts(int firstMask, int endMask) {
    int count = 0;
    for (int index = firstMask; index < endMask; index++) {
      count += Integer.bitCount(masks[index]);
    }
    return count;
  }

  private void computeAddends(int[] highParts, int count) {
    for (int i = 0; i < count; i += INT_LANES) {
      IntVector stored = IntVector.fromArray(INTS, highParts, i);
      stored.add(stored.lanewise(ASHR, 31)).add(1).lanewise(LSHL, width).intoArray(addends, i);
    }
  }

  private void expandAddends(int endMask, int[] residuals, int origin) {
    for (int index = nextMask, next = 0; index < endMask; index++) {
      int mask = masks[index];
      int start = (origin + groups[index] * GROUP_LENGTH) & INDEX_MASK;
      for (int lane = 0; lane < GROUP_LENGTH; lane += INT_LANES) {
        int lanes = (mask >>> lane) & ((1 << INT_LANES) - 1);
        IntVector source = IntVector.fromArray(INTS, addends, next);
        IntVector low = IntVector.fromArray(INTS, residuals, start + lane);
        if (Simd.HAS_MASK_REGISTERS) {
          source
              .expand(VectorMask.fromLong(INTS, lanes))
              .add(low)
              .intoArray(residuals, start + lane);
        } else {
          IntVector expansion = IntVector.fromArray(INTS, Simd.EXPANSIONS, lanes * INT_LANES);
          expansion
              .selectFrom(source)
              .and(expansion.lanewise(ASHR, 31))
              .add(low)
              .intoArray(residuals, start + lane);
        }
        next += Integer.bitCount(lanes);
      }
    }
  }

  private void scatterAddends(int endMask, int[] residuals, int origin) {
    for (int index = nextMask, next = 0; index < endMask; index++) {
      int start = origin + groups[index] * GROUP_LENGTH;
      for (int bits = masks[index]; bits != 0; bits &= bits - 1) {
        residuals[start + Integer.numberOfTrailingZeros(bits)] += addends[next++];
      }
    }
  }
}
