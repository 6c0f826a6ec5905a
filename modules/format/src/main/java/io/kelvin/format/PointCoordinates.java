package io.kelvin.format;

import java.util.Arrays;

/** Loads the coordinates of a chunk's worth of a tile's points at a time. */
final class PointCoordinates {
  final ColumnChunk lat;
  final ColumnChunk lon;

  private final TileData data;
  private final ColumnLoader loader;
  private final MissingValueFilter latFilter;
  private final MissingValueFilter lonFilter;

  PointCoordinates(TileData data, int maxCount) {
    this.data = data;
    lat = new ColumnChunk(maxCount);
    lon = new ColumnChunk(maxCount);
    loader = new ColumnLoader(maxCount);
    latFilter = MissingValueFilter.forColumn(data.lat(), TileIndex.LAT_COLUMN);
    lonFilter = MissingValueFilter.forColumn(data.lon(), TileIndex.LON_COLUMN);
  }

  /** Fills {@link #lat} and {@link #lon}. */
  void loadPoints(int[] points) {
    Chunk chunk = new Chunk.Points(data.shape(), points, false);
    loader.loadColumn(data.lat(), latFilter, chunk, lat);
    loader.loadColumn(data.lon(), lonFilter, chunk, lon);
  }

  /**
   * Returns the points by ascending {@link ZOrderEncoder#computeCode}, and those without one last.
   */
  int[] sortByZOrder(int[] points, CoordinateQuantizer quantizer) {
    loadPoints(points);
    long[] sortKeys = new long[points.length];
    for (int i = 0; i < points.length; i++) {
      int code =
          Double.isNaN(lat.values[i] + lon.values[i])
              ? -1
              : ZOrderEncoder.computeCode(
                  quantizer.findQuantum(lat.values[i]), quantizer.findQuantum(lon.values[i]));
      sortKeys[i] = Integer.toUnsignedLong(code) << (Integer.SIZE - 1) | points[i];
    }
    Arrays.sort(sortKeys);
    return Arrays.stream(sortKeys).mapToInt(key -> (int) key & Integer.MAX_VALUE).toArray();
  }
}
