package io.kelvin.ingest.footprint;

import static io.kelvin.core.FootprintColumns.CORNER_COUNT;

import io.kelvin.core.Vector3;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.Shape;
import io.kelvin.format.Strides;
import io.kelvin.format.TileData;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The footprints of a swath, a projected grid or points, whose corners are stored per reading. */
final class SwathFootprints {
  /** One thread computes at least this many rows at a time. */
  private static final int BAND_ROW_COUNT = 16;

  /** A coordinate of every reading. */
  private interface Coordinate {
    double getDegrees(int layer, int row, int column);
  }

  /** The decoded values by packed array, which the corners of one variable share. */
  private final IdentityHashMap<Object, double[]> decodedArrays = new IdentityHashMap<>();

  /** Has one layer if all layers have the same coordinates. */
  private final Shape shape;

  private final Strides strides;
  private final boolean allowsEstimates;
  private final Coordinate latitudes;
  private final Coordinate longitudes;
  private final List<Coordinate> cornerLatitudes;
  private final List<Coordinate> cornerLongitudes;
  private final List<int[]> latOffsets;
  private final List<int[]> lonOffsets;

  /** The boundaries are four corners, two edges, or empty if the file has none. */
  SwathFootprints(
      TileData tile,
      List<PackedColumn> latBoundaries,
      List<PackedColumn> lonBoundaries,
      boolean allowsEstimates) {
    this.allowsEstimates = allowsEstimates || latBoundaries.isEmpty();
    boolean variesByLayer =
        Stream.of(List.of(tile.lat(), tile.lon()), latBoundaries, lonBoundaries)
            .flatMap(List::stream)
            .anyMatch(column -> column.strides().layer() != 0);
    shape =
        variesByLayer
            ? tile.shape()
            : Shape.ofRows(tile.shape().rowCount(), tile.shape().columnCount());
    strides =
        new Strides(0, variesByLayer ? shape.getDenseStrides().layer() : 0, shape.columnCount(), 1);
    latitudes = decodeColumn(tile.lat());
    longitudes = decodeColumn(tile.lon());
    cornerLatitudes = decodeCorners(latBoundaries, 0, 0, 1, 1);
    cornerLongitudes = decodeCorners(lonBoundaries, 0, 1, 1, 0);
    latOffsets = createOffsets();
    lonOffsets = createOffsets();
  }

  Footprints computeFootprints() {
    int bandsPerLayer = Math.ceilDiv(shape.rowCount(), BAND_ROW_COUNT);
    DoubleSummaryStatistics chords = new DoubleSummaryStatistics();
    IntStream.range(0, shape.layerCount() * bandsPerLayer)
        .parallel()
        .mapToObj(band -> computeBand(band / bandsPerLayer, band % bandsPerLayer * BAND_ROW_COUNT))
        // A fixed order of additions makes the tile's bytes independent of the thread count.
        .forEachOrdered(chords::combine);
    return new Footprints(latOffsets, strides, lonOffsets, strides, chords);
  }

  private List<int[]> createOffsets() {
    return Stream.generate(() -> Footprints.createMissingOffsets(shape.getReadingCount()))
        .limit(CORNER_COUNT)
        .toList();
  }

  private List<Coordinate> decodeCorners(List<PackedColumn> boundaries, int... edgeOfCorner) {
    Stream<PackedColumn> corners =
        boundaries.size() == 2
            ? Arrays.stream(edgeOfCorner).mapToObj(boundaries::get)
            : boundaries.stream();
    return corners.map(this::decodeColumn).toList();
  }

  private Coordinate decodeColumn(PackedColumn source) {
    double[] values = decodedArrays.computeIfAbsent(source.values(), _ -> source.decodeValues());
    return (layer, row, column) -> values[source.strides().getElementIndex(layer, row, column)];
  }

  private DoubleSummaryStatistics computeBand(int layer, int firstRow) {
    int endRow = Math.min(shape.rowCount(), firstRow + BAND_ROW_COUNT);
    int firstHaloRow = Math.max(0, firstRow - NeighborCorners.HALO_ROW_COUNT);
    int endHaloRow = Math.min(shape.rowCount(), endRow + NeighborCorners.HALO_ROW_COUNT);
    NeighborCorners neighbors = null;
    DoubleSummaryStatistics chords = new DoubleSummaryStatistics();
    for (int row = firstRow; row < endRow; row++) {
      for (int column = 0; column < shape.columnCount(); column++) {
        Vector3 center = getCenter(layer, row, column);
        Vector3[] corners = getFileCorners(layer, row, column);
        double chord = measureChord(center, corners);
        if (!(chord > 0) && allowsEstimates) {
          if (neighbors == null) {
            neighbors = new NeighborCorners(getCenters(layer, firstHaloRow, endHaloRow));
          }
          corners = neighbors.computeCorners(row - firstHaloRow, column);
          chord = measureChord(center, corners);
        }
        if (chord > 0 && chord <= Footprints.MAX_CHORD) {
          chords.accept(chord);
          storeCorners(layer, row, column, orderCorners(corners));
        }
      }
    }
    return chords;
  }

  /** Returns 0 without corners, and NaN if one has no position. */
  private static double measureChord(Vector3 center, Vector3[] corners) {
    double chord = 0;
    for (Vector3 corner : corners) {
      chord = Math.max(chord, corner.subtract(center).getLength());
    }
    return chord;
  }

  private Vector3[][] getCenters(int layer, int firstRow, int endRow) {
    Vector3[][] centers = new Vector3[endRow - firstRow][shape.columnCount()];
    IntStream.range(firstRow, endRow)
        .forEach(
            row -> Arrays.setAll(centers[row - firstRow], column -> getCenter(layer, row, column)));
    return centers;
  }

  private Vector3 getCenter(int layer, int row, int column) {
    double latitude = latitudes.getDegrees(layer, row, column);
    double longitude = longitudes.getDegrees(layer, row, column);
    boolean isValid =
        Footprints.isValidLatitude(latitude) && Footprints.isValidLongitude(longitude);
    return Vector3.fromDegrees(isValid ? latitude : Double.NaN, longitude);
  }

  private Vector3[] getFileCorners(int layer, int row, int column) {
    Vector3[] corners = new Vector3[cornerLatitudes.size()];
    for (int corner = 0; corner < corners.length; corner++) {
      double latitude = cornerLatitudes.get(corner).getDegrees(layer, row, column);
      // The boundaries of a reading at a pole can run past it.
      boolean isValid = Math.abs(latitude) <= 90 + Footprints.MAX_RADIUS_DEGREES;
      corners[corner] =
          Vector3.fromDegrees(
              isValid ? Math.clamp(latitude, -90, 90) : Double.NaN,
              cornerLongitudes.get(corner).getDegrees(layer, row, column));
    }
    return corners;
  }

  private void storeCorners(int layer, int row, int column, Vector3[] corners) {
    int reading = strides.getElementIndex(layer, row, column);
    double latitude = latitudes.getDegrees(layer, row, column);
    double longitude = longitudes.getDegrees(layer, row, column);
    for (int corner = 0; corner < CORNER_COUNT; corner++) {
      latOffsets.get(corner)[reading] =
          Footprints.encodeOffset(corners[corner].getLatitude(), latitude);
      lonOffsets.get(corner)[reading] =
          Footprints.encodeOffset(corners[corner].getLongitude(), longitude);
    }
  }

  /**
   * Returns the corners in an order in which no two sides cross. Some files list them row by row.
   */
  private static Vector3[] orderCorners(Vector3[] corners) {
    if (areCrossing(corners[0], corners[1], corners[2], corners[3])) {
      return new Vector3[] {corners[0], corners[2], corners[1], corners[3]};
    }
    return areCrossing(corners[1], corners[2], corners[3], corners[0])
        ? new Vector3[] {corners[0], corners[1], corners[3], corners[2]}
        : corners;
  }

  private static boolean areCrossing(Vector3 a, Vector3 b, Vector3 c, Vector3 d) {
    return computeTurn(a, b, c) * computeTurn(a, b, d) < 0
        && computeTurn(c, d, a) * computeTurn(c, d, b) < 0;
  }

  /**
   * Returns a positive number if {@code point} is left of the arc from {@code start} to {@code
   * end}.
   */
  private static double computeTurn(Vector3 start, Vector3 end, Vector3 point) {
    return end.subtract(start).cross(point.subtract(start)).dot(start);
  }
}
