package io.kelvin.coordinator.replication;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Has the replicas that were recorded by their headers read in full, in order of blob id. The
 * catalog has each node's position, so a new leader continues. See journal/deletion-rule.md.
 */
final class UnverifiedReplicas {
  private static final long INTERVAL_MILLIS = 1_000;

  /** The position is recorded after this many files, or this much time. */
  private static final int CHECKPOINT_FILE_COUNT = 256;

  private static final long CHECKPOINT_MILLIS = 10_000;

  private final LeaderTerm term;
  private final Membership membership;
  private final ReplicaSets replicaSets;
  private final BlobClient blobs;
  private final Inventory inventory;
  private final Map<Node, Pass> passes = new HashMap<>();

  UnverifiedReplicas(
      LeaderTerm term,
      Membership membership,
      ReplicaSets replicaSets,
      BlobClient blobs,
      Inventory inventory) {
    this.term = term;
    this.membership = membership;
    this.replicaSets = replicaSets;
    this.blobs = blobs;
    this.inventory = inventory;
    term.schedulePeriodic(INTERVAL_MILLIS, this::startPasses);
  }

  /** Must complete before an inventory of {@code node} records a file that it has not read. */
  CompletableFuture<Void> markNode(Node node) {
    passes.remove(node);
    return membership.setFirstUnverifiedBlobId(node, 1);
  }

  private void startPasses() {
    for (Node node : membership.getNodes(Node::hasUnverifiedReplicas)) {
      if (node.isLive() && !inventory.isReconciling(node) && !passes.containsKey(node)) {
        Pass pass = new Pass(node);
        passes.put(node, pass);
        pass.start();
      }
    }
  }

  /** Reads one file at a time, while the node's process is live and has no new mark. */
  private final class Pass {
    private final Node node;
    private final BlobCopy copy;
    private final List<Long> damagedIds = new ArrayList<>();
    private long[] blobIds = {};
    private int nextIndex;
    private long checkpointMillis = term.getMillis();

    /** The first file without an answer, at which the next pass starts; or 0. */
    private long unansweredId;

    Pass(Node node) {
      this.node = node;
      copy = node.toCopy();
    }

    void start() {
      long firstId = node.getFirstUnverifiedBlobId();
      LongStream.Builder ids = LongStream.builder();
      continueAfter(
          replicaSets
              .scanNode(
                  node,
                  batch -> {
                    batch.stream().filter(blobId -> blobId >= firstId).forEach(ids::add);
                    return CompletableFuture.completedFuture(null);
                  })
              .thenRun(() -> blobIds = ids.build().sorted().distinct().toArray())
              .thenCompose(_ -> saveProgress()));
    }

    private void continueAfter(CompletableFuture<?> step) {
      term.logFailure(step, "verifying the replicas of node " + node.getId());
      step.whenCompleteAsync(
          (_, failure) -> {
            if (failure == null && isCurrent() && nextIndex < blobIds.length) {
              continueAfter(readFile(blobIds[nextIndex++]).thenCompose(_ -> saveProgressIfDue()));
            } else {
              passes.remove(node, this);
            }
          },
          term.getLoop());
    }

    private boolean isCurrent() {
      return passes.get(node) == this
          && node.isLive()
          && node.toCopy().equals(copy)
          && !term.hasEnded();
    }

    private CompletableFuture<?> readFile(long blobId) {
      TileRecord file = term.getCatalog().findTile(blobId).orElse(null);
      if (file == null || !ReplicaSets.isRecorded(file, node)) {
        return CompletableFuture.completedFuture(null);
      }
      return blobs
          .confirmCopy(file, node, false)
          .handle(
              (confirmation, failure) -> {
                if (failure != null) {
                  unansweredId = unansweredId == 0 ? blobId : unansweredId;
                } else if (confirmation.isEmpty()) {
                  damagedIds.add(blobId);
                }
                return null;
              });
    }

    private CompletableFuture<Void> saveProgressIfDue() {
      boolean isDue =
          nextIndex == blobIds.length
              || nextIndex % CHECKPOINT_FILE_COUNT == 0
              || term.getMillis() - checkpointMillis >= CHECKPOINT_MILLIS;
      return isDue ? saveProgress() : CompletableFuture.completedFuture(null);
    }

    /** A node's own report of a damaged file can be lost, so the position passes none. */
    private CompletableFuture<Void> saveProgress() {
      checkpointMillis = term.getMillis();
      List<Long> removedIds = List.copyOf(damagedIds);
      damagedIds.clear();
      long nextId = nextIndex < blobIds.length ? blobIds[nextIndex] : 0;
      return replicaSets
          .removeReplicas(copy, removedIds, 0)
          .thenCompose(
              _ -> {
                if (!removedIds.isEmpty()) {
                  // A repair can have replaced a file since it was read.
                  inventory.requestReconciliation(node.getId());
                }
                long firstId = unansweredId != 0 ? unansweredId : nextId;
                return isCurrent() && firstId != node.getFirstUnverifiedBlobId()
                    ? membership.setFirstUnverifiedBlobId(node, firstId)
                    : CompletableFuture.completedFuture(null);
              });
    }
  }
}
