package io.kelvin.compute;

import java.nio.ByteBuffer;
import java.util.BitSet;

/**
 * A hash table of the {@link ReadingKeys keys} of several tiles' readings, with linear probing. A
 * slot has 32 bits: a fingerprint of the key, and below it the ordinal of its tile. A probe finds
 * the ordinal of every tile that has the key, and rarely another. Slots are written once, so probes
 * need no lock.
 */
final class ReadingTable {
  static final double MAX_LOAD = 0.7;

  private static final int MAX_ORDINAL_BIT_COUNT = 12;

  private final ByteBuffer slots;
  private final int slotCount;
  private final int indexShift;
  private final int ordinalMask;
  private int tileCount;
  private long keyCount;

  /** Keeps the compiler from removing the loads of {@link #prefetchSlots}. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchedBits;

  /**
   * {@code slots} are zeroed, and their count is a power of two. Larger tiles need fewer ordinals,
   * and their more numerous probes need longer fingerprints.
   */
  ReadingTable(ByteBuffer slots, int keyCountPerTile) {
    this.slots = slots;
    slotCount = slots.capacity() / Integer.BYTES;
    indexShift = Long.SIZE - Integer.numberOfTrailingZeros(slotCount);
    int expectedTileCount = (int) (MAX_LOAD * slotCount / Math.max(1, keyCountPerTile));
    ordinalMask =
        Math.clamp(2L * Integer.highestOneBit(expectedTileCount), 16, 1 << MAX_ORDINAL_BIT_COUNT)
            - 1;
  }

  /** Returns the ordinal of a new tile, or -1 if it does not fit. Calls must not overlap. */
  int reserveOrdinal(int maxKeyCount) {
    if (tileCount > ordinalMask || keyCount + maxKeyCount > MAX_LOAD * slotCount) {
      return -1;
    }
    keyCount += maxKeyCount;
    return tileCount++;
  }

  long getKeyCount() {
    return keyCount;
  }

  synchronized void addKeys(long[] keys, int count, int ordinal) {
    prefetchSlots(keys, count);
    for (int i = 0; i < count; i++) {
      int value = getFingerprint(keys[i]) | ordinal;
      int index = (int) (keys[i] >>> indexShift);
      for (int slot = getSlot(index); slot != 0 && slot != value; slot = getSlot(index)) {
        index = (index + 1) & (slotCount - 1);
      }
      slots.putInt(index * Integer.BYTES, value);
    }
  }

  /** Adds the ordinals of the tiles that may have one of the keys to {@code ordinals}. */
  void probeKeys(long[] keys, int count, BitSet ordinals) {
    prefetchSlots(keys, count);
    for (int i = 0; i < count; i++) {
      int fingerprint = getFingerprint(keys[i]);
      int index = (int) (keys[i] >>> indexShift);
      for (int slot = getSlot(index); slot != 0; slot = getSlot(index)) {
        if ((slot & ~ordinalMask) == fingerprint) {
          ordinals.set(slot & ordinalMask);
        }
        index = (index + 1) & (slotCount - 1);
      }
    }
  }

  /** These loads have no branch between them, so their cache misses overlap. */
  private void prefetchSlots(long[] keys, int count) {
    int bits = 0;
    for (int i = 0; i < count; i++) {
      bits |= getSlot((int) (keys[i] >>> indexShift));
    }
    prefetchedBits = bits;
  }

  private int getSlot(int index) {
    return slots.getInt(index * Integer.BYTES);
  }

  /** Is never 0, which marks an empty slot. */
  private int getFingerprint(long key) {
    int fingerprint = (int) key & ~ordinalMask;
    return fingerprint == 0 ? ordinalMask + 1 : fingerprint;
  }
}
