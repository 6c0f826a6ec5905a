package io.kelvin.coordinator.replication;

import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LayoutPins;
import io.kelvin.coordinator.term.LeaderOptions;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.TileUpload;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Establishes that a committed tile has two intact copies, before it is acknowledged again. */
final class ReplicaConfirmer {
  /**
   * The segments of one tile that are read at a time, so that other confirmations get their turn.
   */
  private static final int SEGMENT_WINDOW_SIZE = 16;

  private record Key(TileUpload upload, long blobId) {}

  private final LeaderTerm term;
  private final ReplicaSets replicaSets;
  private final Placement placement;
  private final BlobClient blobs;
  private final TileCopier copier;
  private final Trimmer trimmer;

  /** A slow request is resent, and its duplicates must not read the tile again. */
  private final Map<Key, CompletableFuture<List<Node>>> confirmations = new HashMap<>();

  private long lastSuccessMillis = Long.MIN_VALUE;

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

  /** Returns when a file was last confirmed, or Long.MIN_VALUE. */
  long getLastSuccessMillis() {
    return lastSuccessMillis;
  }

  /**
   * Returns the replicas that have read the tile for this {@code upload} and are not surplus, in
   * order of node number. A single one is copied first, so the list has one element only if no
   * other node can take the tile. For a compacted tile, it is the shortest list of its segments,
   * and never empty.
   */
  CompletableFuture<List<Node>> confirmReplicas(TileUpload upload, TileRecord tile) {
    Key key = new Key(upload, tile.getBlobId());
    CompletableFuture<List<Node>> confirmation =
        confirmations.computeIfAbsent(key, _ -> confirmFiles(tile));
    return confirmation.whenComplete((_, _) -> confirmations.remove(key, confirmation));
  }

  private CompletableFuture<List<Node>> confirmFiles(TileRecord tile) {
    List<TileRecord> files = term.getCatalog().listFilesOf(tile);
    if (files.isEmpty() || !files.getFirst().getIsSegment()) {
      return confirmFile(tile, 0);
    }
    // A rewrite must not delete the segments that have yet to be read.
    LayoutPins.Pin pin = term.getLayoutPins().pinLayout(tile.getDataset());
    return confirmSegments(tile, files).whenComplete((_, _) -> pin.close());
  }

  private CompletableFuture<List<Node>> confirmSegments(
      TileRecord member, List<TileRecord> segments) {
    int windowSize = Math.min(SEGMENT_WINDOW_SIZE, segments.size());
    return segments.subList(0, windowSize).stream()
        .map(segment -> confirmSegment(member, segment))
        .reduce((first, second) -> first.thenCombine(second, ReplicaConfirmer::selectShorter))
        .orElseThrow()
        .thenCompose(
            nodes ->
                windowSize == segments.size()
                    ? CompletableFuture.completedFuture(nodes)
                    : confirmSegments(member, segments.subList(windowSize, segments.size()))
                        .thenApply(others -> selectShorter(nodes, others)));
  }

  private static List<Node> selectShorter(List<Node> first, List<Node> second) {
    return second.size() < first.size() ? second : first;
  }

  private CompletableFuture<List<Node>> confirmSegment(TileRecord member, TileRecord listed) {
    TileRecord segment = term.getCatalog().findTile(listed.getBlobId()).orElse(listed);
    return confirmFile(segment, member.getVersion())
        .thenApply(
            nodes -> {
              if (nodes.isEmpty()) {
                // A retry restores the tile once the replicas are known to be lost.
                throw new KelvinException(
                    ErrorCode.UNAVAILABLE,
                    "tile %s is in %s, of which no copy could be confirmed"
                        .formatted(member.getTileId(), segment.getTileId()));
              }
              return nodes;
            });
  }

  private CompletableFuture<List<Node>> confirmFile(TileRecord file, long memberVersion) {
    List<Node> replicas = replicaSets.getReplicas(file, node -> node.getState() != Node.State.DEAD);
    return blobs
        .findIntactCopies(file, memberVersion, replicas, true)
        .thenCompose(
            nodes ->
                nodes.size() == 1
                    ? addSecondCopy(file, nodes.getFirst())
                    : CompletableFuture.completedFuture(
                        trimmer.excludeSurplusReplicas(file.getBlobId(), nodes)))
        .thenApply(
            nodes -> {
              if (nodes.size() >= LeaderOptions.MIN_REPLICA_COUNT) {
                lastSuccessMillis = term.getMillis();
              }
              return nodes;
            });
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
