package io.kelvin.aggregate;

import static io.kelvin.aggregate.Species.SHORTS;

import java.nio.ByteBuffer;
import java.util.Arrays;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;

/** Counters of 16 bits, for large grids: they halve the memory and the cache misses. */
final class ShortCounters extends Counters {
  private final short[] counts;

  ShortCounters(CounterIndexer indexer, int cellCount, PartialContext context) {
    super(indexer, cellCount, context);
    counts = new short[getElementCount() + DISCARD_COUNT];
  }

  @Override
  void incrementCounters(int[] indices, int length) {
    short[] counts = this.counts;
    int signBits = 0;
    for (int position = 0; position < length; position++) {
      signBits |= ++counts[indices[position]];
    }
    finishBatch(indices, length, signBits);
  }

  @Override
  void addToCounters(int[] indices, long[] amounts, int length) {
    short[] counts = this.counts;
    int signBits = 0;
    for (int position = 0; position < length; position++) {
      int index = indices[position];
      counts[index] += (short) amounts[position];
      signBits |= counts[index];
    }
    finishBatch(indices, length, signBits);
  }

  private void finishBatch(int[] indices, int length, int signBits) {
    Arrays.fill(counts, getElementCount(), counts.length, (short) 0);
    for (int position = 0; signBits < 0 && position < length; position++) {
      evictIfFull(indices[position]);
    }
  }

  private void evictIfFull(int index) {
    if (counts[index] < 0) {
      overflow.addScaled(index, Short.toUnsignedLong(counts[index]), 0);
      counts[index] = 0;
    }
  }

  @Override
  public void mergeElements(Accumulator other) {
    short[] otherCounts = ((ShortCounters) other).counts;
    ShortVector signBits = ShortVector.zero(SHORTS);
    for (int index = 0; index < counts.length; index += SHORTS.length()) {
      ShortVector sums =
          ShortVector.fromArray(SHORTS, counts, index)
              .add(ShortVector.fromArray(SHORTS, otherCounts, index));
      sums.intoArray(counts, index);
      signBits = signBits.or(sums);
    }
    if (signBits.reduceLanes(VectorOperators.OR) < 0) {
      for (int index = 0; index < counts.length; index++) {
        evictIfFull(index);
      }
    }
  }

  @Override
  public int getElementBytes() {
    return Short.BYTES;
  }

  @Override
  public long getOccupancy(int start) {
    long mask = 0;
    for (int offset = 0; offset < GROUP_SIZE; offset += SHORTS.length()) {
      ShortVector group = ShortVector.fromArray(SHORTS, counts, start + offset);
      mask |= group.compare(VectorOperators.NE, (short) 0).toLong() << offset;
    }
    return mask;
  }

  @Override
  public void exportGroup(int start, long mask, ByteBuffer target) {
    for (; mask != 0; mask &= mask - 1) {
      target.putShort(counts[start + Long.numberOfTrailingZeros(mask)]);
    }
  }

  @Override
  public void importGroup(int start, long mask, ByteBuffer source) {
    for (; mask != 0; mask &= mask - 1) {
      int index = start + Long.numberOfTrailingZeros(mask);
      counts[index] += source.getShort();
      evictIfFull(index);
    }
  }

  @Override
  int getNarrowCount(int index) {
    return counts[index];
  }

  @Override
  void writeNarrowCounts(ByteBuffer target, int length) {
    int[] widened = Workspace.getForCurrentThread().ints;
    for (int start = 0; start < length; start += widened.length) {
      int count = Math.min(widened.length, length - start);
      for (int offset = 0; offset < count; offset++) {
        widened[offset] = counts[start + offset];
      }
      target.asIntBuffer().put(start, widened, 0, count);
    }
  }
}
