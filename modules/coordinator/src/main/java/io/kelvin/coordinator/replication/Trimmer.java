package io.kelvin.coordinator.replication;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.placement.PlacementPolicy;
import io.kelvin.coordinator.placement.ReplicaClassifier;
import io.kelvin.coordinator.placement.ReplicaHealth;
import io.kelvin.coordinator.term.LeaderTerm;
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
 * Handles {@link ReplicaHealth#OVER_REPLICATED}: chooses the surplus replicas, and proposes them
 * and the corrupt or unreadable files to {@link DeletionGuard}.
 */
final class Trimmer {
  private final LeaderTerm term;
  private final PlacementPolicy policy;
  private final Predicate<Node> isVerifiable;
  private final Predicate<Node> isTrimmable;
  private final ReplicaSets replicaSets;

  private final Inventory inventory;
  private final DeletionGuard deletionGuard;
  private CompletableFuture<Void> pass = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> damagedFilePass = CompletableFuture.completedFuture(null);

  Trimmer(
      LeaderTerm term,
      Membership membership,
      PlacementPolicy policy,
      ReplicaSets replicaSets,
      Inventory inventory,
      DeletionGuard deletionGuard) {
    this.term = term;
    this.policy = policy;
    isVerifiable = node -> ReplicaClassifier.isVerifiable(membership, node);
    isTrimmable = node -> ReplicaClassifier.isTrimmable(membership, node);
    this.replicaSets = replicaSets;

    this.inventory = inventory;
    this.deletionGuard = deletionGuard;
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
    Map<Node, List<Long>> blobIdsByNode = new LinkedHashMap<>();
    Map<Node, Long> removedBytesByNode = new HashMap<>();
    for (TileRecord tile : tiles) {
      policy
          .findSurplusReplica(
              replicaSets.getReplicas(tile, isTrimmable),
              isVerifiable,
              node -> removedBytesByNode.getOrDefault(node, 0L))
          .ifPresent(
              surplus -> {
                blobIdsByNode
                    .computeIfAbsent(surplus, _ -> new ArrayList<>())
                    .add(tile.getBlobId());
                removedBytesByNode.merge(surplus, tile.getLength(), Long::sum);
              });
    }
    return CompletableFuture.allOf(
        blobIdsByNode.entrySet().stream()
            .map(entry -> deletionGuard.removeSurplusReplicas(entry.getKey(), entry.getValue()))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> deleteDamagedFiles(Node node, List<TileRecord> tiles) {
    return deletionGuard.deleteDamagedFiles(
        node, tiles.stream().map(TileRecord::getBlobId).toList());
  }
}
