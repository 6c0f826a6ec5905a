package io.kelvin.testing.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.coordinator.replication.ResultCollector;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.protocol.proto.QueryPhase;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.SyncRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The client of one query: submits it, may cancel it, and downloads and checks its result. */
final class QueryClient {
  private static final Set<String> EXPLICIT_ERROR_CODES =
      Set.of("data_unavailable", "insufficient_nodes", "disk_full");

  private static final long DOWNLOAD_TIMEOUT_MILLIS = 600_000;

  private final SimulatedCluster cluster;
  private final WriteLoad writes;
  private final Faults faults;
  private final TestQuery query;
  private final String key;
  private final List<Runnable> downloadChecks = new ArrayList<>();
  private CompletableFuture<?> earlyDownload;
  private long queryId;
  private boolean isRefused;
  private boolean isCancelled;
  private boolean isDownloading;
  private boolean mustSucceed;

  /** The snapshot that the query names, or 0 for the latest. */
  private long requestedVersion;

  /** Null for a random one of two users. */
  String user;

  QueryClient(
      SimulatedCluster cluster, WriteLoad writes, Faults faults, TestQuery query, String key) {
    this.cluster = cluster;
    this.writes = writes;
    this.faults = faults;
    this.key = key;
    this.query = query;
  }

  /** Returns whether {@code call} is a driver's exchange with an executor about this query. */
  boolean hasQueryId(long id) {
    return id == queryId;
  }

  boolean isQueryOf(FakeNetwork.Call call) {
    return call.request() instanceof SyncRequest sync && sync.getQueryId() == queryId;
  }

  /** Submits the query on a snapshot, which may expire before the leader accepts the query. */
  void submitAtVersion(long version, boolean isSuccessRequired) {
    requestedVersion = version;
    submit(isSuccessRequired);
  }

  void submit(boolean isSuccessRequired) {
    mustSucceed = isSuccessRequired;
    long acknowledgedVersion = writes.getAcknowledgedVersion();
    String prefix = requestedVersion == 0 ? "{" : "{\"snapshot_version\":" + requestedVersion + ",";
    Query parsed = QueryParser.parse(prefix + query.toJson().substring(1));
    String submitter = user != null ? user : "user-" + cluster.random.nextInt(2);
    cluster
        .callLeader(leader -> leader.queries().submitQuery(parsed, submitter, key))
        .whenComplete(
            (record, failure) -> {
              if (failure == null) {
                acceptRecord(record, acknowledgedVersion);
              } else {
                acceptRefusal(KelvinException.from(failure));
              }
            });
  }

  /** Returns whether the query has been accepted and has not ended. */
  boolean isActive() {
    return queryId != 0 && getRecord().getPhase() == QueryPhase.QUERY_PHASE_ACTIVE;
  }

  boolean hasFailed() {
    return queryId != 0 && getRecord().getPhase() == QueryPhase.QUERY_PHASE_FAILED;
  }

  boolean hasEnded() {
    return isRefused || (queryId != 0 && !isActive());
  }

  /** Checks P4: the query has succeeded, unless it was entitled to fail with an explicit error. */
  void checkOutcome() {
    if (isRefused) {
      return;
    }
    QueryRecord record = getRecord();
    assertTrue(isCancelled || record.getPhase() != QueryPhase.QUERY_PHASE_CANCELLED);
    if (record.getPhase() == QueryPhase.QUERY_PHASE_FAILED) {
      String error = record.getErrorCode() + ": " + record.getErrorMessage();
      assertFalse(mustSucceed, "P4: a query failed within the tolerance: " + error);
      assertTrue(
          EXPLICIT_ERROR_CODES.contains(record.getErrorCode())
              && error.matches("(?s).*\\b(tile|storage|compute)-\\d.*"),
          "P4: the error is not explicit, or names no tile or node: " + error);
      assertEquals(0, record.getSlicesCount(), "P4: a failed query has output");
    }
  }

  /** Starts a download that may fail with an explicit error. */
  void startFailingDownload() {
    earlyDownload = downloadResult(false);
  }

  /** Returns whether the download that began with the query, if any, has ended. */
  boolean hasDownloaded() {
    return earlyDownload == null || earlyDownload.isDone();
  }

  /**
   * Downloads the result, if there is one, checks it, and releases it. Meanwhile one node is down,
   * or packs are lost. Only the loss of tiles permits a failure.
   */
  void checkResult(boolean areTilesLost) {
    if (isRefused || isCancelled || getRecord().getPhase() != QueryPhase.QUERY_PHASE_SUCCEEDED) {
      return;
    }
    isDownloading = true;
    Runnable undo = faults.disturbDownload();
    CompletableFuture<?> download = downloadResult(!areTilesLost);
    cluster.clock.runUntil(download::isDone, DOWNLOAD_TIMEOUT_MILLIS);
    undo.run();
    cancel();
  }

  private CompletableFuture<?> downloadResult(boolean isSuccessRequired) {
    ResultDownload download = new ResultDownload(cluster, queryId);
    return download
        .start()
        .handle(
            (record, failure) -> {
              if (failure != null) {
                KelvinException error = KelvinException.from(failure);
                cluster.paths.add(RecoveryPath.RECOMPUTATION_FAILED);
                if (isSuccessRequired || error.getCode() != ErrorCode.DATA_UNAVAILABLE) {
                  cluster.clock.reportFailure(
                      "a result is unreadable: " + error.getMessage(), error);
                }
              } else if (ResultCollector.isRetained(record)) {
                // Every write of the snapshot has its acknowledgement only after the faults.
                downloadChecks.add(
                    () ->
                        ResultChecker.checkResult(
                            query,
                            writes.getSnapshot(record.getSpec().getSnapshotVersion()),
                            record,
                            download.getPacks()));
              }
              return null;
            });
  }

  /** Checks P1 for every download. */
  void checkDownloads() {
    downloadChecks.forEach(Runnable::run);
    if (!downloadChecks.isEmpty()) {
      cluster.paths.add(RecoveryPath.RESULT_CHECKED);
    }
  }

  /** Returns one of the statistics of a query that has ended. */
  long getStatistic(String name) {
    return Json.getLong(Json.parseObject(getRecord().getStatsJson()), name);
  }

  private QueryRecord getRecord() {
    return cluster.catalog.findQuery(queryId).orElseThrow();
  }

  private void acceptRecord(QueryRecord record, long acknowledgedVersion) {
    queryId = record.getSpec().getQueryId();
    long version = record.getSpec().getSnapshotVersion();
    cluster.trace.add(() -> "query %x (%d) is %s".formatted(queryId, queryId, query.toJson()));
    writes.recordSnapshot(version);
    if (requestedVersion != 0 && version != requestedVersion) {
      cluster.reportFailure(
          "P3: expected snapshot %d, got %d".formatted(requestedVersion, version));
    } else if (requestedVersion == 0 && version < acknowledgedVersion) {
      cluster.reportFailure(
          "P3: snapshot %d lacks the acknowledged version %d"
              .formatted(version, acknowledgedVersion));
    }
    if (!cluster.configuration.isDirected()) {
      scheduleRandomActions();
    }
  }

  private void scheduleRandomActions() {
    if (cluster.random.nextBoolean()) {
      earlyDownload =
          cluster
              .waitFor(cluster.random.nextBoolean() ? 0 : cluster.random.nextLong(5_000))
              .thenCompose(_ -> downloadResult(mustSucceed));
    }
    if (cluster.random.nextInt(10) == 0) {
      cluster.clock.schedule(
          cluster.random.nextLong(100 + 5L * cluster.configuration.maxJobMillis()),
          this::cancelUnlessDownloading);
    }
  }

  private void acceptRefusal(KelvinException error) {
    isRefused = true;
    if (error.getCode() == ErrorCode.INVALID_QUERY
        && requestedVersion != 0
        && requestedVersion < cluster.catalog.getOldestVersion()) {
      return;
    }
    cluster.paths.add(RecoveryPath.QUERY_REFUSED);
    if (error.getCode() != ErrorCode.REFUSED
        || !error.getMessage().matches(".*needs \\d+ bytes.*")) {
      cluster.clock.reportFailure(
          "P5: a query was rejected without needed bytes: " + error.getMessage(), error);
    }
  }

  private void cancelUnlessDownloading() {
    if (!isDownloading) {
      cancel();
    }
  }

  void cancel() {
    isCancelled = true;
    cluster.callLeader(leader -> leader.queries().cancelQuery(queryId));
  }
}
