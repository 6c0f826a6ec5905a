package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import io.kelvin.core.PositionSample;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.UploadMetadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Finds the live tiles that have nearly the positions and times of a commit. */
final class SampleIndex extends LiveTileIndex {
  /** Above the 18 s between GPS time and UTC, and below the 30 s between satellites in tandem. */
  private static final long MAX_TIME_TOLERANCE_MILLIS = 20_000;

  /** A tile of one instant has no tolerance: a revised time looks like the next image. */
  private static final int DURATION_PER_TOLERANCE = 20;

  // Each cell spans more than twice the tolerance, so a search visits at most two along an axis.
  private static final long CELL_MILLIS = 64_000;
  private static final int CELLS_PER_DEGREE = 8;

  SampleIndex(IntFunction<Tile> getTile) {
    super(getTile);
  }

  static @Nullable PositionSample getSample(CommitTile commit) {
    UploadMetadata metadata = commit.getMetadata();
    return metadata.getSampleDegreesCount() == 0
        ? null
        : new PositionSample(
            metadata.getSampleDegreesList(),
            metadata.getLayoutHash(),
            metadata.getToleranceDegrees());
  }

  /** Returns the tiles in order of version; {@code bounds} are those of {@code commit}. */
  List<Tile> findNearTiles(CommitTile commit, Bounds bounds) {
    PositionSample sample = getSample(commit);
    if (sample == null) {
      return List.of();
    }
    long toleranceMillis =
        Math.min(
            MAX_TIME_TOLERANCE_MILLIS,
            (bounds.maxTimeMillis() - bounds.minTimeMillis()) / DURATION_PER_TOLERANCE);
    List<Long> keys = new ArrayList<>();
    for (int corner = 0; corner < 8; corner++) {
      keys.add(
          computeKey(
              sample,
              bounds,
              (corner & 1) == 0 ? -sample.toleranceDegrees() : sample.toleranceDegrees(),
              (corner & 2) == 0 ? -sample.toleranceDegrees() : sample.toleranceDegrees(),
              (corner & 4) == 0 ? -toleranceMillis : toleranceMillis));
    }
    return keys.stream()
        .distinct()
        .flatMap(
            key ->
                findTiles(
                    commit.getDataset(), key, tile -> isNear(tile, sample, bounds, toleranceMillis))
                    .stream())
        .sorted(Comparator.comparingLong(Tile::getVersion))
        .toList();
  }

  private static boolean isNear(
      Tile tile, PositionSample sample, Bounds bounds, long toleranceMillis) {
    Bounds other = Objects.requireNonNull(tile.getSegment().getBounds(tile.row()));
    return Math.abs(other.minTimeMillis() - bounds.minTimeMillis()) <= toleranceMillis
        && Math.abs(other.maxTimeMillis() - bounds.maxTimeMillis()) <= toleranceMillis
        && sample.isNear(Objects.requireNonNull(tile.getDetails().sample()));
  }

  @Override
  OptionalLong computeKey(Tile tile) {
    PositionSample sample = tile.getDetails().sample();
    Bounds bounds = tile.getSegment().getBounds(tile.row());
    return sample == null || bounds == null
        ? OptionalLong.empty()
        : OptionalLong.of(computeKey(sample, bounds, 0, 0, 0));
  }

  /** Returns the key of the cell that has the first sampled position and time, after a shift. */
  private static long computeKey(
      PositionSample sample, Bounds bounds, double latShift, double lonShift, long shiftMillis) {
    long row = (long) Math.floor((sample.degrees().get(0) + latShift) * CELLS_PER_DEGREE);
    long column = (long) Math.floor((sample.degrees().get(1) + lonShift) * CELLS_PER_DEGREE);
    long step =
        bounds.minTimeMillis() == bounds.maxTimeMillis()
            ? bounds.minTimeMillis()
            : Math.floorDiv(bounds.minTimeMillis() + shiftMillis, CELL_MILLIS);
    long cell = (step << 24) + (row << 12) + Math.floorMod(column, 360 * CELLS_PER_DEGREE);
    return cell * 31 + sample.layoutHash();
  }
}
