package io.kelvin.ingest.footprint;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.core.FootprintColumns;
import io.kelvin.fakes.KnownBugs;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.Shape;
import io.kelvin.format.Strides;
import io.kelvin.format.TileData;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GridFootprintsTest {
  /** Returns the width of each column in degrees, or 0 for a point. */
  private static double[] computeWidths(double... lons) {
    TileData tile =
        new TileData(
            Shape.ofRows(2, lons.length),
            createColumn("lat", Strides.PER_ROW, 0, 1),
            createColumn("lon", Strides.PER_COLUMN, lons),
            PackedColumn.ofTime(new long[1], Strides.PER_TILE),
            List.of());
    List<int[]> offsets = GridFootprints.computeFootprints(tile, List.of(), List.of()).lonOffsets();
    return IntStream.range(0, lons.length)
        .mapToDouble(index -> Math.abs(offsets.get(1)[index] - offsets.getFirst()[index]))
        .map(width -> width * FootprintColumns.UNIT_DEGREES)
        .toArray();
  }

  private static PackedColumn createColumn(String name, Strides strides, double... values) {
    return new PackedColumn(name, "", PackedType.FLOAT64, values, strides, Packing.IDENTITY);
  }

  private static void assertUniformWidth(double expectedWidth, double... lons) {
    assertArrayEquals(
        Arrays.stream(lons).map(_ -> expectedWidth).toArray(),
        computeWidths(lons),
        expectedWidth / 100,
        Arrays.toString(lons));
  }

  @Test
  void keepsRegularWidthBesideGaps() {
    assertUniformWidth(1, 0.5, 1.5, 2.5, 358.5, 359.5);
    assertUniformWidth(1, 0.5, 1.5, 2.5, 358.5);
    assertUniformWidth(1, 0.5, 1.5, 2.5, 359.5);
    assertUniformWidth(1, 0, 1, 2, 12, 23, 24);
    assertUniformWidth(1, 24, 23, 12, 2, 1, 0);
    assertUniformWidth(1, 0, 1, 2, 4, 5);
    assertUniformWidth(1, 0, 1, 2, 4, 6, 7);
    assertUniformWidth(1, 0, 1, 2, 7, 12, 20, 26, 27);
    assertUniformWidth(0.01, 350.01f, 350.02f, 350.03f, 350.1f, 350.18f, 350.19f);
  }

  /** The same columns as in {@link #keepsRegularWidthBesideGaps}, as 2-D coordinates. */
  @Test
  void keepsRegularWidthBesideGapsOfSwath() {
    double[] lons = {0, 1, 2, 12, 23, 24};
    Shape shape = Shape.ofRows(2, lons.length);
    double[] cellLats =
        IntStream.range(0, 12).mapToDouble(cell -> Math.floorDiv(cell, 6)).toArray();
    double[] cellLons = IntStream.range(0, 12).mapToDouble(cell -> lons[cell % 6]).toArray();
    TileData tile =
        new TileData(
            shape,
            createColumn("lat", shape.getDenseStrides(), cellLats),
            createColumn("lon", shape.getDenseStrides(), cellLons),
            PackedColumn.ofTime(new long[1], Strides.PER_TILE),
            List.of());
    List<int[]> offsets =
        new SwathFootprints(tile, List.of(), List.of(), true).computeFootprints().lonOffsets();
    IntSummaryStatistics corners =
        offsets.stream().mapToInt(corner -> corner[3]).summaryStatistics();
    double width = (corners.getMax() - corners.getMin()) * FootprintColumns.UNIT_DEGREES;
    KnownBugs.expectFailure("K1346", width > 10, "the column between two gaps covers both");
  }

  /** K1356. The steps are 1 or 2 units of the rounding. */
  @ParameterizedTest
  @CsvSource({"60, 100", "8, 10", "95, 100"})
  void roundedAxisHasNoGaps(double cellsPerDegree, double unitsPerDegree) {
    double[] lons =
        IntStream.range(0, 120)
            .mapToDouble(
                index -> Math.rint(index * unitsPerDegree / cellsPerDegree) / unitsPerDegree)
            .toArray();
    double expectedWidth = lons.length / cellsPerDegree;
    assertEquals(expectedWidth, Arrays.stream(computeWidths(lons)).sum(), expectedWidth / 50);
  }

  @Test
  void keepsMidpointsOfStretchedAxes() {
    assertArrayEquals(new double[] {1, 1, 2.5, 4, 4, 4}, computeWidths(0, 1, 2, 6, 10, 14));
    assertArrayEquals(new double[] {1, 1, 1.5, 3, 4}, computeWidths(0, 1, 2, 4, 8));
    assertArrayEquals(new double[] {1, 1.5, 3, 3, 1.5, 1}, computeWidths(0, 1, 3, 7, 9, 10));
    assertArrayEquals(new double[] {1, 1, 1.25, 1.75, 2}, computeWidths(0, 1, 2, 3.5, 5.5));
  }

  @Test
  void linksTwoColumnsAfterGapInStretchedAxis() {
    assertArrayEquals(new double[] {1, 1.125, 1.25, 1.5, 1.5}, computeWidths(0, 1, 2.25, 20, 21.5));
  }
}
