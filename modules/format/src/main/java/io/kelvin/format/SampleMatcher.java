package io.kelvin.format;

import io.kelvin.core.Bounds;
import io.kelvin.core.PositionSample;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a stored tile without a {@link PositionSample} has nearly the positions of an
 * upload. A tile records neither its shape nor the indices of its readings, so it cannot be
 * sampled. Instead it must have the upload's bounding box, and a reading at each sampled position
 * in a chunk that covers that position in the upload too, all within the sample's tolerance.
 */
public final class SampleMatcher implements ReadingHasher.PositionVisitor {
  private final TileIndex uploadIndex;

  /** Null if the stored tile cannot match. */
  private final @Nullable PositionSample sample;

  /** Both are 1 if chunks of the same number correspond. */
  private final int uploadChunkLength;

  private final int storedChunkLength;

  private boolean matchesFirstPosition;
  private boolean matchesSecondPosition;

  /** {@code sample} is that of the upload, or null if it has none. */
  public SampleMatcher(
      @Nullable PositionSample sample, TileIndex uploadIndex, TileIndex storedIndex) {
    this.uploadIndex = uploadIndex;
    Optional<Bounds> uploadBox = sample == null ? Optional.empty() : computeBounds(uploadIndex);
    Optional<Bounds> storedBox = sample == null ? Optional.empty() : computeBounds(storedIndex);
    this.sample =
        sample != null
                && uploadBox.isPresent()
                && storedBox.isPresent()
                && PositionSample.computeEdgeDistance(uploadBox.get(), storedBox.get())
                    <= sample.toleranceDegrees()
            ? sample
            : null;
    boolean haveOtherChunks =
        this.sample != null
            && (hasShorterChunks(uploadIndex, storedIndex)
                || hasShorterChunks(storedIndex, uploadIndex));
    uploadChunkLength = haveOtherChunks ? uploadIndex.getReadingCount(0) : 1;
    storedChunkLength = haveOtherChunks ? storedIndex.getReadingCount(0) : 1;
  }

  /** Returns whether {@code index} cuts points as version 2 does, and the other less often. */
  private static boolean hasShorterChunks(TileIndex index, TileIndex other) {
    ChunkShape otherShape = other.getChunkShape(0);
    return index
            .getChunkShape(0)
            .equals(new ChunkShape(PointChunker.MAX_SORTED_CHUNK_LENGTH, Chunk.Points.ROW_LENGTH))
        && otherShape.rowLength() == Chunk.Points.ROW_LENGTH
        && otherShape.readingCount() > PointChunker.MAX_SORTED_CHUNK_LENGTH;
  }

  private static Optional<Bounds> computeBounds(TileIndex index) {
    return index.getSummary().sections().stream()
        .map(TileSummary.Section::bounds)
        .reduce(Bounds::union);
  }

  /** Is valid once all positions of the stored tile have been visited. */
  public boolean isNear() {
    return matchesFirstPosition && matchesSecondPosition;
  }

  @Override
  public void visitPosition(int chunk, float lat, float lon) {
    if (sample != null) {
      matchesFirstPosition = matchesFirstPosition || matchesPosition(sample, 0, chunk, lat, lon);
      matchesSecondPosition = matchesSecondPosition || matchesPosition(sample, 1, chunk, lat, lon);
    }
  }

  private boolean matchesPosition(
      PositionSample sample, int positionIndex, int chunk, float lat, float lon) {
    double tolerance = sample.toleranceDegrees();
    if (Math.abs(lat - sample.degrees().get(2 * positionIndex)) > tolerance
        || PositionSample.computeDistance(lon, sample.degrees().get(2 * positionIndex + 1))
            > tolerance) {
      return false;
    }
    long firstRank = (long) chunk * storedChunkLength;
    long lastChunk =
        Math.min(
            (firstRank + storedChunkLength - 1) / uploadChunkLength,
            uploadIndex.getChunkCount() - 1);
    for (long candidate = firstRank / uploadChunkLength; candidate <= lastChunk; candidate++) {
      if (coversPosition((int) candidate, lat, lon)) {
        return true;
      }
    }
    return false;
  }

  private boolean coversPosition(int chunk, float lat, float lon) {
    Bounds box = uploadIndex.getBounds(chunk);
    double halfSpan = (box.east() - box.west()) / 2;
    // The maximum also covers the rounding to float32 if the tolerance is 0.
    double margin = PositionSample.MAX_TOLERANCE_DEGREES;
    return lat >= box.south() - margin
        && lat <= box.north() + margin
        && PositionSample.computeDistance(lon, box.west() + halfSpan) <= halfSpan + margin;
  }
}
