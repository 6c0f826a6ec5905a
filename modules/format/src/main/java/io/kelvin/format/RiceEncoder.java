package io.kelvin.format;

import static io.kelvin.format.BitPacker.GROUP_LENGTH;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes residuals as Rice codes whose low bits and unary parts are in separate streams, so that
 * both decode with vector operations. See journal/dense-codec.md.
 *
 * <pre>
 * u8      192 + the difference order (0 to 2) + 4 if signed + 8 with groups + 16 with patches
 * with groups:
 *   the low bits of each code, unsigned ({@link BitPacker})
 *   u8      1 if a mask follows, and 0 if every group has unary parts
 *   u8[]    one bit for each group, set if it has unary parts
 *   varint  the length of the next field
 *   u8[]    for each code of those groups, {@code code >>> width} bits of 0, and a 1
 * with patches:
 *   varint  2 x the patch count, plus 1 if the next two fields are nested Rice codes, not varints
 *   for each patch, the number of codes since the previous one
 *   for each patch, its code less 1
 * </pre>
 *
 * <p>A code is a residual's difference of the given order, in zigzag code if signed. Without groups
 * each code is 0. A patch replaces a code. Nested codes have no nested codes in turn.
 */
final class RiceEncoder {
  static final int HEADER_FLAG = 0xC0;
  static final int ORDER_MASK = 3;
  static final int MAX_ORDER = 2;
  static final int SIGNED_FLAG = 4;
  static final int GROUPS_FLAG = 8;
  static final int PATCHES_FLAG = 16;

  /** Nested codes have a fixed cost of about 100 bytes. */
  private static final int MAX_VARINT_PATCH_COUNT = 64;

  // The shares of non-zero codes between which both forms are tried.
  private static final double MIN_GROUPED_SHARE = 0.02;
  private static final double MAX_SPARSE_SHARE = 0.4;

  private final BitPacker packer;
  private final RiceWidths widths;
  private final int[] codes;
  private final int[] patchGaps;
  private final int[] patchCodes;
  private final long[] unaryWords;
  private final ByteWriter sparseBytes = new ByteWriter();
  private final ByteWriter groupedBytes = new ByteWriter();
  private final @Nullable RiceEncoder patchEncoder;
  private int patchCount;
  private int lastPatchIndex;

  RiceEncoder(int capacity) {
    this(new BitPacker(capacity), new RiceWidths(capacity), capacity, /* isNested= */ false);
  }

  private RiceEncoder(BitPacker packer, RiceWidths widths, int capacity, boolean isNested) {
    this.packer = packer;
    this.widths = widths;
    codes = new int[capacity];
    patchGaps = new int[capacity];
    patchCodes = new int[capacity];
    unaryWords = new long[capacity * RiceWidths.PATCH_QUOTIENT / Long.SIZE + 1];
    patchEncoder = isNested ? null : new RiceEncoder(packer, widths, capacity, true);
  }

  /** Writes the differences of order {@code order} of the first {@code count} residuals. */
  void writeResiduals(int[] residuals, int count, boolean isSigned, int order, ByteWriter output) {
    System.arraycopy(residuals, 0, codes, 0, count);
    for (int pass = 0; pass < order; pass++) {
      replaceWithDifferences(codes, count);
    }
    if (isSigned) {
      replaceWithZigzagCodes(codes, count);
    }
    int header = HEADER_FLAG + order + (isSigned ? SIGNED_FLAG : 0);
    int nonZeroCount = countNonZero(codes, count);
    boolean triesSparse = nonZeroCount <= MAX_SPARSE_SHARE * count;
    if (triesSparse) {
      sparseBytes.clear();
      writeSparse(header, count, sparseBytes);
    }
    if (nonZeroCount <= MIN_GROUPED_SHARE * count) {
      output.writeBytes(sparseBytes.getBytes());
      return;
    }
    groupedBytes.clear();
    writeGrouped(header, count, groupedBytes);
    boolean isSparse = triesSparse && sparseBytes.getLength() < groupedBytes.getLength();
    output.writeBytes((isSparse ? sparseBytes : groupedBytes).getBytes());
  }

  private void writeSparse(int header, int count, ByteWriter output) {
    clearPatches();
    for (int index = 0; index < count; index++) {
      if (codes[index] != 0) {
        addPatch(index);
      }
    }
    writePatches(output.writeByte(header + (patchCount > 0 ? PATCHES_FLAG : 0)));
  }

  /** Overwrites {@link #codes} with their low bits. */
  private void writeGrouped(int header, int count, ByteWriter output) {
    int groupCount = Math.ceilDiv(count, GROUP_LENGTH);
    Arrays.fill(codes, count, groupCount * GROUP_LENGTH, 0);
    widths.chooseWidths(codes, groupCount);
    boolean hasMask = widths.countPlainGroups(groupCount) * GROUP_LENGTH > groupCount;
    long[] groupMask = new long[Math.ceilDiv(groupCount, Long.SIZE)];
    clearPatches();
    int bitCount = 0;
    unaryWords[0] = 0;
    for (int group = 0; group < groupCount; group++) {
      if (!hasMask || !widths.isPlain(group)) {
        groupMask[group / Long.SIZE] |= 1L << group;
        bitCount = appendUnaryParts(group, bitCount);
      }
    }
    output.writeByte(header + GROUPS_FLAG + (patchCount > 0 ? PATCHES_FLAG : 0));
    packer.writeGroups(codes, groupCount, widths.getWidths(), output);
    output.writeByte(hasMask ? 1 : 0);
    if (hasMask) {
      output.writeLongs(groupMask, Math.ceilDiv(groupCount, Byte.SIZE));
    }
    int byteCount = Math.ceilDiv(bitCount, Byte.SIZE);
    output.writeSignedVarint(byteCount).writeLongs(unaryWords, byteCount);
    writePatches(output);
  }

  /** Returns the new length of {@link #unaryWords} in bits. */
  private int appendUnaryParts(int group, int bitCount) {
    int width = widths.getWidths()[group];
    int lowMask = (int) ((1L << width) - 1);
    int position = bitCount - 1;
    long word = unaryWords[Math.max(position, 0) >>> 6];
    for (int index = group * GROUP_LENGTH; index < (group + 1) * GROUP_LENGTH; index++) {
      long quotient = Integer.toUnsignedLong(codes[index]) >>> width;
      if (quotient >= RiceWidths.PATCH_QUOTIENT) {
        addPatch(index);
        quotient = 0;
      }
      codes[index] &= lowMask;
      int next = position + (int) quotient + 1;
      // The mask is 0 where the position enters another word, which a branch would mispredict.
      word = (word & ((next >> 6) - (position >> 6) - 1)) | 1L << next;
      unaryWords[next >>> 6] = word;
      position = next;
    }
    return position + 1;
  }

  private void clearPatches() {
    patchCount = 0;
    lastPatchIndex = -1;
  }

  private void addPatch(int index) {
    patchGaps[patchCount] = index - lastPatchIndex - 1;
    patchCodes[patchCount++] = codes[index] - 1;
    lastPatchIndex = index;
  }

  private void writePatches(ByteWriter output) {
    if (patchCount == 0) {
      return;
    }
    RiceEncoder nested = patchCount > MAX_VARINT_PATCH_COUNT ? patchEncoder : null;
    output.writeSignedVarint(2L * patchCount + (nested != null ? 1 : 0));
    for (int[] values : new int[][] {patchGaps, patchCodes}) {
      if (nested != null) {
        nested.writeResiduals(values, patchCount, false, 0, output);
      } else {
        for (int patch = 0; patch < patchCount; patch++) {
          output.writeSignedVarint(values[patch]);
        }
      }
    }
  }

  private static void replaceWithDifferences(int[] values, int count) {
    for (int i = count - 1; i > 0; i--) {
      values[i] -= values[i - 1];
    }
  }

  private static void replaceWithZigzagCodes(int[] values, int count) {
    for (int i = 0; i < count; i++) {
      values[i] = (values[i] << 1) ^ (values[i] >> 31);
    }
  }

  private static int countNonZero(int[] values, int count) {
    int nonZeroCount = 0;
    for (int i = 0; i < count; i++) {
      nonZeroCount += (values[i] | -values[i]) >>> 31;
    }
    return nonZeroCount;
  }
}
