package io.kelvin.compute;

import io.kelvin.compute.ReadingScanner.Projection;
import io.kelvin.format.ReadingHasher;
import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.TileComparison;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Comparisons of one tile with several others, which run in one reservation of memory. The one tile
 * is screened against all at once, and only those that pass are compared with it one by one.
 */
final class ComparisonGroup {
  /** The larger of a screen's filter and buffers, a block of a count, and four samples. */
  static final long BASE_BYTES = 3584 << 10;

  /** Two footprints, and the keys of four bin grids. */
  private static final long FOOTPRINT_BYTES = 6 << 20;

  static final int MAX_REQUEST_COUNT = 64;

  /**
   * Limits the other tiles' indexes, and thereby roughly the work, so that large tiles are compared
   * in parallel groups.
   */
  static final long MAX_INDEX_HEAP_BYTES = 512 << 10;

  private record Pair(CompareTilesRequest request, StoredTileReader second, int resultIndex) {}

  private final StoredTileReader first;
  private final long prefetchBytes;
  private final List<Pair> pairs = new ArrayList<>();
  private long indexHeapBytes;
  private boolean hasSketchedFirst;

  private ComparisonGroup(StoredTileReader first, long prefetchBytes) {
    this.first = first;
    this.prefetchBytes = prefetchBytes;
  }

  /** Omits the screenings among {@code requests}. */
  static List<ComparisonGroup> createGroups(
      List<CompareTilesRequest> requests,
      Function<CompareTilesRequest.Tile, StoredTileReader> readerFactory,
      long prefetchBytes) {
    List<ComparisonGroup> groups = new ArrayList<>();
    Map<Long, ComparisonGroup> openGroups = new LinkedHashMap<>();
    for (int index = 0; index < requests.size(); index++) {
      CompareTilesRequest request = requests.get(index);
      if (request.hasScreening()) {
        continue;
      }
      StoredTileReader second = readerFactory.apply(request.getSecond());
      // The other fields of the first tile can depend on the pair.
      ComparisonGroup group = openGroups.get(request.getFirst().getBlobId());
      if (group == null
          || group.pairs.size() == MAX_REQUEST_COUNT
          || group.indexHeapBytes + second.estimateHeapBytes() > MAX_INDEX_HEAP_BYTES) {
        group = new ComparisonGroup(readerFactory.apply(request.getFirst()), prefetchBytes);
        openGroups.put(request.getFirst().getBlobId(), group);
        groups.add(group);
      }
      group.pairs.add(new Pair(request, second, index));
      group.indexHeapBytes += second.estimateHeapBytes();
    }
    return groups;
  }

  long estimateHeapBytes() {
    boolean needsFootprints = pairs.stream().map(Pair::request).anyMatch(TilePair::needsFootprints);
    return BASE_BYTES
        + (needsFootprints ? FOOTPRINT_BYTES : 0)
        + prefetchBytes
        + first.estimateHeapBytes()
        + indexHeapBytes;
  }

  /** Stores each result at the index of its request, and then drops the tiles' indexes. */
  CompletableFuture<Void> compareTiles(TileComparison[] results) {
    return first
        .readOutline()
        .thenCompose(
            _ ->
                AsyncLoop.runSteps(
                    pairs, PartnerScreen.WORKER_COUNT, (pair, _) -> pair.second().readOutline()))
        .thenCompose(
            _ ->
                PartnerScreen.screenTiles(
                    first,
                    pairs.stream().filter(this::needsReadings).map(Pair::second).toList(),
                    prefetchBytes))
        .thenCompose(
            passed -> {
              DecodedChunk buffer = new DecodedChunk();
              return AsyncLoop.runInOrder(
                  pairs,
                  pair ->
                      measurePixels(
                              passed.contains(pair.second())
                                  ? List.of(first, pair.second())
                                  : List.of(),
                              buffer)
                          .thenCompose(
                              _ -> comparePair(pair, passed.contains(pair.second()), buffer))
                          .thenCompose(result -> addSketches(pair, result, buffer))
                          .thenAccept(result -> results[pair.resultIndex()] = result));
            })
        .whenComplete(
            (_, _) -> {
              first.dropOutline();
              pairs.clear();
            });
  }

  private CompletableFuture<Void> measurePixels(
      List<StoredTileReader> readers, DecodedChunk buffer) {
    return AsyncLoop.runInOrder(
        readers, reader -> PixelSpacing.measureIfNeeded(reader, buffer, prefetchBytes));
  }

  private CompletableFuture<TileComparison> addSketches(
      Pair pair, TileComparison result, DecodedChunk buffer) {
    boolean sketchesFirst = pair.request().getFirst().getNeedsSketch() && !hasSketchedFirst;
    hasSketchedFirst |= sketchesFirst;
    TileComparison.Builder builder = result.toBuilder();
    return addSketch(sketchesFirst, first, builder.getFirstBuilder(), buffer)
        .thenCompose(
            _ ->
                addSketch(
                    pair.request().getSecond().getNeedsSketch(),
                    pair.second(),
                    builder.getSecondBuilder(),
                    buffer))
        .thenApply(_ -> builder.build());
  }

  private CompletableFuture<Void> addSketch(
      boolean isNeeded,
      StoredTileReader reader,
      TileComparison.Side.Builder side,
      DecodedChunk buffer) {
    if (!isNeeded) {
      return CompletableFuture.completedFuture(null);
    }
    ReadingHasher hasher = new ReadingHasher(reader.getOutline().index(), (_, _, _) -> {});
    return ReadingScanner.scanChunks(
            reader,
            Projection.ofCoordinates(CoordinateFilter.ALL_COORDINATE_COUNT, prefetchBytes),
            reader.getOutline().findChunks(_ -> true),
            buffer,
            chunk -> chunk.hashPositions(hasher))
        .thenRun(() -> side.addAllSketchKeys(hasher.listSketchKeys()));
  }

  private boolean needsReadings(Pair pair) {
    return pair.request().getScope() != CompareTilesRequest.Scope.COPIED_READINGS
        || SharedReadingCounter.mayBeCopies(
            pair.request(), first.getOutline(), pair.second().getOutline());
  }

  private CompletableFuture<TileComparison> comparePair(
      Pair pair, boolean mayHavePartner, DecodedChunk buffer) {
    return pair.request().getScope() == CompareTilesRequest.Scope.POSITIONS
        ? new TilePair(pair.request(), first, pair.second(), mayHavePartner, buffer, prefetchBytes)
            .compareReadings()
        : new SharedReadingCounter(pair.request(), first, pair.second(), buffer, prefetchBytes)
            .countReadings(mayHavePartner);
  }
}
