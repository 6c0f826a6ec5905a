package io.kelvin.executor.read;

import io.kelvin.core.BucketFilter;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.executor.cache.Extent;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.BlobHeader;
import io.kelvin.protocol.proto.RunTask;
import io.kelvin.transport.Payload;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The input of one job: first its indexes, and then its column chunks. A read fails with {@link
 * UnreadableTilesException}. After {@link #close}, further column chunks of the same tiles can be
 * read. Confined to the event loop.
 */
public final class ChunkLease implements AutoCloseable {

  /** The bytes that one task needed, by origin. Indexes that were in memory are not counted. */
  public record Demand(long cachedBytes, long uncachedBytes) {}

  private final ChunkSource source;
  private final long deadlineMillis;
  private final long probeTimeoutMillis;
  private final ChunkSource.CacheAccess access;
  private final Map<Long, TileReplicas> tiles = new HashMap<>();
  private final List<TileRange.Index> indexRanges = new ArrayList<>();
  private final List<ReplicaReader.Reads> storageReads = new ArrayList<>();
  private final List<Runnable> bufferReleases = new ArrayList<>();

  private Map<Long, List<TileRange.Columns>> columnRanges = Map.of();
  private @Nullable Prefetch prefetch;
  private long closedStorageBytes;
  private boolean expectsSparseBuckets;
  private boolean isCancelled;
  private Supplier<UpcomingReads> upcomingReads = () -> (_, _, _, _) -> false;
  private CompletableFuture<?> cacheWrites = CompletableFuture.completedFuture(null);

  ChunkLease(
      ChunkSource source,
      long deadlineMillis,
      long probeTimeoutMillis,
      ChunkSource.CacheAccess access) {
    this.source = source;
    this.deadlineMillis = deadlineMillis;
    this.probeTimeoutMillis = probeTimeoutMillis;
    this.access = access;
  }

  public boolean usesDiskCache() {
    return access.usesDisk() && source.isCurrent(access);
  }

  /**
   * The disk cache keeps what the job has in common with {@code upcomingReads} until they happen.
   */
  public void setUpcomingReads(Supplier<UpcomingReads> upcomingReads) {
    this.upcomingReads = upcomingReads;
  }

  /** Completes once the disk cache has what it admitted of the reads so far. It never fails. */
  public CompletableFuture<?> getCacheWrites() {
    return cacheWrites;
  }

  /** Returns the indexes of the tasks' tiles, by blob id. */
  public CompletableFuture<Map<Long, TileIndex>> readIndexes(List<RunTask> tasks) {
    Map<Long, Integer> indexLengths = new LinkedHashMap<>();
    for (RunTask task : tasks) {
      for (int range = 0, position = 0; range < task.getBlobIdsCount(); range++) {
        long blobId = task.getBlobIds(range);
        if (indexLengths.putIfAbsent(blobId, task.getIndexLengths(range)) == null) {
          List<Replica> replicas = listReplicas(task, position, task.getReplicaCounts(range));
          tiles.put(blobId, new TileReplicas(blobId, replicas));
        }
        position += task.getReplicaCounts(range);
      }
    }
    Map<Long, TileIndex> indexes = new HashMap<>();
    return loadIndexes(indexLengths, tasks.size(), indexes)
        .thenApply(_ -> Collections.unmodifiableMap(indexes));
  }

  /** Adds those of {@code indexLengths} that {@code indexes} lacks. */
  private CompletableFuture<Void> loadIndexes(
      Map<Long, Integer> indexLengths, int taskCount, Map<Long, TileIndex> indexes) {
    IndexCache cache = source.indexCache;
    cache.evictEntries();
    List<TileRange.Index> ranges = new ArrayList<>();
    List<CompletableFuture<?>> otherLoads = new ArrayList<>();
    indexLengths.forEach(
        (blobId, indexLength) -> {
          if (indexes.computeIfAbsent(blobId, this::findCachedIndex) != null) {
            return;
          }
          CompletableFuture<?> otherLoad = cache.findLoad(blobId);
          if (otherLoad != null) {
            // The cache refers to a large index weakly, so it is taken as soon as it arrives.
            otherLoads.add(
                otherLoad.thenRun(() -> indexes.computeIfAbsent(blobId, this::findCachedIndex)));
            return;
          }
          TileRange.Index range =
              new TileRange.Index(Objects.requireNonNull(tiles.get(blobId)), indexLength);
          range.extent = findExtent(blobId, range.offset, range.length);
          range.accessCount = taskCount;
          ranges.add(range);
        });
    indexRanges.addAll(ranges);
    CompletableFuture<Void> load =
        readRanges(ranges)
            .whenComplete((_, _) -> releaseBuffers())
            .thenRun(() -> ranges.forEach(range -> storeIndex(range, indexes)));
    for (TileRange.Index range : ranges) {
      if (ChunkSource.isIndexShared(range.length - BlobHeader.LENGTH)) {
        cache.recordLoad(range.tile.blobId, load);
      }
    }
    // If another job's read fails, this one tries its own replicas.
    return otherLoads.isEmpty()
        ? load
        : load.thenCompose(
                _ -> CompletableFuture.allOf(otherLoads.toArray(CompletableFuture[]::new)))
            .thenCompose(_ -> loadIndexes(indexLengths, taskCount, indexes));
  }

  private @Nullable TileIndex findCachedIndex(long blobId) {
    return source.isCurrent(access)
        ? source.indexCache.findIndex(blobId, access.minIndexSequence())
        : null;
  }

  private void storeIndex(TileRange.Index range, Map<Long, TileIndex> indexes) {
    indexes.put(range.tile.blobId, range.getIndex());
    if (source.isCurrent(access)) {
      source.indexCache.putIndex(range.tile.blobId, range.getIndex());
    }
  }

  /**
   * Makes {@link #estimateBytes} count only the expected share of a column chunk's buckets, and a
   * margin. {@link #readColumns} then fails with {@link DenseBucketsException} if they take more.
   */
  public void expectSparseBuckets() {
    expectsSparseBuckets = true;
  }

  /** Withdraws the pending requests from the storage nodes. Their reads and all later ones fail. */
  public void cancelReads() {
    isCancelled = true;
    List.copyOf(storageReads).forEach(reads -> reads.abortReads(createCancelledError()));
  }

  private static KelvinException createCancelledError() {
    return new KelvinException(ErrorCode.FENCED, "the sessions of the job's reads are closed");
  }

  /** Returns the buffer space that {@link #readColumns} needs. */
  public long estimateBytes(ColumnSelection selection) {
    long byteCount = selection.countBytes();
    if (!expectsSparseBuckets) {
      return byteCount;
    }
    long unexpectedBytes = 0;
    for (ColumnSelection.Tile tile : selection.tiles) {
      for (Map.Entry<Integer, BucketFilter> filter : tile.filters().entrySet()) {
        int start = tile.index().getEntryStart(filter.getKey());
        int length = tile.index().getEntryStart(filter.getKey() + 1) - start;
        if (findExtent(tile.blobId(), start, length) == null) {
          unexpectedBytes += length - TileRange.Buckets.estimateLength(length, filter.getValue());
        }
      }
    }
    return byteCount - unexpectedBytes + TileRange.Buckets.getMarginBytes(unexpectedBytes);
  }

  /**
   * Reads what the disk cache lacks of {@code selection} into the {@link PrefetchBuffer}, so that
   * the job needs its buffers only for the scan. {@link #readColumns} must follow with the same
   * selection, and reads whatever is then missing. Fails only with {@link DenseBucketsException}.
   */
  public CompletableFuture<Void> prefetchColumns(ColumnSelection selection) {
    List<TileRange.Columns> ranges = planRanges(selection);
    prefetch = new Prefetch(source, deadlineMillis, ranges);
    List<TileRange.Columns> misses = ranges.stream().filter(range -> range.extent == null).toList();
    if (misses.isEmpty() || isCancelled) {
      return CompletableFuture.completedFuture(null);
    }
    ReplicaReader.Reads reads = createReads(misses);
    reads.prefetchInto(prefetch.area);
    return reads
        .readRanges(misses)
        .exceptionallyCompose(
            failure ->
                failure instanceof DenseBucketsException
                    ? CompletableFuture.failedFuture(failure)
                    : CompletableFuture.completedFuture(null));
  }

  /** Reads column chunks of the tasks' tiles. */
  public CompletableFuture<ColumnChunks> readColumns(ColumnSelection selection) {
    List<TileRange.Columns> ranges = prefetch == null ? planRanges(selection) : prefetch.ranges;
    if (prefetch != null) {
      List<Payload> contents = prefetch.restoreContents(usesDiskCache());
      bufferReleases.add(
          () -> cacheWrites.whenComplete((_, _) -> contents.forEach(Payload::close)));
    }
    Map<Long, List<TileRange.Columns>> rangesByBlobId = columnRanges;
    CompletableFuture<Void> read = readRanges(ranges);
    endPrefetch();
    return read.exceptionallyCompose(
            failure -> rereadCorruptRanges(rangesByBlobId.values(), failure))
        .thenApply(_ -> new ColumnChunks(rangesByBlobId));
  }

  /** Sets {@link #columnRanges}, and returns them in order. */
  private List<TileRange.Columns> planRanges(ColumnSelection selection) {
    columnRanges = new HashMap<>();
    List<TileRange.Columns> ranges = new ArrayList<>();
    for (ColumnSelection.Tile tile : selection.tiles) {
      List<TileRange.Columns> tileRanges = createRanges(tile);
      tileRanges.forEach(range -> range.accessCount = tile.countWholeReads(range.firstEntry));
      columnRanges.put(tile.blobId(), tileRanges);
      ranges.addAll(tileRanges);
    }
    return ranges;
  }

  private void endPrefetch() {
    if (prefetch != null) {
      prefetch.close();
      prefetch = null;
    }
  }

  /**
   * A range that is corrupt on every replica can be so in different column chunks. Reads those one
   * by one, and all else that is unread, or fails with {@code failure} if that cannot help.
   */
  private CompletableFuture<Void> rereadCorruptRanges(
      Collection<List<TileRange.Columns>> rangesByTile, Throwable failure) {
    List<TileRange.Columns> unreadableRanges =
        rangesByTile.stream().flatMap(List::stream).filter(TileRange::isUnreadable).toList();
    if (unreadableRanges.isEmpty()
        || failure.getCause() instanceof DenseBucketsException
        || !unreadableRanges.stream().allMatch(TileRange.Columns::canSplit)) {
      return CompletableFuture.failedFuture(failure);
    }
    List<TileRange> unreadRanges = new ArrayList<>();
    for (List<TileRange.Columns> ranges : rangesByTile) {
      List<TileRange.Columns> replacements =
          ranges.stream()
              .flatMap(range -> range.isUnreadable() ? range.splitByEntry() : Stream.of(range))
              .toList();
      ranges.clear();
      ranges.addAll(replacements);
      ranges.stream().filter(range -> !range.isRead()).forEach(unreadRanges::add);
    }
    return readFromStorage(unreadRanges)
        .exceptionallyCompose(nextFailure -> rereadCorruptRanges(rangesByTile, nextFailure));
  }

  /** Returns the bytes that storage nodes have sent or are sending. */
  public long getStorageBytes() {
    return closedStorageBytes
        + storageReads.stream().mapToLong(ReplicaReader.Reads::getByteCount).sum();
  }

  /** Returns what one of the job's tasks needed of the reads so far. */
  public Demand measureDemand(RunTask task, ColumnSelection selection) {
    long cachedBytes = 0;
    long totalBytes = 0;
    var blobIds = new HashSet<>(indexRanges.isEmpty() ? List.of() : task.getBlobIdsList());
    for (TileRange range : indexRanges) {
      int byteCount = blobIds.contains(range.tile.blobId) ? range.length : 0;
      totalBytes += byteCount;
      cachedBytes += range.extent != null ? byteCount : 0;
    }
    for (ColumnSelection.Tile tile : selection.tiles) {
      for (TileRange.Columns range : columnRanges.getOrDefault(tile.blobId(), List.of())) {
        long byteCount = tile.countBytes(range.firstEntry, range.endEntry);
        if (range.isRead()) {
          byteCount = Math.min(byteCount, range.getReadLength());
        }
        totalBytes += byteCount;
        cachedBytes += range.extent != null ? byteCount : 0;
      }
    }
    return new Demand(cachedBytes, totalBytes - cachedBytes);
  }

  /** Releases the bytes that have been read. No read may be pending. */
  @Override
  public void close() {
    endPrefetch();
    releaseBuffers();
    closedStorageBytes = getStorageBytes();
    storageReads.clear();
    indexRanges.clear();
    columnRanges = Map.of();
  }

  private void releaseBuffers() {
    bufferReleases.forEach(Runnable::run);
    bufferReleases.clear();
  }

  private List<Replica> listReplicas(RunTask task, int firstPosition, int count) {
    List<Replica> replicas = new ArrayList<>(count);
    for (int position = firstPosition; position < firstPosition + count; position++) {
      replicas.add(source.reader.getReplica(task.getStorageAddresses(task.getReplicas(position))));
    }
    return replicas;
  }

  /** Cuts a tile's selection into ranges, each within one column, extent and read unit. */
  private List<TileRange.Columns> createRanges(ColumnSelection.Tile tile) {
    TileReplicas replicas = Objects.requireNonNull(tiles.get(tile.blobId()));
    TileIndex index = tile.index();
    List<TileRange.Columns> ranges = new ArrayList<>();
    ReadUnits units = new ReadUnits(index);
    for (int entry = tile.entries().nextSetBit(0);
        entry >= 0;
        entry = tile.entries().nextSetBit(entry + 1)) {
      int start = index.getEntryStart(entry);
      int end = index.getEntryStart(entry + 1);
      if (start == end) {
        continue;
      }
      TileRange.Columns last = ranges.isEmpty() ? null : ranges.getLast();
      Extent extent =
          last != null && last.extent != null && last.extent.getEnd() >= end
              ? last.extent
              : findExtent(tile.blobId(), start, end - start);
      BucketFilter filter = tile.getFilter(entry);
      int unitNumber = units.findUnitNumber(entry);
      // A cached column chunk has all buckets.
      if (extent == null && !filter.isAll()) {
        ranges.add(new TileRange.Buckets(replicas, index, entry, filter));
        ranges.getLast().unitNumber = unitNumber;
        continue;
      }
      boolean extendsLast =
          last != null
              && last.getFilter().isAll()
              && last.offset + last.length == start
              && Objects.equals(last.extent, extent)
              && last.getColumnPosition() == entry / index.getChunkCount()
              && last.unitNumber == unitNumber;
      int firstEntry = extendsLast ? ranges.removeLast().firstEntry : entry;
      ranges.add(new TileRange.Columns(replicas, index, firstEntry, entry + 1));
      ranges.getLast().extent = extent;
      ranges.getLast().unitNumber = unitNumber;
    }
    return ranges;
  }

  private @Nullable Extent findExtent(long blobId, int offset, int length) {
    return usesDiskCache() ? source.diskCache.findExtent(blobId, offset, length) : null;
  }

  /** Reads from the disk cache and from storage at once, and then what the cache failed to give. */
  private CompletableFuture<Void> readRanges(List<? extends TileRange> ranges) {
    List<TileRange> hits = new ArrayList<>();
    List<TileRange> misses = new ArrayList<>();
    ranges.forEach(range -> (range.extent != null ? hits : misses).add(range));
    if (!usesDiskCache()) {
      return readFromStorage(misses);
    }
    markAwaitedRanges(hits);
    CompletableFuture<Void> cacheRead =
        source
            .diskCache
            .readRanges(ranges)
            .thenCompose(
                payload -> {
                  bufferReleases.add(payload::close);
                  hits.removeIf(TileRange::isRead);
                  hits.forEach(range -> range.extent = null);
                  return readFromStorage(hits);
                });
    return CompletableFuture.allOf(cacheRead, readFromStorage(misses));
  }

  private void markAwaitedRanges(List<TileRange> ranges) {
    if (source.diskCache.isFull()) {
      UpcomingReads reads = upcomingReads.get();
      ranges.forEach(range -> range.isAwaited = range.intersects(reads));
    }
  }

  private ReplicaReader.Reads createReads(List<? extends TileRange> ranges) {
    ReplicaReader.Reads reads = source.reader.new Reads(deadlineMillis, probeTimeoutMillis);
    if (expectsSparseBuckets) {
      reads.limitToEstimates(ranges);
    }
    storageReads.add(reads);
    return reads;
  }

  /** Reads those of {@code ranges} that are unread, and offers all to the disk cache. */
  private CompletableFuture<Void> readFromStorage(List<TileRange> ranges) {
    if (ranges.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    if (isCancelled) {
      return CompletableFuture.failedFuture(createCancelledError());
    }
    List<TileRange> unreadRanges = ranges.stream().filter(range -> !range.isRead()).toList();
    ReplicaReader.Reads reads = createReads(unreadRanges);
    return reads
        .readRanges(unreadRanges)
        .whenComplete(
            (_, failure) -> {
              if (failure == null && usesDiskCache()) {
                markAwaitedRanges(ranges);
                CompletableFuture<?> write = source.diskCache.writeRanges(ranges);
                cacheWrites = CompletableFuture.allOf(cacheWrites, write).exceptionally(_ -> null);
                bufferReleases.add(() -> write.whenComplete((_, _) -> reads.close()));
              } else {
                bufferReleases.add(reads::close);
              }
            });
  }
}
