package io.kelvin.coordinator.replication;

import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderOptions;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.BlobCopy;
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
  /** A repeated ingest would otherwise read each segment once for each of its members. */
  private static final long SEGMENT_CONFIRMATION_MILLIS = 600_000;

  private final LeaderTerm term;
  private final ReplicaSets replicaSets;
  private final Placement placement;
  private final BlobClient blobs;
  private final TileCopier copier;
  private final Trimmer trimmer;

  /** By blob id. A slow request is resent, and its duplicates must not read the tile again. */
  private final Map<Long, CompletableFuture<List<Node>>> confirmations = new HashMap<>();

  private final Map<Long, List<BlobCopy>> confirmedCopiesBySegment = new HashMap<>();

  ReplicaConfirmer(
      LeaderTerm term,
      ReplicaSets replicaSets,
      Placement placement,
      BlobClient blobs,
      TileCopier copier,
      Trimmer trimmer) {
    this.term = term;
    this.replicaSets = replicaSets;
    this.placement = placement;
    this.blobs = blobs;
    this.copier = copier;
    this.trimmer = trimmer;
  }

  /**
   * Returns the replicas that are intact now and not surplus, in order of node number. A single one
   * is copied first, so the list has one element only if no other node can take the tile. For a
   * compacted tile, it is the shortest list of its segments, and never empty.
   */
  CompletableFuture<List<Node>> confirmReplicas(TileRecord tile) {
    List<TileRecord> files = term.getCatalog().listFilesOf(tile);
    if (files.isEmpty() || !files.getFirst().getIsSegment()) {
      return confirmFile(tile);
    }
    return files.stream()
        .map(segment -> confirmSegment(tile, segment))
        .reduce((first, second) -> first.thenCombine(second, (a, b) -> b.size() < a.size() ? b : a))
        .orElseThrow();
  }

  private CompletableFuture<List<Node>> confirmSegment(TileRecord member, TileRecord segment) {
    long blobId = segment.getBlobId();
    List<BlobCopy> confirmed = confirmedCopiesBySegment.getOrDefault(blobId, List.of());
    List<Node> remaining =
        replicaSets.getReplicas(
            segment, node -> node.isLive() && confirmed.contains(node.toCopy()));
    if (remaining.size() >= LeaderOptions.MIN_REPLICA_COUNT) {
      return CompletableFuture.completedFuture(trimmer.excludeSurplusReplicas(blobId, remaining));
    }
    return confirmFile(segment)
        .thenApply(
            nodes -> {
              if (nodes.isEmpty()) {
                // A retry adds a version once the replicas are known to be lost.
                throw new KelvinException(
                    ErrorCode.UNAVAILABLE,
                    "tile %s is in %s, of which no copy could be confirmed"
                        .formatted(member.getTileId(), segment.getTileId()));
              }
              List<BlobCopy> copies = nodes.stream().map(Node::toCopy).toList();
              if (confirmedCopiesBySegment.put(blobId, copies) == null) {
                term.getLoop()
                    .schedule(
                        SEGMENT_CONFIRMATION_MILLIS, () -> confirmedCopiesBySegment.remove(blobId));
              }
              return nodes;
            });
  }

  private CompletableFuture<List<Node>> confirmFile(TileRecord tile) {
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
