package io.kelvin.coordinator.replication;

import com.google.protobuf.CodedOutputStream;
import io.kelvin.coordinator.membership.FailureDetector;
import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.term.AbsenceTimeouts;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.NodeInfo;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The blob ids, targets and space of the segments that compactions write. */
public final class SegmentPlacement {
  /** A rewrite stores one segment at a time, which can exceed segment_bytes. */
  private static final int RESERVED_SEGMENT_COUNT = 2;

  /** The reserve is at most this share of a disk, which exceeds that of any batch. */
  private static final int RESERVE_DIVISOR = 8;

  private static final long RESERVE_INTERVAL_MILLIS = 500;

  private final LeaderTerm term;
  private final Membership membership;
  private final Placement placement;
  private final BlobIdAllocator blobIds;
  private final DeletionGuard deletionGuard;
  private final long startMillis;
  private boolean hasSegments;

  SegmentPlacement(
      LeaderTerm term,
      Membership membership,
      Placement placement,
      BlobIdAllocator blobIds,
      DeletionGuard deletionGuard) {
    this.term = term;
    this.membership = membership;
    this.placement = placement;
    this.blobIds = blobIds;
    this.deletionGuard = deletionGuard;
    startMillis = term.getMillis();
    updateHasSegments();
    term.schedulePeriodic(RESERVE_INTERVAL_MILLIS, this::updateHasSegments);
  }

  /** Returns a new id. Until it is released, the collection watermark passes no later blob id. */
  public CompletableFuture<Long> acquireCompactionId() {
    return blobIds.allocateBlobId().thenApply(blobIds::holdWatermark);
  }

  /** Holds the id of an earlier leader's compaction, like {@link #acquireCompactionId}. */
  public void holdCompactionId(long compactionId) {
    blobIds.holdWatermark(compactionId);
  }

  public void releaseCompactionId(long compactionId) {
    blobIds.releaseWatermark(compactionId);
  }

  public CompletableFuture<Long> allocateBlobId() {
    return blobIds.allocateBlobId();
  }

  /** Returns the length of one replica of all files. */
  public long getStoredBytes() {
    return membership.getNodes(Node::isStorage).stream()
            .mapToLong(placement.getPolicy()::getReplicaBytes)
            .sum()
        / term.getOptions().replicaCount();
  }

  /**
   * Returns how many bytes of files still fit, with each one's replicas in proper failure domains.
   */
  public long getFreeBytes() {
    return getFittingBytes(false);
  }

  /** Like {@link #getFreeBytes}, with the nodes' reserves. */
  public long getRewriteBytes() {
    return getFittingBytes(true);
  }

  /**
   * Returns the space that the node keeps for rewrites, since only they free that of purged tiles.
   */
  public long getReserveBytes(Node node) {
    return hasSegments && node.isStorage()
        ? Math.min(
            RESERVED_SEGMENT_COUNT * term.getOptions().compaction().shape().getSegmentBytes(),
            (node.getHeartbeat().getStoredBytes() + getAvailableBytes(node, true))
                / RESERVE_DIVISOR)
        : 0;
  }

  private void updateHasSegments() {
    hasSegments =
        term.getCatalog().getDatasetNames().stream()
            .anyMatch(dataset -> term.getCatalog().getFileLayout(dataset).getSegmentCount() > 0);
  }

  private static long getAvailableBytes(Node node, boolean usesReserve) {
    return Math.max(
        node.getHeartbeat().getFreeDiskBytes(),
        usesReserve ? node.getHeartbeat().getRewriteDiskBytes() : 0);
  }

  private List<Node> listReliableNodes() {
    return membership.getNodes(Permission.REPLACE_OTHER_COPY.and(Node::isStorage));
  }

  private long getFittingBytes(boolean usesReserve) {
    return placement
        .getPolicy()
        .computeFittingBytes(listReliableNodes(), node -> getAvailableBytes(node, usesReserve));
  }

  /**
   * Returns replica_count nodes in proper failure domains, if possible without {@code
   * avoidedAddresses}. Unlike an upload, a compaction never settles for less.
   */
  public List<NodeInfo> chooseTargets(
      long length, boolean usesReserve, Set<String> avoidedAddresses) {
    int replicaCount = term.getOptions().replicaCount();
    List<Node> candidates =
        listReliableNodes().stream()
            .filter(node -> getAvailableBytes(node, usesReserve) > length)
            .toList();
    List<Node> preferred =
        candidates.stream().filter(node -> !avoidedAddresses.contains(node.getAddress())).toList();
    for (List<Node> nodes : List.of(preferred, candidates)) {
      List<Node> targets = placement.getPolicy().chooseTargets(nodes, replicaCount);
      if (isHealthy(targets)) {
        return targets.stream().map(Node::getInfo).toList();
      }
    }
    throw new KelvinException(
        ErrorCode.INSUFFICIENT_NODES,
        "a segment needs %d storage nodes in distinct failure domains with %d free bytes; %s"
            .formatted(replicaCount, length, membership.describeUnavailableNodes(true)));
  }

  /**
   * Completes once this leader has had a heartbeat of each storage node, or counts it as dead.
   * While too few take segments, and early in a term, which can follow a power loss, it also waits
   * for those that may be restarting.
   */
  public CompletableFuture<Void> awaitNodeStates() {
    boolean needsNodes =
        listReliableNodes().size() < term.getOptions().replicaCount()
            || term.getMillis() - startMillis < AbsenceTimeouts.RESTART_MILLIS;
    if (membership.getNodes(Node::isStorage).stream()
        .noneMatch(
            node ->
                node.getState() == Node.State.PRESUMED_LIVE
                    || (needsNodes && membership.isBrieflyUnavailable(node)))) {
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.runAsync(
            term::checkNotEnded,
            action -> term.getLoop().schedule(FailureDetector.TICK_MILLIS, action))
        .thenCompose(_ -> awaitNodeStates());
  }

  /** Returns a bound on the encoded length of one segment's copies in a swap. */
  public long estimateCopyBytes() {
    int maxCopyBytes =
        membership.getNodes(Node::isStorage).stream()
            .mapToInt(node -> CodedOutputStream.computeMessageSize(1, node.toCopy()))
            .max()
            .orElse(0);
    return (long) term.getOptions().replicaCount() * maxCopyBytes;
  }

  /** Returns whether a file with just these copies could replace others now. */
  public boolean areCopiesHealthy(List<BlobCopy> copies) {
    return isHealthy(
        membership.findNodes(copies).stream()
            .filter(node -> copies.contains(node.toCopy()))
            .toList());
  }

  /** Deletes segments that no swap will ever name. */
  public void deleteAbandonedSegments(String nodeId, List<Long> segmentIds) {
    Node node = membership.findNode(nodeId);
    if (node != null) {
      deletionGuard.deleteAbandonedSegments(node.getInfo(), segmentIds);
    }
  }

  private boolean isHealthy(List<Node> nodes) {
    return nodes.stream().distinct().count() >= term.getOptions().replicaCount()
        && nodes.stream().allMatch(Permission.REPLACE_OTHER_COPY)
        && placement.getPolicy().isFullySpread(nodes);
  }
}
