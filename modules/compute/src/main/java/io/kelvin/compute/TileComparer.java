package io.kelvin.compute;

import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.TileComparison;
import io.kelvin.storage.BlobContext;
import io.kelvin.transport.Failures;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Compares the readings of stored tiles for the leader, in memory that their size does not affect.
 */
final class TileComparer {
  /** The user key of the comparisons that the leader requests itself, for a dataset's check. */
  private static final long LEADER_USER_KEY = -1;

  /**
   * A column chunk can be under 1 KB, and each request costs a round trip and a seek per column.
   */
  private static final int PREFETCH_MEMORY_DIVISOR = 16;

  private static final long MIN_PREFETCH_BYTES = 256 << 10;

  private final BlobContext context;
  private final long prefetchBytes;
  private final int maxGroupCount;
  private final ComparisonQueue queue;

  TileComparer(BlobContext context, long memoryBytes) {
    this.context = context;
    prefetchBytes = Math.max(MIN_PREFETCH_BYTES, memoryBytes / PREFETCH_MEMORY_DIVISOR);
    maxGroupCount = Math.toIntExact(Math.ceilDiv(memoryBytes, ComparisonGroup.BASE_BYTES));
    queue = new ComparisonQueue(memoryBytes, memoryBytes / 3);
  }

  /**
   * Returns the results in the order of {@code requests}. Calls with different values of {@code
   * userKey} get equal shares. Cancelling the returned future stops the reads.
   */
  CompletableFuture<List<TileComparison>> compareAll(
      List<CompareTilesRequest> requests, long userKey) {
    CompletableFuture<List<TileComparison>> outcome = new CompletableFuture<>();
    Set<String> failedAddresses = ConcurrentHashMap.newKeySet();
    List<ComparisonGroup> groups =
        ComparisonGroup.createGroups(
            requests,
            tile -> new StoredTileReader(context, tile, failedAddresses, outcome::isDone),
            prefetchBytes);
    TileComparison[] results = new TileComparison[requests.size()];
    // Few groups wait at a time, so that the user's other uploads are not behind all of them.
    AsyncLoop.runSteps(
            groups, maxGroupCount, (group, _) -> runGroup(group, userKey, results, outcome))
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                outcome.complete(List.of(results));
              } else {
                outcome.completeExceptionally(failure);
              }
            });
    return outcome;
  }

  CompletableFuture<TileComparison> compareTiles(CompareTilesRequest request) {
    List<CompareTilesRequest> requests = new ArrayList<>(request.getFurtherRequestsList());
    requests.addFirst(request);
    return compareAll(requests, LEADER_USER_KEY)
        .thenApply(
            results ->
                results.getFirst().toBuilder()
                    .addAllFurtherResults(results.subList(1, results.size()))
                    .build());
  }

  private CompletableFuture<Void> runGroup(
      ComparisonGroup group, long userKey, TileComparison[] results, CompletableFuture<?> outcome) {
    long byteCount = group.estimateHeapBytes();
    CompletableFuture<Void> grant = queue.acquireBytes(userKey, byteCount);
    outcome.whenComplete((_, _) -> grant.cancel(false));
    return grant.thenComposeAsync(
        _ ->
            Failures.capture(() -> group.compareTiles(results))
                .whenComplete((_, _) -> queue.releaseBytes(userKey, byteCount)),
        context.tileExecutor());
  }
}
