package io.kelvin.scan;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.format.Shape;
import io.kelvin.format.TileIndex;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Coarse coordinates give the cells of the exact ones, also next to and on cell edges. */
class CoarseScanTest {
  private static final int SIDE = 48;
  private static final int[] CELL_QUANTA = {1, 3, 5, 6, 12, 15, 25, 30, 50, 60, 180, 210, 600};

  @Test
  void cellsMatchNearQuantumBoundaries() {
    int coarseCount = 0;
    int seedCount = 1500;
    for (int seed = 0; seed < seedCount; seed++) {
      Random random = new Random(seed);
      double south = new double[] {-90, -0.5, 37.3, 88}[random.nextInt(4)];
      double west = new double[] {-180, -0.5, 101.7, 179, 358}[random.nextInt(5)];
      TestTile tile = createTile(random, south, west);
      int cellQuanta = CELL_QUANTA[random.nextInt(CELL_QUANTA.length)];
      int cellCount = 1 + random.nextInt(600 / cellQuanta);
      double extent = cellCount * cellQuanta / 600.0;
      double boxSouth = south + random.nextInt(20) / 20.0;
      double boxWest = west + random.nextInt(20) / 20.0 - (west > 180 ? 360 : 0);
      Query query =
          createQuery(boxWest, boxSouth, boxWest + extent, boxSouth + extent, cellCount, "x");
      ScanPlan plan = new ScanPlan(query, new BlockLayout(query.grid(), 4, 4, 1));
      ScanPropertyTest.assertRowsMatch(query, plan, plan.newScanner(), tile);
      int[] columns = plan.bind(tile.index).getColumns(0);
      if (Arrays.stream(columns).anyMatch(column -> column == TileIndex.COARSE_LON_COLUMN)) {
        coarseCount++;
      }
    }
    assertTrue(coarseCount > seedCount / 4, "coarse columns were read " + coarseCount + " times");
  }

  @Test
  void exactCoordinatesAreReadWhereQuantaDoNotSuffice() {
    double[] coordinates = new Random(1).doubles(SIDE * SIDE, 10, 11).toArray();
    TestTile tile = createTile(coordinates, coordinates);
    assertArrayEquals(new int[] {3, 4, 5}, findColumns(createQuery(10, 10, 11, 11, 24, "x"), tile));
    assertArrayEquals(
        new int[] {0, 1, 3, 4, 5}, findColumns(createQuery(10, 10, 11, 11, 7, "x"), tile));
    assertArrayEquals(
        new int[] {1, 3, 4, 5}, findColumns(createQuery(10.0001, 10, 11.0001, 11, 24, "x"), tile));
    assertArrayEquals(
        new int[] {0, 3, 4}, findColumns(createQuery(10, 10, 11, 11, 24, "lat"), tile));
  }

  private static int[] findColumns(Query query, TestTile tile) {
    ScanPlan plan = new ScanPlan(query, new BlockLayout(query.grid(), 4, 4, 1));
    return Arrays.stream(plan.bind(tile.index).getColumns(0)).sorted().toArray();
  }

  private static Query createQuery(
      double west, double south, double east, double north, int cellCount, String value) {
    return QueryParser.parse(
        """
        {"dataset": "d", "bbox": [%s, %s, %s, %s], "grid": {"width": %d, "height": %d},
         "aggregates": {"total": {"op": "sum", "value": "%s"}}}
        """
            .formatted(west, south, east, north, cellCount, cellCount, value));
  }

  private static TestTile createTile(Random random, double south, double west) {
    return createTile(drawCoordinates(random, south), drawCoordinates(random, west));
  }

  private static TestTile createTile(double[] latitudes, double[] longitudes) {
    double[] values = new double[SIDE * SIDE];
    Arrays.setAll(values, index -> index);
    return new TestTile(
        Shape.ofRows(SIDE, SIDE),
        latitudes,
        longitudes,
        new long[values.length],
        Map.of("x", values));
  }

  /** Draws from 2 degrees: exact boundaries, and others at one distance from a boundary. */
  private static double[] drawCoordinates(Random random, double start) {
    double distance = new double[] {0, 3e-14, 1.1e-11, 1.1e-11, 1e-9, 1e-4}[random.nextInt(6)];
    boolean isFloat32 = random.nextInt(4) == 0;
    boolean reachesEnd = random.nextInt(4) == 0;
    double[] coordinates = new double[SIDE * SIDE];
    for (int index = 0; index < coordinates.length; index++) {
      double boundary = (Math.rint(start * 600) + 1 + random.nextInt(1199)) / 600;
      double coordinate =
          random.nextInt(8) == 0
              ? Math.ceil(start * 8) / 8 + random.nextInt(reachesEnd ? 17 : 16) / 8.0
              : boundary + (random.nextBoolean() ? distance : -distance);
      coordinates[index] = isFloat32 ? (float) coordinate : coordinate;
    }
    return coordinates;
  }
}
