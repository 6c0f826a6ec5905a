package io.kelvin.executor;

import io.kelvin.format.TileIndex;
import io.kelvin.protocol.proto.RunTask;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** The tiles that one {@link ScanJob} reads. Confined to the event loop. */
final class TaskTiles {
  private final ExecutorResources resources;
  private final Map<Long, TileInput> tiles = new LinkedHashMap<>();

  TaskTiles(ExecutorResources resources) {
    this.resources = resources;
  }

  /** Adds the tiles of {@code command} that are not yet present. */
  void addTiles(RunTask command) {
    Replica[] storageNodes = new Replica[command.getStorageAddressesCount()];
    for (int node = 0; node < storageNodes.length; node++) {
      storageNodes[node] = resources.replicaReader().getReplica(command.getStorageAddresses(node));
    }
    for (int range = 0, position = 0; range < command.getBlobIdsCount(); range++) {
      List<Replica> replicas = new ArrayList<>(command.getReplicaCounts(range));
      for (int count = command.getReplicaCounts(range); count > 0; count--) {
        replicas.add(storageNodes[command.getReplicas(position++)]);
      }
      long blobId = command.getBlobIds(range);
      tiles.putIfAbsent(blobId, new TileInput(blobId, command.getIndexLengths(range), replicas));
    }
  }

  TileInput getTile(long blobId) {
    return Objects.requireNonNull(tiles.get(blobId));
  }

  /** Gives each tile its index: one cached since {@code minCacheSequence}, or else from storage. */
  CompletableFuture<Void> loadIndexes(ReplicaReader.Reads reads, long minCacheSequence) {
    IndexCache cache = resources.indexCache();
    List<TileRange> ranges = new ArrayList<>();
    for (TileInput tile : tiles.values()) {
      TileIndex index = cache.findIndex(tile.blobId, minCacheSequence);
      if (index == null) {
        ranges.add(new TileRange.Index(tile, tile.indexLength));
      } else {
        tile.setIndex(index);
      }
    }
    return reads
        .readRanges(ranges)
        .thenRun(
            () -> {
              reads.close();
              ranges.forEach(range -> cache.putIndex(range.tile.blobId, range.tile.getIndex()));
            });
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
