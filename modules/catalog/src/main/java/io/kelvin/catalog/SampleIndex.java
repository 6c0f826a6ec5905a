package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import io.kelvin.core.PositionSample;
import io.kelvin.protocol.PackedBox;
import io.kelvin.protocol.SampleMessages;
import io.kelvin.protocol.proto.CommitTile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Finds the live tiles that have nearly the positions and times of a commit. */
final class SampleIndex extends LiveTileIndex {
  /** Above the 18 s between GPS time and UTC, and below the 30 s between satellites in tandem. */
  private static final long MAX_TIME_TOLERANCE_MILLIS = 20_000;

  /** A tile of one instant has no tolerance: a revised time looks like the next image. */
  private static final int DURATION_PER_TOLERANCE = 20;

  // Each cell spans more than twice the tolerance, so a search visits at most two along an axis.
  private static final long CELL_MILLIS = 64_000;
  private static final int CELLS_PER_DEGREE = 8;

  /** The catalog rounds the edges of a box to multiples of this. */
  private static final double BOX_UNIT_DEGREES = 1 / PackedBox.UNITS_PER_DEGREE;

  /** What a tile is indexed by, beside its time. */
  private record KeyFields(double lat, double lon, int layoutHash) {
    static KeyFields fromSample(PositionSample sample) {
      return new KeyFields(sample.degrees().get(0), sample.degrees().get(1), sample.layoutHash());
    }

    /** For a tile without a sample. */
    static KeyFields fromExtent(Bounds bounds, long readingCount) {
      return new KeyFields(
          bounds.south(),
          PositionSample.spansHemisphere(bounds) ? 0 : bounds.west(),
          Long.hashCode(readingCount));
    }
  }

  SampleIndex(IntFunction<Tile> getTile) {
    super(getTile);
  }

  /** Returns the tiles in order of version; {@code bounds} are those of {@code commit}. */
  List<Tile> findNearTiles(CommitTile commit, Bounds bounds, IntPredicate isIncluded) {
    PositionSample sample = SampleMessages.getSample(commit.getMetadata());
    if (sample == null) {
      return List.of();
    }
    return searchCells(
        commit.getDataset(),
        KeyFields.fromSample(sample),
        bounds,
        sample.toleranceDegrees(),
        isIncluded,
        tile -> {
          PositionSample other = tile.getDetails().sample();
          return other != null && sample.isNear(other);
        });
  }

  /**
   * Returns the tiles without a sample that have the reading count of {@code commit}, and nearly
   * its {@code bounds}. Only reading them shows whether they are near.
   */
  List<Tile> findUnsampledTiles(CommitTile commit, Bounds bounds, IntPredicate isIncluded) {
    PositionSample sample = SampleMessages.getSample(commit.getMetadata());
    if (sample == null) {
      return List.of();
    }
    double toleranceDegrees =
        Math.ceil(sample.toleranceDegrees() / BOX_UNIT_DEGREES) * BOX_UNIT_DEGREES;
    return searchCells(
        commit.getDataset(),
        KeyFields.fromExtent(bounds, commit.getReadingCount()),
        bounds,
        toleranceDegrees,
        isIncluded,
        tile ->
            tile.getDetails().sample() == null
                && tile.getDetails().readingCount() == commit.getReadingCount()
                && PositionSample.computeEdgeDistance(bounds, getBounds(tile)) <= toleranceDegrees);
  }

  /** Returns the tiles that satisfy {@code isNear} and have nearly the times of {@code bounds}. */
  private List<Tile> searchCells(
      String dataset,
      KeyFields fields,
      Bounds bounds,
      double toleranceDegrees,
      IntPredicate isIncluded,
      Predicate<Tile> isNear) {
    long toleranceMillis = computeToleranceMillis(bounds);
    List<Long> keys = new ArrayList<>();
    for (int corner = 0; corner < 8; corner++) {
      keys.add(
          computeKey(
              fields,
              bounds,
              (corner & 1) == 0 ? -toleranceDegrees : toleranceDegrees,
              (corner & 2) == 0 ? -toleranceDegrees : toleranceDegrees,
              (corner & 4) == 0 ? -toleranceMillis : toleranceMillis));
    }
    Predicate<Tile> isMatch = tile -> hasNearTimes(bounds, getBounds(tile)) && isNear.test(tile);
    return keys.stream()
        .distinct()
        .flatMap(key -> findTiles(dataset, key, isIncluded, isMatch).stream())
        .sorted(Comparator.comparingLong(Tile::getVersion))
        .toList();
  }

  private static long computeToleranceMillis(Bounds bounds) {
    return Math.min(
        MAX_TIME_TOLERANCE_MILLIS,
        (bounds.maxTimeMillis() - bounds.minTimeMillis()) / DURATION_PER_TOLERANCE);
  }

  /** Returns whether the times of {@code other} are within the tolerance of {@code bounds}. */
  static boolean hasNearTimes(Bounds bounds, Bounds other) {
    long toleranceMillis = computeToleranceMillis(bounds);
    return Math.abs(other.minTimeMillis() - bounds.minTimeMillis()) <= toleranceMillis
        && Math.abs(other.maxTimeMillis() - bounds.maxTimeMillis()) <= toleranceMillis;
  }

  private static Bounds getBounds(Tile tile) {
    return Objects.requireNonNull(tile.getBlock().getBounds(tile.row()));
  }

  @Override
  OptionalLong computeKey(Tile tile) {
    Bounds bounds = tile.getBlock().getBounds(tile.row());
    if (bounds == null) {
      return OptionalLong.empty();
    }
    TileDetails details = tile.getDetails();
    PositionSample sample = details.sample();
    KeyFields fields =
        sample == null
            ? KeyFields.fromExtent(bounds, details.readingCount())
            : KeyFields.fromSample(sample);
    return OptionalLong.of(computeKey(fields, bounds, 0, 0, 0));
  }

  /** Returns the key of the cell that has the position and the first time, after a shift. */
  private static long computeKey(
      KeyFields fields, Bounds bounds, double latShift, double lonShift, long shiftMillis) {
    long row = (long) Math.floor((fields.lat() + latShift) * CELLS_PER_DEGREE);
    long column = (long) Math.floor((fields.lon() + lonShift) * CELLS_PER_DEGREE);
    long step =
        bounds.minTimeMillis() == bounds.maxTimeMillis()
            ? bounds.minTimeMillis()
            : Math.floorDiv(bounds.minTimeMillis() + shiftMillis, CELL_MILLIS);
    long cell = (step << 24) + (row << 12) + Math.floorMod(column, 360 * CELLS_PER_DEGREE);
    return cell * 31 + fields.layoutHash();
  }
}
