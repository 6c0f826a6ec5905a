package io.kelvin.testing.simulation;

import com.google.protobuf.MessageLite;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.AwaitIdenticalQueryRequest;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.CommitUploadRequest;
import io.kelvin.protocol.proto.ContributeRequest;
import io.kelvin.protocol.proto.CopyBlobRequest;
import io.kelvin.protocol.proto.ExecutorCommand;
import io.kelvin.protocol.proto.FetchContributionRequest;
import io.kelvin.protocol.proto.FetchPartialRequest;
import io.kelvin.protocol.proto.LocateTilesRequest;
import io.kelvin.protocol.proto.OpenQueryRequest;
import io.kelvin.protocol.proto.OpenQueryResponse;
import io.kelvin.protocol.proto.PutBlobRequest;
import io.kelvin.protocol.proto.QueryPhase;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.ReadBlobsRequest;
import io.kelvin.protocol.proto.ReportLostTilesRequest;
import io.kelvin.protocol.proto.ReportProgressRequest;
import io.kelvin.protocol.proto.ReserveMemoryRequest;
import io.kelvin.protocol.proto.ReserveMemoryResponse;
import io.kelvin.protocol.proto.SalvageBlobRequest;
import io.kelvin.protocol.proto.SalvageBlobResponse;
import io.kelvin.protocol.proto.StartDriverRequest;
import io.kelvin.protocol.proto.SyncRequest;
import io.kelvin.protocol.proto.SyncResponse;
import io.kelvin.protocol.proto.TaskKind;
import io.kelvin.protocol.proto.VerifyBlobRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Recognizes recovery paths in messages, commits and log records. */
final class PathObserver implements FakeNetwork.Observer {
  private record QueuedRequest(String leaderId, int epoch) {}

  private final SimulatedCluster cluster;

  /** The coordinator and the epoch of each query whose last request for memory was queued. */
  private final Map<Long, QueuedRequest> queuedRequests = new HashMap<>();

  /** The snapshot of each query that has shared a scan. */
  private final Map<Long, Long> sharedSnapshotVersions = new HashMap<>();

  private final Set<Long> recomputingQueryIds = new HashSet<>();

  private final Map<Long, Set<TaskKind>> taskKindsByQuery = new HashMap<>();

  PathObserver(SimulatedCluster cluster) {
    this.cluster = cluster;
    cluster.network.addObserver(this);
    cluster.raft.addCommitListener(this::onCommit);
  }

  void onLogRecord(String message) {
    for (RecoveryPath path : RecoveryPath.values()) {
      addIf(path.matchesLogRecord(message), path);
    }
    addIf(
        message.contains("leads in term") && !cluster.catalog.getActiveQueries().isEmpty(),
        RecoveryPath.LEADER_CHANGED_DURING_QUERY);
  }

  @Override
  public void onRequest(FakeNetwork.Call call) {
    if (call.request() instanceof SyncRequest sync) {
      for (ExecutorCommand command : sync.getCommandsList()) {
        addIf(command.getFinishSlice().getBlockShift() != 0, RecoveryPath.STATE_SHIFTED);
        if (command.hasRunTask()) {
          taskKindsByQuery
              .computeIfAbsent(sync.getQueryId(), _ -> new HashSet<>())
              .add(command.getRunTask().getKind());
        }
      }
    }
  }

  @Override
  public void onResponse(FakeNetwork.Call call, MessageLite response) {
    switch (call.request()) {
      case StartDriverRequest start ->
          addIf(start.getFinishedSlicesCount() > 0, RecoveryPath.FINISHED_SLICES_KEPT);
      case ReserveMemoryRequest request ->
          recordReservation(
              call.to(), request, ((ReserveMemoryResponse) response).getNodesCount() == 0);
      case OpenQueryRequest _ ->
          addIf(
              ((OpenQueryResponse) response).getPartialsCount() > 0, RecoveryPath.PARTIALS_ADOPTED);
      case SyncRequest sync ->
          ((SyncResponse) response)
              .getReportsList()
              .forEach(report -> recordReport(sync.getQueryId(), report));
      case FetchPartialRequest fetch ->
          addIf(fetch.getFirstFragment() > 0, RecoveryPath.MERGE_IN_PARTS);
      case FetchContributionRequest _ -> add(RecoveryPath.CONTRIBUTION_FETCHED);
      case VerifyBlobRequest verify ->
          addIf(verify.getBlob().getKind() == BlobKind.BLOB_KIND_TILE, RecoveryPath.READ_CORRUPT);
      case AwaitIdenticalQueryRequest _ -> add(RecoveryPath.IDENTICAL_QUERY_AWAITED);
      case LocateTilesRequest _ -> add(RecoveryPath.TILES_RELOCATED);
      case ReportLostTilesRequest _ -> add(RecoveryPath.TILE_REPORTED_LOST);
      case SalvageBlobRequest _ ->
          add(
              ((SalvageBlobResponse) response).getLostBytes() == 0
                  ? RecoveryPath.TILE_SALVAGED
                  : RecoveryPath.PARTIAL_TILE_STORED);
      case CopyBlobRequest copy when copy.getBlob().getKind() == BlobKind.BLOB_KIND_TILE ->
          add(RecoveryPath.TILE_REPAIRED);
      case CopyBlobRequest _ ->
          add(
              call.from().startsWith("compute")
                  ? RecoveryPath.PACK_COPIED_BY_DRIVER
                  : RecoveryPath.PACK_COPIED_BY_LEADER);
      default -> {}
    }
  }

  @Override
  public void onFailure(FakeNetwork.Call call, KelvinException failure) {
    boolean isFenced = failure.getCode() == ErrorCode.FENCED;
    switch (call.request()) {
      case OpenQueryRequest _ ->
          addIf(failure.getCode() == ErrorCode.REFUSED, RecoveryPath.SESSION_REFUSED);
      case ReportProgressRequest report ->
          addIf(isFenced && isSuperseded(report), RecoveryPath.DRIVER_FENCED);
      case CommitUploadRequest _ -> addIf(isFenced, RecoveryPath.COMMIT_FENCED);
      case SalvageBlobRequest _ -> add(RecoveryPath.SALVAGE_FAILED);
      case ContributeRequest _ -> add(RecoveryPath.CONTRIBUTION_FAILED);
      case FetchPartialRequest _ -> add(RecoveryPath.MERGE_FAILED);
      case ReadBlobsRequest read ->
          addIf(read.getKind() == BlobKind.BLOB_KIND_TILE, RecoveryPath.READ_FAILED);
      case PutBlobRequest put ->
          addIf(
              put.getBlob().getKind() == BlobKind.BLOB_KIND_RESULT,
              RecoveryPath.PACK_TARGET_FAILED);
      default -> {}
    }
  }

  private void recordReport(long queryId, AttemptReport report) {
    addIf(report.getIsRecalled(), RecoveryPath.TASK_RECALLED);
    addIf(report.getStats().getBytesCached() > 0, RecoveryPath.CACHE_HIT);
    if (report.getStats().getReadingsShared() > 0) {
      add(RecoveryPath.SCAN_SHARED);
      sharedSnapshotVersions.put(
          queryId, cluster.catalog.findQuery(queryId).orElseThrow().getSpec().getSnapshotVersion());
      addIf(
          Set.copyOf(sharedSnapshotVersions.values()).size() > 1,
          RecoveryPath.SCAN_SHARED_ACROSS_SNAPSHOTS);
    }
    if (sharedSnapshotVersions.containsKey(queryId)) {
      addIf(report.getUnreadableBlobIdsCount() > 0, RecoveryPath.SCAN_SHARED_WITH_UNREADABLE_TILE);
      addIf(
          report.getErrorMessage().contains("cannot be written"),
          RecoveryPath.SCAN_SHARED_WITH_FAILED_ACCUMULATOR);
    }
  }

  private void recordReservation(String leaderId, ReserveMemoryRequest request, boolean isQueued) {
    QueuedRequest earlier = queuedRequests.remove(request.getQueryId());
    addIf(
        earlier != null && earlier.epoch() < request.getEpoch(),
        RecoveryPath.QUEUED_QUERY_LOST_DRIVER);
    addIf(
        earlier != null && !earlier.leaderId().equals(leaderId),
        RecoveryPath.QUEUED_QUERY_LOST_LEADER);
    if (isQueued) {
      add(RecoveryPath.QUERY_QUEUED);
      queuedRequests.put(request.getQueryId(), new QueuedRequest(leaderId, request.getEpoch()));
    }
  }

  private boolean isSuperseded(ReportProgressRequest report) {
    return cluster.catalog.findQuery(report.getQueryId()).orElseThrow().getEpoch()
        > report.getEpoch();
  }

  private void onCommit(Command command, CommandResult result) {
    QueryRecord query = result.getQuery();
    addIf(result.getPurgedTilesCount() > 0, RecoveryPath.TILE_PURGED);
    addIf(query.getPhase() == QueryPhase.QUERY_PHASE_CANCELLED, RecoveryPath.QUERY_CANCELLED);
    addIf(query.getErrorCode().equals("data_unavailable"), RecoveryPath.FAILED_DATA_UNAVAILABLE);
    addIf(
        query.getErrorCode().equals("insufficient_nodes"), RecoveryPath.FAILED_INSUFFICIENT_NODES);
    addIf(
        query.getErrorMessage().contains("damaged on every replica"),
        RecoveryPath.FAILED_FOR_LOST_BLOCK);
    addIf(query.getErrorCode().equals("disk_full"), RecoveryPath.FAILED_DISK_FULL);
    addIf(
        command.getSetDraining().getIsDraining() && !cluster.catalog.getActiveQueries().isEmpty(),
        RecoveryPath.NODE_DRAINED_DURING_QUERY);
    boolean hasSharedScan = sharedSnapshotVersions.containsKey(query.getSpec().getQueryId());
    addIf(
        hasSharedScan && query.getPhase() == QueryPhase.QUERY_PHASE_CANCELLED,
        RecoveryPath.SCAN_SHARED_WITH_CANCELLED_QUERY);
    if (command.hasAssignRecomputation()) {
      addIf(
          !recomputingQueryIds.add(query.getSpec().getQueryId()),
          RecoveryPath.RECOMPUTATION_DRIVER_REPLACED);
    } else if (command.hasFinishRecomputation()) {
      addIf(
          recomputingQueryIds.remove(query.getSpec().getQueryId()),
          RecoveryPath.PUBLISHED_SLICE_RECOMPUTED);
    }
    if (command.hasFinishQuery() && query.getPhase() == QueryPhase.QUERY_PHASE_SUCCEEDED) {
      Map<String, Object> stats = Json.parseObject(query.getStatsJson());
      boolean hasLostNode = Json.getLong(stats, "lost_node_count") > 0;
      addIf(hasLostNode && hasSharedScan, RecoveryPath.SCAN_SHARED_WITH_NODE_LOSS);
      addIf(
          Json.getLong(stats, "pass_count") > 1,
          hasLostNode ? RecoveryPath.PASSES_AFTER_NODE_LOSS : RecoveryPath.SEVERAL_PASSES);
      addIf(
          Json.getLong(stats, "stolen_task_count") > 0,
          hasLostNode ? RecoveryPath.TASK_STOLEN_AFTER_NODE_LOSS : RecoveryPath.TASK_STOLEN);
      addIf(Json.getLong(stats, "duplicate_attempt_count") > 0, RecoveryPath.STRAGGLER_DUPLICATED);
      addIf(Json.getLong(stats, "redone_reading_count") > 0, RecoveryPath.PAIRS_REDONE);
      if (Json.getLong(stats, "bytes_reused") > 0) {
        Set<TaskKind> kinds = taskKindsByQuery.getOrDefault(query.getSpec().getQueryId(), Set.of());
        add(RecoveryPath.STATE_REUSED);
        addIf(kinds.contains(TaskKind.TASK_KIND_NEW_TILES), RecoveryPath.STATE_EXTENDED_BY_TILES);
        addIf(kinds.contains(TaskKind.TASK_KIND_NEW_TIMES), RecoveryPath.STATE_EXTENDED_IN_TIME);
        addIf(kinds.contains(TaskKind.TASK_KIND_KEPT), RecoveryPath.STATE_PARTLY_REUSED);
      }
    }
  }

  private void add(RecoveryPath path) {
    cluster.paths.add(path);
  }

  private void addIf(boolean isReached, RecoveryPath path) {
    if (isReached) {
      add(path);
    }
  }
}
