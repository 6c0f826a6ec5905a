package io.kelvin.coordinator.replication;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.proto.AdoptSegments;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Copies tiles between storage nodes, and counts the transfers of each node. */
final class TileCopier {
  /** A failed copy stalls a drain only if none has succeeded for this long. */
  private static final long STALL_MILLIS = 10_000;

  private record Transfer(Node source, Node target, CompletableFuture<BlobCopy> response) {}

  private final LeaderTerm term;
  private final ReplicaSets replicaSets;
  private final BlobClient blobs;
  private final Map<Long, Transfer> transfers = new LinkedHashMap<>();
  private final Map<Node, Integer> sendCounts = new HashMap<>();
  private final Map<Node, Integer> receiveCounts = new HashMap<>();
  private final Set<Long> lockedBlobIds = new HashSet<>();

  /** By draining node: the error of the latest copy of one of its tiles, unless that succeeded. */
  private final Map<Node, String> drainFailures = new HashMap<>();

  private final Map<Node, Long> drainProgressMillis = new HashMap<>();

  TileCopier(LeaderTerm term, Membership membership, ReplicaSets replicaSets, BlobClient blobs) {
    this.term = term;
    this.replicaSets = replicaSets;
    this.blobs = blobs;
    membership.addListener(this::abandonTransfers);
  }

  /** A tile is copied or trimmed by one operation at a time, until its commit has been applied. */
  boolean isLocked(long blobId) {
    return lockedBlobIds.contains(blobId);
  }

  /** Throws UNAVAILABLE, which callers retry, if {@code tile} is locked. */
  void checkUnlocked(TileRecord tile) {
    if (isLocked(tile.getBlobId())) {
      throw new KelvinException(
          ErrorCode.UNAVAILABLE, "tile " + tile.getTileId() + " is being copied");
    }
  }

  void lockTile(long blobId) {
    lockedBlobIds.add(blobId);
  }

  void unlockTile(long blobId) {
    lockedBlobIds.remove(blobId);
  }

  boolean isIdle() {
    return lockedBlobIds.isEmpty();
  }

  int getReceiveCount(Node node) {
    return receiveCounts.getOrDefault(node, 0);
  }

  /** Returns why the copies of the tiles of the draining {@code node} fail, if all do. */
  Optional<String> findDrainFailure(Node node) {
    long progressMillis = drainProgressMillis.getOrDefault(node, Long.MIN_VALUE);
    return Optional.ofNullable(drainFailures.get(node))
        .filter(_ -> progressMillis <= term.getMillis() - STALL_MILLIS);
  }

  /** Returns the least busy live replica that sends fewer than {@code maxSendCount} tiles. */
  @Nullable Node findSource(TileRecord tile, int maxSendCount) {
    return replicaSets.getReplicas(tile, Node::isLive).stream()
        .filter(node -> getSendCount(node) < maxSendCount)
        .min(
            Comparator.comparing(Node::hasCertificateFault)
                .thenComparing(Node::hasDiskFault)
                .thenComparingInt(this::getSendCount))
        .orElse(null);
  }

  /**
   * Copies an unlocked tile and records the replica.
   *
   * @param onTransferEnd runs when the nodes are free for another transfer, before the commit
   */
  CompletableFuture<?> copyTile(TileRecord tile, Node source, Node target, Runnable onTransferEnd) {
    long blobId = tile.getBlobId();
    List<Node> sources = new ArrayList<>(List.of(source));
    sources.addAll(replicaSets.getReplicas(tile, node -> node.isLive() && !node.equals(source)));
    BlobId blob = BlobMessages.createTileId(blobId);
    // Only the repair of a lost replica chooses a target without space.
    boolean evictsPacks = !Placement.hasSpace(target, tile.getLength());
    CompletableFuture<BlobCopy> response =
        blobs.copyBlob(blob, tile.getLength(), sources, target, evictsPacks);
    lockTile(blobId);
    transfers.put(blobId, new Transfer(source, target, response));
    sendCounts.merge(source, 1, Integer::sum);
    receiveCounts.merge(target, 1, Integer::sum);
    CompletableFuture<?> completion =
        response
            .whenComplete(
                (copy, failure) -> {
                  transfers.remove(blobId);
                  recordDrainOutcome(tile, target, failure);
                  sendCounts.merge(source, -1, Integer::sum);
                  receiveCounts.merge(target, -1, Integer::sum);
                  term.yieldLoop().thenRun(onTransferEnd);
                })
            .thenCompose(copy -> replicaSets.addReplicas(copy, List.of(blobId)))
            .whenComplete((_, failure) -> unlockTile(blobId));
    term.logFailure(
        completion,
        "copying tile blob %x from %s to %s".formatted(blobId, source.getId(), target.getId()));
    return completion;
  }

  /**
   * Records the replicas that an upload has written of a lost tile. An upload carries no fence, so
   * each node is first asked to copy the tile from itself, which fences and verifies it. A
   * compacted tile moves to that file.
   */
  CompletableFuture<Void> recordUploadedCopies(TileRecord tile, List<Node> nodes) {
    long blobId = tile.getBlobId();
    checkUnlocked(tile);
    BlobId blob = BlobMessages.createTileId(blobId);
    lockTile(blobId);
    List<CompletableFuture<BlobCopy>> copies =
        nodes.stream()
            .map(node -> blobs.copyBlob(blob, tile.getLength(), List.of(node), node))
            .toList();
    return CompletableFuture.allOf(copies.toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            _ -> recordCopies(tile, copies.stream().map(CompletableFuture::resultNow).toList()))
        .whenComplete((_, failure) -> unlockTile(blobId));
  }

  private CompletableFuture<Void> recordCopies(TileRecord tile, List<BlobCopy> copies) {
    if (tile.getIsCompacted()) {
      AdoptSegments.Builder command = AdoptSegments.newBuilder().setDataset(tile.getDataset());
      command.addMovesBuilder().setMemberVersion(tile.getVersion()).addAllFileCopies(copies);
      return term.submit(Command.newBuilder().setMoveTiles(command)).thenAccept(_ -> {});
    }
    return CompletableFuture.allOf(
        copies.stream()
            .map(copy -> replicaSets.addReplicas(copy, List.of(tile.getBlobId())))
            .toArray(CompletableFuture<?>[]::new));
  }

  private void recordDrainOutcome(TileRecord tile, Node target, @Nullable Throwable failure) {
    for (Node node : replicaSets.getReplicas(tile, Node::isDraining)) {
      if (failure == null) {
        drainFailures.remove(node);
        drainProgressMillis.put(node, term.getMillis());
      } else {
        drainFailures.put(
            node,
            "copying its tiles to node %s fails: %s"
                .formatted(target.getId(), KelvinException.from(failure).getMessage()));
      }
    }
  }

  private int getSendCount(Node node) {
    return sendCounts.getOrDefault(node, 0);
  }

  /** Frees the peers of a dead node at once, instead of after the transfers' timeouts. */
  private void abandonTransfers(Node node) {
    if (node.getState() != Node.State.DEAD) {
      return;
    }
    for (Transfer transfer : List.copyOf(transfers.values())) {
      if (transfer.source().equals(node) || transfer.target().equals(node)) {
        transfer
            .response()
            .completeExceptionally(
                new KelvinException(ErrorCode.UNAVAILABLE, "node " + node.getId() + " is dead"));
      }
    }
  }
}
