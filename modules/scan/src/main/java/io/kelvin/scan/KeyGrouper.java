package io.kelvin.scan;

import io.kelvin.format.ColumnDecoder;
import java.util.Arrays;

/**
 * Groups the selected readings of a page by an integer key, with a hash table and counting sort.
 */
final class KeyGrouper {
  private static final int CAPACITY = ColumnDecoder.MAX_PAGE_LENGTH;
  private static final int TABLE_SIZE = 2 * CAPACITY;

  /** The indices of the readings, group after group. */
  final int[] order = new int[CAPACITY];

  /** The position in {@link #order} at which each group ends. */
  final int[] groupEnds = new int[CAPACITY];

  private final short[] groupsBySlot = new short[TABLE_SIZE];
  private final int[] groupKeys = new int[CAPACITY];
  private final short[] groupsByReading = new short[CAPACITY];
  private int groupCount;

  /** Returns a slot of a table whose size is a power of two. */
  static int hashKey(int key, int tableSize) {
    return (key * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(tableSize - 1);
  }

  /** Fills {@link #order} and {@link #groupEnds}, and returns the number of groups. */
  int groupByKey(int[] keys, long[] selection) {
    Arrays.fill(groupsBySlot, (short) -1);
    groupCount = 0;
    for (int word = 0; word < Page.WORD_COUNT; word++) {
      for (long bits = selection[word]; bits != 0; bits &= bits - 1) {
        int index = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        int group = findOrAddGroup(keys[index]);
        groupsByReading[index] = (short) group;
        groupEnds[group]++;
      }
    }
    int start = 0;
    for (int group = 0; group < groupCount; group++) {
      int size = groupEnds[group];
      groupEnds[group] = start;
      start += size;
    }
    for (int word = 0; word < Page.WORD_COUNT; word++) {
      for (long bits = selection[word]; bits != 0; bits &= bits - 1) {
        int index = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        order[groupEnds[groupsByReading[index]]++] = index;
      }
    }
    return groupCount;
  }

  private int findOrAddGroup(int key) {
    int slot = hashKey(key, TABLE_SIZE);
    while (groupsBySlot[slot] >= 0) {
      if (groupKeys[groupsBySlot[slot]] == key) {
        return groupsBySlot[slot];
      }
      slot = (slot + 1) & (TABLE_SIZE - 1);
    }
    groupsBySlot[slot] = (short) groupCount;
    groupKeys[groupCount] = key;
    groupEnds[groupCount] = 0;
    return groupCount++;
  }
}
