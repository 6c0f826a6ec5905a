package io.kelvin.ingest.footprint;

import static io.kelvin.core.FootprintColumns.wrapOffset;

import io.kelvin.core.Vector3;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.Strides;
import io.kelvin.format.TileData;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;

/** The footprints of a latitude-longitude grid, whose edges are stored once per row and column. */
final class GridFootprints {
  private final boolean isLatitude;
  private final int count;
  private final double[] centers;
  private final int[] firstOffsets;
  private final int[] secondOffsets;

  /** The distance from each centre to its farther edge; NaN if it has no edges. */
  private final double[] radii;

  /** Computes one axis; {@code edges} is empty if the file has none. */
  private GridFootprints(
      boolean isLatitude, int count, PackedColumn axis, List<PackedColumn> edges) {
    this.isLatitude = isLatitude;
    this.count = count;
    centers =
        Arrays.stream(decodeAxis(axis))
            .map(center -> isValid(center) ? center : Double.NaN)
            .toArray();
    firstOffsets = Footprints.createMissingOffsets(count);
    secondOffsets = Footprints.createMissingOffsets(count);
    radii = new double[count];
    Arrays.fill(radii, Double.NaN);
    if (edges.isEmpty()) {
      interpolateEdges();
    } else {
      double[] firstEdges = decodeAxis(edges.getFirst());
      double[] secondEdges = decodeAxis(edges.getLast());
      IntStream.range(0, count)
          .forEach(index -> setEdges(index, firstEdges[index], secondEdges[index]));
    }
  }

  /**
   * Returns whether the latitudes, and their two edges if any, vary by row alone, and the
   * longitudes by column.
   */
  static boolean isApplicable(
      TileData tile, List<PackedColumn> latEdges, List<PackedColumn> lonEdges) {
    return tile.shape().getReadingCount() > 0
        && latEdges.size() <= 2
        && variesByRow(tile.lat())
        && variesByColumn(tile.lon())
        && latEdges.stream().allMatch(GridFootprints::variesByRow)
        && lonEdges.stream().allMatch(GridFootprints::variesByColumn);
  }

  static Footprints computeFootprints(
      TileData tile, List<PackedColumn> latEdges, List<PackedColumn> lonEdges) {
    GridFootprints rows = new GridFootprints(true, tile.shape().rowCount(), tile.lat(), latEdges);
    GridFootprints columns =
        new GridFootprints(false, tile.shape().columnCount(), tile.lon(), lonEdges);
    double lonRadius =
        Arrays.stream(columns.radii).filter(Double::isFinite).max().orElse(Double.NaN);
    DoubleSummaryStatistics chords =
        IntStream.range(0, rows.count)
            .mapToDouble(row -> computeChord(rows.centers[row], rows.radii[row], lonRadius))
            .filter(Double::isFinite)
            .summaryStatistics();
    return new Footprints(
        List.of(rows.firstOffsets, rows.firstOffsets, rows.secondOffsets, rows.secondOffsets),
        Strides.PER_ROW,
        List.of(
            columns.firstOffsets,
            columns.secondOffsets,
            columns.secondOffsets,
            columns.firstOffsets),
        Strides.PER_COLUMN,
        chords);
  }

  /** The farthest corner is on the side of the equator. */
  private static double computeChord(double latitude, double latRadius, double lonRadius) {
    return Vector3.fromDegrees(Math.abs(latitude) - latRadius, lonRadius)
        .subtract(Vector3.fromDegrees(Math.abs(latitude), 0))
        .getLength();
  }

  private static boolean variesByRow(PackedColumn column) {
    return column.strides().layer() == 0 && column.strides().column() == 0;
  }

  private static boolean variesByColumn(PackedColumn column) {
    return column.strides().layer() == 0 && column.strides().row() == 0;
  }

  private boolean isValid(double center) {
    return isLatitude ? Footprints.isValidLatitude(center) : Footprints.isValidLongitude(center);
  }

  private double[] decodeAxis(PackedColumn column) {
    double[] values = column.decodeValues();
    // The stride of the other axis is 0.
    return IntStream.range(0, count)
        .mapToDouble(index -> values[column.strides().getElementIndex(0, index, index)])
        .toArray();
  }

  private void interpolateEdges() {
    double[] steps = new double[count + 1];
    Arrays.setAll(steps, index -> index == 0 || index == count ? Double.NaN : getStep(index));
    double regularStep = AxisGaps.findRegularStep(steps);
    boolean[] links = AxisGaps.findLinks(steps, regularStep);
    for (int index = 0; index < count; index++) {
      if (links[index] || links[index + 1]) {
        setEdges(
            index,
            links[index] ? getMidpoint(index) : centers[index] - getStep(index + 1) / 2,
            links[index + 1] ? getMidpoint(index + 1) : centers[index] + getStep(index) / 2);
      } else if (!Double.isNaN(regularStep)) {
        setEdges(index, centers[index] - regularStep / 2, centers[index] + regularStep / 2);
      }
    }
  }

  private double getStep(int index) {
    return wrapOffset(centers[index] - centers[index - 1]);
  }

  private double getMidpoint(int index) {
    return centers[index - 1] + getStep(index) / 2;
  }

  private void setEdges(int index, double first, double second) {
    double center = centers[index];
    double radius =
        Math.max(Math.abs(wrapOffset(first - center)), Math.abs(wrapOffset(second - center)));
    if (radius <= Footprints.MAX_RADIUS_DEGREES) {
      radii[index] = radius;
      firstOffsets[index] =
          Footprints.encodeOffset(isLatitude ? Math.clamp(first, -90, 90) : first, center);
      secondOffsets[index] =
          Footprints.encodeOffset(isLatitude ? Math.clamp(second, -90, 90) : second, center);
    }
  }
}
