package io.kelvin.scan;

import io.kelvin.core.Batch;
import io.kelvin.core.BlockLayout;
import io.kelvin.format.ColumnDecoder;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the selected readings of a chunk's pages into one {@link BlockBuffer} per block, and emits
 * each buffer as a batch when it is nearly full.
 *
 * <p>A page of a swath meets few blocks, and each takes one vector pass. When a block holds so few
 * of the readings that many passes would follow, the rest is grouped by a scalar sort instead.
 */
final class BatchSplitter {
  private static final int MAX_PASS_COUNT = 8;
  private static final int BUFFER_COUNT = 4;
  private static final int INDEX_CACHE_SIZE = 64;
  private static final BatchSink NO_SINK = (_, _) -> {};

  private final ScanPlan plan;
  private final PageColumn[] columns;
  private final CellMapper mapper;
  private final InputEvaluator evaluator;
  private final @Nullable BlockBuffer[] buffers = new BlockBuffer[BUFFER_COUNT];
  private final long[] blockSelection = new long[Page.WORD_COUNT];
  private final int[] selectedKeys = new int[Page.LENGTH];
  private final int[] cachedKeys = new int[INDEX_CACHE_SIZE];
  private final int[] cachedIndices = new int[INDEX_CACHE_SIZE];
  private @Nullable KeyGrouper grouper;
  private ChunkPlan chunkPlan = ChunkPlan.SKIPPED;
  private BatchSink sink = NO_SINK;

  /** By column, whether a selected reading of the page may lack its value. */
  private final boolean[] mayBeMissing;

  BatchSplitter(ScanPlan plan, PageColumn[] columns, CellMapper mapper) {
    this.plan = plan;
    this.columns = columns;
    this.mapper = mapper;
    evaluator = new InputEvaluator(plan, columns);
    mayBeMissing = new boolean[columns.length];
    Arrays.fill(cachedKeys, -1);
  }

  void beginChunk(ChunkPlan newPlan, BatchSink newSink) {
    chunkPlan = newPlan;
    sink = newSink;
  }

  boolean isActive() {
    return sink.isActive();
  }

  /** Takes the selected readings of a mapped page, and clears or changes {@code selection}. */
  void addPage(long[] selection, int count) {
    if (Page.isEmpty(selection)) {
      return;
    }
    for (int column : plan.inputProgram.columns()) {
      mayBeMissing[column] =
          !columns[column].isComplete()
              && !Page.containsAll(columns[column].getPresent(), selection);
    }
    if (chunkPlan.blockKey() >= 0) {
      addSelected(chunkPlan.blockKey(), selection, count);
      return;
    }
    int passCount = 0;
    for (int first = Page.findSelected(selection, 0);
        first >= 0;
        first = Page.findSelected(selection, first)) {
      if (passCount++ == MAX_PASS_COUNT) {
        addGroups(selection);
        return;
      }
      int key = mapper.blockKeys[first];
      SelectionKernels.extractEqual(mapper.blockKeys, key, selection, blockSelection);
      addSelected(key, blockSelection, count);
    }
  }

  void endChunk() {
    for (BlockBuffer buffer : buffers) {
      if (buffer != null && buffer.count > 0) {
        emitBatch(buffer);
      }
    }
    sink = NO_SINK;
  }

  private void addSelected(int key, long[] selection, int count) {
    BlockBuffer buffer = findBuffer(key);
    buffer.appendSelected(mapper.cells, mayBeMissing, selection, count);
    emitIfNearlyFull(buffer);
  }

  private void addGroups(long[] selection) {
    if (grouper == null) {
      grouper = new KeyGrouper();
    }
    int groupCount = grouper.groupByKey(mapper.blockKeys, selection);
    int start = 0;
    for (int group = 0; group < groupCount; group++) {
      int end = grouper.groupEnds[group];
      BlockBuffer buffer = findBuffer(mapper.blockKeys[grouper.order[start]]);
      buffer.appendListed(mapper.cells, mayBeMissing, grouper.order, start, end);
      emitIfNearlyFull(buffer);
      start = end;
    }
  }

  /** Returns the block's buffer, or else an empty one, emitting the fullest if there is none. */
  private BlockBuffer findBuffer(int key) {
    BlockBuffer chosen = null;
    for (int index = 0; index < BUFFER_COUNT; index++) {
      BlockBuffer buffer = buffers[index];
      if (buffer == null) {
        if (chosen != null && chosen.count == 0) {
          break;
        }
        buffer = new BlockBuffer(plan.inputProgram, columns, plan.inputNodes.size(), selectedKeys);
        buffers[index] = buffer;
      }
      if (buffer.blockKey == key && buffer.count > 0) {
        return buffer;
      }
      if (chosen == null
          || (chosen.count > 0 && (buffer.count == 0 || buffer.count > chosen.count))) {
        chosen = buffer;
      }
    }
    if (Objects.requireNonNull(chosen).count > 0) {
      emitBatch(chosen);
    }
    chosen.blockKey = key;
    return chosen;
  }

  private void emitIfNearlyFull(BlockBuffer buffer) {
    if (buffer.count > Batch.CAPACITY - ColumnDecoder.MAX_PAGE_LENGTH) {
      emitBatch(buffer);
    }
  }

  private void emitBatch(BlockBuffer buffer) {
    if (!isActive()) {
      buffer.clear();
      return;
    }
    Batch batch = evaluator.evaluateInputs(buffer, chunkPlan);
    buffer.clear();
    if (batch.count > 0) {
      sink.accept(getBlockIndex(buffer.blockKey), batch);
    }
  }

  private int getBlockIndex(int key) {
    int slot = KeyGrouper.hashKey(key, INDEX_CACHE_SIZE);
    if (cachedKeys[slot] != key) {
      BlockLayout layout = plan.layout;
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
