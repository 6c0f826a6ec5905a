package io.kelvin.coordinator.replication;

import static io.kelvin.coordinator.replication.ReplicaSets.countReplicas;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/**
 * Removes surplus replicas: from the catalog first, and from the disk after that commit. A replica
 * is surplus only if the full count remains on nodes that are live, have no disk or certificate
 * fault, are not draining, and have just verified their copies. A corrupt or unreadable file is
 * deleted by the same rule.
 */
final class Trimmer {
  private final LeaderTerm term;
  private final Predicate<Node> isHealthy;

  /** A draining node is emptied in any state, so that its death does not stop its drain. */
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
      ReplicaSets replicaSets,
      TileCopier copier,
      Inventory inventory,
      BlobClient blobs) {
    this.term = term;
    this.isHealthy = node -> node.isLiveWithoutFault() && !membership.isLate(node);
    this.isTrimmable = isHealthy.or(Node::isDraining);
    this.replicaSets = replicaSets;
    this.copier = copier;
    this.inventory = inventory;
    this.blobs = blobs;
  }

  /** Starts a pass if any tile has a surplus replica. Returns whether a pass is running. */
  boolean checkReplicas() {
    if (pass.isDone()) {
      int replicaCount = term.getOptions().replicaCount();
      BitSet trimmable = replicaSets.getNodeNumbers(isTrimmable);
      BitSet staying = replicaSets.getNodeNumbers(isHealthy.and(Node::isSchedulable));
      Predicate<int[]> hasSurplus =
          replicas ->
              countReplicas(replicas, trimmable) > replicaCount
                  && countReplicas(replicas, staying) >= replicaCount;
      if (term.getCatalog().countTiles(hasSurplus) > 0) {
        pass =
            replicaSets.scanTiles(
                term.getCatalog().scanTiles(hasSurplus),
                tiles ->
                    runInBatches(
                        tiles.stream().map(TileRecord::getBlobId).toList(), this::trimTiles));
        term.logFailure(pass, "trimming surplus replicas");
      }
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
              .orElseGet(() -> chooseSurplusReplica(replicas, Map.of())));
    }
    return replicas;
  }

  /** Passes on the current records of a few tiles at a time, so that queries keep the disks. */
  private CompletableFuture<?> runInBatches(
      List<Long> blobIds, Function<List<TileRecord>, CompletableFuture<?>> batchHandler) {
    int batchSize =
        Repair.BUSY_TRANSFER_COUNT
            * Math.max(1, replicaSets.getNodeNumbers(isHealthy).cardinality());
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
    for (TileRecord tile : tiles) {
      List<Node> replicas = replicaSets.getReplicas(tile, isTrimmable);
      if (replicas.size() > term.getOptions().replicaCount()) {
        Node surplus = chooseSurplusReplica(replicas, tilesByNode);
        tilesByNode.computeIfAbsent(surplus, _ -> new ArrayList<>()).add(tile);
      }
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
    long remainingCount =
        term.getCatalog().findTile(blobId).stream()
            .flatMap(tile -> getRemainingReplicas(tile, node).stream())
            .filter(intactNodes::contains)
            .count();
    return remainingCount >= term.getOptions().replicaCount()
        && !copier.isLocked(blobId)
        && !inventory.isReconciling(node);
  }

  private List<Node> getRemainingReplicas(TileRecord tile, Node removed) {
    return replicaSets.getReplicas(
        tile, isHealthy.and(node -> node.isSchedulable() && !node.equals(removed)));
  }

  /**
   * Prefers a draining node, then one with a certificate fault, then one that shares its host, then
   * the one with the most tiles.
   */
  private Node chooseSurplusReplica(
      List<Node> replicas, Map<Node, List<TileRecord>> pendingRemovals) {
    return Collections.max(
        replicas,
        Comparator.comparing(Node::isDraining)
            .thenComparing(Node::hasCertificateFault)
            .thenComparing(node -> Placement.sharesHost(node, replicas))
            .thenComparingLong(
                node ->
                    term.getCatalog().getReplicaCount(node.getNumber())
                        - pendingRemovals.getOrDefault(node, List.of()).size()));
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
