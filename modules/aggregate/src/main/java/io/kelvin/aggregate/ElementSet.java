package io.kelvin.aggregate;

import static io.kelvin.aggregate.Accumulator.GROUP_SIZE;

import io.kelvin.core.Batch;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.ObjIntConsumer;

/**
 * A set of an accumulator's elements, as the masks of the groups that have a member.
 *
 * <p>It is encoded as an int32 group count, a {@link ColumnCodec column} with the number of groups
 * skipped before each group, and a column of the masks.
 */
final class ElementSet {
  /** Every batch but the last has more elements than this. */
  static final int MIN_BATCH_LENGTH = Batch.CAPACITY - GROUP_SIZE;

  private final long[] gaps;
  private final long[] masks;
  private int groupCount;

  private ElementSet(int maxGroupCount) {
    gaps = new long[maxGroupCount + ColumnCodec.PADDING];
    masks = new long[maxGroupCount + ColumnCodec.PADDING];
  }

  /** Returns the non-empty elements of {@code accumulator}, or all of them. */
  static ElementSet findElements(Accumulator accumulator, boolean includesEmpty) {
    int maxGroupCount = accumulator.getElementCount() / GROUP_SIZE;
    ElementSet set = new ElementSet(maxGroupCount);
    int nextGroup = 0;
    for (int group = 0; group < maxGroupCount; group++) {
      long mask = includesEmpty ? -1 : accumulator.getOccupancy(group * GROUP_SIZE);
      if (mask != 0) {
        set.gaps[set.groupCount] = (long) group - nextGroup;
        set.masks[set.groupCount++] = mask;
        nextGroup = group + 1;
      }
    }
    return set;
  }

  static ElementSet readSet(ByteBuffer source, int maxGroupCount) {
    ElementSet set = new ElementSet(Objects.checkIndex(source.getInt(), maxGroupCount + 1));
    set.groupCount = set.masks.length - ColumnCodec.PADDING;
    ColumnCodec.readColumn(source, set.groupCount, set.gaps);
    ColumnCodec.readColumn(source, set.groupCount, set.masks);
    return set;
  }

  void writeSet(ByteBuffer target) {
    ColumnCodec.writeColumn(gaps, groupCount, target.putInt(groupCount));
    ColumnCodec.writeColumn(masks, groupCount, target);
  }

  long getMaxEncodedBytes() {
    return Integer.BYTES
        + ColumnCodec.getMaxBytes(1, groupCount, Integer.BYTES)
        + ColumnCodec.getMaxBytes(1, groupCount, Long.BYTES);
  }

  int countElements() {
    int elementCount = 0;
    for (int group = 0; group < groupCount; group++) {
      elementCount += Long.bitCount(masks[group]);
    }
    return elementCount;
  }

  /** Passes the elements in ascending order, as a scratch array and its length at a time. */
  void forEachBatch(ObjIntConsumer<int[]> action) {
    int[] elements = Workspace.getForCurrentThread().secondInts;
    int length = 0;
    int start = 0;
    for (int group = 0; group < groupCount; group++, start += GROUP_SIZE) {
      start += (int) gaps[group] * GROUP_SIZE;
      length = Groups.listMembers(start, masks[group], elements, length);
      if (length > MIN_BATCH_LENGTH || group == groupCount - 1) {
        action.accept(elements, length);
        length = 0;
      }
    }
  }
}
