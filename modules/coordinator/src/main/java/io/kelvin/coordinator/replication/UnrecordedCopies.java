package io.kelvin.coordinator.replication;

import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.ConfirmBlobResponse;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayList;
import java.util.List;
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

  /** Has {@code node} read the files, a batch at a time, until {@code verdictHandler} fails. */
  CompletableFuture<?> verifyCopies(
      Node node, List<Long> blobIds, Function<Verdicts, CompletableFuture<?>> verdictHandler) {
    CompletableFuture<?> completion = CompletableFuture.completedFuture(null);
    for (List<Long> batch :
        blobIds.stream().gather(Gatherers.windowFixed(CopyPass.IDLE_TRANSFER_COUNT)).toList()) {
      completion =
          completion
              .thenCompose(_ -> verifyBatch(node, batch))
              .thenCompose(verdicts -> verdictHandler.apply(verdicts));
    }
    return completion;
  }

  private CompletableFuture<Verdicts> verifyBatch(Node node, List<Long> blobIds) {
    Verdicts verdicts = new Verdicts(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    return CompletableFuture.allOf(
            blobIds.stream()
                .flatMap(blobId -> term.getCatalog().findTile(blobId).stream())
                .filter(tile -> isUseful(tile, node))
                .map(tile -> verifyCopy(tile, node, verdicts))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> verdicts);
  }

  /** A disk that cannot delete would have the same surplus files recorded at every inventory. */
  private boolean isUseful(TileRecord tile, Node node) {
    return !node.hasDiskFault()
        || replicaSets.getReplicas(tile, Node::isLiveWithoutDiskFault).size()
            < term.getOptions().replicaCount();
  }

  private CompletableFuture<?> verifyCopy(TileRecord tile, Node node, Verdicts verdicts) {
    return blobs
        .confirmCopy(tile, node, false)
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
      TileRecord tile, ConfirmBlobResponse copy) {
    List<Node> replicas = replicaSets.getReplicas(tile, Node::isLive);
    return replicas.isEmpty()
        ? CompletableFuture.completedFuture(true)
        : blobs
            .statCopy(tile, replicas.getFirst())
            .handle((info, failure) -> failure != null || info.equals(copy.getInfo()));
  }
}
