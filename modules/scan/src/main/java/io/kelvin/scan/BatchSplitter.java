package io.kelvin.scan;

import io.kelvin.core.Batch;
import io.kelvin.core.BlockLayout;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Splits the selected readings of a page into one batch per block.
 *
 * <p>A page of a swath meets few blocks, and each takes one vector pass. When a block holds so few
 * of the readings that many passes would follow, the rest is grouped by a scalar sort instead.
 */
final class BatchSplitter {
  private static final int MAX_PASS_COUNT = 8;
  private static final int INDEX_CACHE_SIZE = 64;

  private final BlockLayout layout;
  private final BatchBuilder builder;
  private final int[] blockKeys;
  private final long[] blockSelection = new long[Page.WORD_COUNT];
  private final int[] cachedKeys = new int[INDEX_CACHE_SIZE];
  private final int[] cachedIndices = new int[INDEX_CACHE_SIZE];
  private @Nullable KeyGrouper grouper;

  /** {@code blockKeys} holds the keys of each page in turn. */
  BatchSplitter(BlockLayout layout, BatchBuilder builder, int[] blockKeys) {
    this.layout = layout;
    this.builder = builder;
    this.blockKeys = blockKeys;
    Arrays.fill(cachedKeys, -1);
  }

  /** Emits the selected readings, and clears or changes {@code selection}. */
  void emitBatches(long[] selection, int count, boolean dropsMissing, BatchSink sink) {
    int passCount = 0;
    for (int first = Page.findSelected(selection, 0);
        first >= 0;
        first = Page.findSelected(selection, first)) {
      if (passCount++ == MAX_PASS_COUNT) {
        emitGroups(selection, dropsMissing, sink);
        return;
      }
      int key = blockKeys[first];
      int selectedCount =
          SelectionKernels.extractEqual(blockKeys, key, selection, blockSelection, count);
      emitBatch(
          key, builder.collectSelected(blockSelection, selectedCount, count, dropsMissing), sink);
    }
  }

  private void emitGroups(long[] selection, boolean dropsMissing, BatchSink sink) {
    if (grouper == null) {
      grouper = new KeyGrouper();
    }
    int groupCount = grouper.groupByKey(blockKeys, selection);
    int start = 0;
    for (int group = 0; group < groupCount; group++) {
      int end = grouper.groupEnds[group];
      Batch batch = builder.collectListed(grouper.order, start, end, dropsMissing);
      emitBatch(blockKeys[grouper.order[start]], batch, sink);
      start = end;
    }
  }

  private void emitBatch(int key, Batch batch, BatchSink sink) {
    if (batch.count > 0) {
      sink.accept(getBlockIndex(key), batch);
    }
  }

  private int getBlockIndex(int key) {
    int slot = KeyGrouper.hashKey(key, INDEX_CACHE_SIZE);
    if (cachedKeys[slot] != key) {
      int spatialKey = key % layout.getSpatialBlockCount();
      cachedKeys[slot] = key;
      cachedIndices[slot] =
          layout.getBlockIndex(
              key / layout.getSpatialBlockCount(),
              spatialKey / layout.getBlockColumnCount(),
              spatialKey % layout.getBlockColumnCount());
    }
    return cachedIndices[slot];
  }
}
