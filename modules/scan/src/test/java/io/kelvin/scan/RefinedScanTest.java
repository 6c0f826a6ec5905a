package io.kelvin.scan;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.format.Shape;
import io.kelvin.format.TileIndex;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The buckets that cell edges cut give the cells of the exact coordinates, in any grid. */
class RefinedScanTest {
  private static final int SIDE = 40;
  private static final int COUNT = SIDE * SIDE;

  enum Precision {
    FLOAT32,
    FLOAT64,
    MICRODEGREES;

    double roundDegrees(double degrees) {
      return switch (this) {
        case FLOAT32 -> (float) degrees;
        case FLOAT64 -> degrees;
        case MICRODEGREES -> Math.rint(degrees * 1e6) * 1e-6;
      };
    }
  }

  @ParameterizedTest
  @EnumSource
  void cellsMatchOnAndNextToEdges(Precision precision) {
    int seedCount = 600;
    int partialCount = 0;
    for (int seed = 0; seed < seedCount; seed++) {
      Random random = new Random(seed * 7919L);
      boolean isRound = random.nextInt(3) == 0;
      double tileSouth = new double[] {-90, -1.5, 37.3, 87.9}[random.nextInt(4)];
      double tileWest = new double[] {-180, -1.5, 101.7, 179, 357.9}[random.nextInt(5)];
      double south = tileSouth + (isRound ? random.nextInt(20) / 20.0 : random.nextDouble());
      double west = tileWest + (isRound ? random.nextInt(20) / 20.0 : random.nextDouble());
      int rowCount = 1 + random.nextInt(20);
      double cellDegrees = isRound ? 0.05 : random.nextDouble(0.5, 1) / rowCount;
      // A grid around the globe meets the tile with both of its ends.
      int columnCount = random.nextInt(4) == 0 ? (int) (359.9 / cellDegrees) : rowCount;
      Query query =
          createQuery(
              wrapLongitude(west),
              south,
              wrapLongitude(west + columnCount * cellDegrees),
              south + rowCount * cellDegrees,
              columnCount,
              rowCount);
      TestTile tile =
          createTile(
              random.nextBoolean() ? Shape.ofRows(SIDE, SIDE) : Shape.ofPoints(COUNT),
              drawCoordinates(random, precision, tileSouth, south, cellDegrees),
              drawCoordinates(
                  random, precision, tileWest, west - 360 * random.nextInt(2), cellDegrees));
      ScanPlan plan = new ScanPlan(query, new BlockLayout(query.grid(), 4, 4, 1));
      ScanPropertyTest.assertRowsMatch(query, plan, plan.newScanner(), tile);
      Query otherQuery =
          createQuery(
              wrapLongitude(tileWest + 0.013),
              tileSouth + 0.017,
              wrapLongitude(tileWest + 1.9),
              tileSouth + 1.9,
              3,
              5);
      List<ScanPlan> plans =
          List.of(plan, new ScanPlan(otherQuery, new BlockLayout(otherQuery.grid(), 4, 4, 1)));
      ScanPropertyTest.assertSharedRowsMatch(
          List.of(query, otherQuery),
          plans,
          plans.stream().map(ScanPlan::newScanner).toList(),
          new ChunkReader(),
          tile);
      TileScan scan = plan.bind(tile.index);
      if (scan.isChunkNeeded(0) && !scan.getBucketFilter(0, TileIndex.LON_COLUMN).isAll()) {
        partialCount++;
      }
    }
    assertTrue(partialCount > seedCount / 3, "buckets were selected " + partialCount + " times");
  }

  @Test
  void unalignedGridReadsFewResidualsOfATrack() {
    Random random = new Random(1);
    double[] track =
        IntStream.range(0, 65_536)
            .mapToDouble(i -> 10 + i * 3e-4 + 1e-5 * random.nextGaussian())
            .toArray();
    TestTile tile = createTile(Shape.ofPoints(track.length), track, track);
    Query query = createQuery(0.123, 0.456, 50, 50, 333, 333);
    TileScan scan = new ScanPlan(query, new BlockLayout(query.grid(), 4, 4, 1)).bind(tile.index);
    assertEquals(5, scan.getColumns(0).length);
    ByteBuffer buckets = tile.readColumns(scan, 0)[0];
    assertTrue(
        buckets.remaining() < tile.index.getLength(0, TileIndex.LAT_COLUMN) / 40,
        buckets.toString());
  }

  private static double wrapLongitude(double longitude) {
    return longitude - 360 * Math.floor((longitude + 180) / 360);
  }

  private static Query createQuery(
      double west, double south, double east, double north, int width, int height) {
    return QueryParser.parse(
        """
        {"dataset": "d", "bbox": [%s, %s, %s, %s], "grid": {"width": %d, "height": %d},
         "aggregates": {"total": {"op": "sum", "value": "x"}}}
        """
            .formatted(west, south, east, north, width, height));
  }

  private static TestTile createTile(Shape shape, double[] latitudes, double[] longitudes) {
    double[] values = IntStream.range(0, latitudes.length).asDoubleStream().toArray();
    return new TestTile(shape, latitudes, longitudes, new long[values.length], Map.of("x", values));
  }

  /** Draws from 2 degrees: half at random, a few missing, and the others on or next to an edge. */
  private static double[] drawCoordinates(
      Random random, Precision precision, double start, double origin, double cellDegrees) {
    double[] coordinates = new double[COUNT];
    for (int index = 0; index < COUNT; index++) {
      double degrees = start + 2 * random.nextDouble();
      if (random.nextBoolean()) {
        double distance = new double[] {0, 3e-14, 1e-11, 2e-9, 1e-6, 1e-4}[random.nextInt(6)];
        degrees =
            origin
                + Math.rint((degrees - origin) / cellDegrees) * cellDegrees
                + (random.nextBoolean() ? distance : -distance);
      }
      coordinates[index] =
          index == 7 && random.nextBoolean() ? Double.NaN : precision.roundDegrees(degrees);
    }
    return coordinates;
  }
}
