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
  private final Batch page;
  private final int[] blockKeys;
  private final Batch output;
  private final long[] blockSelection = new long[Page.WORD_COUNT];
  private final int[] cachedKeys = new int[INDEX_CACHE_SIZE];
  private final int[] cachedIndices = new int[INDEX_CACHE_SIZE];
  private @Nullable KeyGrouper grouper;

  /** {@code page} and {@code blockKeys} hold the readings of each page in turn. */
  BatchSplitter(BlockLayout layout, Batch page, int[] blockKeys) {
    this.layout = layout;
    this.page = page;
    this.blockKeys = blockKeys;
    output = new Batch(new int[Page.LENGTH], new double[page.inputs.length][Page.LENGTH]);
    Arrays.fill(cachedKeys, -1);
  }

  /** Emits the selected readings, and clears or changes {@code selection}. */
  void emitBatches(long[] selection, int count, BatchSink sink) {
    int passCount = 0;
    for (int first = Page.findSelected(selection, 0);
        first >= 0;
        first = Page.findSelected(selection, first)) {
      if (passCount++ == MAX_PASS_COUNT) {
        emitGroups(selection, sink);
        return;
      }
      int key = blockKeys[first];
      int selectedCount =
          SelectionKernels.extractEqual(blockKeys, key, selection, blockSelection, count);
      Batch batch = selectedCount == count ? page : compressPage(count);
      batch.count = selectedCount;
      sink.accept(getBlockIndex(key), batch);
    }
  }

  private Batch compressPage(int count) {
    CompressKernels.compress(page.cells, blockSelection, output.cells, count);
    for (int input = 0; input < page.inputs.length; input++) {
      CompressKernels.compress(page.inputs[input], blockSelection, output.inputs[input], count);
    }
    return output;
  }

  private void emitGroups(long[] selection, BatchSink sink) {
    if (grouper == null) {
      grouper = new KeyGrouper();
    }
    int groupCount = grouper.groupByKey(blockKeys, selection);
    int start = 0;
    for (int group = 0; group < groupCount; group++) {
      int end = grouper.groupEnds[group];
      gatherReadings(grouper.order, start, end);
      sink.accept(getBlockIndex(blockKeys[grouper.order[start]]), output);
      start = end;
    }
  }

  private void gatherReadings(int[] order, int start, int end) {
    for (int position = start; position < end; position++) {
      output.cells[position - start] = page.cells[order[position]];
    }
    for (int input = 0; input < page.inputs.length; input++) {
      double[] source = page.inputs[input];
      double[] target = output.inputs[input];
      for (int position = start; position < end; position++) {
        target[position - start] = source[order[position]];
      }
    }
    output.count = end - start;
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
