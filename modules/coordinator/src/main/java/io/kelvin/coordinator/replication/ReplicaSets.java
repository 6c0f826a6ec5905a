package io.kelvin.coordinator.replication;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.placement.NodeSet;
import io.kelvin.coordinator.placement.PlacementPolicy;
import io.kelvin.coordinator.placement.ReplicaHealth;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.AddReplicas;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.RemoveReplicas;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads and changes the catalog's replicas of tiles, in terms of the nodes' states. */
public final class ReplicaSets {
  /** The most tiles that one step of a scan reads, and that one command names. */
  static final int BATCH_SIZE = 4_096;

  /** For a scan that decodes each segment. During an outage, it selects all of them. */
  static final int DECODED_BATCH_SIZE = 256;

  private final LeaderTerm term;
  private final Membership membership;
  private final PlacementPolicy policy;
  private final Catalog.ReplicaSetWatcher watcher;
  private @Nullable ReplicaCensus latestCensus;

  ReplicaSets(LeaderTerm term, Membership membership, PlacementPolicy policy) {
    this.policy = policy;
    this.term = term;
    this.membership = membership;
    watcher = term.getCatalog().createReplicaSetWatcher();
  }

  /** Classifies every retained tile, in a time that follows the changes since the last call. */
  public ReplicaCensus takeCensus() {
    if (latestCensus == null) {
      watcher.visitChanges((_, _) -> {});
      latestCensus = takeFullCensus();
    } else {
      latestCensus =
          latestCensus.takeNextCensus(term.getCatalog(), policy.createClassifier(), watcher);
    }
    return latestCensus;
  }

  /** Equals {@link #takeCensus}, in a time linear in the distinct replica sets. */
  public ReplicaCensus takeFullCensus() {
    return new ReplicaCensus(term.getCatalog(), policy.createClassifier());
  }

  /** Returns whether any retained tile, even a deleted or replaced one, has no live replica. */
  public boolean hasUnreadableTiles() {
    return takeCensus().getTileCount(ReplicaHealth.UNRECOVERABLE) > 0;
  }

  /** Returns the tile's replicas that pass {@code filter}, as a mutable list. */
  public List<Node> getReplicas(TileRecord tile, Predicate<Node> filter) {
    List<Node> replicas = new ArrayList<>();
    for (int index = 0; index < tile.getReplicaNodeNumbersCount(); index++) {
      Node node = membership.findNode(tile.getReplicaNodeNumbers(index));
      if (node != null && filter.test(node)) {
        replicas.add(node);
      }
    }
    return replicas;
  }

  /**
   * Returns the file whose replicas stand for {@code tile}: its own, or its segment with the fewest
   * live replicas.
   */
  public TileRecord findLeastReplicatedFile(TileRecord tile) {
    return !tile.getIsCompacted()
        ? tile
        : selectLeastReplicatedFile(tile, term.getCatalog().listFilesOf(tile));
  }

  /** Like {@link #findLeastReplicatedFile} for retained {@code tiles} of one dataset. */
  public List<TileRecord> findLeastReplicatedFiles(List<TileRecord> tiles) {
    List<List<TileRecord>> files = term.getCatalog().listFilesOfEach(tiles);
    return IntStream.range(0, tiles.size())
        .mapToObj(index -> selectLeastReplicatedFile(tiles.get(index), files.get(index)))
        .toList();
  }

  private TileRecord selectLeastReplicatedFile(TileRecord tile, List<TileRecord> files) {
    return files.stream()
        .min(Comparator.comparingInt(file -> getReplicas(file, Permission.READ).size()))
        .orElse(tile);
  }

  /** Returns the storage nodes that pass {@code filter} now. */
  NodeSet selectNodes(Predicate<Node> filter) {
    return new NodeSet(membership.getNodes(node -> node.isStorage() && filter.test(node)));
  }

  static int[] getNodeNumbers(TileRecord tile) {
    return tile.getReplicaNodeNumbersList().stream().mapToInt(Integer::intValue).toArray();
  }

  static boolean isRecorded(TileRecord tile, Node node) {
    return tile.getReplicaNodeNumbersList().contains(node.getNumber());
  }

  /** Passes the blob ids of a node's recorded replicas to {@code batchHandler}, batch by batch. */
  CompletableFuture<Void> scanNode(
      Node node, Function<List<Long>, CompletableFuture<?>> batchHandler) {
    int nodeNumber = node.getNumber();
    if (term.getCatalog().getReplicaCount(nodeNumber) == 0) {
      return CompletableFuture.completedFuture(null);
    }
    return scanTiles(
        term.getCatalog().scanTiles(replicas -> Arrays.binarySearch(replicas, nodeNumber) >= 0),
        tiles -> batchHandler.apply(tiles.stream().map(TileRecord::getBlobId).toList()));
  }

  /** Reads {@code cursor} to its end, and lets other work run between the batches. */
  CompletableFuture<Void> scanTiles(
      Catalog.TileCursor cursor, Function<List<TileRecord>, CompletableFuture<?>> batchHandler) {
    return scanTiles(cursor, BATCH_SIZE, batchHandler);
  }

  CompletableFuture<Void> scanTiles(
      Catalog.TileCursor cursor,
      int batchSize,
      Function<List<TileRecord>, CompletableFuture<?>> batchHandler) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    scanNextBatch(cursor, batchSize, batchHandler, completion);
    return completion;
  }

  CompletableFuture<?> addReplicas(BlobCopy copy, List<Long> blobIds) {
    if (blobIds.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return term.submit(
        Command.newBuilder()
            .setAddReplicas(AddReplicas.newBuilder().setCopy(copy).addAllBlobIds(blobIds)));
  }

  /** Returns the blob ids whose replica on the incarnation was removed. */
  CompletableFuture<List<Long>> removeReplicas(
      BlobCopy copy, List<Long> blobIds, int minRemainingCount) {
    if (blobIds.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    RemoveReplicas.Builder command =
        RemoveReplicas.newBuilder()
            .setNodeId(copy.getNodeId())
            .setIncarnation(copy.getIncarnation())
            .addAllBlobIds(blobIds)
            .setMinRemainingCount(minRemainingCount);
    return term.submit(Command.newBuilder().setRemoveReplicas(command))
        .thenApply(CommandResult::getChangedBlobIdsList);
  }

  private void scanNextBatch(
      Catalog.TileCursor cursor,
      int batchSize,
      Function<List<TileRecord>, CompletableFuture<?>> batchHandler,
      CompletableFuture<Void> completion) {
    term.yieldLoop()
        .thenCompose(_ -> batchHandler.apply(cursor.readNext(batchSize)))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                completion.completeExceptionally(failure);
              } else if (cursor.isDone()) {
                completion.complete(null);
              } else {
                scanNextBatch(cursor, batchSize, batchHandler, completion);
              }
            });
  }
}
