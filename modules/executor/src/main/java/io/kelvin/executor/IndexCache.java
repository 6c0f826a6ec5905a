package io.kelvin.executor;

import io.kelvin.format.TileIndex;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The most recently used tile indexes, and every large one that a job holds or is reading, so that
 * all jobs share one copy of it. Blobs are immutable. Confined to the event loop.
 */
final class IndexCache {
  /** A parsed index has objects per column beside its bytes. */
  private static final int ENTRY_OVERHEAD_BYTES = 2048;

  /** The columns of a shorter index are few, and are parsed once for many tiles. */
  private static final int MAX_SHORT_INDEX_BYTES = 4096;

  /** The parsed columns take at most this many times an index's length, up to a limit. */
  private static final long COLUMN_SIZE_RATIO = 4;

  private static final long MAX_COLUMN_BYTES = 1 << 20;

  /** For a smaller index, waiting for another job's request costs more than a second copy. */
  private static final int MIN_SHARED_INDEX_BYTES = 64 << 10;

  private record Entry(TileIndex index, long sequence) {}

  private record SharedEntry(WeakReference<TileIndex> index, long sequence) {}

  private final long capacityBytes;
  private final BufferPool indexPool;
  private final LinkedHashMap<Long, Entry> entries = new LinkedHashMap<>(64, 0.75f, true);
  private final Map<Long, SharedEntry> sharedEntries = new HashMap<>();
  private final Map<Long, CompletableFuture<?>> sharedLoads = new HashMap<>();
  private long usedBytes;
  private long nextSequence;

  /** The cache takes at most {@code capacityBytes} of what jobs leave free in {@code indexPool}. */
  IndexCache(long capacityBytes, BufferPool indexPool) {
    this.capacityBytes = capacityBytes;
    this.indexPool = indexPool;
  }

  static boolean isShared(int indexLength) {
    return indexLength >= MIN_SHARED_INDEX_BYTES;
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
    if (isShared(index.getIndexLength())) {
      sharedEntries.values().removeIf(entry -> entry.index().refersTo(null));
      sharedEntries.put(blobId, new SharedEntry(new WeakReference<>(index), sequence));
    }
    long entryBytes = getEntryBytes(index.getIndexLength());
    if (entryBytes <= capacityBytes && entries.put(blobId, new Entry(index, sequence)) == null) {
      usedBytes += entryBytes;
    }
    evictEntries();
  }

  /** Gives up the memory that jobs have reserved since the last call. */
  void evictEntries() {
    long maxBytes = Math.min(capacityBytes, indexPool.getFreeBytes());
    while (usedBytes > maxBytes) {
      usedBytes -= getEntryBytes(entries.pollFirstEntry().getValue().index().getIndexLength());
    }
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

  /** Leaves room for a dozen queries to prefetch without evicting each other's entries. */
  long getMaxPrefetchBytes() {
    return capacityBytes / 16;
  }

  static long getEntryBytes(int indexLength) {
    long columnBytes =
        indexLength <= MAX_SHORT_INDEX_BYTES
            ? 0
            : Math.min(MAX_COLUMN_BYTES, COLUMN_SIZE_RATIO * indexLength);
    return indexLength + columnBytes + ENTRY_OVERHEAD_BYTES;
  }
}
