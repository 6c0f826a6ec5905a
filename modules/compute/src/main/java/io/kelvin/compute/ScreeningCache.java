package io.kelvin.compute;

import com.sun.management.OperatingSystemMXBean;
import io.kelvin.core.KelvinException;
import io.kelvin.storage.BlobContext;
import java.lang.management.ManagementFactory;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What screenings have read of tiles, by blob id, in mapped files: the keys of all their readings,
 * and summaries of their values and coverage. Blobs are immutable, so no entry becomes wrong, and a
 * tile without an entry is read. Thread-safe; the methods can wait for the disk.
 */
final class ScreeningCache {
  private static final long MAX_FILE_BYTES = 4L << 30;

  /** A probe that misses the page cache costs more than reading the tiles. */
  private static final int MACHINE_MEMORY_DIVISOR = 8;

  private static final int FREE_SPACE_DIVISOR = 4;

  /** Bounds the heap, at about 100 bytes each. */
  private static final int MAX_ENTRY_COUNT = 1 << 15;

  private static final int MIN_SLOT_COUNT = 1 << 16;
  private static final int MAX_SLOT_COUNT = 1 << 25;

  /** Each table costs a probe per reading, so even the first has room for this many tiles. */
  private static final int MIN_TILE_COUNT_PER_TABLE = 16;

  private static final int SUMMARY_FILE_BYTES = 1 << 20;

  /** Each file takes a descriptor, so those of large summaries are larger. */
  private static final int SUMMARY_COUNT_PER_FILE = 32;

  private static final long IDLE_TIMEOUT_MILLIS = 3_600_000;

  /** The unit of eviction. It has either a table or summaries. */
  private static final class CacheFile {
    final ScratchFile scratch;
    @Nullable ReadingTable table;
    int usedWordCount;
    int pinCount;
    long lastUseMillis;

    CacheFile(ScratchFile scratch) {
      this.scratch = scratch;
    }

    LongBuffer getWords() {
      return scratch.getBytes().asLongBuffer();
    }
  }

  /** A tile's keys are complete once {@code isComplete} has the result true. */
  record IndexedTile(ReadingTable table, int ordinal, CompletableFuture<Boolean> isComplete) {}

  /** {@code kindHash} identifies the kind of summary and its variables. */
  record SummaryKey(long blobId, long kindHash) {}

  private record Summary(CacheFile file, int offset, int length) {}

  /** Keeps the tables of the tiles that it returns mapped until it is closed. */
  final class Lease implements AutoCloseable {
    private final Set<CacheFile> pinnedFiles = new HashSet<>();

    @Nullable IndexedTile findTile(long blobId) {
      synchronized (ScreeningCache.this) {
        IndexedTile tile = tilesByBlobId.get(blobId);
        CacheFile file = tile == null ? null : filesByTable.get(tile.table());
        if (file != null && pinnedFiles.add(file)) {
          file.pinCount++;
          file.lastUseMillis = context.loop().getMillis();
        }
        return tile;
      }
    }

    /**
     * Returns an entry that the caller must fill and complete, or null if the tile has one or the
     * cache has no room.
     */
    @Nullable IndexedTile reserveTile(long blobId, int keyCount) {
      synchronized (ScreeningCache.this) {
        boolean isNew = !tilesByBlobId.containsKey(blobId) && addTile(blobId, keyCount);
        IndexedTile tile = findTile(blobId);
        return isNew ? tile : null;
      }
    }

    @Override
    public void close() {
      synchronized (ScreeningCache.this) {
        pinnedFiles.forEach(file -> file.pinCount--);
        pinnedFiles.clear();
      }
    }
  }

  private final BlobContext context;
  private final LongSupplier maxFileBytes;
  private final List<CacheFile> files = new ArrayList<>();
  private final Map<ReadingTable, CacheFile> filesByTable = new HashMap<>();
  private final Map<Long, IndexedTile> tilesByBlobId = new HashMap<>();
  private final Map<SummaryKey, Summary> summaries = new HashMap<>();
  private final Map<SummaryKey, CompletableFuture<long[]>> runningSummaries = new HashMap<>();
  private @Nullable ReadingTable openTable;
  private @Nullable CacheFile openSummaryFile;
  private long fileBytes;
  private boolean hasExpiryTimer;

  ScreeningCache(BlobContext context) {
    this(context, () -> Math.min(MAX_FILE_BYTES, getMachineMemoryBytes() / MACHINE_MEMORY_DIVISOR));
  }

  ScreeningCache(BlobContext context, LongSupplier maxFileBytes) {
    this.context = context;
    this.maxFileBytes = maxFileBytes;
  }

  private static long getMachineMemoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  Lease openLease() {
    return new Lease();
  }

  /**
   * Passes the summary to {@code visitor} if it is cached: without a copy, and under this cache's
   * lock. The visitor must not keep the buffer.
   */
  synchronized void visitSummary(SummaryKey key, Consumer<LongBuffer> visitor) {
    LongBuffer words = findSummary(key);
    if (words != null) {
      visitor.accept(words);
    }
  }

  private @Nullable LongBuffer findSummary(SummaryKey key) {
    Summary summary = summaries.get(key);
    if (summary == null) {
      return null;
    }
    summary.file().lastUseMillis = context.loop().getMillis();
    return summary.file().getWords().slice(summary.offset(), summary.length());
  }

  static long[] copyWords(LongBuffer buffer) {
    long[] words = new long[buffer.limit()];
    buffer.get(0, words);
    return words;
  }

  /** Runs {@code loader} unless the summary is cached, or another call's loader yields it. */
  CompletableFuture<long[]> loadSummary(
      SummaryKey key, Supplier<CompletableFuture<long[]>> loader) {
    CompletableFuture<long[]> result = new CompletableFuture<>();
    synchronized (this) {
      LongBuffer cached = findSummary(key);
      if (cached != null) {
        return CompletableFuture.completedFuture(copyWords(cached));
      }
      CompletableFuture<long[]> running = runningSummaries.putIfAbsent(key, result);
      if (running != null) {
        return running.exceptionallyCompose(_ -> loadSummary(key, loader));
      }
    }
    CompletableFuture.completedFuture(null)
        .thenCompose(_ -> loader.get())
        .thenApply(words -> addSummary(key, words))
        .whenComplete(
            (words, failure) -> {
              synchronized (this) {
                runningSummaries.remove(key);
              }
              if (failure == null) {
                result.complete(words);
              } else {
                result.completeExceptionally(failure);
              }
            });
    return result;
  }

  private synchronized long[] addSummary(SummaryKey key, long[] words) {
    if (!makeRoomForEntry()) {
      return words;
    }
    CacheFile file = openSummaryFile;
    if (file == null || file.usedWordCount + words.length > file.getWords().capacity()) {
      int byteCount = words.length * Long.BYTES;
      long batchBytes =
          Math.min((long) SUMMARY_COUNT_PER_FILE * byteCount, maxFileBytes.getAsLong() / 8);
      file = createFile((int) Math.max(Math.max(SUMMARY_FILE_BYTES, byteCount), batchBytes));
      openSummaryFile = file;
    }
    if (file != null) {
      file.getWords().put(file.usedWordCount, words);
      summaries.put(key, new Summary(file, file.usedWordCount, words.length));
      file.usedWordCount += words.length;
      file.lastUseMillis = context.loop().getMillis();
    }
    return words;
  }

  private boolean addTile(long blobId, int keyCount) {
    if (!makeRoomForEntry()) {
      return false;
    }
    ReadingTable table = openTable;
    int ordinal = table == null ? -1 : table.reserveOrdinal(keyCount);
    if (ordinal < 0) {
      table = createTable(keyCount);
      ordinal = table == null ? -1 : table.reserveOrdinal(keyCount);
    }
    if (table == null || ordinal < 0) {
      return false;
    }
    openTable = table;
    IndexedTile tile = new IndexedTile(table, ordinal, new CompletableFuture<>());
    tilesByBlobId.put(blobId, tile);
    var _ = tile.isComplete().thenAccept(isComplete -> removeIfFailed(blobId, tile, isComplete));
    return true;
  }

  private synchronized void removeIfFailed(long blobId, IndexedTile tile, boolean isComplete) {
    if (!isComplete) {
      tilesByBlobId.remove(blobId, tile);
    }
  }

  /** Tables grow geometrically, so that their count is logarithmic up to the largest size. */
  private @Nullable ReadingTable createTable(int keyCount) {
    long totalKeyCount = filesByTable.keySet().stream().mapToLong(ReadingTable::getKeyCount).sum();
    long expectedKeyCount = Math.max(totalKeyCount, (long) MIN_TILE_COUNT_PER_TABLE * keyCount);
    long maxSlotCount = Math.min(MAX_SLOT_COUNT, computeLimitBytes() / 2 / Integer.BYTES);
    int slotCount =
        (int)
            Long.highestOneBit(
                Math.min(maxSlotCount, Math.max(MIN_SLOT_COUNT, 6 * expectedKeyCount)));
    CacheFile file =
        keyCount < ReadingTable.MAX_LOAD * slotCount ? createFile(slotCount * Integer.BYTES) : null;
    if (file == null) {
      return null;
    }
    ReadingTable table = new ReadingTable(file.scratch.getBytes(), keyCount);
    file.table = table;
    filesByTable.put(table, file);
    return table;
  }

  private long computeLimitBytes() {
    return Math.min(
        maxFileBytes.getAsLong(),
        (context.store().getFreeBytes() + fileBytes) / FREE_SPACE_DIVISOR);
  }

  /** Returns null if there is no room, or the disk fails. */
  private @Nullable CacheFile createFile(int byteCount) {
    try {
      long limitBytes = computeLimitBytes();
      while (fileBytes + byteCount > limitBytes) {
        if (!evictLeastRecentFile()) {
          return null;
        }
      }
      CacheFile file = new CacheFile(new ScratchFile(context.store(), byteCount));
      file.lastUseMillis = context.loop().getMillis();
      files.add(file);
      fileBytes += byteCount;
      scheduleExpiry();
      return file;
    } catch (KelvinException _) {
      return null;
    }
  }

  private boolean makeRoomForEntry() {
    while (tilesByBlobId.size() + summaries.size() >= MAX_ENTRY_COUNT) {
      if (!evictLeastRecentFile()) {
        return false;
      }
    }
    return true;
  }

  private boolean evictLeastRecentFile() {
    CacheFile file =
        files.stream()
            .filter(candidate -> candidate.pinCount == 0)
            .min(Comparator.comparingLong(candidate -> candidate.lastUseMillis))
            .orElse(null);
    if (file != null) {
      deleteFile(file);
    }
    return file != null;
  }

  private void deleteFile(CacheFile file) {
    files.remove(file);
    filesByTable.remove(file.table);
    tilesByBlobId.values().removeIf(tile -> tile.table().equals(file.table));
    summaries.values().removeIf(summary -> summary.file().equals(file));
    if (file.equals(openSummaryFile)) {
      openSummaryFile = null;
    }
    if (file.table != null && file.table.equals(openTable)) {
      openTable = null;
    }
    fileBytes -= file.scratch.getBytes().capacity();
    file.scratch.close();
  }

  private void scheduleExpiry() {
    if (!hasExpiryTimer && !files.isEmpty()) {
      hasExpiryTimer = true;
      context
          .loop()
          .execute(
              () ->
                  context
                      .loop()
                      .schedule(
                          IDLE_TIMEOUT_MILLIS / 4,
                          () -> context.tileExecutor().execute(this::deleteIdleFiles)));
    }
  }

  private synchronized void deleteIdleFiles() {
    long maxUseMillis = context.loop().getMillis() - IDLE_TIMEOUT_MILLIS;
    files.stream()
        .filter(file -> file.pinCount == 0 && file.lastUseMillis <= maxUseMillis)
        .toList()
        .forEach(this::deleteFile);
    hasExpiryTimer = false;
    scheduleExpiry();
  }
}
