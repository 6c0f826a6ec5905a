package io.kelvin.aggregate;

import java.util.Arrays;

/** Sorts a range of keys only as far as some of its ranks need. */
final class Quickselect {
  private static final int MAX_SORTED_LENGTH = 12;

  private Quickselect() {}

  /**
   * For each of the ascending, distinct {@code ranks[first, last)}, puts at index {@code base +
   * rank} the key that sorting {@code keys[start, end)} would.
   */
  static void selectKeys(
      long[] keys, int start, int end, long base, long[] ranks, int first, int last) {
    if (first == last) {
      return;
    }
    int middle = (first + last) >>> 1;
    int target = (int) (base + ranks[middle]);
    selectKey(keys, start, end, target);
    if (end - start > MAX_SORTED_LENGTH) {
      selectKeys(keys, start, target, base, ranks, first, middle);
      selectKeys(keys, target + 1, end, base, ranks, middle + 1, last);
    }
  }

  /**
   * Puts at index {@code target} the key that sorting {@code keys[start, end)} would, and
   * partitions the others around it.
   */
  private static void selectKey(long[] keys, int start, int end, int target) {
    // After this many poor pivots, the sort bounds the time.
    int remainingRounds = 2 * (Integer.SIZE - Integer.numberOfLeadingZeros(end - start));
    while (end - start > MAX_SORTED_LENGTH && remainingRounds-- > 0) {
      if (target == end - 1) {
        moveMaximumLast(keys, start, end);
        return;
      }
      long first = keys[start];
      long middle = keys[(start + end) >>> 1];
      long pivot =
          Math.max(Math.min(first, middle), Math.min(Math.max(first, middle), keys[end - 1]));
      int split = partitionKeys(keys, start, end, pivot);
      if (target < split) {
        end = split;
      } else if (split > start) {
        start = split;
      } else {
        start = partitionKeys(keys, start, end, pivot + 1);
        if (target < start) {
          return;
        }
      }
    }
    Arrays.sort(keys, start, end);
  }

  /** This is the common case of the lower of two ranks that are interpolated. */
  private static void moveMaximumLast(long[] keys, int start, int end) {
    long maximum = keys[start];
    for (int index = start + 1; index < end; index++) {
      long key = keys[index];
      long swappedBits = (key ^ maximum) & -isLess(maximum, key);
      keys[index - 1] = key ^ swappedBits;
      maximum ^= swappedBits;
    }
    keys[end - 1] = maximum;
  }

  /** Moves the keys below {@code limit} to the front without a branch, and returns their end. */
  private static int partitionKeys(long[] keys, int start, int end, long limit) {
    int split = start;
    for (int index = start; index < end; index++) {
      long key = keys[index];
      keys[index] = keys[split];
      keys[split] = key;
      split += isLess(key, limit);
    }
    return split;
  }

  /** Returns 1 if {@code left < right}, and else 0, without a branch. */
  static int isLess(long left, long right) {
    long difference = left - right;
    // The sign of the difference, corrected for overflow.
    return (int) ((difference ^ ((left ^ right) & (difference ^ left))) >>> (Long.SIZE - 1));
  }
}
