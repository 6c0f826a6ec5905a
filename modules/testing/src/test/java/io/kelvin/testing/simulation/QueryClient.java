package io.kelvin.testing.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.cluster.DataUrls;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.QueryPhase;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.storage.BlobKey;
import io.kelvin.transport.Payload;
import io.kelvin.transport.PayloadSource;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The client of one query: submits it, may cancel it, and downloads and checks its result. */
final class QueryClient {
  private static final Set<String> EXPLICIT_ERROR_CODES =
      Set.of("data_unavailable", "insufficient_nodes", "disk_full");

  private final SimulatedCluster cluster;
  private final WriteLoad writes;
  private final Faults faults;
  private final TestQuery query;
  private final String key;
  private long queryId;
  private boolean isRefused;
  private boolean isCancelled;
  private boolean isDownloading;
  private boolean mustSucceed;

  QueryClient(SimulatedCluster cluster, WriteLoad writes, Faults faults, String key) {
    this.cluster = cluster;
    this.writes = writes;
    this.faults = faults;
    this.key = key;
    query = TestQuery.draw(cluster.random, cluster.configuration.largeQueryShare());
  }

  void submit(boolean isSuccessRequired) {
    mustSucceed = isSuccessRequired;
    long acknowledgedVersion = writes.getAcknowledgedVersion();
    Query parsed = QueryParser.parse(query.toJson());
    String user = "user-" + cluster.random.nextInt(2);
    cluster
        .callLeader(leader -> leader.queries().submitQuery(parsed, user, key))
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

  /** Downloads the result, if there is one, without one node, checks it, and releases it. */
  void checkResult() {
    if (isRefused || isCancelled || getRecord().getPhase() != QueryPhase.QUERY_PHASE_SUCCEEDED) {
      return;
    }
    isDownloading = true;
    // Nothing reads a stored pack until a client does, so a flipped bit uses up the tolerance.
    String excludedNodeId =
        faults.getResultLossCount() == 0 ? cluster.choose(cluster.dataNodes).id : "";
    List<byte[]> packs = new ArrayList<>();
    for (int index = 0; index < getRecord().getSlicesCount(); index++) {
      if (getRecord().getSlices(index).getLength() > 0) {
        packs.add(downloadPack(index, excludedNodeId));
      }
    }
    if (packs.contains(null)) {
      assertTrue(faults.getResultLossCount() > 1, "a result did not outlive the loss of one node");
    } else {
      QueryRecord record = getRecord();
      ResultChecker.checkResult(
          query, writes.getSnapshot(record.getSpec().getSnapshotVersion()), record, packs);
      cluster.paths.add(RecoveryPath.RESULT_CHECKED);
    }
    cancel();
  }

  private QueryRecord getRecord() {
    return cluster.catalog.findQuery(queryId).orElseThrow();
  }

  private void acceptRecord(QueryRecord record, long acknowledgedVersion) {
    queryId = record.getSpec().getQueryId();
    long version = record.getSpec().getSnapshotVersion();
    cluster.trace.add(() -> "query %x (%d) is %s".formatted(queryId, queryId, query.toJson()));
    writes.recordSnapshot(version);
    if (version < acknowledgedVersion) {
      cluster.reportFailure(
          "P3: snapshot %d lacks the acknowledged version %d"
              .formatted(version, acknowledgedVersion));
    }
    if (cluster.random.nextInt(10) == 0) {
      cluster.clock.schedule(
          cluster.random.nextLong(100 + 5L * cluster.configuration.maxJobMillis()),
          this::cancelUnlessDownloading);
    }
  }

  private void acceptRefusal(KelvinException error) {
    isRefused = true;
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

  private void cancel() {
    isCancelled = true;
    cluster.callLeader(leader -> leader.queries().cancelQuery(queryId));
  }

  /** Returns null if no copy is readable. */
  private byte[] downloadPack(int index, String excludedNodeId) {
    SliceResult slice = getRecord().getSlices(index);
    BlobId blob =
        new BlobKey(
                BlobKind.BLOB_KIND_RESULT, getRecord().getShape().getPlanHash(), slice.getSlice())
            .toMessage();
    List<String> sources =
        slice.getCopiesList().stream()
            .map(BlobCopy::getNodeId)
            .filter(id -> !id.equals(excludedNodeId))
            .toList();
    List<SimulatedComputeNode> relays =
        cluster.computeNodes.stream().filter(node -> !node.id.equals(excludedNodeId)).toList();
    CompletableFuture<byte[]> pack =
        cluster.callNode(
            () -> relays.isEmpty() ? cluster.computeNodes : relays,
            node ->
                node.downloader
                    .downloadPack(new DataUrls.Download(blob, slice.getLength(), sources))
                    .thenCompose(
                        response ->
                            readBody(
                                response.body(),
                                response.remainder(),
                                new ByteArrayOutputStream())));
    cluster.clock.runUntil(pack::isDone, 60_000);
    if (pack.isCompletedExceptionally()) {
      assertEquals(ErrorCode.DATA_UNAVAILABLE, KelvinException.from(pack.exceptionNow()).getCode());
      return null;
    }
    return pack.resultNow();
  }

  private static CompletableFuture<byte[]> readBody(
      Payload piece, PayloadSource remainder, ByteArrayOutputStream body) {
    byte[] bytes = new byte[piece.getLength()];
    try (piece) {
      piece.getBuffer().get(bytes);
    }
    body.writeBytes(bytes);
    return remainder == null || bytes.length == 0
        ? CompletableFuture.completedFuture(body.toByteArray())
        : remainder.read().thenCompose(next -> readBody(next, remainder, body));
  }
}
