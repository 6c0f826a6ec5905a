package io.kelvin.coordinator.replication;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.placement.PlacementPolicy;
import io.kelvin.coordinator.placement.ReplicaClassifier;
import io.kelvin.coordinator.placement.ReplicaHealth;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/**
 * Handles {@link ReplicaHealth#OVER_REPLICATED}: removes surplus replicas, from the catalog first,
 * and from the disk after that commit. A replica is surplus only if the full count remains, on as
 * many hosts and racks, on nodes that are live, have no disk or certificate fault, are not
 * draining, and have just verified their copies. A corrupt or unreadable file is deleted once the
 * full count has been verified.
 */
final class Trimmer {
  private final LeaderTerm term;
  private final PlacementPolicy policy;
  private final Predicate<Node> isVerifiable;
  private final Predicate<Node> isTrimmable;
  private final ReplicaSets replicaSets;
  private final TileCopier copier;
  private final Inventory inventory;
  private final BlobClient blobs;
  private CompletableFuture<Void> pass = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> damagedFilePass = CompletableFuture.completedFuture(null);

  Trimmer(
      LeaderTerm term,
      Membership membership,
      PlacementPolicy policy,
      ReplicaSets replicaSets,
      TileCopier copier,
      Inventory inventory,
      BlobClient blobs) {
    this.term = term;
    this.policy = policy;
    isVerifiable = node -> ReplicaClassifier.isVerifiable(membership, node);
    isTrimmable = node -> ReplicaClassifier.isTrimmable(membership, node);
    this.replicaSets = replicaSets;
    this.copier = copier;
    this.inventory = inventory;
    this.blobs = blobs;
  }

  /** Starts a pass if any tile has a surplus replica. Returns whether a pass is running. */
  boolean checkReplicas(ReplicaCensus census) {
    if (pass.isDone() && census.getTileCount(ReplicaHealth.OVER_REPLICATED) > 0) {
      pass =
          replicaSets.scanTiles(
              term.getCatalog()
                  .scanTiles(census.getClassifier().createFilter(ReplicaHealth.OVER_REPLICATED)),
              tiles ->
                  runInBatches(
                      tiles.stream().map(TileRecord::getBlobId).toList(), this::trimTiles));
      term.logFailure(pass, "trimming surplus replicas");
    }
    if (damagedFilePass.isDone()) {
      damagedFilePass = CompletableFuture.completedFuture(null);
      inventory
          .takeDamagedIds()
          .forEach(
              (node, blobIds) ->
                  damagedFilePass =
                      damagedFilePass.thenCompose(
                          _ -> runInBatches(blobIds, tiles -> deleteDamagedFiles(node, tiles))));
      term.logFailure(damagedFilePass, "deleting damaged files");
    }
    return !pass.isDone();
  }

  /** Returns {@code intactNodes} without the replicas that trimming has removed or is to remove. */
  List<Node> excludeSurplusReplicas(long blobId, List<Node> intactNodes) {
    TileRecord tile = term.getCatalog().findTile(blobId).orElse(TileRecord.getDefaultInstance());
    List<Node> replicas = new ArrayList<>(intactNodes);
    while (replicas.size() > term.getOptions().replicaCount()) {
      replicas.remove(
          replicas.stream()
              .filter(node -> !ReplicaSets.isRecorded(tile, node))
              .findFirst()
              .or(() -> policy.findSurplusReplica(replicas, _ -> true, _ -> 0))
              .orElseGet(replicas::getLast));
    }
    return replicas;
  }

  /** Passes on the current records of a few tiles at a time, so that queries keep the disks. */
  private CompletableFuture<?> runInBatches(
      List<Long> blobIds, Function<List<TileRecord>, CompletableFuture<?>> batchHandler) {
    int batchSize =
        CopyPass.BUSY_TRANSFER_COUNT * Math.max(1, replicaSets.selectNodes(isVerifiable).size());
    CompletableFuture<?> completion = CompletableFuture.completedFuture(null);
    for (List<Long> batch : blobIds.stream().gather(Gatherers.windowFixed(batchSize)).toList()) {
      completion =
          completion
              .thenCompose(_ -> term.yieldLoop())
              .thenCompose(
                  _ ->
                      batchHandler.apply(
                          batch.stream()
                              .flatMap(blobId -> term.getCatalog().findTile(blobId).stream())
                              .toList()));
    }
    return completion;
  }

  private CompletableFuture<?> trimTiles(List<TileRecord> tiles) {
    Map<Node, List<TileRecord>> tilesByNode = new LinkedHashMap<>();
    Map<Node, Long> removedBytesByNode = new HashMap<>();
    for (TileRecord tile : tiles) {
      policy
          .findSurplusReplica(
              replicaSets.getReplicas(tile, isTrimmable),
              isVerifiable,
              node -> removedBytesByNode.getOrDefault(node, 0L))
          .ifPresent(
              surplus -> {
                tilesByNode.computeIfAbsent(surplus, _ -> new ArrayList<>()).add(tile);
                removedBytesByNode.merge(surplus, tile.getLength(), Long::sum);
              });
    }
    return CompletableFuture.allOf(
        tilesByNode.entrySet().stream()
            .map(
                entry ->
                    findRedundantIds(entry.getKey(), entry.getValue())
                        .thenCompose(blobIds -> removeReplicas(entry.getKey(), blobIds)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> deleteDamagedFiles(Node node, List<TileRecord> tiles) {
    Predicate<Long> isDeletable = blobId -> isStillSurplus(node, blobId);
    return findRedundantIds(node, tiles)
        .thenAccept(
            blobIds ->
                blobs.deleteBlobs(
                    node.getInfo(),
                    BlobKind.BLOB_KIND_TILE,
                    blobIds.stream().filter(isDeletable).toList(),
                    "their files are damaged, and the full count of other replicas was verified",
                    isDeletable));
  }

  /** Returns the blob ids of the tiles that have their full count intact without {@code node}. */
  private CompletableFuture<List<Long>> findRedundantIds(Node node, List<TileRecord> tiles) {
    Map<Long, CompletableFuture<List<Node>>> intactCopies = new LinkedHashMap<>();
    for (TileRecord tile : tiles) {
      List<Node> others = getRemainingReplicas(tile, node);
      if (isRedundant(node, tile.getBlobId(), others)) {
        intactCopies.put(tile.getBlobId(), blobs.findIntactCopies(tile, others, false));
      }
    }
    return CompletableFuture.allOf(intactCopies.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                intactCopies.entrySet().stream()
                    .filter(
                        entry -> isRedundant(node, entry.getKey(), entry.getValue().resultNow()))
                    .map(Map.Entry::getKey)
                    .toList());
  }

  /** Returns whether the copy on {@code node} can be removed now, given {@code intactNodes}. */
  private boolean isRedundant(Node node, long blobId, List<Node> intactNodes) {
    TileRecord tile = term.getCatalog().findTile(blobId).orElse(TileRecord.getDefaultInstance());
    List<Node> remaining =
        getRemainingReplicas(tile, node).stream().filter(intactNodes::contains).toList();
    // A damaged file is no replica, so it adds no failure domain.
    boolean isSurplus =
        ReplicaSets.isRecorded(tile, node)
            ? policy.isSurplus(node, remaining)
            : remaining.size() >= term.getOptions().replicaCount();
    return isSurplus && !copier.isLocked(blobId) && !inventory.isReconciling(node);
  }

  private List<Node> getRemainingReplicas(TileRecord tile, Node removed) {
    return replicaSets.getReplicas(tile, isVerifiable.and(node -> !node.equals(removed)));
  }

  /** Returns whether the catalog neither counts the node's copy nor can be about to. */
  private boolean isStillSurplus(Node node, long blobId) {
    return node.isLive()
        && !inventory.isReconciling(node)
        && !copier.isLocked(blobId)
        && term.getCatalog()
            .findTile(blobId)
            .filter(tile -> ReplicaSets.isRecorded(tile, node))
            .isEmpty();
  }

  private CompletableFuture<?> removeReplicas(Node node, List<Long> blobIds) {
    NodeInfo info = node.getInfo();
    blobIds.forEach(copier::lockTile);
    return replicaSets
        .removeReplicas(node.toCopy(), blobIds, term.getOptions().replicaCount())
        .thenAccept(
            removedIds -> {
              inventory.excludeTrimmedReplicas(node, removedIds);
              // The files of a dead node are found by its next inventory.
              if (node.getState() != Node.State.DEAD) {
                blobs.deleteBlobs(
                    info,
                    BlobKind.BLOB_KIND_TILE,
                    removedIds,
                    "they are surplus, and the full count of other replicas was verified",
                    blobId -> isStillSurplus(node, blobId));
              }
            })
        .whenComplete((_, failure) -> blobIds.forEach(copier::unlockTile));
  }
}
