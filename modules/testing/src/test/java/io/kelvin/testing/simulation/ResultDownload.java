package io.kelvin.testing.simulation;

import io.kelvin.cluster.DataUrls;
import io.kelvin.coordinator.query.QueryTable;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.QueryPhase;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.storage.BlobKey;
import io.kelvin.transport.Payload;
import io.kelvin.transport.PayloadSource;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Downloads a result as the clients do: each slice once it is listed, through any relay. */
final class ResultDownload {
  private static final long POLL_MILLIS = 500;
  private static final long RETRY_DELAY_MILLIS = 300;

  private final SimulatedCluster cluster;
  private final long queryId;
  private final Map<Integer, byte[]> packs = new TreeMap<>();
  private final CompletableFuture<QueryRecord> result = new CompletableFuture<>();
  private long planHash;

  ResultDownload(SimulatedCluster cluster, long queryId) {
    this.cluster = cluster;
    this.queryId = queryId;
  }

  /** Completes with the record once the query has ended, and all its packs, if any, are here. */
  CompletableFuture<QueryRecord> start() {
    pollSlices("");
    return result;
  }

  List<byte[]> getPacks() {
    return List.copyOf(packs.values());
  }

  private void pollSlices(String cursor) {
    cluster
        .callLeader(
            leader ->
                leader
                    .queries()
                    .getTable()
                    .awaitSlices(queryId, cursor, POLL_MILLIS)
                    .thenCompose(page -> leader.term().awaitReadBarrier().thenApply(_ -> page)))
        .thenCompose(page -> downloadSlices(page).thenRun(() -> continueAfter(page)))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                handleFailure(KelvinException.from(failure));
              }
            });
  }

  private CompletableFuture<Void> downloadSlices(QueryTable.SlicePage page) {
    PlanShape shape = page.status().shape();
    if (shape != null && shape.getPlanHash() != planHash) {
      planHash = shape.getPlanHash();
      packs.clear();
    }
    return CompletableFuture.allOf(
        page.slices().stream()
            .filter(slice -> slice.getLength() > 0 && !packs.containsKey(slice.getSlice()))
            .map(this::downloadSlice)
            .toArray(CompletableFuture[]::new));
  }

  private void continueAfter(QueryTable.SlicePage page) {
    QueryRecord record = page.status().record();
    if (record.getPhase() == QueryPhase.QUERY_PHASE_ACTIVE) {
      pollSlices(page.cursor());
    } else if (record.getSlicesList().stream()
        .allMatch(slice -> slice.getLength() == 0 || packs.containsKey(slice.getSlice()))) {
      result.complete(record);
    } else {
      pollSlices("");
    }
  }

  private void handleFailure(KelvinException error) {
    switch (error.getCode()) {
      case UNAVAILABLE, TIMEOUT, CONFLICT ->
          cluster.clock.schedule(RETRY_DELAY_MILLIS, () -> pollSlices(""));
      default -> result.completeExceptionally(error);
    }
  }

  private CompletableFuture<?> downloadSlice(SliceResult slice) {
    DataUrls.Download download =
        new DataUrls.Download(
            new BlobKey(BlobKind.BLOB_KIND_RESULT, planHash, slice.getSlice()).toMessage(),
            slice.getLength(),
            slice.getCopiesList().stream().map(BlobCopy::getNodeId).toList());
    return cluster
        .callNodeOnce(
            cluster.computeNodes,
            relay ->
                relay
                    .downloader
                    .downloadPack(download)
                    .thenCompose(
                        response ->
                            readBody(
                                response.body(),
                                response.remainder(),
                                new ByteArrayOutputStream())))
        .thenAccept(pack -> packs.put(slice.getSlice(), pack));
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
