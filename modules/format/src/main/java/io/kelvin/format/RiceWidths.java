package io.kelvin.format;

import static io.kelvin.format.BitPacker.GROUP_LENGTH;
import static io.kelvin.format.Simd.INTS;
import static io.kelvin.format.Simd.INT_LANES;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.OR;

import java.util.Arrays;
import jdk.incubator.vector.IntVector;

/**
 * Chooses the number of low bits of each group of Rice codes ({@link RiceEncoder}). It uses few
 * distinct widths where the shorter width codes repay that.
 */
final class RiceWidths {
  /** A code with a quotient of this or more is a patch, and costs about this many bits. */
  static final int PATCH_QUOTIENT = 24;

  private static final int WIDTH_COUNT = Integer.SIZE + 1;

  /** Holds the sum of a group's quotients. */
  private static final int FIELD_BITS = 10;

  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;

  private final byte[] widths;

  /** By group, the width at which every quotient is 0. */
  private final byte[] plainWidths;

  /** By best width and used width, the bits of the groups that have that best width. */
  private final long[][] costs = new long[WIDTH_COUNT][WIDTH_COUNT];

  /** By best width, the group count, and the bits at that width less 1, and at the next two. */
  private final int[][] totals = new int[WIDTH_COUNT][4];

  RiceWidths(int capacity) {
    widths = new byte[Math.ceilDiv(capacity, GROUP_LENGTH)];
    plainWidths = new byte[widths.length];
  }

  /** Returns the width of each group, of which at most 16 are distinct. */
  byte[] getWidths() {
    return widths;
  }

  /** Returns whether the group's low bits hold all of its codes. */
  boolean isPlain(int group) {
    return widths[group] >= plainWidths[group];
  }

  int countPlainGroups(int groupCount) {
    int count = 0;
    for (int group = 0; group < groupCount; group++) {
      count += isPlain(group) ? 1 : 0;
    }
    return count;
  }

  void chooseWidths(int[] codes, int groupCount) {
    for (int[] total : totals) {
      Arrays.fill(total, 0);
    }
    for (int group = 0, width = 0; group < groupCount; group++) {
      width = findBestWidth(codes, group, width);
      widths[group] = (byte) width;
    }
    long usedWidths = estimateCosts();
    long table = selectTable(usedWidths, groupCount);
    byte[] replacements = new byte[WIDTH_COUNT];
    for (long rest = usedWidths; rest != 0; rest &= rest - 1) {
      int width = Long.numberOfTrailingZeros(rest);
      replacements[width] = (byte) findCheapestWidth(width, table);
    }
    for (int group = 0; group < groupCount; group++) {
      widths[group] = replacements[widths[group]];
    }
  }

  /** Descends from {@code firstWidth}, and adds the group to {@link #totals}. */
  private int findBestWidth(int[] codes, int group, int firstWidth) {
    int plainWidth = Integer.SIZE - Integer.numberOfLeadingZeros(uniteBits(codes, group));
    plainWidths[group] = (byte) plainWidth;
    int width = Math.clamp(firstWidth, 1, Math.max(1, plainWidth - 1));
    int sums = sumQuotients(codes, group, width - 1);
    // Quotients that reach PATCH_QUOTIENT do not fall with the width, so the sum decides the step.
    while (width + 1 < plainWidth
        && (getField(sums, 1) - getField(sums, 2) > GROUP_LENGTH
            || getField(sums, 1) > GROUP_LENGTH * PATCH_QUOTIENT / 4)) {
      sums = sumQuotients(codes, group, width++);
    }
    while (width > 1 && getField(sums, 0) - getField(sums, 1) < GROUP_LENGTH) {
      sums = sumQuotients(codes, group, --width - 1);
    }
    int field = getField(sums, 0) - getField(sums, 1) < GROUP_LENGTH ? 0 : 1;
    int bestWidth = width - 1 + field;
    int narrowerBits = GROUP_LENGTH * bestWidth + getField(sums, 0);
    int bits = GROUP_LENGTH * (bestWidth + 1) + getField(sums, field);
    int widerBits = GROUP_LENGTH * (bestWidth + 2) + getField(sums, field + 1);
    if (GROUP_LENGTH * plainWidth <= bits) {
      int plainBits = GROUP_LENGTH * plainWidth;
      addGroup(plainWidth, plainBits + GROUP_LENGTH / 2, plainBits, plainBits + GROUP_LENGTH);
      return plainWidth;
    }
    addGroup(bestWidth, narrowerBits, bits, widerBits);
    return bestWidth;
  }

  private void addGroup(int bestWidth, int narrowerBits, int bits, int widerBits) {
    int[] total = totals[bestWidth];
    total[0]++;
    total[1] += narrowerBits;
    total[2] += bits;
    total[3] += widerBits;
  }

  /** Extrapolates {@link #costs} from {@link #totals}, and returns the set of best widths. */
  private long estimateCosts() {
    long usedWidths = 0;
    for (int best = 0; best < WIDTH_COUNT; best++) {
      long codeCount = (long) totals[best][0] * GROUP_LENGTH;
      usedWidths |= codeCount > 0 ? 1L << best : 0;
      for (int width = 0; width < WIDTH_COUNT && codeCount > 0; width++) {
        int distance = Math.abs(width - best) - 1;
        costs[best][width] =
            width == best
                ? totals[best][2]
                : width > best
                    ? totals[best][3] + codeCount * distance
                    : totals[best][1] + 2 * codeCount * ((1L << distance) - 1);
      }
    }
    return usedWidths;
  }

  /** Removes one width after another, and returns the cheapest set of widths on that path. */
  private long selectTable(long usedWidths, int groupCount) {
    long bestTable = 0;
    long leastBits = Long.MAX_VALUE;
    for (long table = usedWidths; table != 0; table = removeCheapestWidth(usedWidths, table)) {
      int length = Long.bitCount(table);
      int codeBits = BitPacker.getCodeBits(length);
      long bits =
          sumCosts(usedWidths, table) + (long) groupCount * codeBits + (Byte.SIZE << codeBits);
      if (length <= BitPacker.WIDTH_CODE_COUNT && bits < leastBits) {
        leastBits = bits;
        bestTable = table;
      }
    }
    return bestTable;
  }

  private long removeCheapestWidth(long usedWidths, long table) {
    long bestTable = 0;
    long leastBits = Long.MAX_VALUE;
    for (long rest = table; rest != 0 && Long.bitCount(table) > 1; rest &= rest - 1) {
      long candidate = table & ~Long.lowestOneBit(rest);
      long bits = sumCosts(usedWidths, candidate);
      if (bits < leastBits) {
        leastBits = bits;
        bestTable = candidate;
      }
    }
    return bestTable;
  }

  private long sumCosts(long usedWidths, long table) {
    long bits = 0;
    for (long rest = usedWidths; rest != 0; rest &= rest - 1) {
      int width = Long.numberOfTrailingZeros(rest);
      bits += costs[width][findCheapestWidth(width, table)];
    }
    return bits;
  }

  /** Returns the cheaper of the two widths of {@code table} that enclose {@code bestWidth}. */
  private int findCheapestWidth(int bestWidth, long table) {
    int wider = Long.numberOfTrailingZeros(table & (-1L << bestWidth));
    int narrower = Long.SIZE - 1 - Long.numberOfLeadingZeros(table & ~(-1L << bestWidth));
    return wider == Long.SIZE
            || (narrower >= 0 && costs[bestWidth][narrower] < costs[bestWidth][wider])
        ? narrower
        : wider;
  }

  private static int getField(int sums, int field) {
    return (sums >>> (field * FIELD_BITS)) & FIELD_MASK;
  }

  private static int uniteBits(int[] codes, int group) {
    IntVector bits = IntVector.zero(INTS);
    for (int lane = 0; lane < GROUP_LENGTH; lane += INT_LANES) {
      bits = IntVector.fromArray(INTS, codes, group * GROUP_LENGTH + lane).or(bits);
    }
    return bits.reduceLanes(OR);
  }

  /** Returns three fields: the sums of the limited quotients at {@code width} and the next two. */
  private static int sumQuotients(int[] codes, int group, int width) {
    IntVector sums = IntVector.zero(INTS);
    for (int lane = 0; lane < GROUP_LENGTH; lane += INT_LANES) {
      IntVector quotient =
          IntVector.fromArray(INTS, codes, group * GROUP_LENGTH + lane).lanewise(LSHR, width);
      IntVector half = quotient.lanewise(LSHR, 1).min(2 * PATCH_QUOTIENT);
      sums =
          half.add(half)
              .add(quotient.and(1))
              .min(PATCH_QUOTIENT)
              .add(half.min(PATCH_QUOTIENT).lanewise(LSHL, FIELD_BITS))
              .add(half.lanewise(LSHR, 1).lanewise(LSHL, 2 * FIELD_BITS))
              .add(sums);
    }
    return sums.reduceLanes(ADD);
  }
}
