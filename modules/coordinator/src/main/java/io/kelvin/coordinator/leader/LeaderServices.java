package io.kelvin.coordinator.leader;

import io.kelvin.coordinator.admission.Admission;
import io.kelvin.coordinator.backup.AbsentBackups;
import io.kelvin.coordinator.backup.BackupOptions;
import io.kelvin.coordinator.backup.CatalogBackups;
import io.kelvin.coordinator.backup.ContinuousBackups;
import io.kelvin.coordinator.compaction.Compaction;
import io.kelvin.coordinator.membership.FailureDetector;
import io.kelvin.coordinator.membership.LineageCheck;
import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.membership.RollbackCheck;
import io.kelvin.coordinator.membership.SlowNodeMonitor;
import io.kelvin.coordinator.query.QueryService;
import io.kelvin.coordinator.replication.Replication;
import io.kelvin.coordinator.replication.SampledSegments;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.planner.Calibrator;
import io.kelvin.protocol.UploadReplies;
import io.kelvin.protocol.proto.CommitUploadRequest;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.FinishQueryRequest;
import io.kelvin.protocol.proto.GetMembersRequest;
import io.kelvin.protocol.proto.GetMembersResponse;
import io.kelvin.protocol.proto.HeartbeatRequest;
import io.kelvin.protocol.proto.HeartbeatResponse;
import io.kelvin.protocol.proto.Lineage;
import io.kelvin.protocol.proto.ListTilesRequest;
import io.kelvin.protocol.proto.Member;
import io.kelvin.protocol.proto.PlaceTileRequest;
import io.kelvin.protocol.proto.PlaceTileResponse;
import io.kelvin.protocol.proto.TileAcknowledgement;
import io.kelvin.protocol.proto.TilePage;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The services of one leadership term. All their state is rebuilt from the catalog and nodes. */
public record LeaderServices(
    LeaderTerm term,
    LineageCheck lineageCheck,
    RollbackCheck rollbackCheck,
    CatalogBackups backups,
    Membership membership,
    Admission admission,
    Replication replication,
    QueryService queries,
    Compaction compaction,
    AtomicDeletions deletions,
    Calibrator calibrator) {

  private static final long CALIBRATION_INTERVAL_MILLIS = 250;
  private static final long QUERY_BACKUP_TIMEOUT_MILLIS = 500;

  static LeaderServices start(LeaderTerm term, @Nullable BackupOptions backupOptions) {
    FeatureLevelMonitor.initializeNewCatalog(term);
    Membership membership = new Membership(term);
    Admission admission = new Admission(term.getLoop(), membership);
    membership.addListener(
        node -> {
          if (node.getState() == Node.State.DEAD) {
            admission.removeNode(node.getId());
          }
        });
    term.schedulePeriodic(FailureDetector.TICK_MILLIS, admission::scheduleQueue);
    SlowNodeMonitor.startMonitor(term, membership);
    RollbackCheck rollbackCheck = new RollbackCheck(term, membership);
    CatalogBackups backups =
        backupOptions == null
            ? new AbsentBackups(term.getCatalog())
            : ContinuousBackups.start(term, membership, rollbackCheck, backupOptions);
    Replication replication = new Replication(term, membership, backups::verifyBackup);
    QueryService queries =
        new QueryService(term, membership, admission, replication.getResultCollector());
    replication.getIngest().setRestoreListener(queries.getRecovery()::forgetFailures);
    replication.startResultRepair(
        queries.getRecovery()::tryRecomputeSlice, queries.getRecovery()::isRecomputing);
    Calibrator calibrator = new Calibrator();
    term.schedulePeriodic(CALIBRATION_INTERVAL_MILLIS, calibrator::fitRates);

    return new LeaderServices(
        term,
        new LineageCheck(term, heartbeat -> SampledSegments.findRetainedMember(term, heartbeat)),
        rollbackCheck,
        backups,
        membership,
        admission,
        replication,
        queries,
        new Compaction(term, membership, admission, replication, rollbackCheck),
        new AtomicDeletions(term),
        calibrator);
  }

  /** Returns whether a draining node can be stopped without any loss of data or work. */
  public boolean isDrained(Node node) {
    return node.isDraining()
        && admission.getQueryCount(node.getId()) == 0
        && !queries.getTable().hasDriver(node.getId())
        && !backups.dependsOn(node)
        && !replication.holdsBlobs(node);
  }

  /**
   * Precedes the acknowledgement of a change. Storage nodes first get its commands, and then its
   * position, so that a position without commands shows a restore that something is missing. Fails
   * with UNAVAILABLE if too few have either, since a restore would then lack the change unnoticed.
   */
  public CompletableFuture<Void> recordVersion(List<String> replicaNodeIds) {
    long commandCount = term.getCatalog().getCommandCount();
    return backups
        .awaitBackup()
        .thenCompose(position -> rollbackCheck.recordPosition(position, replicaNodeIds))
        .thenAccept(
            witnesses -> {
              term.checkNotEnded();
              backups.checkRecorded(commandCount, witnesses);
            });
  }

  /**
   * Precedes a reply that states a query's acceptance or end. A query can be repeated, so storage
   * nodes that are slow or down do not fail it.
   */
  public CompletableFuture<Void> awaitQueryBackup() {
    CompletableFuture<Void> result = new CompletableFuture<>();
    var timer = term.getLoop().schedule(QUERY_BACKUP_TIMEOUT_MILLIS, () -> result.complete(null));
    backups.awaitBackup().whenComplete((_, _) -> result.complete(null));
    return result.thenRun(timer::cancel);
  }

  void stop() {
    term.end();
    backups.stop();
    queries.close();
  }

  CompletableFuture<HeartbeatResponse> handleHeartbeat(HeartbeatRequest request) {
    term.checkNotHalted(ErrorCode.UNAVAILABLE);
    Optional<Lineage> assignment = lineageCheck.findAssignment(request);
    CompletableFuture<?> withdrawal = lineageCheck.withdrawConfirmation(request);
    if (assignment.isPresent()) {
      return withdrawal.thenApply(
          _ -> HeartbeatResponse.newBuilder().setLineage(assignment.get()).build());
    }
    return rollbackCheck
        .checkPosition(request.getInfo().getNodeId(), request.getCatalogPosition())
        .thenCompose(_ -> withdrawal)
        .thenCompose(_ -> membership.acceptHeartbeat(request))
        .thenCompose(
            node ->
                queries
                    .applyReservations(node, request.getReservationsList())
                    .thenApply(endedIds -> createHeartbeatResponse(request, node, endedIds)));
  }

  CompletableFuture<PlaceTileResponse> placeTile(PlaceTileRequest request) {
    return replication
        .getIngest()
        .placeTile(request)
        .thenCompose(
            response ->
                response.hasAcknowledgement()
                    ? recordAcknowledgement(response.getAcknowledgement()).thenApply(_ -> response)
                    : CompletableFuture.completedFuture(response));
  }

  CompletableFuture<TileAcknowledgement> commitUpload(CommitUploadRequest request) {
    return replication.getIngest().commitUpload(request).thenCompose(this::recordAcknowledgement);
  }

  private CompletableFuture<TileAcknowledgement> recordAcknowledgement(
      TileAcknowledgement acknowledgement) {
    if (UploadReplies.isUndecided(acknowledgement)) {
      return CompletableFuture.completedFuture(acknowledgement);
    }
    return recordVersion(acknowledgement.getReplicaNodeIdsList()).thenApply(_ -> acknowledgement);
  }

  CompletableFuture<Empty> finishQuery(FinishQueryRequest request) {
    CompletableFuture<Empty> committed = queries.finishQuery(request);
    calibrator.addObservation(request.getObservation(), admission.getQueriesPerNode());
    if (request.getEpoch() > 1) {
      // It may end a recomputation, whose packs have one copy.
      committed.thenRun(replication::requestResultRepair);
    }
    return committed;
  }

  CompletableFuture<TilePage> listTiles(ListTilesRequest request) {
    // Dead nodes count, so that a failure does not change the regions.
    int computeNodeCount = membership.getNodes(node -> !node.isStorage()).size();
    return term.runRead(
        term.getCatalog()
            .startListing(request.toBuilder().setComputeNodeCount(computeNodeCount).build()));
  }

  GetMembersResponse getMembers(GetMembersRequest request) {
    GetMembersResponse.Builder response =
        GetMembersResponse.newBuilder().setVersion(membership.getVersion());
    response
        .getStateBuilder()
        .setMaxLatenessMillis((int) membership.getDetector().getMaxLatenessMillis())
        .setStorageLatenessMillis((int) membership.getStorageLatenessMillis())
        .setHasQueuedQueries(admission.hasWaitingQueries())
        .setQueriesPerNode(admission.getQueriesPerNode())
        .addAllFittedRates(calibrator.getRates());
    if (request.getKnownVersion() != membership.getVersion()) {
      List<String> degradedNodeIds = membership.getDegradedNodeIds();
      for (Node node : membership.getNodes()) {
        response.addMembers(
            Member.newBuilder()
                .setInfo(node.getInfo())
                .setIsLive(node.permits(Permission.READ))
                .setIsAwaited(membership.isAwaited(node))
                .setIsDraining(membership.isExcludedByDrain(node))
                .setIsDegraded(degradedNodeIds.contains(node.getId()))
                .setIsSlow(node.isSlow() && degradedNodeIds.contains(node.getId()))
                .setNodeNumber(node.getNumber())
                .setSpeed(node.getHeartbeat().getSpeed())
                .setReservedBytes(admission.getReservedBytes(node.getId()))
                .setQueryCount(admission.getQueryCount(node.getId())));
      }
    }
    return response.build();
  }

  private HeartbeatResponse createHeartbeatResponse(
      HeartbeatRequest request, Node node, List<Long> endedQueryIds) {
    return HeartbeatResponse.newBuilder()
        .addAllEndedQueryIds(endedQueryIds)
        .setRunningQueryCount(admission.getRunningQueryCount())
        .setStorageLatenessMillis((int) membership.getStorageLatenessMillis())
        .setRewriteReserveBytes(replication.getSegmentPlacement().getReserveBytes(node))
        .addAllStorageProbeAddresses(membership.listStorageProbeAddresses(node))
        .setCatalogPosition(backups.getAcknowledgedPosition())
        .setIsLive(node.isLive() && node.getIncarnation() == request.getInfo().getIncarnation())
        .setIntervalMillis((int) membership.getDetector().getIntervalMillis())
        .build();
  }
}
