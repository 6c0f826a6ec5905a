package io.kelvin.coordinator.replication;

import io.kelvin.coordinator.membership.Node;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.TileRecord;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Establishes that a committed tile has two intact copies, before it is acknowledged again. */
final class ReplicaConfirmer {
  private final ReplicaSets replicaSets;
  private final Placement placement;
  private final BlobClient blobs;
  private final TileCopier copier;
  private final Trimmer trimmer;

  /** By blob id. A slow request is resent, and its duplicates must not read the tile again. */
  private final Map<Long, CompletableFuture<List<Node>>> confirmations = new HashMap<>();

  ReplicaConfirmer(
      ReplicaSets replicaSets,
      Placement placement,
      BlobClient blobs,
      TileCopier copier,
      Trimmer trimmer) {
    this.replicaSets = replicaSets;
    this.placement = placement;
    this.blobs = blobs;
    this.copier = copier;
    this.trimmer = trimmer;
  }

  /**
   * Returns the replicas that are intact now and not surplus, in order of node number. A single one
   * is copied first, so the list has one element only if no other node can take the tile.
   */
  CompletableFuture<List<Node>> confirmReplicas(TileRecord tile) {
    CompletableFuture<List<Node>> confirmation = confirmations.get(tile.getBlobId());
    if (confirmation == null) {
      confirmation =
          blobs
              .findIntactCopies(
                  tile,
                  replicaSets.getReplicas(tile, node -> node.getState() != Node.State.DEAD),
                  true)
              .thenCompose(
                  nodes ->
                      nodes.size() == 1
                          ? addSecondCopy(tile, nodes.getFirst())
                          : CompletableFuture.completedFuture(
                              trimmer.excludeSurplusReplicas(tile.getBlobId(), nodes)));
      confirmations.put(tile.getBlobId(), confirmation);
    }
    CompletableFuture<List<Node>> shared = confirmation;
    return shared.whenComplete((_, _) -> confirmations.remove(tile.getBlobId(), shared));
  }

  private CompletableFuture<List<Node>> addSecondCopy(TileRecord tile, Node source) {
    copier.checkUnlocked(tile);
    Node target = chooseTarget(tile, source);
    if (target == null) {
      return CompletableFuture.completedFuture(List.of(source));
    }
    return copier
        .copyTile(tile, source, target, () -> {})
        .handle(
            (_, failure) -> {
              if (failure != null) {
                throw new KelvinException(
                    ErrorCode.UNAVAILABLE,
                    "tile %s has one intact replica, and copying it failed: %s"
                        .formatted(tile.getTileId(), KelvinException.from(failure).getMessage()));
              }
              return Stream.of(source, target)
                  .sorted(Comparator.comparingInt(Node::getNumber))
                  .toList();
            });
  }

  /** Prefers a node that has not just failed to confirm its replica. */
  private @Nullable Node chooseTarget(TileRecord tile, Node source) {
    List<Node> candidates = placement.getCandidates(tile.getLength());
    List<Node> unrecorded =
        candidates.stream().filter(node -> !ReplicaSets.isRecorded(tile, node)).toList();
    Node target =
        placement
            .getPolicy()
            .chooseTarget(
                unrecorded.isEmpty() ? candidates : unrecorded, List.of(source), _ -> true);
    return target != null || source.isDraining()
        ? target
        : placement.findFallbackTarget(tile.getLength(), List.of(source), _ -> true).orElse(null);
  }
}
