package io.kelvin.format;

import io.kelvin.core.PositionSample;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Takes the {@link PositionSample} of a tile. The catalog stores it, so its indices never change.
 */
public final class PositionSampler {
  private static final double FIRST_FRACTION = 0.382;
  private static final double SECOND_FRACTION = 0.854;
  private static final int MAX_PROBE_COUNT = 97;

  /** A neighbouring raster is at least one spacing away; a corrected one is often half of that. */
  private static final double RASTER_SPACING_SHARE = 0.75;

  /** The spacing along a track says little about the distance to a parallel track. */
  private static final double TRACK_SPACING_SHARE = 0.25;

  /** Scattered points are far from their predecessors, so the extent bounds the tolerance too. */
  private static final double EXTENT_SHARE = 0.05;

  private record Position(int index, double lat, double lon) {
    double computeDistance(Position other) {
      return Math.max(Math.abs(lat - other.lat), PositionSample.computeDistance(lon, other.lon));
    }
  }

  private final TileData data;
  private final Shape shape;
  private final ColumnLoader loader = new ColumnLoader(1);
  private final ColumnChunk buffer = new ColumnChunk(1);

  private PositionSampler(TileData data) {
    this.data = data;
    shape = data.shape();
  }

  /**
   * Returns null if no probed reading has valid coordinates.
   *
   * @param groupPath the group of the coordinates, which tells the beams of one instrument apart
   */
  public static @Nullable PositionSample createSample(TileData data, String groupPath) {
    PositionSampler sampler = new PositionSampler(data);
    Position first = sampler.findValidPosition(FIRST_FRACTION);
    Position second = sampler.findValidPosition(SECOND_FRACTION);
    if (first == null || second == null) {
      return null;
    }
    Shape shape = data.shape();
    double spacingShare =
        shape.rowCount() > 1 && shape.columnCount() > 1
            ? RASTER_SPACING_SHARE
            : TRACK_SPACING_SHARE;
    double spacing = Math.min(sampler.measureSpacing(first), sampler.measureSpacing(second));
    double tolerance =
        Math.min(spacingShare * spacing, EXTENT_SHARE * first.computeDistance(second));
    return new PositionSample(
        List.of((float) first.lat, (float) first.lon, (float) second.lat, (float) second.lon),
        Objects.hash(shape.layerCount(), shape.rowCount(), shape.columnCount(), groupPath),
        Math.min((float) tolerance, PositionSample.MAX_TOLERANCE_DEGREES));
  }

  private @Nullable Position findValidPosition(double fraction) {
    long count = shape.getReadingCount();
    for (int probe = 0; probe < Math.min(count, MAX_PROBE_COUNT); probe++) {
      long index = (long) (fraction * count) + probe * Math.max(1, count / MAX_PROBE_COUNT);
      Position position = readPosition((int) (index % count));
      if (position != null) {
        return position;
      }
    }
    return null;
  }

  /** Returns the distance to the nearest other position in an adjacent row or column. */
  private double measureSpacing(Position position) {
    double spacing = Double.POSITIVE_INFINITY;
    for (int step : new int[] {-1, 1, -shape.columnCount(), shape.columnCount()}) {
      long index = (long) position.index + step;
      Position neighbor =
          index >= 0 && index < shape.getReadingCount() ? readPosition((int) index) : null;
      if (neighbor != null && position.computeDistance(neighbor) > 0) {
        spacing = Math.min(spacing, position.computeDistance(neighbor));
      }
    }
    return Double.isFinite(spacing) ? spacing : 0;
  }

  private @Nullable Position readPosition(int index) {
    double lat = readValue(data.lat(), TileIndex.LAT_COLUMN, index);
    double lon = readValue(data.lon(), TileIndex.LON_COLUMN, index);
    return Double.isNaN(lat + lon) ? null : new Position(index, lat, Math.IEEEremainder(lon, 360));
  }

  private double readValue(PackedColumn column, int columnIndex, int readingIndex) {
    loader.loadColumn(
        column,
        MissingValueFilter.forColumn(column, columnIndex),
        new Chunk.Points(shape, new int[] {readingIndex}, false),
        buffer);
    return buffer.values[0];
  }
}
