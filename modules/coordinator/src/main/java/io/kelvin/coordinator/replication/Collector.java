package io.kelvin.coordinator.replication;

import io.kelvin.catalog.Catalog.Allocation;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.AdvanceWatermark;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.Expire;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.Retention;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * Expires snapshots and results, deletes their blobs, and advances the watermark below which {@link
 * Inventory} deletes uncommitted tiles. See journal/collection.md.
 */
final class Collector {
  static final long INTERVAL_MILLIS = 10_000;

  /** A query's record, and so its idempotency key, outlives its result by this long. */
  private static final long RECORD_MARGIN_MILLIS = 3_600_000;

  /** An upload gets no false conflict unless more tiles are deleted and purged while it runs. */
  private static final int EXACT_PURGE_COUNT = 32_768;

  private final LeaderTerm term;

  private final BlobIdAllocator blobIds;
  private final UploadProgress uploads;
  private final DeletionGuard deletionGuard;
  private final ResultCollector results;
  private final Deque<Allocation> allocations = new ArrayDeque<>();
  private CompletableFuture<Void> expiry = CompletableFuture.completedFuture(null);

  Collector(
      LeaderTerm term,
      BlobIdAllocator blobIds,
      UploadProgress uploads,
      DeletionGuard deletionGuard,
      ResultCollector results) {
    this.term = term;

    this.blobIds = blobIds;
    this.uploads = uploads;
    this.deletionGuard = deletionGuard;
    this.results = results;
    // These let the watermark advance even if no term lasts for the upload timeout.
    allocations.addAll(term.getCatalog().getAllocations());
  }

  void collectGarbage() {
    advanceWatermark();
    if (expiry.isDone() && term.getCatalog().isCollectionEnabled() && hasRetention()) {
      expiry = expireRecords();
      term.logFailure(expiry, "expiry");
    }
  }

  private boolean hasRetention() {
    Retention retention = term.getCatalog().getRetention();
    return retention.hasSnapshots() && retention.hasResults();
  }

  private void advanceWatermark() {
    long nowMillis = term.getRunningTimeMillis();
    allocations.add(new Allocation(nowMillis, blobIds.getNextBlobId()));
    long cutoffMillis = nowMillis - term.getOptions().uploadTimeoutMillis();
    long watermark = 0;
    while (!allocations.isEmpty() && allocations.getFirst().runningTimeMillis() <= cutoffMillis) {
      watermark = blobIds.limitWatermark(allocations.removeFirst().blobId());
    }
    watermark = uploads.limitWatermark(watermark);
    if (watermark > term.getCatalog().getCollectionWatermark()) {
      AdvanceWatermark.Builder command = AdvanceWatermark.newBuilder().setBlobId(watermark);
      term.logFailure(
          term.submit(Command.newBuilder().setAdvanceWatermark(command)),
          "advancing the collection watermark");
    }
  }

  private CompletableFuture<Void> expireRecords() {
    Retention retention = term.getCatalog().getRetention();
    Expire.Builder command =
        Expire.newBuilder()
            .setExactPurgeCount(EXACT_PURGE_COUNT)
            .setSnapshotRetentionMillis(retention.getSnapshots().getMillis())
            .setResultRetentionMillis(retention.getResults().getMillis())
            .setRecordRetentionMillis(retention.getResults().getMillis() + RECORD_MARGIN_MILLIS);
    return term.submit(Command.newBuilder().setExpire(command))
        .thenCompose(
            result -> {
              deleteExpiredBlobs(result);
              return result.getHasMore()
                  ? expireRecords()
                  : CompletableFuture.completedFuture(null);
            });
  }

  private void deleteExpiredBlobs(CommandResult result) {
    deletionGuard.deletePurgedFiles(result.getPurgedTilesList());
    for (QueryRecord query : result.getExpiredQueriesList()) {
      results.deleteResult(query.getShape().getPlanHash(), query.getSlicesList());
    }
  }
}
