package io.kelvin.format;

import static io.kelvin.format.Simd.INTS;
import static io.kelvin.format.Simd.INT_LANES;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.OR;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.util.Arrays;
import jdk.incubator.vector.IntVector;

/**
 * Packs residuals in groups of 32, each group with its own bit width.
 *
 * <pre>
 * u8      64 + C, where C is the number of bits of a width code: 0, 1, 2 or 4
 * u8[2^C] width table: the bit width, 0 to 32, of each width code
 * uC[G]   the width code of each of the G groups, lowest bits first, padded to a byte
 * u32[32] word rows, as many as floor(sum of the groups' widths / 32)
 * u8[32]  byte rows for the remaining bits of each word, lowest first
 * </pre>
 *
 * <p>Word {@code j} of successive rows forms a bit stream, least significant bit first, that holds
 * value {@code j} of every group. All 32 streams advance together, so a vector of any width unpacks
 * adjacent values with the same two shifts. A signed value of width {@code w > 0} is stored plus
 * {@code 2^(w-1)}. The last group is padded with residuals of 0.
 *
 * <p>Version 1 lacks the first byte. It has C = 4, and a last word row in place of the byte rows.
 */
final class BitPacker {
  static final int GROUP_LENGTH = 32;
  static final int MAX_CODE_BITS = 4;
  static final int WIDTH_CODE_COUNT = 1 << MAX_CODE_BITS;
  static final int HEADER_FLAG = 0x40;

  private final byte[] widths;
  private final int[] words;

  BitPacker(int capacity) {
    widths = new byte[Math.ceilDiv(capacity, GROUP_LENGTH)];
    words = new int[(widths.length + 2) * GROUP_LENGTH];
  }

  /** Returns the amount added to a value of the given width before it is stored. */
  static int getBias(int width, boolean isSigned) {
    return isSigned ? (int) (1L << width >>> 1) : 0;
  }

  /** Returns the sum of the groups' widths. Zeroes the padding of the last group. */
  int measureWidths(int[] residuals, int count, boolean isSigned) {
    int groupCount = Math.ceilDiv(count, GROUP_LENGTH);
    Arrays.fill(residuals, count, groupCount * GROUP_LENGTH, 0);
    int signShift = isSigned ? 1 : 0;
    int signMask = -signShift;
    int total = 0;
    for (int group = 0; group < groupCount; group++) {
      IntVector usedBits = IntVector.zero(INTS);
      for (int lane = 0; lane < GROUP_LENGTH; lane += INT_LANES) {
        IntVector values = IntVector.fromArray(INTS, residuals, group * GROUP_LENGTH + lane);
        IntVector signs = values.lanewise(ASHR, 31).and(signMask);
        usedBits = usedBits.or(values.lanewise(LSHL, signShift).lanewise(XOR, signs));
      }
      int width = Integer.SIZE - Integer.numberOfLeadingZeros(usedBits.reduceLanes(OR));
      widths[group] = (byte) width;
      total += width;
    }
    return total;
  }

  void writeResiduals(int[] residuals, int count, boolean isSigned, ByteWriter output) {
    measureWidths(residuals, count, isSigned);
    int groupCount = Math.ceilDiv(count, GROUP_LENGTH);
    writeTableAndRows(selectWidths(groupCount), residuals, groupCount, isSigned, output);
  }

  /** Writes unsigned values that fit their groups' widths, of which at most 16 are distinct. */
  void writeGroups(int[] values, int groupCount, byte[] groupWidths, ByteWriter output) {
    System.arraycopy(groupWidths, 0, widths, 0, groupCount);
    int[] table = new int[Integer.SIZE + 1];
    int length = listUsedWidths(countGroupsByWidth(groupCount), table);
    writeTableAndRows(Arrays.copyOf(table, length), values, groupCount, false, output);
  }

  private void writeTableAndRows(
      int[] table, int[] residuals, int groupCount, boolean isSigned, ByteWriter output) {
    int codeBits = getCodeBits(table.length);
    writeWidths(table, codeBits, groupCount, output.writeByte(HEADER_FLAG + codeBits));
    int bitCount = packGroups(residuals, groupCount, isSigned);
    int wordCount = bitCount / Integer.SIZE * GROUP_LENGTH;
    output.writeInts(words, wordCount);
    for (int shift = 0; shift < bitCount % Integer.SIZE; shift += Byte.SIZE) {
      for (int lane = 0; lane < GROUP_LENGTH; lane++) {
        output.writeByte(words[wordCount + lane] >>> shift);
      }
    }
  }

  void writeVersionOneResiduals(int[] residuals, int count, boolean isSigned, ByteWriter output) {
    measureWidths(residuals, count, isSigned);
    int groupCount = Math.ceilDiv(count, GROUP_LENGTH);
    int[] groupCounts = countGroupsByWidth(groupCount);
    int[] table = new int[Integer.SIZE + 1];
    int length = listUsedWidths(groupCounts, table);
    for (; length > WIDTH_CODE_COUNT; length--) {
      dropCheapestWidth(table, length, groupCounts);
    }
    writeWidths(Arrays.copyOf(table, length), MAX_CODE_BITS, groupCount, output);
    int bitCount = packGroups(residuals, groupCount, isSigned);
    output.writeInts(words, Math.ceilDiv(bitCount, Integer.SIZE) * GROUP_LENGTH);
  }

  /** Writes the table and the codes, and rounds each group's width up to one in the table. */
  private void writeWidths(int[] table, int codeBits, int groupCount, ByteWriter output) {
    int[] codes = new int[Integer.SIZE + 1];
    for (int code = 0, width = 0; code < 1 << codeBits; code++) {
      int tableWidth = code < table.length ? table[code] : 0;
      output.writeByte(tableWidth);
      for (; width <= tableWidth; width++) {
        codes[width] = code;
      }
    }
    int pendingBits = 0;
    for (int group = 0; group < groupCount; group++) {
      int code = codes[widths[group]];
      widths[group] = (byte) table[code];
      pendingBits |= code << (group * codeBits % Byte.SIZE);
      if (codeBits > 0 && ((group + 1) * codeBits % Byte.SIZE == 0 || group + 1 == groupCount)) {
        output.writeByte(pendingBits);
        pendingBits = 0;
      }
    }
  }

  static int getCodeBits(int tableLength) {
    return tableLength > 4 ? MAX_CODE_BITS : tableLength > 2 ? 2 : tableLength / 2;
  }

  /**
   * Returns at most 16 ascending widths. It drops those that are cheapest to round up, as far as
   * the shorter codes repay that.
   */
  private int[] selectWidths(int groupCount) {
    int[] groupCounts = countGroupsByWidth(groupCount);
    int[] table = new int[Integer.SIZE + 1];
    int length = listUsedWidths(groupCounts, table);
    int[] bestTable = {};
    int leastBits = Integer.MAX_VALUE;
    for (int roundingBits = 0; length > 0; length--) {
      int codeBits = getCodeBits(length);
      int bits = roundingBits + groupCount * codeBits + (Byte.SIZE << codeBits);
      if (length <= WIDTH_CODE_COUNT && bits < leastBits) {
        leastBits = bits;
        bestTable = Arrays.copyOf(table, length);
      }
      if (length > 1) {
        roundingBits += GROUP_LENGTH * dropCheapestWidth(table, length, groupCounts);
      }
    }
    return bestTable;
  }

  private int[] countGroupsByWidth(int groupCount) {
    int[] groupCounts = new int[Integer.SIZE + 1];
    for (int group = 0; group < groupCount; group++) {
      groupCounts[widths[group]]++;
    }
    return groupCounts;
  }

  /** Writes the widths that have a group to {@code table}, and returns their number. */
  private static int listUsedWidths(int[] groupCounts, int[] table) {
    int length = 0;
    for (int width = 0; width <= Integer.SIZE; width++) {
      if (groupCounts[width] > 0) {
        table[length++] = width;
      }
    }
    return length;
  }

  /** Moves the groups of one width to the next, and returns the sum of their added widths. */
  private static int dropCheapestWidth(int[] table, int length, int[] groupCounts) {
    int cheapest = 0;
    int leastCost = Integer.MAX_VALUE;
    for (int i = 0; i + 1 < length; i++) {
      int cost = groupCounts[table[i]] * (table[i + 1] - table[i]);
      if (cost < leastCost) {
        leastCost = cost;
        cheapest = i;
      }
    }
    groupCounts[table[cheapest + 1]] += groupCounts[table[cheapest]];
    System.arraycopy(table, cheapest + 1, table, cheapest, length - cheapest - 1);
    return leastCost;
  }

  private int packGroups(int[] residuals, int groupCount, boolean isSigned) {
    Arrays.fill(words, 0, GROUP_LENGTH, 0);
    int bitPosition = 0;
    for (int group = 0; group < groupCount; group++) {
      int bias = getBias(widths[group], isSigned);
      int row = bitPosition / Integer.SIZE * GROUP_LENGTH;
      int shift = bitPosition % Integer.SIZE;
      for (int lane = 0; lane < GROUP_LENGTH; lane += INT_LANES) {
        IntVector values =
            IntVector.fromArray(INTS, residuals, group * GROUP_LENGTH + lane).add(bias);
        IntVector.fromArray(INTS, words, row + lane)
            .or(values.lanewise(LSHL, shift))
            .intoArray(words, row + lane);
        // Two shifts, because a shift by 32 would be one by 0.
        values
            .lanewise(LSHR, 1)
            .lanewise(LSHR, 31 - shift)
            .intoArray(words, row + GROUP_LENGTH + lane);
      }
      bitPosition += widths[group];
    }
    return bitPosition;
  }
}
