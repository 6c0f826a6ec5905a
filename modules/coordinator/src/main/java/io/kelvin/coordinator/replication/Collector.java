package io.kelvin.coordinator.replication;

import io.kelvin.catalog.Catalog.Allocation;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.AdvanceWatermark;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.Expire;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.Retention;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
  private final ReplicaSets replicaSets;
  private final BlobIdAllocator blobIds;
  private final BlobClient blobs;
  private final ResultCollector results;
  private final Deque<Allocation> allocations = new ArrayDeque<>();
  private CompletableFuture<Void> expiry = CompletableFuture.completedFuture(null);

  Collector(
      LeaderTerm term,
      ReplicaSets replicaSets,
      BlobIdAllocator blobIds,
      BlobClient blobs,
      ResultCollector results) {
    this.term = term;
    this.replicaSets = replicaSets;
    this.blobIds = blobIds;
    this.blobs = blobs;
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

  void deleteExpiredBlobs(CommandResult result) {
    Map<Node, List<Long>> blobIdsByNode = new LinkedHashMap<>();
    for (TileRecord tile : result.getPurgedTilesList()) {
      // Above the watermark a delayed commit could still name the blob; the inventory deletes it
      // once the watermark has passed. No commit can name a released file.
      if (tile.getBlobId() < term.getCatalog().getCollectionWatermark()
          || term.getCatalog().isCollectable(tile.getBlobId())) {
        for (Node node : replicaSets.getReplicas(tile, Node::isLive)) {
          blobIdsByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(tile.getBlobId());
        }
      }
    }
    blobIdsByNode.forEach(
        (node, ids) -> blobs.deleteBlobs(node.getInfo(), BlobKind.BLOB_KIND_TILE, ids));
    for (QueryRecord query : result.getExpiredQueriesList()) {
      results.deleteResult(query.getShape().getPlanHash(), query.getSlicesList());
    }
  }
}
