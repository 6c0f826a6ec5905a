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
public final class SampleMatcher implements PositionHasher.PositionVisitor {
  private final TileIndex uploadIndex;

  /** Null if the stored tile cannot match. */
  private final @Nullable PositionSample sample;

  private boolean matchesFirstPosition;
  private boolean matchesSecondPosition;

  /** {@code sample} is that of the upload, or null if it has none. */
  public SampleMatcher(
      @Nullable PositionSample sample, TileIndex uploadIndex, TileIndex storedIndex) {
    this.uploadIndex = uploadIndex;
    Optional<Bounds> uploadBox = computeBounds(uploadIndex);
    Optional<Bounds> storedBox = computeBounds(storedIndex);
    this.sample =
        sample != null
                && uploadBox.isPresent()
                && storedBox.isPresent()
                && PositionSample.computeEdgeDistance(uploadBox.get(), storedBox.get())
                    <= sample.toleranceDegrees()
            ? sample
            : null;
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
            > tolerance
        || chunk >= uploadIndex.getChunkCount()) {
      return false;
    }
    Bounds box = uploadIndex.getBounds(chunk);
    double halfSpan = (box.east() - box.west()) / 2;
    // The maximum also covers the rounding to float32 if the tolerance is 0.
    double margin = PositionSample.MAX_TOLERANCE_DEGREES;
    return lat >= box.south() - margin
        && lat <= box.north() + margin
        && PositionSample.computeDistance(lon, box.west() + halfSpan) <= halfSpan + margin;
  }
}
