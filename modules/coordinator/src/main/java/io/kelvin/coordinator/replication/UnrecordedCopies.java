package io.kelvin.coordinator.replication;

import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.ConfirmBlobResponse;
import io.kelvin.protocol.proto.StatBlobResponse;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Decides whether files that have a tile's name, but that the catalog lacks, have its content. */
final class UnrecordedCopies {
  /** The blob ids of one batch, by outcome. */
  record Verdicts(List<Long> intactIds, List<Long> damagedIds, List<Long> unansweredIds) {}

  private final LeaderTerm term;
  private final ReplicaSets replicaSets;
  private final BlobClient blobs;

  UnrecordedCopies(LeaderTerm term, ReplicaSets replicaSets, BlobClient blobs) {
    this.term = term;
    this.replicaSets = replicaSets;
    this.blobs = blobs;
  }

  /**
   * How much one inventory may still read whole before it records the files. A returning disk has
   * days of reading, so the rest is recorded by its headers, and left to {@link
   * UnverifiedReplicas}.
   */
  static final class ReadBudget {
    private long remainingBytes = 1L << 30;
    private int remainingCount = 256;

    /** Whether a file has been judged by its header. */
    boolean isExceeded;

    private boolean tryTake(TileRecord tile) {
      boolean isAvailable = remainingBytes > 0 && remainingCount > 0;
      remainingBytes -= tile.getLength();
      remainingCount -= isAvailable ? 1 : 0;
      return isAvailable;
    }
  }

  /** Has {@code node} check the files, a batch at a time, until {@code verdictHandler} fails. */
  CompletableFuture<?> verifyCopies(
      Node node,
      List<Long> blobIds,
      ReadBudget budget,
      Function<Verdicts, CompletableFuture<?>> verdictHandler) {
    CompletableFuture<?> completion = CompletableFuture.completedFuture(null);
    for (List<Long> batch :
        blobIds.stream().gather(Gatherers.windowFixed(CopyPass.IDLE_TRANSFER_COUNT)).toList()) {
      completion =
          completion
              .thenCompose(_ -> verifyBatch(node, batch, budget))
              .thenCompose(verdicts -> verdictHandler.apply(verdicts));
    }
    return completion;
  }

  private CompletableFuture<Verdicts> verifyBatch(
      Node node, List<Long> blobIds, ReadBudget budget) {
    Verdicts verdicts = new Verdicts(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    return CompletableFuture.allOf(
            blobIds.stream()
                .flatMap(blobId -> term.getCatalog().findTile(blobId).stream())
                .filter(tile -> isUseful(tile, node))
                .map(tile -> verifyCopy(tile, node, budget, verdicts))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> verdicts);
  }

  /** A disk that cannot delete would have the same surplus files recorded at every inventory. */
  private boolean isUseful(TileRecord tile, Node node) {
    return !node.hasDiskFault()
        || replicaSets.getReplicas(tile, Permission.COUNT_COPY).size()
            < term.getOptions().replicaCount();
  }

  private CompletableFuture<?> verifyCopy(
      TileRecord tile, Node node, ReadBudget budget, Verdicts verdicts) {
    CompletableFuture<Optional<StatBlobResponse>> header;
    if (budget.tryTake(tile)) {
      header =
          blobs
              .confirmCopy(tile, node, false)
              .thenApply(copy -> copy.map(ConfirmBlobResponse::getInfo));
    } else {
      budget.isExceeded = true;
      header =
          blobs
              .statCopy(tile, node)
              .thenApply(
                  info -> Optional.of(info).filter(_ -> info.getLength() == tile.getLength()));
    }
    return header
        .thenCompose(
            copy ->
                copy.map(found -> matchesRecordedReplica(tile, found))
                    .orElseGet(() -> CompletableFuture.completedFuture(false)))
        .thenApply(isIntact -> isIntact ? verdicts.intactIds() : verdicts.damagedIds())
        .exceptionally(_ -> verdicts.unansweredIds())
        .thenAccept(ids -> ids.add(tile.getBlobId()));
  }

  /**
   * Returns false if a recorded replica has another checksum. The file is then that of another
   * tile, which an earlier catalog gave the same id.
   */
  private CompletableFuture<Boolean> matchesRecordedReplica(
      TileRecord tile, StatBlobResponse header) {
    List<Node> replicas = replicaSets.getReplicas(tile, Node::isLive);
    return replicas.isEmpty()
        ? CompletableFuture.completedFuture(true)
        : blobs
            .statCopy(tile, replicas.getFirst())
            .handle((info, failure) -> failure != null || info.equals(header));
  }
}
