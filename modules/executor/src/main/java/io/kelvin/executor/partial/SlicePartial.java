package io.kelvin.executor.partial;

import io.kelvin.core.KelvinException;
import io.kelvin.core.Optimization;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * One node's accumulator for one slice, and the set of tasks that it contains. Blocks are allocated
 * on first touch, on any thread. The other fields belong to {@link PartialTable}.
 */
public final class SlicePartial {
  public final int slice;
  final long id;
  public final RoaringBitmap coverage = new RoaringBitmap();
  final RoaringBitmap writingTasks = new RoaringBitmap();
  int readerCount;
  boolean isReleased;

  /** Set if an update failed midway, so that the state no longer matches the coverage. */
  public @Nullable KelvinException failure;

  private final QueryLayout layout;
  private final AccumulatorPool.Account account;
  private final BlockSpiller spiller;
  private final SpillFile spillFile;
  private final Map<Integer, SharedBlock> blocks = new ConcurrentHashMap<>();

  /** Whether spilling has ended, because the blocks have been read or released. */
  private volatile boolean isSealed;

  /** One for the table and one for each running spill. The last release frees the blocks. */
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  private boolean hasTableReference = true;

  SlicePartial(
      int slice,
      long id,
      QueryLayout layout,
      AccumulatorPool.Account account,
      BlockSpiller spiller) {
    this.slice = slice;
    this.id = id;
    this.layout = layout;
    this.account = account;
    this.spiller = spiller;
    spillFile = new SpillFile(account.getSpillDirectory());
    if (!layout.query().isEnabled(Optimization.SPARSE_REPLICAS)) {
      IntStream.range(layout.sliceStarts()[slice], layout.sliceStarts()[slice + 1])
          .forEach(block -> getOrCreateBlock(block).update(_ -> {}));
    }
  }

  public SharedBlock getOrCreateBlock(int block) {
    return blocks.computeIfAbsent(
        block, key -> new SharedBlock(layout, account, spiller, spillFile));
  }

  @Nullable SharedBlock findBlock(int block) {
    return blocks.get(block);
  }

  /**
   * Returns the blocks by index, and ends their spilling, so that their pieces keep their numbers.
   * No update may be running.
   */
  public synchronized NavigableMap<Integer, SharedBlock> sealBlocks() {
    isSealed = true;
    return new TreeMap<>(blocks);
  }

  /**
   * Allows spilling again, before an update. No read may be running. The update changes the
   * coverage, so a merge that has fetched some of the pieces is fenced.
   */
  void unsealBlocks() {
    isSealed = false;
  }

  void forEachBlock(BiConsumer<Integer, SharedBlock> action) {
    blocks.forEach(action);
  }

  /** Returns the bytes written. */
  long spillBlock(SharedBlock block) {
    if (referenceCount.updateAndGet(count -> count == 0 ? 0 : count + 1) == 0) {
      return 0;
    }
    try {
      synchronized (this) {
        return isSealed ? 0 : block.spillStripes();
      }
    } finally {
      releaseReference();
    }
  }

  /** Returns whether no task has begun to update it. */
  boolean isUnwritten() {
    return coverage.isEmpty() && writingTasks.isEmpty() && failure == null;
  }

  /**
   * Frees the blocks if the partial has been released and no job uses it. It does not wait for a
   * running spill, whose thread frees them instead.
   */
  void freeIfUnused() {
    if (hasTableReference && isReleased && readerCount == 0 && writingTasks.isEmpty()) {
      hasTableReference = false;
      isSealed = true;
      releaseReference();
    }
  }

  private void releaseReference() {
    if (referenceCount.decrementAndGet() == 0) {
      blocks.values().forEach(SharedBlock::close);
      blocks.clear();
      spillFile.delete();
      spiller.removePartial(this);
    }
  }
}
