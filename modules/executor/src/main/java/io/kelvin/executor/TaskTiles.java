package io.kelvin.executor;

import io.kelvin.format.TileIndex;
import io.kelvin.protocol.proto.RunTask;
import io.kelvin.protocol.proto.WorkStats;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The tiles that one {@link ScanJob} reads. Confined to the event loop. */
final class TaskTiles {
  static final int MIN_PREFETCH_TASK_COUNT = 2;

  /** A tile's replicas, scan and buffer views. */
  private static final int TILE_BYTES = 1024;

  /** A job's selection has a bit for each entry of an index, which has 26 bytes. */
  private static final int INDEX_BYTES_PER_SELECTION_BYTE = 200;

  /** A query that hides earlier cache entries reads its own copy. */
  record SharedIndex(long blobId, int indexLength, long minCacheSequence)
      implements BufferPool.SharedBytes {
    @Override
    public long getByteCount() {
      return IndexCache.getEntryBytes(indexLength);
    }
  }

  private final ExecutorResources resources;
  private final Map<Long, TileInput> tiles = new LinkedHashMap<>();

  TaskTiles(ExecutorResources resources) {
    this.resources = resources;
  }

  /**
   * Starts loading the indexes of the session's next tasks into the cache. Each task lacks only a
   * few, and a request costs far more than an index; see journal/task-batches.md. A task reads by
   * itself whatever fails here.
   */
  static void prefetchIndexes(QuerySession session) {
    if (!session.isOpen()
        || session.waitingRuns.size() < MIN_PREFETCH_TASK_COUNT
        || session.waitingRuns.getFirst().hasPrefetchedIndexes) {
      return;
    }
    IndexCache cache = session.resources.indexCache();
    TaskTiles missingTiles = new TaskTiles(session.resources);
    long freeBytes = cache.getMaxPrefetchBytes();
    for (TaskRun run : session.waitingRuns) {
      RunTask command = run.command;
      run.hasPrefetchedIndexes = freeBytes > 0;
      for (int range = 0, position = 0;
          range < command.getBlobIdsCount() && freeBytes > 0;
          range++) {
        if (!IndexCache.isShared(command.getIndexLengths(range))
            && cache.findIndex(command.getBlobIds(range), session.minCacheSequence) == null
            && missingTiles.addTile(command, range, position)) {
          freeBytes -= IndexCache.getEntryBytes(command.getIndexLengths(range));
        }
        position += command.getReplicaCounts(range);
      }
    }
    BufferPool pool = session.resources.indexPool();
    long byteCount = missingTiles.estimatePrivateBytes();
    if (!pool.hasRoom(byteCount)) {
      return;
    }
    ReplicaReader.Reads reads = session.createReads();
    var _ =
        pool.runWithBytes(
            session.flow,
            byteCount,
            () -> missingTiles.loadIndexes(reads, session.minCacheSequence));
    WorkStats.Builder stats = session.waitingRuns.getFirst().stats;
    stats.setBytesRead(stats.getBytesRead() + reads.getByteCount());
  }

  /** Adds the tiles of {@code command} that are not yet present. */
  void addTiles(RunTask command) {
    for (int range = 0, position = 0; range < command.getBlobIdsCount(); range++) {
      addTile(command, range, position);
      position += command.getReplicaCounts(range);
    }
  }

  /** Adds the tile of {@code range}, whose replicas start at {@code position}, if it is absent. */
  boolean addTile(RunTask command, int range, int position) {
    long blobId = command.getBlobIds(range);
    if (tiles.containsKey(blobId)) {
      return false;
    }
    List<Replica> replicas = new ArrayList<>(command.getReplicaCounts(range));
    for (int index = 0; index < command.getReplicaCounts(range); index++) {
      String address = command.getStorageAddresses(command.getReplicas(position + index));
      replicas.add(resources.replicaReader().getReplica(address));
    }
    tiles.put(blobId, new TileInput(blobId, command.getIndexLengths(range), replicas));
    return true;
  }

  /** Returns the heap that a job needs for a tile, with its index. */
  static long estimateTileBytes(int indexLength) {
    return TILE_BYTES
        + indexLength / INDEX_BYTES_PER_SELECTION_BYTE
        + IndexCache.getEntryBytes(indexLength);
  }

  /** Returns the heap that the tiles need beside {@link #listSharedIndexes}. */
  long estimatePrivateBytes() {
    long byteCount = 0;
    for (TileInput tile : tiles.values()) {
      byteCount += estimateTileBytes(tile.indexLength);
      byteCount -=
          IndexCache.isShared(tile.indexLength) ? IndexCache.getEntryBytes(tile.indexLength) : 0;
    }
    return byteCount;
  }

  Set<SharedIndex> listSharedIndexes(long minCacheSequence) {
    return tiles.values().stream()
        .filter(tile -> IndexCache.isShared(tile.indexLength))
        .map(tile -> new SharedIndex(tile.blobId, tile.indexLength, minCacheSequence))
        .collect(Collectors.toSet());
  }

  void clear() {
    tiles.clear();
  }

  void clearSelection() {
    tiles.values().forEach(TileInput::clearSelection);
  }

  TileInput getTile(long blobId) {
    return Objects.requireNonNull(tiles.get(blobId));
  }

  /** Gives each tile its index: one cached since {@code minCacheSequence}, or else from storage. */
  CompletableFuture<Void> loadIndexes(ReplicaReader.Reads reads, long minCacheSequence) {
    IndexCache cache = resources.indexCache();
    List<TileRange> ranges = new ArrayList<>();
    List<CompletableFuture<?>> otherLoads = new ArrayList<>();
    for (TileInput tile : tiles.values()) {
      TileIndex index =
          tile.hasIndex() ? tile.getIndex() : cache.findIndex(tile.blobId, minCacheSequence);
      CompletableFuture<?> otherLoad = cache.findLoad(tile.blobId);
      if (index != null) {
        tile.setIndex(index);
      } else if (otherLoad != null) {
        otherLoads.add(otherLoad);
      } else {
        ranges.add(new TileRange.Index(tile, tile.indexLength));
      }
    }
    cache.evictEntries();
    CompletableFuture<Void> load =
        reads
            .readRanges(ranges)
            .whenComplete((_, _) -> reads.close())
            .thenRun(
                () ->
                    ranges.forEach(
                        range -> cache.putIndex(range.tile.blobId, range.tile.getIndex())));
    for (TileRange range : ranges) {
      if (IndexCache.isShared(range.tile.indexLength)) {
        cache.recordLoad(range.tile.blobId, load);
      }
    }
    // If another job's read fails, this one tries its own replicas.
    return otherLoads.isEmpty()
        ? load
        : load.thenCompose(
                _ -> CompletableFuture.allOf(otherLoads.toArray(CompletableFuture[]::new)))
            .thenCompose(_ -> loadIndexes(reads, minCacheSequence));
  }

  /** Returns the ranges that hold the selected columns of all tiles. */
  List<TileRange> createRanges() {
    List<TileRange> ranges = new ArrayList<>();
    for (TileInput tile : tiles.values()) {
      ranges.addAll(tile.createRanges());
    }
    return ranges;
  }
}
