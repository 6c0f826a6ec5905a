package io.kelvin.compute;

import io.kelvin.core.Bounds;
import java.util.Arrays;

/** Where and when a tile has readings, on a coarse grid over a box. */
final class Footprint {
  /** The box has at most this many cells along each axis. */
  static final int MAX_CELL_COUNT = 256;

  /** With the cells around the box. */
  private static final int SIDE = MAX_CELL_COUNT + 3;

  private final double west;
  private final double south;
  private final double cellDegrees;
  private final double toleranceMillis;
  private final double[] minTimes = new double[SIDE * SIDE];
  private final double[] maxTimes = new double[SIDE * SIDE];

  Footprint(Bounds box, double minCellDegrees, double toleranceMillis) {
    cellDegrees = Math.max(minCellDegrees, getExtentDegrees(box) / MAX_CELL_COUNT);
    west = box.west() - cellDegrees;
    south = box.south() - cellDegrees;
    this.toleranceMillis = toleranceMillis;
    Arrays.fill(minTimes, Double.POSITIVE_INFINITY);
    Arrays.fill(maxTimes, Double.NEGATIVE_INFINITY);
  }

  static double getExtentDegrees(Bounds box) {
    return Math.max(box.east() - box.west(), box.north() - box.south());
  }

  double getCellDegrees() {
    return cellDegrees;
  }

  void addReading(double lat, double lon, double timeMillis) {
    int cell = findCell(getRow(lat), getColumn(lon));
    if (cell >= 0) {
      minTimes[cell] = Math.min(minTimes[cell], timeMillis);
      maxTimes[cell] = Math.max(maxTimes[cell], timeMillis);
    }
  }

  /** Returns whether the cell of {@code reading} or an adjacent one has a reading near its time. */
  boolean covers(ReadingSample.Reading reading) {
    long row = getRow(reading.lat());
    long column = getColumn(reading.lon());
    for (int neighbor = 0; neighbor < 9; neighbor++) {
      int cell = findCell(row + neighbor / 3 - 1, column + neighbor % 3 - 1);
      if (cell >= 0
          && reading.timeMillis() >= minTimes[cell] - toleranceMillis
          && reading.timeMillis() <= maxTimes[cell] + toleranceMillis) {
        return true;
      }
    }
    return false;
  }

  private long getRow(double lat) {
    return (long) Math.floor((lat - south) / cellDegrees);
  }

  private long getColumn(double lon) {
    double offset = lon - west;
    return (long) ((offset - 360 * Math.floor(offset / 360)) / cellDegrees);
  }

  private static int findCell(long row, long column) {
    return row >= 0 && row < SIDE && column >= 0 && column < SIDE
        ? (int) (row * SIDE + column)
        : -1;
  }
}
