package io.kelvin.compute;

import io.kelvin.compute.ReadingScanner.Projection;
import io.kelvin.compute.ScreeningCache.IndexedTile;
import io.kelvin.compute.ScreeningCache.SummaryKey;
import io.kelvin.core.ReadingSketch;
import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.CompareTilesRequest.Screening.Criterion;
import io.kelvin.protocol.proto.TileComparison;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Excludes those of many tiles that cannot repeat readings of one tile, the first. A tile is read
 * once into the {@link ScreeningCache}, so that the work depends on the first tile's size rather
 * than on the others'. A located tile always gets a verdict, and another only if it is cached.
 */
final class TileScreening {
  /** The bounds of a larger tile's many chunks exclude most pairs. */
  private static final int MAX_INDEXED_READING_COUNT = ReadingSketch.MAX_READING_COUNT;

  /** A tile that is larger than the first by more is read only where their chunks intersect. */
  private static final int MAX_INDEXED_SIZE_RATIO = 5;

  private final CompareTilesRequest request;
  private final ScreeningCache cache;
  private final StoredTileReader first;
  private final long prefetchBytes;

  /** The located tiles. The indexes of one batch are in memory at a time. */
  private final List<List<StoredTileReader>> batches = new ArrayList<>();

  private final Map<Long, Boolean> isExcludedByBlobId = new ConcurrentSkipListMap<>();
  private long maxBatchHeapBytes;

  TileScreening(
      CompareTilesRequest request,
      ScreeningCache cache,
      Function<CompareTilesRequest.Tile, StoredTileReader> readerFactory,
      long prefetchBytes) {
    this.request = request;
    this.cache = cache;
    this.prefetchBytes = prefetchBytes;
    first = readerFactory.apply(request.getFirst());
    long batchHeapBytes = 0;
    for (CompareTilesRequest.Tile tile : request.getScreening().getLocatedTilesList()) {
      StoredTileReader reader = readerFactory.apply(tile);
      if (batches.isEmpty()
          || batches.getLast().size() == ComparisonGroup.MAX_REQUEST_COUNT
          || batchHeapBytes + reader.estimateHeapBytes() > ComparisonGroup.MAX_INDEX_HEAP_BYTES) {
        batches.add(new ArrayList<>());
        batchHeapBytes = 0;
      }
      batches.getLast().add(reader);
      batchHeapBytes += reader.estimateHeapBytes();
      maxBatchHeapBytes = Math.max(maxBatchHeapBytes, batchHeapBytes);
    }
  }

  long estimateHeapBytes() {
    return ComparisonGroup.BASE_BYTES
        + (request.getScreening().getPassesSimultaneous()
            ? (batches.isEmpty() ? 1 : PartnerScreen.WORKER_COUNT)
                * CoverageSummary.BUILDER_HEAP_BYTES
            : 0)
        + prefetchBytes
        + first.estimateHeapBytes()
        + maxBatchHeapBytes;
  }

  CompletableFuture<TileComparison> screenTiles() {
    return first
        .readOutline()
        .thenCompose(
            _ ->
                request.getScreening().getCriterion() == Criterion.ANY_PARTNER
                    ? screenByPartners()
                    : screenByValues())
        .thenCompose(
            _ ->
                request.getScreening().getPassesSimultaneous()
                    ? screenByCoverage()
                    : CompletableFuture.completedFuture(null))
        .thenApply(_ -> createResult());
  }

  /** Decides the tiles without a partner again. One that it cannot test loses its verdict. */
  private CompletableFuture<Void> screenByCoverage() {
    List<Long> undecidedBlobIds = listUndecidedBlobIds();
    undecidedBlobIds.forEach(blobId -> isExcludedByBlobId.put(blobId, false));
    isExcludedByBlobId.values().removeIf(isExcluded -> isExcluded);
    double toleranceDegrees = request.getFirstSample().getToleranceDegrees();
    return applySummary(
            hashNames(3, request.getVariableNamesList()),
            this::summarizeCoverage,
            (blobId, firstWords, otherWords) ->
                isExcludedByBlobId.put(
                    blobId,
                    !new CoverageSummary(LongBuffer.wrap(firstWords))
                        .mayBeSimultaneous(new CoverageSummary(otherWords), toleranceDegrees)))
        .thenRun(() -> undecidedBlobIds.forEach(isExcludedByBlobId::remove));
  }

  private CompletableFuture<long[]> summarizeCoverage(
      StoredTileReader reader, DecodedChunk buffer) {
    TileOutline outline = reader.getOutline();
    // In a comparison, either these decide which of this tile's readings are valid, or all are.
    List<String> partialNames =
        request.getVariableNamesList().stream()
            .filter(name -> !outline.isComplete(name) && outline.getRange(name) >= 0)
            .toList();
    CoverageSummary.Builder builder = new CoverageSummary.Builder(outline);
    return ReadingScanner.scanChunks(
            reader,
            new Projection(
                CoordinateFilter.ALL_COORDINATE_COUNT,
                outline.listVariables(partialNames, outline),
                /* hashesValues= */ false,
                getWorkerPrefetchBytes()),
            outline.findChunks(_ -> true),
            buffer,
            chunk -> chunk.visitReadings(builder))
        .thenApply(_ -> builder.toWords());
  }

  private CompletableFuture<Void> screenByPartners() {
    ScreeningCache.Lease lease = cache.openLease();
    // These pin the tables that are needed, so that new entries do not evict them.
    Map<Long, IndexedTile> indexedTiles = new ConcurrentHashMap<>();
    Runnable findIndexedTiles =
        () -> {
          for (long blobId : usesIndex() ? listUndecidedBlobIds() : List.<Long>of()) {
            indexedTiles.computeIfAbsent(blobId, lease::findTile);
          }
        };
    return CompletableFuture.completedFuture(null)
        .thenRun(findIndexedTiles)
        .thenCompose(_ -> indexTile(first, lease, new DecodedChunk(), prefetchBytes))
        .thenCompose(_ -> AsyncLoop.runInOrder(batches, batch -> indexOrScreenBatch(batch, lease)))
        .thenRun(findIndexedTiles)
        .thenCompose(_ -> probeIndex(indexedTiles))
        .whenComplete((_, _) -> lease.close());
  }

  private boolean usesIndex() {
    return first.getOutline().countReadings() <= MAX_INDEXED_READING_COUNT;
  }

  private CompletableFuture<Void> indexOrScreenBatch(
      List<StoredTileReader> batch, ScreeningCache.Lease lease) {
    Function<StoredTileReader, Boolean> isIndexed =
        reader -> usesIndex() && lease.findTile(getBlobId(reader)) != null;
    List<StoredTileReader> readers = batch.stream().filter(it -> !isIndexed.apply(it)).toList();
    return runWorkers(
            readers,
            (reader, buffer) ->
                reader
                    .readOutline()
                    .thenCompose(_ -> indexTile(reader, lease, buffer, getWorkerPrefetchBytes())))
        .thenCompose(
            _ -> {
              List<StoredTileReader> others =
                  readers.stream().filter(reader -> !isIndexed.apply(reader)).toList();
              return PartnerScreen.screenTiles(first, others, prefetchBytes)
                  .thenAccept(
                      passed ->
                          others.forEach(
                              reader ->
                                  isExcludedByBlobId.put(
                                      getBlobId(reader), !passed.contains(reader))));
            })
        .thenRun(() -> batch.forEach(StoredTileReader::dropOutline));
  }

  /** Does nothing if the tile is indexed or too large, or the cache has no room. */
  private CompletableFuture<Void> indexTile(
      StoredTileReader reader, ScreeningCache.Lease lease, DecodedChunk buffer, long maxBytes) {
    int readingCount = reader.getOutline().countReadings();
    long maxReadingCount =
        Math.min(
            MAX_INDEXED_READING_COUNT,
            (long) MAX_INDEXED_SIZE_RATIO * first.getOutline().countReadings());
    IndexedTile tile =
        usesIndex() && readingCount <= maxReadingCount
            ? lease.reserveTile(getBlobId(reader), readingCount)
            : null;
    if (tile == null) {
      return CompletableFuture.completedFuture(null);
    }
    ReadingKeys keys =
        ReadingKeys.ofReadings(
            (batch, count) -> tile.table().addKeys(batch, count, tile.ordinal()));
    return CompletableFuture.completedFuture(null)
        .thenCompose(_ -> scanCoordinates(reader, buffer, maxBytes, keys::addChunk))
        .whenComplete((_, failure) -> tile.isComplete().complete(failure == null));
  }

  /** Other screenings can still be adding keys; they hold their memory, and wait for nothing. */
  private CompletableFuture<Void> probeIndex(Map<Long, IndexedTile> indexedTiles) {
    if (indexedTiles.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    Map<ReadingTable, BitSet> ordinalsByTable = new HashMap<>();
    indexedTiles
        .values()
        .forEach(it -> ordinalsByTable.computeIfAbsent(it.table(), _ -> new BitSet()));
    ReadingKeys keys =
        ReadingKeys.ofPartners(
            (batch, count) ->
                ordinalsByTable.forEach(
                    (table, ordinals) -> table.probeKeys(batch, count, ordinals)));
    return CompletableFuture.allOf(
            indexedTiles.values().stream()
                .map(IndexedTile::isComplete)
                .filter(isComplete -> !isComplete.isDone())
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> scanCoordinates(first, new DecodedChunk(), prefetchBytes, keys::addChunk))
        .thenRun(
            () ->
                indexedTiles.forEach(
                    (blobId, tile) -> {
                      BitSet ordinals = ordinalsByTable.get(tile.table());
                      if (ordinals != null && tile.isComplete().resultNow()) {
                        isExcludedByBlobId.put(blobId, !ordinals.get(tile.ordinal()));
                      }
                    }));
  }

  private static CompletableFuture<Void> scanCoordinates(
      StoredTileReader reader,
      DecodedChunk buffer,
      long maxBytes,
      Consumer<DecodedChunk> consumer) {
    return ReadingScanner.scanChunks(
        reader,
        Projection.ofCoordinates(CoordinateFilter.ALL_COORDINATE_COUNT, maxBytes),
        reader.getOutline().findChunks(_ -> true),
        buffer,
        consumer);
  }

  /** A tile is sampled only if the ranges in its index do not exclude it. */
  private CompletableFuture<Void> screenByValues() {
    TileOutline outline = first.getOutline();
    List<String> names = request.getVariableNamesList();
    // A comparison of any pair reads these too.
    List<String> varyingNames = names.stream().filter(name -> outline.getRange(name) > 0).toList();
    if (varyingNames.isEmpty()) {
      // Equal values count only if they are not the same at all readings.
      boolean isUniform = names.size() == 1 || names.stream().allMatch(outline::isComplete);
      listUndecidedBlobIds().forEach(blobId -> isExcludedByBlobId.put(blobId, isUniform));
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> ranges =
        request.getScreening().getCriterion() == Criterion.COPIED_RUN
            ? applySummary(
                hashNames(1, names),
                (reader, _) ->
                    CompletableFuture.completedFuture(
                        ValueSummaries.summarizeRanges(reader.getOutline(), names)),
                (blobId, firstRanges, otherRanges) -> {
                  if (ValueSummaries.haveDifferentRanges(
                      firstRanges, ScreeningCache.copyWords(otherRanges))) {
                    isExcludedByBlobId.put(blobId, true);
                  }
                })
            : CompletableFuture.completedFuture(null);
    return ranges.thenCompose(
        _ ->
            applySummary(
                hashNames(2, varyingNames),
                (reader, buffer) -> sampleValues(reader, varyingNames, buffer),
                (blobId, firstSample, otherSample) ->
                    isExcludedByBlobId.put(
                        blobId,
                        ValueSummaries.haveDifferentValues(
                            firstSample, ScreeningCache.copyWords(otherSample)))));
  }

  private interface TileStep<T> {
    CompletableFuture<T> runStep(StoredTileReader reader, DecodedChunk buffer);
  }

  private interface SummaryTest {
    void testTile(long blobId, long[] firstSummary, LongBuffer otherSummary);
  }

  /** Tests each tile without a verdict whose summary is cached or can be read. */
  private CompletableFuture<Void> applySummary(
      long kindHash, TileStep<long[]> summarizer, SummaryTest test) {
    if (listUndecidedBlobIds().isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return cache
        .loadSummary(
            new SummaryKey(getBlobId(first), kindHash),
            () -> summarizer.runStep(first, new DecodedChunk()))
        .thenCompose(
            firstSummary -> {
              for (long blobId : request.getScreening().getBlobIdsList()) {
                if (!isExcludedByBlobId.containsKey(blobId)) {
                  cache.visitSummary(
                      new SummaryKey(blobId, kindHash),
                      summary -> test.testTile(blobId, firstSummary, summary));
                }
              }
              TileStep<Void> step =
                  (reader, buffer) ->
                      loadSummary(reader, kindHash, summarizer, buffer)
                          .thenAccept(
                              summary ->
                                  test.testTile(
                                      getBlobId(reader), firstSummary, LongBuffer.wrap(summary)));
              return AsyncLoop.runInOrder(
                  batches,
                  batch ->
                      runWorkers(
                          batch.stream()
                              .filter(reader -> !isExcludedByBlobId.containsKey(getBlobId(reader)))
                              .toList(),
                          step));
            });
  }

  private CompletableFuture<long[]> loadSummary(
      StoredTileReader reader, long kindHash, TileStep<long[]> summarizer, DecodedChunk buffer) {
    return cache.loadSummary(
        new SummaryKey(getBlobId(reader), kindHash),
        () ->
            reader
                .readOutline()
                .thenCompose(_ -> summarizer.runStep(reader, buffer))
                .whenComplete((_, _) -> reader.dropOutline()));
  }

  private CompletableFuture<long[]> sampleValues(
      StoredTileReader reader, List<String> names, DecodedChunk buffer) {
    TileOutline outline = reader.getOutline();
    ValueSummaries.Sampler sampler = new ValueSummaries.Sampler();
    return ReadingScanner.scanChunks(
            reader,
            new Projection(
                CoordinateFilter.ALL_COORDINATE_COUNT,
                outline.listVariables(names, outline),
                /* hashesValues= */ true,
                getWorkerPrefetchBytes()),
            outline.findChunks(_ -> true),
            buffer,
            chunk -> chunk.visitReadings(sampler))
        .thenApply(_ -> sampler.toSample());
  }

  private static CompletableFuture<Void> runWorkers(
      List<StoredTileReader> readers, TileStep<Void> step) {
    List<DecodedChunk> buffers =
        Stream.generate(DecodedChunk::new)
            .limit(Math.min(readers.size(), PartnerScreen.WORKER_COUNT))
            .toList();
    return AsyncLoop.runSteps(
        readers,
        PartnerScreen.WORKER_COUNT,
        (reader, workerIndex) -> step.runStep(reader, buffers.get(workerIndex)));
  }

  private long getWorkerPrefetchBytes() {
    return prefetchBytes / PartnerScreen.WORKER_COUNT;
  }

  private static long hashNames(int kind, List<String> names) {
    long hash = kind;
    for (char character : String.join("\0", names).toCharArray()) {
      hash = CoordinateFilter.mixBits(CoordinateFilter.mixBits(hash) + character);
    }
    return hash;
  }

  private static long getBlobId(StoredTileReader reader) {
    return reader.getTile().getBlobId();
  }

  private List<Long> listUndecidedBlobIds() {
    List<Long> blobIds = new ArrayList<>(request.getScreening().getBlobIdsList());
    request.getScreening().getLocatedTilesList().forEach(tile -> blobIds.add(tile.getBlobId()));
    blobIds.removeIf(isExcludedByBlobId::containsKey);
    return blobIds;
  }

  private TileComparison createResult() {
    // The screening that was indexing such a tile has failed.
    for (CompareTilesRequest.Tile tile : request.getScreening().getLocatedTilesList()) {
      isExcludedByBlobId.putIfAbsent(tile.getBlobId(), false);
    }
    TileComparison.Builder result = TileComparison.newBuilder();
    result.getFirstBuilder().setBlobId(getBlobId(first));
    TileComparison.Screening.Builder screening = result.getScreeningBuilder();
    isExcludedByBlobId.forEach(
        (blobId, isExcluded) -> {
          if (isExcluded) {
            screening.addExcludedBlobIds(blobId);
          } else {
            screening.addPassedBlobIds(blobId);
          }
        });
    return result.build();
  }
}
