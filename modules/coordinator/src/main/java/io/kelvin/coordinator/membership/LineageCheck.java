package io.kelvin.coordinator.membership;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.EnableCollection;
import io.kelvin.protocol.proto.FeatureRange;
import io.kelvin.protocol.proto.HeartbeatRequest;
import io.kelvin.protocol.proto.Lineage;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.NodeRole;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the nodes of another catalog, or without its feature level, from registering, so that no
 * request changes their files.
 */
public final class LineageCheck {
  private static final Logger LOG = LoggerFactory.getLogger(LineageCheck.class);

  private static final long SEARCH_RETRY_DELAY_MILLIS = 10_000;

  private record SegmentSearch(
      long incarnation, long startMillis, CompletableFuture<Boolean> result) {}

  private final LeaderTerm term;
  private final Catalog catalog;
  private final Function<HeartbeatRequest, CompletableFuture<Boolean>> memberFinder;
  private final Map<String, SegmentSearch> searchesByNodeId = new HashMap<>();
  private final Map<String, Long> refusedIncarnations = new HashMap<>();

  /** {@code memberFinder} returns whether a sampled file is a segment with a retained tile. */
  public LineageCheck(
      LeaderTerm term, Function<HeartbeatRequest, CompletableFuture<Boolean>> memberFinder) {
    this.term = term;
    this.memberFinder = memberFinder;
    catalog = term.getCatalog();
  }

  /**
   * Returns the lineage that the sender must record before it registers, or nothing if it has it. A
   * refusal is UNAVAILABLE, so that the node also tries the other coordinators, and keeps trying.
   */
  public Optional<Lineage> findAssignment(HeartbeatRequest heartbeat) {
    if (catalog.getGenerationId() == 0) {
      throw new KelvinException(ErrorCode.UNAVAILABLE, "the leader has not committed anything yet");
    }
    Lineage recorded = heartbeat.getLineage();
    FeatureRange range = FeatureLevels.getRange(heartbeat.getInfo());
    if (!FeatureLevels.containsLevel(range, catalog.getFeatureLevel())) {
      throw createRefusal(
          heartbeat, FeatureLevels.describeMismatch("this node", range, catalog.getFeatureLevel()));
    }
    if (recorded.getGenerationId() == catalog.getGenerationId()) {
      return Optional.empty();
    }
    Lineage lineage = catalog.getLineage();
    Optional<String> reason = findRefusalReason(heartbeat, lineage);
    if (reason.isPresent()) {
      throw createRefusal(heartbeat, reason.get());
    }
    Set<Long> earlierIds = new LinkedHashSet<>(lineage.getEarlierGenerationIdsList());
    earlierIds.addAll(recorded.getEarlierGenerationIdsList());
    earlierIds.add(recorded.getGenerationId());
    earlierIds.remove(0L);
    return Optional.of(
        lineage.toBuilder()
            .clearEarlierGenerationIds()
            .addAllEarlierGenerationIds(earlierIds)
            .build());
  }

  /**
   * Completes once the sender of {@code heartbeat} may record a lineage or register. A confirmation
   * of enable-collection names nodes, but has counted only the files that they had then.
   */
  public CompletableFuture<?> withdrawConfirmation(HeartbeatRequest heartbeat) {
    if (catalog
            .findNode(heartbeat.getInfo().getNodeId())
            .filter(node -> catalog.isNodeConfirmed(node.getNodeNumber()))
            .filter(node -> hasOtherFiles(heartbeat, node.getInfo()))
            .isEmpty()
        || catalog.getLineage().getEarlierGenerationIdsCount() == 0) {
      return CompletableFuture.completedFuture(null);
    }
    if (catalog.getFeatureLevel() < FeatureLevels.CONFIRMATION_WITHDRAWAL) {
      throw createRefusal(
          heartbeat,
          "enable-collection may not have counted the files in its data directory. It can join at"
              + " feature level %d, or after remove-node"
                  .formatted(FeatureLevels.CONFIRMATION_WITHDRAWAL));
    }
    LOG.warn(
        "node {} joins with files that enable-collection has not counted; unknown tiles stay until it is repeated",
        heartbeat.getInfo().getNodeId());
    return term.submit(
        Command.newBuilder()
            .setEnableCollection(EnableCollection.newBuilder().setWithdrawsConfirmation(true)));
  }

  /** Release 0.6.0 states no disk id. A node samples its files only while it has no lineage. */
  private static boolean hasOtherFiles(HeartbeatRequest heartbeat, NodeInfo registered) {
    NodeInfo info = heartbeat.getInfo();
    return heartbeat.getSampleBlobIdsCount() > 0
        || (registered.getDiskId() != 0
            && info.getDiskId() != 0
            && info.getDiskId() != registered.getDiskId()
            && !info.getIsDiskNew());
  }

  private KelvinException createRefusal(HeartbeatRequest heartbeat, String reason) {
    String nodeId = heartbeat.getInfo().getNodeId();
    String message = "node " + nodeId + " is refused: " + reason;
    Long incarnation = heartbeat.getInfo().getIncarnation();
    if (!incarnation.equals(refusedIncarnations.put(nodeId, incarnation))) {
      LOG.error("{}", message);
    }
    return new KelvinException(ErrorCode.UNAVAILABLE, message);
  }

  /**
   * A backup from before a compaction knows its segments only by their members. The search can
   * outlast a heartbeat, so this fails with UNAVAILABLE until it has a result.
   */
  private boolean hasRetainedMember(HeartbeatRequest heartbeat) {
    String nodeId = heartbeat.getInfo().getNodeId();
    long incarnation = heartbeat.getInfo().getIncarnation();
    SegmentSearch search = searchesByNodeId.get(nodeId);
    if (search == null
        || search.incarnation() != incarnation
        || (search.result().isCompletedExceptionally()
            && term.getMillis() - search.startMillis() >= SEARCH_RETRY_DELAY_MILLIS)) {
      search = new SegmentSearch(incarnation, term.getMillis(), memberFinder.apply(heartbeat));
      searchesByNodeId.put(nodeId, search);
      term.logFailure(search.result(), "reading the files of the unregistered node " + nodeId);
    }
    if (search.result().state() != Future.State.SUCCESS) {
      throw new KelvinException(
          ErrorCode.UNAVAILABLE,
          "the leader has yet to read the files of node %s, which has no file 'lineage'"
              .formatted(nodeId));
    }
    return search.result().resultNow();
  }

  private Optional<String> findRefusalReason(HeartbeatRequest heartbeat, Lineage lineage) {
    Lineage recorded = heartbeat.getLineage();
    String remedy =
        ". Check the node's configuration and the coordinators' data directories, and restore a"
            + " backup if the catalog is lost. If the node's files are not needed, move the"
            + " contents of its data directory away";
    if (recorded.getClusterId() == 0) {
      boolean isRecognized =
          heartbeat.getSampleBlobIdsCount() == 0
              || heartbeat.getSampleBlobIdsList().stream()
                  .anyMatch(
                      blobId ->
                          catalog.findTile(blobId).isPresent()
                              || catalog.findTileByBlobId(blobId).isPresent());
      boolean wasRestored = lineage.getEarlierGenerationIdsCount() > 0;
      if (isRecognized || (wasRestored && hasRetainedMember(heartbeat))) {
        return Optional.empty();
      }
      return Optional.of(
          "the catalog knows none of %d tiles in its data directory%s"
              .formatted(
                  heartbeat.getSampleBlobIdsCount(),
                  wasRestored
                      ? ". They can be the only copies of tiles that were acknowledged after the"
                          + " restored backup. Keep the directory until a later backup has been"
                          + " restored, or their files have been ingested again"
                      : remedy));
    }
    if (recorded.getClusterId() != lineage.getClusterId()) {
      return Optional.of(
          "its data directory belongs to cluster %016x, and the coordinators have cluster %016x%s"
              .formatted(recorded.getClusterId(), lineage.getClusterId(), remedy));
    }
    if (recorded.getEarlierGenerationIdsList().contains(lineage.getGenerationId())) {
      return Optional.of(
          ("the coordinators have generation %016x of the catalog, which a restore has replaced"
                  + " with %016x. Start them on the restored data directories, or take a backup"
                  + " from them and restore that. If the node only joined a rehearsal of a restore, delete"
                  + " the file 'lineage' in its data directory and restart it")
              .formatted(lineage.getGenerationId(), recorded.getGenerationId()));
    }
    // The generation that the node knows may still run elsewhere, if the restore was a rehearsal.
    if (catalog.isCollectionEnabled()
        && heartbeat.getInfo().getRole() == NodeRole.NODE_ROLE_STORAGE) {
      return Optional.of(
          ("its data directory belongs to generation %016x of the catalog, and the restore of"
                  + " generation %016x was completed without it. If it is to join, delete the file"
                  + " 'lineage' in its data directory and restart it")
              .formatted(recorded.getGenerationId(), lineage.getGenerationId()));
    }
    return Optional.empty();
  }
}
