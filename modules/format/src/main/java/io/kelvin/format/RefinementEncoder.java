package io.kelvin.format;

import static io.kelvin.format.Refinement.WIDTH_BITS;

import io.kelvin.core.BucketDirectory;
import io.kelvin.core.BucketFilter;
import io.kelvin.core.ChecksumTrailer;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Writes a chunk of lat or lon as a {@link Refinement} of its quanta. */
final class RefinementEncoder {
  /** The halves of the key of each reading's centre. */
  private final int[] lowHalves;

  private final int[] highHalves;

  /** For each present reading, its bucket and the zigzag code of its residual. */
  private final int[] readingBuckets;

  private final long[] residuals;

  /** By bucket: first the reading count, then the length in bytes, then the cursor. */
  private int[] states = {};

  private long[] usedBits = {};
  private long[] words = {};

  RefinementEncoder(int capacity) {
    lowHalves = new int[capacity];
    highHalves = new int[capacity];
    readingBuckets = new int[capacity];
    residuals = new long[capacity];
  }

  /** Returns false, having written nothing, if a residual or the column chunk would be too long. */
  boolean writeBuckets(
      ColumnChunk coordinates,
      int[] quanta,
      int count,
      CenterKeys centers,
      BucketRange buckets,
      ByteWriter output) {
    if (states.length < buckets.count()) {
      states = new int[2 * buckets.count()];
      usedBits = new long[states.length];
    }
    computeResiduals(coordinates, quanta, count, centers, buckets);

    int length = measureBuckets(buckets.count());
    ByteBuffer header =
        BucketDirectory.createHeader(BucketFilter.ALL, buckets.count(), states, buckets.count());
    if (length > TileIndex.MAX_COLUMN_CHUNK_BYTES - header.remaining() - ChecksumTrailer.LENGTH) {
      return false;
    }
    startBuckets(buckets.count(), length);
    appendResiduals(coordinates.validity.getPresentCount());
    output.writeBytes(header);
    output.writeLongs(words, length);
    return true;
  }

  private void computeResiduals(
      ColumnChunk coordinates, int[] quanta, int count, CenterKeys centers, BucketRange buckets) {
    centers.computeKeys(quanta, count, lowHalves, highHalves);
    int[] keys = coordinates.keys;
    int[] highKeys = coordinates.highKeys;
    boolean hasHighKeys = centers.converter().type() == PackedType.FLOAT64;
    boolean isComplete = coordinates.validity.getPresentCount() == count;
    int shift = buckets.shift();
    int origin = buckets.origin();
    Arrays.fill(states, 0, buckets.count(), 0);
    Arrays.fill(usedBits, 0, buckets.count(), 0);
    for (int i = 0, rank = 0; i < count; i++) {
      if (isComplete || (coordinates.validity.getWord(i) & 1) != 0) {
        long residual =
            hasHighKeys
                ? joinHalves(keys[i], highKeys[i]) - joinHalves(lowHalves[i], highHalves[i])
                : (long) keys[i] - lowHalves[i];
        long code = (residual << 1) ^ (residual >> 63);
        int bucket = (quanta[i] >> shift) - origin;
        states[bucket]++;
        usedBits[bucket] |= code;
        residuals[rank] = code;
        readingBuckets[rank++] = bucket;
      }
    }
  }

  /** Returns the buckets' total length in bytes, or MAX_VALUE if a residual is too wide. */
  private int measureBuckets(int bucketCount) {
    int length = 0;
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      int width = getWidth(bucket);
      if (width > Refinement.MAX_WIDTH) {
        return Integer.MAX_VALUE;
      }
      states[bucket] = states[bucket] == 0 ? 0 : (WIDTH_BITS + states[bucket] * width + 7) >>> 3;
      length += states[bucket];
    }
    return length;
  }

  private void startBuckets(int bucketCount, int length) {
    int wordCount = length / Long.BYTES + 2;
    words = words.length < wordCount ? new long[wordCount + wordCount / 4] : words;
    Arrays.fill(words, 0, wordCount, 0);
    for (int bucket = 0, offset = 0; bucket < bucketCount; bucket++) {
      int bucketLength = states[bucket];
      putBits(offset * Byte.SIZE, getWidth(bucket));
      states[bucket] = Refinement.createCursor(offset, getWidth(bucket));
      offset += bucketLength;
    }
  }

  private void appendResiduals(int count) {
    for (int rank = 0; rank < count; rank++) {
      int cursor = states[readingBuckets[rank]];
      states[readingBuckets[rank]] = Refinement.advanceCursor(cursor);
      putBits(cursor >>> WIDTH_BITS, residuals[rank]);
    }
  }

  private void putBits(int position, long bits) {
    words[position >>> 6] |= bits << position;
    // Two shifts, because a shift by 64 would be one by 0.
    words[(position >>> 6) + 1] |= bits >>> 1 >>> ~position;
  }

  private int getWidth(int bucket) {
    return Long.SIZE - Long.numberOfLeadingZeros(usedBits[bucket]);
  }

  private static long joinHalves(int low, int high) {
    return ((long) high << Integer.SIZE) | Integer.toUnsignedLong(low);
  }
}
