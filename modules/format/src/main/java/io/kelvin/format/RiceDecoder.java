package io.kelvin.format;

import static io.kelvin.format.BitPacker.GROUP_LENGTH;
import static io.kelvin.format.BitUnpacker.MAX_GROUP_COUNT;
import static io.kelvin.format.RiceEncoder.GROUPS_FLAG;
import static io.kelvin.format.RiceEncoder.HEADER_FLAG;
import static io.kelvin.format.RiceEncoder.PATCHES_FLAG;
import static io.kelvin.format.Simd.INDEX_MASK;
import static io.kelvin.format.Simd.INTS;
import static io.kelvin.format.Simd.INT_LANES;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link RiceEncoder} writes, a page at a time. The quotients are the distances between
 * the set bits of the unary parts, so no code depends on the one before it.
 */
final class RiceDecoder {
  private final BitUnpacker lowBits;
  private final boolean isNested;
  private final int[] residuals = new int[ColumnDecoder.OUTPUT_LENGTH];

  /** The position of the last consumed set bit, and of the next ones up to the end of a word. */
  private final int[] bitPositions = new int[ColumnDecoder.OUTPUT_LENGTH + Long.SIZE];

  private final long[] groupMask = new long[MAX_GROUP_COUNT / Long.SIZE + 1];

  /** The bits that earlier pages have consumed are cleared. */
  private long[] unaryWords = {};

  private int[] patchIndices = {};
  private int[] patchCodes = {};
  private @Nullable RiceDecoder patchDecoder;

  private int order;
  private int signShift;
  private boolean hasGroups;
  private int patchCount;
  private int nextPatch;
  private int nextGroup;
  private int decodedCount;
  private int consumedCount;
  private int lastDifference;

  /** With an order of 0, the constant that is added to each residual. */
  private int lastResidual;

  /** Creates a decoder that has the only use of {@code lowBits} from each {@link #open} on. */
  RiceDecoder(BitUnpacker lowBits) {
    this(lowBits, /* isNested= */ false);
  }

  private RiceDecoder(BitUnpacker lowBits, boolean isNested) {
    this.lowBits = lowBits;
    this.isNested = isNested;
  }

  /** Reads all bytes of {@code count} residuals. */
  void open(ByteReader input, int count) {
    int flags =
        Corruption.checkRange(
            "the flags of Rice codes",
            input.readUnsignedByte() - HEADER_FLAG,
            0,
            2 * PATCHES_FLAG - 1);
    order =
        Corruption.checkRange(
            "a difference order", flags & RiceEncoder.ORDER_MASK, 0, RiceEncoder.MAX_ORDER);
    signShift = (flags & RiceEncoder.SIGNED_FLAG) == 0 ? 0 : 1;
    hasGroups = (flags & GROUPS_FLAG) != 0;
    if (hasGroups) {
      lowBits.openUnsplit(input, count);
      readUnaryParts(input, Math.ceilDiv(count, GROUP_LENGTH));
    }
    patchCount = 0;
    if ((flags & PATCHES_FLAG) != 0) {
      readPatches(input, count);
    }
    bitPositions[0] = -1;
    nextPatch = 0;
    nextGroup = 0;
    decodedCount = 0;
    consumedCount = 0;
    lastDifference = 0;
    lastResidual = 0;
  }

  /** Adds {@code addend} to each residual, if called before the first page. */
  void setAddend(int addend) {
    lastResidual = addend;
  }

  private void readUnaryParts(ByteReader input, int groupCount) {
    int unaryGroupCount = groupCount;
    if (Corruption.checkRange("a group mask's flag", input.readUnsignedByte(), 0, 1) == 0) {
      Arrays.fill(groupMask, -1L);
    } else {
      input.readLongs(groupMask, Math.ceilDiv(groupCount, Byte.SIZE));
      groupMask[groupCount / Long.SIZE] &= (1L << groupCount) - 1;
      unaryGroupCount = countBits(groupMask, Math.ceilDiv(groupCount, Long.SIZE));
    }
    int length = input.readCount("the length of unary parts", input.getRemainingLength());
    int wordCount = Math.ceilDiv(length, Long.BYTES);
    if (unaryWords.length <= wordCount) {
      unaryWords = new long[wordCount + wordCount / 4 + 1];
    }
    input.readLongs(unaryWords, length);
    int codeCount = unaryGroupCount * GROUP_LENGTH;
    Corruption.checkRange(
        "the number of unary parts", countBits(unaryWords, wordCount), codeCount, codeCount);
  }

  private void readPatches(ByteReader input, int count) {
    int field = input.readCount("a patch count's field", 2 * count + 1);
    boolean hasNestedCodes =
        Corruption.checkRange("the nesting of patches", field & 1, 0, isNested ? 0 : 1) == 1;
    patchCount = field / 2;
    if (patchIndices.length < patchCount) {
      patchIndices = new int[patchCount + patchCount / 4];
      patchCodes = new int[patchIndices.length];
    }
    readPatchField(input, hasNestedCodes, patchIndices);
    readPatchField(input, hasNestedCodes, patchCodes);
    long index = -1;
    for (int patch = 0; patch < patchCount; patch++) {
      index += Integer.toUnsignedLong(patchIndices[patch]) + 1;
      patchIndices[patch] = (int) index;
    }
    if (index >= count) {
      throw Corruption.createError("a patch has the index " + index + " of " + count + " codes");
    }
  }

  private void readPatchField(ByteReader input, boolean hasNestedCodes, int[] values) {
    if (!hasNestedCodes) {
      for (int patch = 0; patch < patchCount; patch++) {
        values[patch] = (int) input.readSignedVarint();
      }
      return;
    }
    if (patchDecoder == null) {
      patchDecoder = new RiceDecoder(new BitUnpacker(0), /* isNested= */ true);
    }
    patchDecoder.open(input, patchCount);
    for (int start = 0; start < patchCount; start += ColumnDecoder.MAX_PAGE_LENGTH) {
      int length = Math.min(ColumnDecoder.MAX_PAGE_LENGTH, patchCount - start);
      System.arraycopy(patchDecoder.readResiduals(length), 0, values, start, length);
    }
  }

  /** Returns an array that starts with the next {@code count} residuals, at most a page. */
  int[] readResiduals(int count) {
    int start = decodedCount - consumedCount;
    if (start > 0) {
      System.arraycopy(residuals, consumedCount, residuals, 0, start);
    }
    int groupCount = (count - start + GROUP_LENGTH - 1) / GROUP_LENGTH;
    int end = start + groupCount * GROUP_LENGTH;
    int addend = order == 0 ? lastResidual : 0;
    if (hasGroups) {
      decodeGroups(groupCount, start, addend);
    } else {
      Arrays.fill(residuals, start, end, addend);
    }
    applyPatches(groupCount, start, addend);
    if (order > 0) {
      sumDifferences(start, end);
    }
    nextGroup += groupCount;
    decodedCount = end;
    consumedCount = count;
    return residuals;
  }

  private void decodeGroups(int groupCount, int start, int addend) {
    int word = nextGroup / Long.SIZE;
    long bits = groupMask[word] >>> nextGroup;
    if (nextGroup % Long.SIZE != 0) {
      bits |= groupMask[word + 1] << -nextGroup;
    }
    int unaryGroups = (int) (bits & ((1L << groupCount) - 1));
    int codeCount = Integer.bitCount(unaryGroups) * GROUP_LENGTH;
    int firstWord = (bitPositions[0] + 1) / Long.SIZE;
    int endWord = firstWord;
    for (int listedCount = 0; listedCount < codeCount; endWord++) {
      listedCount += Long.bitCount(unaryWords[endWord]);
    }
    BitLister.listBits(unaryWords, firstWord, endWord, bitPositions, 1);
    joinParts(
        lowBits.readResiduals(groupCount * GROUP_LENGTH), groupCount, unaryGroups, start, addend);
    if (codeCount > 0) {
      int lastPosition = bitPositions[codeCount];
      bitPositions[0] = lastPosition;
      unaryWords[lastPosition / Long.SIZE] &= -2L << lastPosition;
    }
  }

  private void joinParts(int[] lows, int groupCount, int unaryGroups, int start, int addend) {
    byte[] widths = lowBits.getWidths();
    int[] positions = bitPositions;
    int[] output = residuals;
    int firstGroup = nextGroup;
    int sign = signShift;
    int nextPosition = 0;
    for (int group = 0; group < groupCount; group++) {
      int width = widths[firstGroup + group];
      int unaryMask = -((unaryGroups >>> group) & 1);
      int source = (group * GROUP_LENGTH) & INDEX_MASK;
      int target = (start + source) & INDEX_MASK;
      int position = nextPosition & INDEX_MASK;
      for (int lane = 0; lane < GROUP_LENGTH; lane += INT_LANES) {
        IntVector code =
            IntVector.fromArray(INTS, positions, position + lane + 1)
                .sub(IntVector.fromArray(INTS, positions, position + lane))
                .sub(1)
                .and(unaryMask)
                .lanewise(LSHL, width)
                .or(IntVector.fromArray(INTS, lows, source + lane));
        code.lanewise(LSHR, sign)
            .lanewise(XOR, code.and(sign).neg())
            .add(addend)
            .intoArray(output, target + lane);
      }
      nextPosition += GROUP_LENGTH & unaryMask;
    }
  }

  private void applyPatches(int groupCount, int start, int addend) {
    int endIndex = (nextGroup + groupCount) * GROUP_LENGTH;
    int offset = start - nextGroup * GROUP_LENGTH;
    int patch = nextPatch;
    for (; patch < patchCount && patchIndices[patch] < endIndex; patch++) {
      int code = patchCodes[patch] + 1;
      residuals[offset + patchIndices[patch]] =
          ((code >>> signShift) ^ -(code & signShift)) + addend;
    }
    nextPatch = patch;
  }

  private void sumDifferences(int start, int end) {
    int[] values = residuals;
    int residual = lastResidual;
    if (order == 1) {
      for (int i = start; i < end; i++) {
        residual += values[i];
        values[i] = residual;
      }
    } else {
      int difference = lastDifference;
      for (int i = start; i < end; i++) {
        difference += values[i];
        residual += difference;
        values[i] = residual;
      }
      lastDifference = difference;
    }
    lastResidual = residual;
  }

  private static int countBits(long[] words, int wordCount) {
    int count = 0;
    for (int word = 0; word < wordCount; word++) {
      count += Long.bitCount(words[word]);
    }
    return count;
  }
}
