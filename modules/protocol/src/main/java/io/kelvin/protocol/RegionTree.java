package io.kelvin.protocol;

import com.google.protobuf.ByteString;
import io.kelvin.core.Bounds;
import io.kelvin.core.ZOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A dataset's regions: the leaves of a binary trie over the keys of its tile units. Immutable.
 *
 * <p>A key is the position of a section's centre on a Z-order curve, followed by a hash of its
 * tile, so a region is a rectangle or, at a site with many tiles, a sample of them. A subtree is
 * split while it is heavier than a limit. New tiles therefore change only the regions that they
 * fall in; see journal/regions.md.
 *
 * <p>The encoding has one bit per trie node, in preorder: 1 if it is split. The 0 of a leaf is
 * followed by its {@link #getWeight weight} in 4 bits.
 */
public final class RegionTree {
  private static final int AXIS_BIT_COUNT = 14;
  private static final int HASH_BIT_COUNT = 13;
  private static final long KEY_COUNT = 1L << (2 * AXIS_BIT_COUNT + HASH_BIT_COUNT);

  /** A key leaves this many bits of a non-negative long for an index that is sorted with it. */
  public static final int INDEX_BIT_COUNT = Long.numberOfLeadingZeros(KEY_COUNT);

  /** The weight of a region at the limit. Few levels keep the encoding stable as tiles arrive. */
  private static final int MAX_WEIGHT = 8;

  private static final int WEIGHT_BIT_COUNT = 4;

  private final long[] firstKeys;
  private final int[] regionWeights;

  public RegionTree(ByteString encoding) {
    BitSet bits = BitSet.valueOf(encoding.asReadOnlyByteBuffer());
    LongStream.Builder keys = LongStream.builder();
    long keyCount = KEY_COUNT;
    IntStream.Builder weights = IntStream.builder();
    int position = 0;
    for (long key = 0; key < KEY_COUNT; ) {
      if (bits.get(position++) && keyCount > 1) {
        keyCount /= 2;
      } else {
        int weight = 0;
        for (int bit = 0; bit < WEIGHT_BIT_COUNT; bit++) {
          weight |= bits.get(position++) ? 1 << bit : 0;
        }
        weights.add(weight);
        keys.add(key);
        key += keyCount;
        keyCount = Long.lowestOneBit(key);
      }
    }
    firstKeys = keys.build().toArray();
    regionWeights = weights.build().toArray();
  }

  public static long computeKey(Bounds bounds, long blobId) {
    int maxCell = (1 << AXIS_BIT_COUNT) - 1;
    long x = (long) (((bounds.west() + bounds.east()) / 720 + 0.5) * (maxCell + 1)) & maxCell;
    long y =
        Math.min(maxCell, (long) (((bounds.south() + bounds.north()) / 360 + 0.5) * (maxCell + 1)));
    return ZOrder.interleaveBits((int) y, (int) x) << HASH_BIT_COUNT
        | computeHash(blobId) >>> (Long.SIZE - HASH_BIT_COUNT);
  }

  /**
   * Returns the square degrees of the smallest trie node that has both keys; 0 if they differ only
   * in the hash.
   */
  public static double getCommonArea(long key, long otherKey) {
    long keyCount = 2 * Long.highestOneBit(key ^ otherKey);
    return keyCount <= 1 << HASH_BIT_COUNT ? 0 : 360.0 * 180 * (double) keyCount / KEY_COUNT;
  }

  /** A hash in which every bit depends on every bit of {@code value}. */
  public static long computeHash(long value) {
    long hash = value * 0x9e3779b97f4a7c15L;
    hash = (hash ^ hash >>> 32) * 0xd6e8feb86659fd93L;
    return hash ^ hash >>> 32;
  }

  public int getRegionCount() {
    return firstKeys.length;
  }

  public int findRegion(long key) {
    int position = Arrays.binarySearch(firstKeys, key);
    return position >= 0 ? position : -position - 2;
  }

  /** Returns the key that identifies the region, and that its first half keeps if it is split. */
  public long getFirstKey(int region) {
    return firstKeys[region];
  }

  /** Returns the readings of a region, in eighths of the limit and rounded. */
  public int getWeight(int region) {
    return regionWeights[region];
  }

  /** Builds a tree from a sample of a dataset's tile units. */
  public static final class Builder {
    private final LongStream.Builder entries = LongStream.builder();
    private final LongStream.Builder weights = LongStream.builder();
    private int unitCount;

    public void addUnit(long key, long weight) {
      entries.add(key << INDEX_BIT_COUNT | unitCount++);
      weights.add(weight);
    }

    /**
     * Returns the encoding of regions that each have at most {@code 1 / minRegionCount} of the
     * weight.
     */
    public ByteString encode(int minRegionCount) {
      long[] keys = entries.build().sorted().toArray();
      long[] unitWeights = weights.build().toArray();
      long[] precedingWeights = new long[keys.length + 1];
      for (int index = 0; index < keys.length; index++) {
        precedingWeights[index + 1] =
            precedingWeights[index]
                + unitWeights[(int) (keys[index] & ((1 << INDEX_BIT_COUNT) - 1))];
      }
      double maxWeight = (double) precedingWeights[keys.length] / minRegionCount;
      BitSet bits = new BitSet();
      long keyCount = KEY_COUNT;
      int position = 0;
      int start = 0;
      for (long key = 0; key < KEY_COUNT; ) {
        int end = -Arrays.binarySearch(keys, ((key + keyCount) << INDEX_BIT_COUNT) - 1) - 1;
        double weight = (double) (precedingWeights[end] - precedingWeights[start]);
        if (weight > maxWeight && (keys[start] ^ keys[end - 1]) >>> INDEX_BIT_COUNT != 0) {
          bits.set(position++);
          keyCount /= 2;
        } else {
          long level = Math.min(MAX_WEIGHT, Math.round(MAX_WEIGHT * weight / maxWeight));
          position++;
          for (int bit = 0; bit < WEIGHT_BIT_COUNT; bit++) {
            bits.set(position++, (level >> bit & 1) != 0);
          }
          start = end;
          key += keyCount;
          keyCount = Long.lowestOneBit(key);
        }
      }
      bits.set(position); // A tree of one region must not have an empty encoding.
      return ByteString.copyFrom(bits.toByteArray());
    }
  }
}
