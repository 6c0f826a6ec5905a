package io.kelvin.compute;

import io.kelvin.protocol.DriverMethods;
import io.kelvin.protocol.PeerProber;
import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.TileComparison;
import io.kelvin.storage.BlobContext;
import io.kelvin.transport.Failures;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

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

  private static final long FORWARDING_TIMEOUT_MILLIS = 1_800_000;
  private static final long PROBE_INTERVAL_MILLIS = 1000;
  private static final long PROBE_TIMEOUT_MILLIS = 2000;

  private final BlobContext context;
  private final ScreeningCache cache;
  private final long prefetchBytes;
  private final int maxGroupCount;
  private final ComparisonQueue queue;

  TileComparer(BlobContext context, long memoryBytes) {
    this(context, memoryBytes, new ScreeningCache(context));
  }

  TileComparer(BlobContext context, long memoryBytes, ScreeningCache cache) {
    this.context = context;
    this.cache = cache;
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
    Function<CompareTilesRequest.Tile, StoredTileReader> readerFactory =
        tile -> new StoredTileReader(context, tile, failedAddresses, outcome::isDone);
    TileComparison[] results = new TileComparison[requests.size()];
    List<Supplier<CompletableFuture<?>>> jobs = new ArrayList<>();
    for (int index = 0; index < requests.size(); index++) {
      int resultIndex = index;
      CompareTilesRequest request = requests.get(index);
      if (request.hasScreening()) {
        jobs.add(
            () ->
                screenTiles(request, readerFactory, userKey, outcome)
                    .thenAccept(result -> results[resultIndex] = result));
      }
    }
    for (ComparisonGroup group :
        ComparisonGroup.createGroups(requests, readerFactory, prefetchBytes)) {
      jobs.add(
          () ->
              runWithMemory(
                  group.estimateHeapBytes(), userKey, outcome, () -> group.compareTiles(results)));
    }
    // Few jobs wait at a time, so that the user's other uploads are not behind all of them.
    AsyncLoop.runSteps(jobs, maxGroupCount, (job, _) -> job.get())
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
    CompareTilesRequest.Screening screening = request.getScreening();
    return compareAll(requests, screening.hasUserKey() ? screening.getUserKey() : LEADER_USER_KEY)
        .thenApply(
            results ->
                results.getFirst().toBuilder()
                    .addAllFurtherResults(results.subList(1, results.size()))
                    .build());
  }

  /** Any node can screen, but each that does must read all the tiles once. */
  private CompletableFuture<TileComparison> screenTiles(
      CompareTilesRequest request,
      Function<CompareTilesRequest.Tile, StoredTileReader> readerFactory,
      long userKey,
      CompletableFuture<?> outcome) {
    Supplier<CompletableFuture<TileComparison>> screenLocally =
        () -> {
          TileScreening screening = new TileScreening(request, cache, readerFactory, prefetchBytes);
          return runWithMemory(
              screening.estimateHeapBytes(), userKey, outcome, screening::screenTiles);
        };
    String nodeId = request.getScreening().getNodeId();
    if (nodeId.isEmpty() || nodeId.equals(context.self().getNodeId())) {
      return screenLocally.get();
    }
    String address = request.getScreening().getNodeAddress();
    CompareTilesRequest.Builder forwarded = request.toBuilder().clearFurtherRequests();
    forwarded.getScreeningBuilder().clearNodeId().clearNodeAddress().setUserKey(userKey);
    CompletableFuture<TileComparison> call =
        context
            .transport()
            .call(
                address, DriverMethods.COMPARE_TILES, forwarded.build(), FORWARDING_TIMEOUT_MILLIS);
    PeerProber prober = new PeerProber(context.transport(), context.loop());
    context
        .loop()
        .execute(
            () -> prober.watchCall(address, call, PROBE_INTERVAL_MILLIS, PROBE_TIMEOUT_MILLIS));
    return call.exceptionallyCompose(_ -> screenLocally.get());
  }

  private <T> CompletableFuture<T> runWithMemory(
      long byteCount,
      long userKey,
      CompletableFuture<?> outcome,
      Supplier<CompletableFuture<T>> job) {
    CompletableFuture<Void> grant = queue.acquireBytes(userKey, byteCount);
    outcome.whenComplete((_, _) -> grant.cancel(false));
    return grant.thenComposeAsync(
        _ -> Failures.capture(job).whenComplete((_, _) -> queue.releaseBytes(userKey, byteCount)),
        context.tileExecutor());
  }
}
