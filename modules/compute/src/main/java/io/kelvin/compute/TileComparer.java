package io.kelvin.compute;

import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.TileComparison;
import io.kelvin.storage.BlobContext;
import io.kelvin.transport.ByteBudget;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Compares the readings of stored tiles for the leader, in memory that their size does not affect.
 */
final class TileComparer {
  /** Four samples, two footprints, the keys of four bin grids and the buffers of a chunk. */
  private static final long BYTES_PER_POSITION_COMPARISON = 12 << 20;

  /** One sample, of up to 2.5 MiB, and the buffers of a chunk. */
  private static final long BYTES_PER_SHARED_COUNT = 3584 << 10;

  /**
   * A column chunk can be under 1 KB, and each request costs a round trip and a seek per column.
   */
  private static final int PREFETCH_MEMORY_DIVISOR = 8;

  private final BlobContext context;
  private final long prefetchBytes;
  private final ByteBudget budget;

  TileComparer(BlobContext context, long memoryBytes) {
    this.context = context;
    prefetchBytes = memoryBytes / PREFETCH_MEMORY_DIVISOR;
    budget = new ByteBudget(memoryBytes);
  }

  CompletableFuture<List<TileComparison>> compareAll(List<CompareTilesRequest> requests) {
    List<TileComparison> results = new ArrayList<>();
    Set<String> failedAddresses = new HashSet<>();
    CompletableFuture<?> completion = CompletableFuture.completedFuture(null);
    for (CompareTilesRequest request : requests) {
      completion =
          completion
              .thenCompose(_ -> compareTiles(request, failedAddresses))
              .thenAccept(results::add);
    }
    return completion.thenApply(_ -> results);
  }

  CompletableFuture<TileComparison> compareTiles(CompareTilesRequest request) {
    return compareTiles(request, new HashSet<>());
  }

  private CompletableFuture<TileComparison> compareTiles(
      CompareTilesRequest request, Set<String> failedAddresses) {
    StoredTileReader first =
        new StoredTileReader(context, request.getFirst(), failedAddresses, prefetchBytes);
    StoredTileReader second =
        new StoredTileReader(context, request.getSecond(), failedAddresses, prefetchBytes);
    long bytes =
        (request.getScope() == CompareTilesRequest.Scope.POSITIONS
                ? BYTES_PER_POSITION_COMPARISON
                : BYTES_PER_SHARED_COUNT)
            + prefetchBytes
            + first.estimateHeapBytes()
            + second.estimateHeapBytes();
    return budget
        .acquire(bytes)
        .thenComposeAsync(_ -> first.readIndex(), context.tileExecutor())
        .thenCompose(
            firstIndex ->
                second
                    .readIndex()
                    .thenCompose(
                        secondIndex ->
                            request.getScope() == CompareTilesRequest.Scope.POSITIONS
                                ? new TilePair(request, first, firstIndex, second, secondIndex)
                                    .compareReadings()
                                : new SharedReadingCounter(
                                        request,
                                        TileOutline.of(firstIndex),
                                        TileOutline.of(secondIndex))
                                    .countReadings(first, second)))
        .whenComplete((_, _) -> budget.release(bytes));
  }
}
