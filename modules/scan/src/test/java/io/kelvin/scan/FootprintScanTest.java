package io.kelvin.scan;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Batch;
import io.kelvin.core.BlockLayout;
import io.kelvin.core.Bounds;
import io.kelvin.core.FootprintColumns;
import io.kelvin.core.LanguageVersion;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.core.Vector3;
import io.kelvin.format.Shape;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Spreads random footprints, many of them at the poles and the antimeridian. */
class FootprintScanTest {
  private static final int READING_COUNT = 40;
  private static final String GLOBE =
      "'bbox': [-180, -90, 180, 90], 'grid': {'width': 97, 'height': 61}";

  private record Pair(int reading, int row, int column) {}

  private record Fractions(double ofFootprint, double ofCell) {}

  @ParameterizedTest
  @ValueSource(
      strings = {
        GLOBE,
        "'bbox': [180, 60, -170, 89.9], 'grid': {'width': 50, 'height': 70}",
        "'bbox': [1, -90, 359, 0], 'grid': {'resolution': 2}",
        "'grid': {'crs': 'EPSG:6931', 'extent': [-9e6, -9e6, 9e6, 9e6], 'width': 90, 'height': 80}",
        "'grid': {'crs': 'EPSG:6931', 'extent': [8.99e6, 8.99e6, 9.02e6, 9.02e6], 'width': 90, 'height': 80}",
        "'grid': {'crs': 'EPSG:6933', 'extent': [-18e6, -8e6, 18e6, 8e6], 'width': 90, 'height': 80}",
        "'grid': {'crs': 'EPSG:3413', 'extent': [-4e7, -4e7, 4e7, 4e7], 'width': 90, 'height': 80}",
        "'grid': {'crs': 'EPSG:3035', 'extent': [-1e7, -1e7, 2e7, 2e7], 'width': 90, 'height': 80}",
        "'grid': {'crs': 'EPSG:32631', 'extent': [-9e6, -21e6, 9e6, 21e6], 'width': 90, 'height': 80}",
        "'grid': {'crs': 'EPSG:3857', 'extent': [-21e6, -3e7, 21e6, 3e7], 'width': 90, 'height': 80}",
        "'grid': {'crs': 'EPSG:5070', 'extent': [-2e7, -1e7, 2e7, 2e7], 'width': 90, 'height': 80}",
        "'grid': {'crs': '+proj=sinu +R=6371007.181', 'extent': [-21e6, -11e6, 21e6, 11e6], 'width': 90, 'height': 80}"
      })
  void overlapsAreWithinThePrunedBlocksAndIndependentOfThem(String grid) {
    int pairCount = 0;
    Random random = new Random(1);
    for (int trial = 0; trial < 60; trial++) {
      double radius = Math.scalb(15.0, -random.nextInt(9));
      TestTile tile = drawTile(random, radius);
      ScanPlan plan = createPlan(grid, radius, random.nextInt(3));
      Map<Pair, Fractions> overlaps = scanTile(tile, plan);
      assertEquals(overlaps, scanTile(tile, createPlan(grid, radius, 8)));
      Map<Integer, BitSet> blocksByReading = new HashMap<>();
      for (Pair pair : overlaps.keySet()) {
        BitSet blocks =
            blocksByReading.computeIfAbsent(
                pair.reading(), reading -> findBlocks(plan, tile, reading));
        assertTrue(
            blocks.get(plan.layout.getBlockOfCell(0, pair.row(), pair.column())), pair::toString);
      }
      pairCount += overlaps.size();
    }
    assertTrue(pairCount > 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        GLOBE,
        "'bbox': [0, -90, 360, 90], 'grid': {'width': 1, 'height': 3}",
        "'grid': {'crs': 'EPSG:6931', 'extent': [-13e6, -13e6, 13e6, 13e6], 'width': 300, 'height': 300}",
        "'grid': {'crs': 'EPSG:6932', 'extent': [-13e6, -13e6, 13e6, 13e6], 'width': 300, 'height': 300}",
        "'grid': {'crs': '+proj=laea +lat_0=0 +lon_0=0 +R=6371007', 'extent': [-13e6, -13e6, 13e6, 13e6], 'width': 300, 'height': 300}",
        "'grid': {'crs': 'EPSG:6933', 'extent': [-18e6, -8e6, 18e6, 8e6], 'width': 90, 'height': 80}",
        "'grid': {'crs': '+proj=sinu +R=6371007.181', 'extent': [-21e6, -11e6, 21e6, 11e6], 'width': 90, 'height': 80}"
      })
  void fractionsOfEachFootprintAddUpToOne(String grid) {
    Random random = new Random(2);
    for (int trial = 0; trial < 100; trial++) {
      double radius = Math.scalb(15.0, -random.nextInt(14));
      double[] sums = new double[READING_COUNT];
      scanTile(drawTile(random, radius), createPlan(grid, radius, 4))
          .forEach((pair, fractions) -> sums[pair.reading()] += fractions.ofFootprint());
      for (double sum : sums) {
        assertEquals(1, sum, 1e-6);
      }
    }
  }

  @Test
  void stopsWithinOneBlockOnceTheSinkNeedsNoMore() {
    ScanPlan plan = createPlan("'bbox': [-180, -90, 180, 90], 'grid': {'resolution': 0.01}", 15, 7);
    List<Integer> blocks = new ArrayList<>();
    BatchSink sink =
        new BatchSink() {
          @Override
          public void accept(int block, Batch batch) {
            blocks.add(block);
          }

          @Override
          public boolean isBlockNeeded(int block) {
            return blocks.isEmpty();
          }
        };
    drawTile(new Random(3), 15).scanChunks(plan, plan.newScanner(), sink);
    assertTrue(
        !blocks.isEmpty()
            && blocks.size() <= 4 * (1 + plan.layout.getCellsPerBlock() / Batch.CAPACITY));
  }

  private static BitSet findBlocks(ScanPlan plan, TestTile tile, int reading) {
    double latitude = tile.latitudes[reading];
    double longitude = tile.longitudes[reading];
    BitSet blocks = new BitSet();
    plan.layout.forEachBlock(
        Bounds.normalize(longitude, latitude, longitude, latitude, 0, 0), blocks::set);
    return blocks;
  }

  private static ScanPlan createPlan(String grid, double radius, int blockSideLog2) {
    String text =
        """
        {'dataset': 'test', %s, 'footprints': true, 'aggregates': {
          'sum': {'op': 'sum', 'value': 'reading'}, 'mean': {'op': 'mean', 'value': 'reading'}}}"""
            .formatted(grid);
    Query query = QueryParser.parse(text.replace('\'', '"'), LanguageVersion.CURRENT);
    query = query.withGrid(query.grid().withFootprints(radius));
    return new ScanPlan(query, new BlockLayout(query.grid(), blockSideLog2, blockSideLog2, 1));
  }

  private static Map<Pair, Fractions> scanTile(TestTile tile, ScanPlan plan) {
    BlockLayout layout = plan.layout;
    int side = 1 << layout.widthLog2();
    Map<Pair, Fractions> overlaps = new HashMap<>();
    tile.scanChunks(
        plan,
        plan.newScanner(),
        (block, batch) -> {
          for (int index = 0; index < batch.count; index++) {
            Pair pair =
                new Pair(
                    (int) batch.getValues(0)[index],
                    layout.getBlockRow(block) * side + batch.cells[index] / side,
                    layout.getBlockColumn(block) * side + batch.cells[index] % side);
            assertNull(
                overlaps.put(
                    pair, new Fractions(batch.getValues(1)[index], batch.getValues(2)[index])));
          }
        });
    return overlaps;
  }

  private static TestTile drawTile(Random random, double radius) {
    double[] latitudes = new double[READING_COUNT];
    double[] longitudes = new double[READING_COUNT];
    Map<String, double[]> variables = new TreeMap<>();
    for (int reading = 0; reading < READING_COUNT; reading++) {
      Vector3 center = Vector3.fromDegrees(drawAngle(random, radius), drawAngle(random, radius));
      latitudes[reading] = FootprintColumns.roundToUnit(center.getLatitude());
      longitudes[reading] = FootprintColumns.roundToUnit(center.getLongitude());
      getColumn(variables, "reading")[reading] = reading;
      double firstAzimuth = random.nextDouble(360);
      int turn = random.nextBoolean() ? 90 : -90;
      for (int corner = 0; corner < FootprintColumns.CORNER_COUNT; corner++) {
        // The corner is drawn around the north pole, and rotated along the meridian 0.
        Vector3 polar =
            Vector3.fromDegrees(
                90 - radius * Math.min(1, random.nextDouble(0.2, 2)),
                firstAzimuth + turn * corner + random.nextDouble(80));
        Vector3 axis = Vector3.fromDegrees(latitudes[reading], 0);
        Vector3 position =
            new Vector3(
                polar.x() * axis.z() + polar.z() * axis.x(),
                polar.y(),
                polar.z() * axis.z() - polar.x() * axis.x());
        getColumn(variables, FootprintColumns.LAT_OFFSET_NAMES.get(corner))[reading] =
            position.getLatitude() - latitudes[reading];
        getColumn(variables, FootprintColumns.LON_OFFSET_NAMES.get(corner))[reading] =
            position.getLongitude();
      }
    }
    return new TestTile(
        Shape.ofPoints(READING_COUNT), latitudes, longitudes, new long[READING_COUNT], variables);
  }

  private static double[] getColumn(Map<String, double[]> variables, String name) {
    return variables.computeIfAbsent(name, _ -> new double[READING_COUNT]);
  }

  private static double drawAngle(Random random, double radius) {
    return random.nextBoolean()
        ? random.nextDouble(360)
        : 90 * random.nextInt(4) + radius * random.nextGaussian();
  }
}
