package io.kelvin.compute;

import io.kelvin.compute.ReadingSample.Reading;
import io.kelvin.core.Bounds;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the sampled readings of one tile near which another tile has a reading at nearly the same
 * time. A {@link Footprint} has only the first and last time of each cell, so it takes interleaved
 * series, and tracks that follow each other, for one granule.
 */
final class Simultaneity {
  /** Above the 37 s between TAI and UTC. */
  static final double CLOCK_TOLERANCE_MILLIS = 40_000;

  /** Below half of an orbit, and above any correction of a pass's time. */
  static final double PASS_TOLERANCE_MILLIS = 900_000;

  /** A granule that states only one instant can last this long. */
  private static final double MAX_GRANULE_MILLIS = 86_400_000;

  private static final double MIN_TRACK_STEP_MILLIS = 1000;
  private static final double MIN_TRACK_TIMES_PER_READING = 0.99;

  /** The bins of latitude, longitude and time around the sampled readings. */
  private static final class BinGrid {
    private static final int NEIGHBOR_COUNT = 27;

    private final double binDegrees;
    private final double binMillis;
    private final long columnCount;
    private final long[] sortedKeys;
    private final BitSet occupiedKeyIndices = new BitSet();
    private long lastProbedKey;

    BinGrid(List<Reading> readings, double minBinDegrees, double binMillis) {
      binDegrees = roundBinDegrees(minBinDegrees);
      columnCount = Math.round(360 / binDegrees);
      this.binMillis = binMillis;
      sortedKeys = new long[NEIGHBOR_COUNT * readings.size()];
      Arrays.setAll(
          sortedKeys,
          index ->
              computeNeighborKey(readings.get(index / NEIGHBOR_COUNT), index % NEIGHBOR_COUNT));
      Arrays.sort(sortedKeys);
    }

    void probeReading(double lat, double lon, double timeMillis) {
      long key = computeKey(lat, lon, timeMillis);
      if (key != lastProbedKey) {
        lastProbedKey = key;
        int index = Arrays.binarySearch(sortedKeys, key);
        if (index >= 0) {
          occupiedKeyIndices.set(index);
        }
      }
    }

    boolean hasNeighbor(Reading reading) {
      return IntStream.range(0, NEIGHBOR_COUNT)
          .map(neighbor -> Arrays.binarySearch(sortedKeys, computeNeighborKey(reading, neighbor)))
          .anyMatch(occupiedKeyIndices::get);
    }

    private long computeNeighborKey(Reading reading, int neighbor) {
      int rowOffset = neighbor % 3 - 1;
      int columnOffset = neighbor / 3 % 3 - 1;
      int stepOffset = neighbor / 9 - 1;
      return computeKey(
          reading.lat() + rowOffset * binDegrees,
          reading.lon() + columnOffset * binDegrees,
          reading.timeMillis() + stepOffset * binMillis);
    }

    /** Returns an odd hash, which differs from the initial {@link #lastProbedKey}. */
    private long computeKey(double lat, double lon, double timeMillis) {
      long row = (long) Math.floor(lat / binDegrees);
      long column = Math.floorMod((long) Math.floor(lon / binDegrees), columnCount);
      long step = (long) Math.floor(timeMillis / binMillis);
      return 2 * ((row * columnCount + column) * 0x9e3779b97f4a7c15L + step) + 1;
    }
  }

  private final List<BinGrid> grids;

  /** {@code sample} is from {@code tile}, and {@code cellDegrees} from the tiles' footprints. */
  Simultaneity(List<Reading> sample, TileOutline tile, TileOutline other, double cellDegrees) {
    if (areAlwaysSimultaneous(tile, other)) {
      grids = List.of();
    } else if (isTrack(sample, tile)) {
      double stepDegrees = Math.max(estimateStepDegrees(tile), estimateStepDegrees(other));
      grids = List.of(new BinGrid(sample, stepDegrees, CLOCK_TOLERANCE_MILLIS));
    } else {
      grids =
          List.of(
              new BinGrid(sample, 360, CLOCK_TOLERANCE_MILLIS),
              new BinGrid(sample, cellDegrees, PASS_TOLERANCE_MILLIS));
    }
  }

  /** Returns whether readings in {@code chunkBounds} matter, however far from {@code other}. */
  static boolean isNearInTime(Bounds chunkBounds, TileOutline tile, TileOutline other) {
    return !areAlwaysSimultaneous(tile, other)
        && TileOutline.intersectsPeriod(
            chunkBounds, other.bounds(), 2 * CLOCK_TOLERANCE_MILLIS + 1);
  }

  private static boolean areAlwaysSimultaneous(TileOutline tile, TileOutline other) {
    return areAlwaysSimultaneous(tile.getDurationMillis(), other.getDurationMillis());
  }

  static boolean areAlwaysSimultaneous(double durationMillis, double otherDurationMillis) {
    return Math.min(durationMillis, otherDurationMillis) == 0
        && Math.max(durationMillis, otherDurationMillis) <= MAX_GRANULE_MILLIS;
  }

  /** Returns the least width from {@code minBinDegrees}, up to 360, that divides 360. */
  static double roundBinDegrees(double minBinDegrees) {
    return 360.0 / Math.max(1, (long) (360 / minBinDegrees));
  }

  static boolean isTrack(List<Reading> sample, TileOutline tile) {
    return tile.getDurationMillis() >= MIN_TRACK_STEP_MILLIS * (tile.countReadings() - 1)
        && sample.stream().mapToDouble(Reading::timeMillis).distinct().count()
            >= MIN_TRACK_TIMES_PER_READING * sample.size();
  }

  private static double estimateStepDegrees(TileOutline track) {
    return estimateStepDegrees(track.getExtentDegrees(), track.countReadings());
  }

  static double estimateStepDegrees(double extentDegrees, double readingCount) {
    return Math.max(TileOutline.TOLERANCE_DEGREES, extentDegrees / readingCount);
  }

  /** Receives each reading of the other tile. */
  void probeReading(double lat, double lon, double timeMillis) {
    for (BinGrid grid : grids) {
      grid.probeReading(lat, lon, timeMillis);
    }
  }

  boolean hasNeighbor(Reading sampledReading) {
    return grids.stream().allMatch(grid -> grid.hasNeighbor(sampledReading));
  }
}
