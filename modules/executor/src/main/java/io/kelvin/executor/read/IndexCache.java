package io.kelvin.executor.read;

import io.kelvin.format.TileIndex;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The most recently used tile indexes, and every large one that a job holds or is reading, so that
 * all jobs share one copy of it. Blobs are immutable. Confined to the event loop.
 */
final class IndexCache {
  private record Entry(TileIndex index, long sequence) {}

  private record SharedEntry(WeakReference<TileIndex> index, long sequence) {}

  private final LongSupplier capacityBytes;
  private final LinkedHashMap<Long, Entry> entries = new LinkedHashMap<>(64, 0.75f, true);
  private final Map<Long, SharedEntry> sharedEntries = new HashMap<>();
  private final Map<Long, CompletableFuture<?>> sharedLoads = new HashMap<>();
  private long usedBytes;
  private long nextSequence;

  IndexCache(LongSupplier capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns a {@code minSequence} that hides all present entries. */
  long getNextSequence() {
    return nextSequence;
  }

  @Nullable TileIndex findIndex(long blobId, long minSequence) {
    Entry entry = entries.get(blobId);
    if (entry != null) {
      return entry.sequence() >= minSequence ? entry.index() : null;
    }
    SharedEntry shared = sharedEntries.get(blobId);
    return shared != null && shared.sequence() >= minSequence ? shared.index().get() : null;
  }

  void putIndex(long blobId, TileIndex index) {
    long sequence = nextSequence++;
    if (ChunkSource.isIndexShared(index.getIndexLength())) {
      sharedEntries.values().removeIf(entry -> entry.index().refersTo(null));
      sharedEntries.put(blobId, new SharedEntry(new WeakReference<>(index), sequence));
    }
    releaseEntry(entries.remove(blobId));
    long entryBytes = index.estimateHeapBytes();
    if (entryBytes <= capacityBytes.getAsLong()) {
      entries.put(blobId, new Entry(index, sequence));
      usedBytes += entryBytes;
    }
    evictEntries();
  }

  /** Applies a capacity that has shrunk since the last call. */
  void evictEntries() {
    while (!entries.isEmpty() && usedBytes > capacityBytes.getAsLong()) {
      releaseEntry(entries.pollFirstEntry().getValue());
    }
  }

  void clear() {
    entries.clear();
    sharedEntries.clear();
    usedBytes = 0;
  }

  /** Returns the end, successful or not, of the pending read of a shared index, or null. */
  @Nullable CompletableFuture<?> findLoad(long blobId) {
    return sharedLoads.get(blobId);
  }

  /** Makes other jobs wait for {@code load}, which puts the index if it succeeds. */
  void recordLoad(long blobId, CompletableFuture<?> load) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    sharedLoads.put(blobId, end);
    load.whenComplete(
        (_, _) -> {
          sharedLoads.remove(blobId);
          end.complete(true);
        });
  }

  private void releaseEntry(@Nullable Entry entry) {
    if (entry != null) {
      usedBytes -= entry.index().estimateHeapBytes();
    }
  }
}
