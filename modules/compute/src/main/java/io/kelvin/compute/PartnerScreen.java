package io.kelvin.compute;

import io.kelvin.compute.ReadingScanner.Projection;
import io.kelvin.core.Bounds;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Excludes the tiles that have no reading at the time and position of any reading of one tile. It
 * never excludes a tile that has one, and keeps few that have none within about 150 m.
 *
 * <p>The one tile's chunks that intersect a chunk of a candidate are read in blocks. The
 * candidates' chunks that intersect a block are probed against a filter of its times. Those that
 * pass are probed with their latitudes too, and those that pass again with their longitudes too, so
 * most candidates cost one or two columns.
 */
final class PartnerScreen {
  /** A filter takes 5 bytes for each. */
  private static final int MAX_BLOCK_READING_COUNT = 1 << 17;

  /** The candidates that are probed at once. */
  static final int WORKER_COUNT = 4;

  private static final class Candidate {
    final StoredTileReader reader;

    /** The chunks that may have a partner in the current block. */
    BitSet chunks = new BitSet();

    boolean mayHavePartner;

    Candidate(StoredTileReader reader) {
      this.reader = reader;
    }
  }

  private final StoredTileReader reader;
  private final TileOutline outline;
  private final List<Candidate> candidates;
  private final long prefetchBytes;
  private final List<DecodedChunk> buffers =
      Stream.generate(DecodedChunk::new).limit(WORKER_COUNT).toList();

  private PartnerScreen(
      StoredTileReader reader, List<StoredTileReader> others, long prefetchBytes) {
    this.reader = reader;
    outline = reader.getOutline();
    candidates = others.stream().map(Candidate::new).toList();
    this.prefetchBytes = prefetchBytes;
  }

  /** Returns those of {@code others} that may have a partner of a reading of {@code reader}. */
  static CompletableFuture<List<StoredTileReader>> screenTiles(
      StoredTileReader reader, List<StoredTileReader> others, long prefetchBytes) {
    PartnerScreen screen = new PartnerScreen(reader, others, prefetchBytes);
    BitSet chunks = new BitSet();
    others.forEach(
        other -> chunks.or(reader.getOutline().findIntersectingChunks(other.getOutline())));
    return AsyncLoop.runInOrder(
            reader.getOutline().splitChunks(chunks, MAX_BLOCK_READING_COUNT), screen::screenBlock)
        .thenApply(
            _ ->
                screen.candidates.stream()
                    .filter(candidate -> candidate.mayHavePartner)
                    .map(candidate -> candidate.reader)
                    .toList());
  }

  private CompletableFuture<Void> screenBlock(BitSet block) {
    List<Candidate> remaining = new ArrayList<>(candidates);
    remaining.removeIf(candidate -> candidate.mayHavePartner);
    remaining.forEach(
        candidate ->
            candidate.chunks =
                candidate.reader.getOutline().findIntersectingChunks(outline, block));
    return probeCandidates(block, remaining, 1);
  }

  private CompletableFuture<Void> probeCandidates(
      BitSet block, List<Candidate> remaining, int minCoordinateCount) {
    remaining.removeIf(candidate -> candidate.chunks.isEmpty());
    if (remaining.isEmpty() || minCoordinateCount > CoordinateFilter.ALL_COORDINATE_COUNT) {
      return CompletableFuture.completedFuture(null);
    }
    BitSet chunks = new BitSet();
    for (int chunk : block.stream().toArray()) {
      Bounds box = outline.chunkBounds().get(chunk);
      chunks.set(
          chunk,
          remaining.stream()
              .anyMatch(other -> other.reader.getOutline().intersectsChunks(box, other.chunks)));
    }
    int readingCount = outline.countReadings(chunks);
    long probeCount =
        remaining.stream()
            .mapToLong(other -> other.reader.getOutline().countReadings(other.chunks))
            .sum();
    // Each step reads the block again, which only pays if the candidates are larger.
    int coordinateCount =
        probeCount > 2L * readingCount ? minCoordinateCount : CoordinateFilter.ALL_COORDINATE_COUNT;
    CoordinateFilter filter = new CoordinateFilter(coordinateCount, readingCount);
    Projection probedColumns =
        Projection.ofCoordinates(
            coordinateCount, prefetchBytes / Math.min(WORKER_COUNT, remaining.size()));
    return ReadingScanner.scanChunks(
            reader,
            Projection.ofCoordinates(coordinateCount, prefetchBytes),
            chunks,
            buffers.getFirst(),
            chunk -> chunk.addReadingsTo(filter))
        .thenCompose(
            _ ->
                AsyncLoop.runSteps(
                    remaining,
                    WORKER_COUNT,
                    (candidate, workerIndex) ->
                        probeCandidate(candidate, filter, probedColumns, buffers.get(workerIndex))))
        .thenCompose(_ -> probeCandidates(block, remaining, coordinateCount + 1));
  }

  private CompletableFuture<Void> probeCandidate(
      Candidate candidate, CoordinateFilter filter, Projection projection, DecodedChunk buffer) {
    BitSet probedChunks = candidate.chunks;
    candidate.chunks = new BitSet();
    return ReadingScanner.scanChunks(
        candidate.reader,
        projection,
        probedChunks,
        buffer,
        chunk -> {
          if (chunk.intersects(filter)) {
            candidate.chunks.set(chunk.getChunk());
            if (projection.coordinateCount() == CoordinateFilter.ALL_COORDINATE_COUNT) {
              candidate.mayHavePartner = true;
              probedChunks.clear();
            }
          }
        });
  }
}
