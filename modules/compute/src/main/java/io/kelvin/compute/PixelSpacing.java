package io.kelvin.compute;

import io.kelvin.compute.ReadingScanner.Projection;
import io.kelvin.core.Bounds;
import io.kelvin.core.PositionSample;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Measures the median distance to the nearest other position among the readings of one time. The
 * index does not show the spacing if a chunk has several times.
 */
final class PixelSpacing implements DecodedChunk.Visitor {
  /** A scan ends after the chunk that completes this many, so that each has its neighbours. */
  private static final int MIN_POSITION_COUNT = 256;

  private static final int SAMPLE_COUNT = 33;

  private record Position(double lat, double lon) {
    double computeDegreesTo(Position other) {
      return Math.max(Math.abs(lat - other.lat), PositionSample.computeDistance(lon, other.lon));
    }
  }

  private final long measuredTimeMillis;
  private final List<Position> positions = new ArrayList<>();

  private PixelSpacing(long measuredTimeMillis) {
    this.measuredTimeMillis = measuredTimeMillis;
  }

  /** Reads nothing if the pixels are known, or too large to affect the tolerance. */
  static CompletableFuture<Void> measureIfNeeded(
      StoredTileReader reader, DecodedChunk buffer, long prefetchBytes) {
    TileOutline outline = reader.getOutline();
    Bounds firstBox = outline.chunkBounds().getFirst();
    double minSpacingDegrees =
        Math.min(
            outline.estimateSpacingDegrees(),
            Footprint.getExtentDegrees(firstBox) / outline.index().getReadingCount(0));
    if (outline.measuredPixelDegrees() != TileOutline.UNMEASURED
        || !outline.hasChunkWithSeveralTimes()
        || TileOutline.MAX_TOLERANCE_PER_SPACING * minSpacingDegrees
            >= TileOutline.TOLERANCE_DEGREES) {
      return CompletableFuture.completedFuture(null);
    }
    long timeMillis = firstBox.minTimeMillis();
    BitSet chunks =
        outline.findChunks(
            box -> box.minTimeMillis() <= timeMillis && timeMillis <= box.maxTimeMillis());
    PixelSpacing spacing = new PixelSpacing(timeMillis);
    return ReadingScanner.scanChunks(
            reader,
            Projection.ofCoordinates(CoordinateFilter.ALL_COORDINATE_COUNT, prefetchBytes),
            chunks,
            buffer,
            chunk -> {
              chunk.visitReadings(spacing);
              if (spacing.positions.size() >= MIN_POSITION_COUNT) {
                chunks.clear();
              }
            })
        .thenRun(() -> reader.setMeasuredPixel(spacing.computeMedianDegrees()));
  }

  @Override
  public void visitReading(
      double lat, double lon, double timeMillis, boolean isValid, long valueHash) {
    if (timeMillis == measuredTimeMillis) {
      positions.add(new Position(lat, lon));
    }
  }

  /** Returns 0 if the time has only one position, as in a track. */
  private double computeMedianDegrees() {
    return IntStream.range(0, positions.isEmpty() ? 0 : SAMPLE_COUNT)
        .mapToObj(index -> positions.get(index * positions.size() / SAMPLE_COUNT))
        .mapToDouble(this::computeNearestDegrees)
        .sorted()
        .skip(SAMPLE_COUNT / 2)
        .findFirst()
        .orElse(0);
  }

  private double computeNearestDegrees(Position position) {
    double minDegrees = 0;
    for (Position other : positions) {
      double degrees = position.computeDegreesTo(other);
      if (degrees > 0 && (minDegrees == 0 || degrees < minDegrees)) {
        minDegrees = degrees;
      }
    }
    return minDegrees;
  }
}
