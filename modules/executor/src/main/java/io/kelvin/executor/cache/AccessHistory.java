package io.kelvin.executor.cache;

/**
 * Approximate access counts of keys, in a set-associative table of fixed size. A slot holds a
 * 24-bit fingerprint and an 8-bit count, and a new key replaces the least count of its set.
 */
final class AccessHistory {
  private static final int SLOTS_PER_SET = 8;
  private static final int COUNT_MASK = 0xFF;

  private final int[] slots;
  private int insertionCount;

  AccessHistory(long memoryBytes) {
    int setCount = Math.clamp(memoryBytes / (SLOTS_PER_SET * Integer.BYTES), 1, 1 << 26);
    slots = new int[setCount * SLOTS_PER_SET];
  }

  /** Returns the key's count, which includes these accesses. */
  int recordAccess(long blobId, int part, int accessCount) {
    long hash = mixBits(mixBits(blobId) + part);
    int fingerprint = (int) hash & ~COUNT_MASK;
    int start = (int) (((hash >>> 32) * (slots.length / SLOTS_PER_SET)) >>> 32) * SLOTS_PER_SET;
    int victim = start;
    for (int slot = start; slot < start + SLOTS_PER_SET; slot++) {
      int count = slots[slot] & COUNT_MASK;
      if (slots[slot] - count == fingerprint) {
        slots[slot] = fingerprint | Math.min(count + accessCount, COUNT_MASK);
        return slots[slot] & COUNT_MASK;
      }
      victim = count < (slots[victim] & COUNT_MASK) ? slot : victim;
    }
    insertionCount++;
    slots[victim] = fingerprint | Math.min(accessCount, COUNT_MASK);
    return slots[victim] & COUNT_MASK;
  }

  /** Returns whether more keys have been added since {@link #halveCounts} than the table holds. */
  boolean isSaturated() {
    return insertionCount > slots.length;
  }

  void halveCounts() {
    for (int slot = 0; slot < slots.length; slot++) {
      slots[slot] -= Math.ceilDiv(slots[slot] & COUNT_MASK, 2);
    }
    insertionCount = 0;
  }

  private static long mixBits(long value) {
    long product = (value ^ value >>> 32) * 0x9E37_79B9_7F4A_7C15L;
    product = (product ^ product >>> 29) * 0x9E37_79B9_7F4A_7C15L;
    return product ^ product >>> 32;
  }
}
