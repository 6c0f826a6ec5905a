package io.kelvin.scan;

import static io.kelvin.core.CoarseCoordinates.QUANTA_PER_DEGREE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.CoarseCoordinates;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.Shape;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class QuantumMappingTest {
  private static final int SIDE = 40;
  private static final int[] CELL_QUANTA = {1, 3, 5, 12, 15, 25, 30, 75, 150, 600, 4500, 27_000};

  /** The readings lie in the quanta on either side of cell edges, all around the globe. */
  @Property(tries = 600, seed = "1", shrinking = ShrinkingMode.OFF)
  void cellsOfAlignedGridsMatch(@ForAll long seed) {
    Random random = new Random(seed);
    int cellQuanta = CELL_QUANTA[random.nextInt(CELL_QUANTA.length)];
    int west = 75 * random.nextInt(-1440, 2880);
    int south = 75 * random.nextInt(-720, 0);
    int maxSpan = 360 * QUANTA_PER_DEGREE - (west > 0 ? 1 : 0);
    int width = 1 + random.nextInt(maxSpan / cellQuanta);
    int height = 1 + random.nextInt((90 * QUANTA_PER_DEGREE - south) / cellQuanta);
    int east = west + width * cellQuanta;
    Query query =
        QueryParser.parse(
            """
            {"dataset": "test", "bbox": [%s, %s, %s, %s], "grid": {"width": %d, "height": %d},
             "aggregates": {"total": {"op": "count"}}}"""
                .formatted(
                    toDegrees(west),
                    toDegrees(south),
                    toDegrees(east) > 360 ? toDegrees(east) - 360 : toDegrees(east),
                    toDegrees(south + height * cellQuanta),
                    width,
                    height));
    ScanPlan plan = new ScanPlan(query, new BlockLayout(query.grid(), 9, 8, 1));
    boolean isSparse = random.nextInt(3) == 0;
    int quantaPerDegree = isSparse ? CoarseCoordinates.SPARSE_QUANTA_PER_DEGREE : QUANTA_PER_DEGREE;
    var planner = (GeographicCoordinatePlanner) plan.coordinatePlanner;
    Assume.that(
        planner.canUseCoarse(0, quantaPerDegree) && planner.canUseCoarse(1, quantaPerDegree));

    int minLongitude = random.nextBoolean() ? -180 : 0;
    double[] latitudes = new double[SIDE * SIDE];
    double[] longitudes = new double[latitudes.length];
    long[] times = new long[latitudes.length];
    for (int reading = 0; reading < latitudes.length; reading++) {
      double latitude = drawNearEdge(random, south, cellQuanta, height);
      double longitude = drawNearEdge(random, west, cellQuanta, width);
      latitudes[reading] = Math.clamp(latitude, -89.9991, 89.9991);
      longitudes[reading] = longitude - 360 * Math.floor((longitude - minLongitude) / 360);
      times[reading] = random.nextInt(100) == 0 ? PackedColumn.MISSING_TIME : 0;
    }
    Shape shape = isSparse ? Shape.ofPoints(SIDE * SIDE) : Shape.ofRows(SIDE, SIDE);
    TestTile tile = new TestTile(shape, latitudes, longitudes, times, Map.of());
    assertEquals(quantaPerDegree, tile.index.getQuantaPerDegree());
    assertNotNull(plan.bind(tile.index).getChunkPlan(0).quantumAxes());
    ScanPropertyTest.assertRowsMatch(query, plan, plan.newScanner(), tile);
  }

  private static double toDegrees(double quanta) {
    return quanta / QUANTA_PER_DEGREE;
  }

  private static double drawNearEdge(Random random, int origin, int cellQuanta, int cellCount) {
    int edge = origin + cellQuanta * random.nextInt(-1, cellCount + 2);
    return toDegrees(edge + (random.nextBoolean() ? 1 : -1) * random.nextDouble(0.01, 0.99));
  }
}
