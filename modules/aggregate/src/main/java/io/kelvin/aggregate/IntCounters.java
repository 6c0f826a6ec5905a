package io.kelvin.aggregate;

import static io.kelvin.aggregate.Species.INTS;
import static io.kelvin.aggregate.Species.INT_LANES;

import java.nio.ByteBuffer;
import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/** Counters of 32 bits. */
final class IntCounters extends Counters {
  private final int[] counts;

  IntCounters(CounterIndexer indexer, int cellCount, PartialContext context) {
    super(indexer, cellCount, context);
    counts = new int[getElementCount() + DISCARD_COUNT];
  }

  @Override
  void incrementCounters(int[] indices, int length) {
    int[] counts = this.counts;
    int signBits = 0;
    for (int position = 0; position < length; position++) {
      signBits |= ++counts[indices[position]];
    }
    finishBatch(indices, length, signBits);
  }

  @Override
  void addToCounters(int[] indices, long[] amounts, int length) {
    int[] counts = this.counts;
    int signBits = 0;
    for (int position = 0; position < length; position++) {
      int index = indices[position];
      counts[index] += (int) amounts[position];
      signBits |= counts[index];
    }
    finishBatch(indices, length, signBits);
  }

  private void finishBatch(int[] indices, int length, int signBits) {
    Arrays.fill(counts, getElementCount(), counts.length, 0);
    for (int position = 0; signBits < 0 && position < length; position++) {
      evictIfFull(indices[position]);
    }
  }

  private void evictIfFull(int index) {
    if (counts[index] < 0) {
      overflow.addScaled(index, Integer.toUnsignedLong(counts[index]), 0);
      counts[index] = 0;
    }
  }

  @Override
  public void mergeElements(Accumulator other) {
    int[] otherCounts = ((IntCounters) other).counts;
    for (int index = 0; index < counts.length; index++) {
      counts[index] += otherCounts[index];
      evictIfFull(index);
    }
  }

  @Override
  public int getElementBytes() {
    return Integer.BYTES;
  }

  @Override
  public long getOccupancy(int start) {
    long mask = 0;
    for (int offset = 0; offset < GROUP_SIZE; offset += INT_LANES) {
      IntVector group = IntVector.fromArray(INTS, counts, start + offset);
      mask |= group.compare(VectorOperators.NE, 0).toLong() << offset;
    }
    return mask;
  }

  @Override
  public void exportGroup(int start, long mask, ByteBuffer target) {
    for (; mask != 0; mask &= mask - 1) {
      target.putInt(counts[start + Long.numberOfTrailingZeros(mask)]);
    }
  }

  @Override
  public void importGroup(int start, long mask, ByteBuffer source) {
    for (; mask != 0; mask &= mask - 1) {
      int index = start + Long.numberOfTrailingZeros(mask);
      counts[index] += source.getInt();
      evictIfFull(index);
    }
  }

  @Override
  int getNarrowCount(int index) {
    return counts[index];
  }

  @Override
  void writeNarrowCounts(ByteBuffer target, int length) {
    target.asIntBuffer().put(counts, 0, length);
  }
}
