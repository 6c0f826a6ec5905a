package io.kelvin.coordinator.replication;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.placement.PlacementPolicy;
import io.kelvin.coordinator.placement.ReplicaClassifier;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.TileRecord;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * The rule of {@link DeletionGuard}, and the evidence for one decision. A file is redundant if:
 *
 * <ul>
 *   <li>replica_count of its replicas have been read in full from disk, for this decision;
 *   <li>their nodes are live and punctual, and have no maintenance, drain or fault;
 *   <li>they span every required host and rack, or all that the deleted copy would add; and
 *   <li>a backup of the catalog that names them has been read back.
 * </ul>
 */
final class RedundancyCheck {
  private static final long RETRY_DELAY_MILLIS = 500;

  /** How often files are tried again, so that a late heartbeat does not discard all reads. */
  private static final int MAX_RETRY_COUNT = 10;

  /**
   * @param backupVerifier returns whether a backup with that command count has been read back
   */
  record Context(
      LeaderTerm term,
      Membership membership,
      PlacementPolicy policy,
      ReplicaSets replicaSets,
      BlobClient blobs,
      LongFunction<CompletableFuture<Boolean>> backupVerifier) {}

  private final Context context;
  private final LeaderTerm term;
  private final @Nullable Node excludedNode;
  private final Map<Long, Set<BlobCopy>> intactCopiesByBlobId = new HashMap<>();
  private boolean isBackupVerified;

  /** {@code excludedNode} is to lose its copies of the checked files, or is null. */
  RedundancyCheck(Context context, @Nullable Node excludedNode) {
    this.context = context;
    this.excludedNode = excludedNode;
    term = context.term();
  }

  /** Holds only for this step of the event loop. */
  boolean isRedundant(long blobId) {
    return isBackupVerified && hasEnoughReplicas(blobId, node -> isRead(blobId, node));
  }

  /** Has the nodes read each of the files that can be redundant. */
  CompletableFuture<Void> verifyEachFile(Collection<Long> blobIds) {
    List<Long> candidateIds =
        blobIds.stream().filter(blobId -> hasEnoughReplicas(blobId, _ -> true)).toList();
    if (candidateIds.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    // A replica that is recorded later is not read, since the backup need not name it.
    Map<Long, List<Node>> nodesByBlobId = new HashMap<>();
    candidateIds.forEach(
        blobId ->
            nodesByBlobId.put(blobId, listReliableReplicas(blobId, node -> !isRead(blobId, node))));
    long commandCount = term.getCatalog().getCommandCount();
    return verifyBackup(commandCount)
        .thenCompose(
            _ ->
                isBackupVerified
                    ? readFiles(candidateIds, nodesByBlobId)
                        .thenCompose(_ -> verifyBackup(commandCount))
                    : CompletableFuture.completedFuture(null));
  }

  /** Like {@link #verifyEachFile}, for a decision that needs all files to be redundant. */
  CompletableFuture<Void> verifyAllFiles(Collection<Long> blobIds) {
    return blobIds.stream().allMatch(blobId -> hasEnoughReplicas(blobId, _ -> true))
        ? verifyRemainingFiles(blobIds, MAX_RETRY_COUNT)
        : CompletableFuture.completedFuture(null);
  }

  private CompletableFuture<Void> verifyRemainingFiles(Collection<Long> blobIds, int retryCount) {
    return verifyEachFile(blobIds.stream().filter(blobId -> !isRedundant(blobId)).toList())
        .thenCompose(
            _ -> {
              if (retryCount == 0
                  || intactCopiesByBlobId.isEmpty()
                  || blobIds.stream().allMatch(this::isRedundant)) {
                return CompletableFuture.completedFuture(null);
              }
              return CompletableFuture.runAsync(
                      term::checkNotEnded,
                      action -> term.getLoop().schedule(RETRY_DELAY_MILLIS, action))
                  .thenCompose(_ -> verifyRemainingFiles(blobIds, retryCount - 1));
            });
  }

  private CompletableFuture<Void> verifyBackup(long commandCount) {
    return context
        .backupVerifier()
        .apply(commandCount)
        .thenAccept(isVerified -> isBackupVerified = isVerified);
  }

  /** Reads a few files per node at a time, so that the confirmations of uploads get their turn. */
  private CompletableFuture<Void> readFiles(
      List<Long> blobIds, Map<Long, List<Node>> nodesByBlobId) {
    int windowSize =
        CopyPass.BUSY_TRANSFER_COUNT * context.replicaSets().selectNodes(this::isReliable).size();
    CompletableFuture<Void> completion = CompletableFuture.completedFuture(null);
    for (List<Long> window :
        blobIds.stream().gather(Gatherers.windowFixed(Math.max(1, windowSize))).toList()) {
      completion =
          completion.thenCompose(
              _ ->
                  CompletableFuture.allOf(
                      window.stream()
                          .flatMap(blobId -> term.getCatalog().findTile(blobId).stream())
                          .map(
                              file ->
                                  readFile(
                                      file,
                                      nodesByBlobId.getOrDefault(file.getBlobId(), List.of())))
                          .toArray(CompletableFuture<?>[]::new)));
    }
    return completion;
  }

  private CompletableFuture<Void> readFile(TileRecord file, List<Node> nodes) {
    return context
        .blobs()
        .findIntactCopies(file, nodes.stream().filter(Node::isLive).toList(), false)
        .thenAccept(
            intactNodes ->
                intactNodes.forEach(
                    node ->
                        intactCopiesByBlobId
                            .computeIfAbsent(file.getBlobId(), _ -> new HashSet<>())
                            .add(node.toCopy())));
  }

  private boolean isRead(long blobId, Node node) {
    return intactCopiesByBlobId.getOrDefault(blobId, Set.of()).contains(node.toCopy());
  }

  private boolean hasEnoughReplicas(long blobId, Predicate<Node> filter) {
    List<Node> replicas = listReliableReplicas(blobId, filter);
    return excludedNode == null
        ? replicas.size() >= term.getOptions().replicaCount()
            && context.policy().isFullySpread(replicas)
        : context.policy().isSurplus(excludedNode, replicas);
  }

  private List<Node> listReliableReplicas(long blobId, Predicate<Node> filter) {
    return context
        .replicaSets()
        .getReplicas(
            term.getCatalog().findTile(blobId).orElse(TileRecord.getDefaultInstance()),
            filter.and(this::isReliable).and(node -> !node.equals(excludedNode)));
  }

  private boolean isReliable(Node node) {
    return ReplicaClassifier.isVerifiable(context.membership(), node);
  }
}
