package io.kelvin.core;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The smallest hashes of the times and rounded positions of a tile's readings. All tiles hash
 * alike, so a reading that two tiles share is in both sketches or, up to the lower of their last
 * keys, in neither. Immutable.
 *
 * <p>Nodes of different releases exchange sketches, so another hash needs another message field.
 */
public final class ReadingSketch {
  /** What two sketches show of their tiles. */
  public enum Relation {
    /**
     * The tiles have no key in common among enough keys to exclude that one contains half of the
     * other.
     */
    DISJOINT,
    UNKNOWN,
    INTERSECTING
  }

  /** Larger tiles get no sketch; the bounds of their many chunks exclude most pairs. */
  public static final int MAX_READING_COUNT = 1 << 22;

  /** Two tiles of one size that share 5% of their readings are DISJOINT once in 700 cases. */
  private static final int MAX_KEY_COUNT = 128;

  /** A tile with half of its keys in another is DISJOINT from it at most once in 2^24 cases. */
  private static final int MIN_COMPARED_KEY_COUNT = 24;

  /** Rounding a position to float32 changes its cell for 1 in 4,000 readings. */
  private static final int CELLS_PER_DEGREE = 16;

  /** Keeps rows positive, and moves the edges of the cells off the round coordinates of grids. */
  private static final double CELL_OFFSET = 360 * CELLS_PER_DEGREE + 0.381966;

  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  /** Collects the readings of one tile, in any order. */
  public static final class Builder {
    private final long[] hashes = new long[MAX_KEY_COUNT];
    private int hashCount;
    private long hashLimit = Long.MAX_VALUE;

    /** {@code lon} must be from -360 to 720. */
    public void addReading(double lat, double lon, long timeMillis) {
      long row = (long) (lat * CELLS_PER_DEGREE + CELL_OFFSET);
      long column = (long) (lon * CELLS_PER_DEGREE + CELL_OFFSET) % (360 * CELLS_PER_DEGREE);
      long bits = (timeMillis * MULTIPLIER + (row << 16) + column) * MULTIPLIER;
      long hash = ((bits ^ (bits >>> 32)) * MULTIPLIER) >>> 1;
      if (hash < hashLimit) {
        insertHash(hash);
      }
    }

    private void insertHash(long hash) {
      int index = -Arrays.binarySearch(hashes, 0, hashCount, hash) - 1;
      if (index >= 0) {
        hashCount = Math.min(hashCount + 1, MAX_KEY_COUNT);
        System.arraycopy(hashes, index, hashes, index + 1, hashCount - index - 1);
        hashes[index] = hash;
        hashLimit = hashCount == MAX_KEY_COUNT ? hashes[hashCount - 1] : Long.MAX_VALUE;
      }
    }

    /** The bits of a float keep the order of the hashes, and 24 bits of even the smallest. */
    public List<Integer> listKeys() {
      return IntStream.range(0, hashCount)
          .mapToObj(index -> Float.floatToIntBits((float) hashes[index]))
          .toList();
    }
  }

  private final int[] keys;

  /** Takes the result of {@link Builder#listKeys}. */
  public ReadingSketch(List<Integer> keys) {
    this.keys = keys.stream().mapToInt(Integer::intValue).toArray();
  }

  /** Returns whether the sketches of tiles with these reading counts can be DISJOINT. */
  public static boolean areComparable(long firstReadingCount, long secondReadingCount) {
    long largerCount = Math.max(firstReadingCount, secondReadingCount);
    return largerCount < MAX_KEY_COUNT
        || (largerCount <= MAX_READING_COUNT
            && largerCount * MIN_COMPARED_KEY_COUNT
                <= Math.min(firstReadingCount, secondReadingCount) * MAX_KEY_COUNT);
  }

  public int getKeyCount() {
    return keys.length;
  }

  public Relation compareKeys(ReadingSketch other) {
    int index = 0;
    int otherIndex = 0;
    while (index < keys.length && otherIndex < other.keys.length) {
      if (keys[index] == other.keys[otherIndex]) {
        return Relation.INTERSECTING;
      }
      int step = (keys[index] - other.keys[otherIndex]) >>> (Integer.SIZE - 1);
      index += step;
      otherIndex += 1 - step;
    }
    // Each index is now the number of keys that are known to be absent from the other tile.
    boolean areComplete = keys.length < MAX_KEY_COUNT && other.keys.length < MAX_KEY_COUNT;
    return areComplete || Math.min(index, otherIndex) >= MIN_COMPARED_KEY_COUNT
        ? Relation.DISJOINT
        : Relation.UNKNOWN;
  }
}
