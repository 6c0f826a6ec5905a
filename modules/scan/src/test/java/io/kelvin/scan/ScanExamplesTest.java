package io.kelvin.scan;

import static java.lang.Double.NaN;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.kelvin.core.Batch;
import io.kelvin.core.BlockLayout;
import io.kelvin.core.Json;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.format.Shape;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** Scans with known results. A result maps "row,column" to the sum of the variable x. */
class ScanExamplesTest {
  private static final String SQUARE = "[[0, 0], [10, 0], [10, 10], [0, 10], [0, 0]]";

  @Test
  void negativeCoordinatesRoundDown() {
    assertEquals(
        Map.of("1,1", 1.0, "2,2", 2.0),
        sumPoints(
            "'bbox': [-20, -20, 20, 20], 'grid': {'resolution': 10}",
            -5,
            -5,
            1,
            5,
            5,
            2,
            -25,
            0,
            4));
  }

  @Test
  void bothSidesOfTheAntimeridianAreColumnZero() {
    assertEquals(Map.of("100,0", 3.0), sumPoints("", 10.5, 180, 1, 10.5, -180, 2));
  }

  @Test
  void bothPolesAreSelected() {
    assertEquals(Map.of("179,180", 1.0, "0,180", 2.0), sumPoints("", 90, 0, 1, -90, 0, 2));
  }

  @Test
  void sharedEdgeBelongsToOneBox() {
    assertEquals(Map.of(), sumPoints("'bbox': [0, 0, 10, 10]", 5, 10, 1, 10, 5, 2));
    assertEquals(Map.of("5,0", 1.0), sumPoints("'bbox': [10, 0, 20, 10]", 5, 10, 1, 10, 5, 2));
    assertEquals(Map.of("0,5", 2.0), sumPoints("'bbox': [0, 10, 10, 20]", 5, 10, 1, 10, 5, 2));
  }

  @Test
  void boxCrossesTheAntimeridian() {
    assertEquals(
        Map.of("0,0", 1.0, "0,1", 2.0),
        sumPoints("'bbox': [179, 0, -179, 1]", 0, 179.5, 1, 0, -179.5, 2, 0, 0, 4));
  }

  @Test
  void longitudeConventionsOfDataAndBoxAreIndependent() {
    assertEquals(
        Map.of("0,3", 1.0, "0,7", 2.0), sumPoints("'bbox': [-5, 0, 17, 1]", 0, 358, 1, 0, 2, 2));
    assertEquals(
        Map.of("0,10", 1.0), sumPoints("'bbox': [200, 0, 220, 1]", 0, -150, 1, 0, -175, 2));
    assertEquals(Map.of("0,5", 1.0), sumPoints("'bbox': [355, 0, 200, 1]", 0, 0, 1, 0, -155, 2));
  }

  @Test
  void expressionsAndPruningSeeWrappedLongitudes() {
    String where = "'where': '-60 <= lon < 20'";
    assertEquals(
        Map.of("90,120", 1.0, "90,190", 2.0), sumPoints(where, 0, 300, 1, 0, 10, 2, 0, 299, 4));
    assertEquals(Map.of("90,120", 1.0, "90,180", 2.0), sumPoints(where, 0, 300, 1, 0, 360, 2));
    assertEquals(
        Map.of("90,0", 2.0), sumPoints("'where': 'lon < -170'", 0, 100, 1, 0, 180, 2, 0, 300, 4));
    TestTile western = TestTile.ofPoints(0, 300, 1, 0, 310, 2);
    assertFalse(createPlan("'where': 'lon > 0'").bind(western.index).isChunkNeeded(0));
  }

  @Test
  void thresholdHasThePrecisionOfEachTile() {
    for (double stored : new double[] {0.95, 0.95f}) {
      TestTile tile = TestTile.ofPoints(0, 0, stored, 0, 0, 0.5);
      assertEquals(Map.of("90,180", stored), sumCells("'where': 'x >= 0.95'", tile));
      assertEquals(Map.of("90,180", stored), sumCells("'where': '0.95 == x'", tile));
      assertEquals(Map.of("90,180", 0.5), sumCells("'where': 'x < 0.95'", tile));
    }
    assertEquals(Map.of("90,180", 4.0), sumPoints("'where': 'x >= 3.00000001'", 0, 0, 3, 0, 0, 4));
  }

  @Test
  void pruningKeepsTheCentreOfAPolarTile() {
    double[] latitudes = {88, 88, 88, 88, 89.9, 88, 88, 88, 88};
    double[] longitudes = {-135, 180, 135, -90, 0, 90, -45, 0, 45};
    TestTile tile =
        new TestTile(
            Shape.ofRows(3, 3), latitudes, longitudes, new long[9], Map.of("x", latitudes));
    assertEquals(Map.of("0,180", 89.9), sumCells("'bbox': [-180, 89, 180, 90]", tile));
  }

  @Test
  void invalidCoordinatesAreNeverSelected() {
    assertEquals(Map.of("100,200", 4.0), sumPoints("", NaN, NaN, 1, 10.5, -999, 2, 10.5, 20.5, 4));
  }

  @Test
  void timeRangeBetweenTwoScanLinesIsEmpty() {
    double[] ones = {1, 1};
    TestTile tile =
        new TestTile(
            Shape.ofRows(2, 1), ones, ones, new long[] {10_000, 20_000}, Map.of("x", ones));
    assertEquals(
        Map.of(), sumCells("'time': ['1970-01-01T00:00:11', '1970-01-01T00:00:19']", tile));
    assertEquals(
        Map.of("91,181", 1.0),
        sumCells("'time': ['1970-01-01T00:00:10', '1970-01-01T00:00:20']", tile));
  }

  @Test
  void mapsAGridOfMoreThan32BitsOfCells() {
    assertEquals(
        Map.of("179999,359999", 1.0, "0,0", 2.0),
        sumPoints("'grid': {'resolution': 0.001}", 90, 179.9999, 1, -90, -180, 2));
  }

  @Test
  void maskIncludesItsWestAndSouthEdgesAndExcludesHoles() {
    String mask = createMask(SQUARE + ", [[4, 4], [6, 4], [6, 6], [4, 6]]");
    assertEquals(
        Map.of("90,185", 1.0, "95,180", 2.0, "95,186", 32.0),
        sumPoints(mask, 0, 5, 1, 5, 0, 2, 10, 5, 4, 5, 10, 8, 5, 5, 16, 5, 6, 32));
  }

  @Test
  void maskCrossesTheAntimeridianAndReachesThePole() {
    String mask = createMask("[[170, 80], [190, 80], [190, 90], [170, 90]]");
    assertEquals(
        Map.of("175,355", 1.0, "175,5", 6.0, "179,0", 8.0),
        sumPoints(mask, 85, 175, 1, 85, -175, 2, 85, 185, 4, 90, 180, 8, 85, 0, 16));
  }

  @Test
  void skipsChunksThatTheIndexExcludes() {
    TestTile tile = TestTile.ofPoints(1, 1, 1, 2, 2, 3);
    for (String members :
        List.of(
            "'bbox': [3, 0, 9, 9]",
            "'time': ['2000', '2001']",
            "'where': '2 * x > 6 or x & 4'",
            "'where': 'isnan(x)'",
            "'aggregates': {'total': {'op': 'sum', 'value': 'x + absent'}}",
            createMask("[[0, 9], [9, 0], [9, 9]]"))) {
      assertFalse(createPlan(members).bind(tile.index).isChunkNeeded(0), members);
    }
  }

  @Test
  void readsOnlyTheColumnsThatTheIndexLeavesOpen() {
    TestTile tile = TestTile.ofPoints(1, 1, 1, 2, 2, 3);
    String count = "'aggregates': {'total': {'op': 'count'}}";
    assertEquals(List.of("lat", "lon", "x"), listColumns("'time': ['1970', '1971']", tile));
    assertEquals(List.of("lat", "lon"), listColumns(count + ", 'where': 'x >= 1'", tile));
    assertEquals(List.of("lat", "x"), listColumns("'grid': {'width': 1, 'height': 180}", tile));
    assertEquals(
        List.of(),
        listColumns(count + ", 'grid': {'resolution': 10}, " + createMask(SQUARE), tile));
  }

  @Test
  void deepestExpressionFitsASmallStack() throws Exception {
    String where = "'where': '" + "not ".repeat(46) + "x" + " and x + 0".repeat(81) + "'";
    FutureTask<Map<String, Double>> task =
        new FutureTask<>(() -> sumPoints(where, 0, 0, 5, 0, 0, 0));
    new Thread(null, task, "small-stack", 256 << 10).start();
    assertEquals(Map.of("90,180", 5.0), task.get());
  }

  @Test
  void wideConjunctionFitsASmallStack() throws Exception {
    String group = "(x" + " and x".repeat(20) + ")";
    String where = "'where': 'x > 1" + (" and " + group).repeat(24) + "'";
    FutureTask<Map<String, Double>> task =
        new FutureTask<>(() -> sumPoints(where, 0, 0, 5, 0, 0, 0));
    new Thread(null, task, "small-stack", 256 << 10).start();
    assertEquals(Map.of("90,180", 5.0), task.get());
  }

  @Test
  void inactiveSinkGetsNoFurtherBatchAndLeavesTheScannerReusable() {
    int readingCount = 4 * Batch.CAPACITY;
    double[] triples = new double[3 * readingCount];
    // Alternating blocks leave readings in a buffer when the first batch is emitted.
    Arrays.setAll(triples, index -> index % 6 == 0 ? 50 : 1);
    TestTile tile = TestTile.ofPoints(triples);
    ScanPlan plan = createPlan("'where': 'x > 0'");
    ChunkScanner scanner = plan.newScanner();
    List<Integer> batchCounts = new ArrayList<>();
    tile.scanChunks(
        plan,
        scanner,
        new BatchSink() {
          @Override
          public void accept(int block, Batch batch) {
            batchCounts.add(batch.count);
          }

          @Override
          public boolean isActive() {
            return batchCounts.isEmpty();
          }
        });
    assertEquals(1, batchCounts.size());

    batchCounts.clear();
    tile.scanChunks(plan, scanner, (_, batch) -> batchCounts.add(batch.count));
    assertEquals(readingCount, batchCounts.stream().mapToInt(Integer::intValue).sum());
  }

  private static String createMask(String rings) {
    return "'mask': {'type': 'Feature', 'geometry': {'type': 'Polygon', 'coordinates': ["
        + rings
        + "]}}";
  }

  private static List<String> listColumns(String members, TestTile tile) {
    int[] columns = createPlan(members).bind(tile.index).getColumns(0);
    return Arrays.stream(columns).mapToObj(tile.index::getColumnName).toList();
  }

  private static Map<String, Double> sumPoints(String members, double... triples) {
    return sumCells(members, TestTile.ofPoints(triples));
  }

  private static Map<String, Double> sumCells(String members, TestTile tile) {
    ScanPlan plan = createPlan(members);
    Map<String, Double> sums = new TreeMap<>();
    tile.scanChunks(
        plan,
        plan.newScanner(),
        (block, batch) -> {
          for (int reading = 0; reading < batch.count; reading++) {
            int row = plan.layout.getBlockRow(block) * 16 + batch.cells[reading] / 16;
            int column = plan.layout.getBlockColumn(block) * 16 + batch.cells[reading] % 16;
            sums.merge(row + "," + column, batch.getValues(0)[reading], Double::sum);
          }
        });
    return sums;
  }

  private static ScanPlan createPlan(String members) {
    Map<String, Object> object =
        parseMembers(
            "'dataset': 'test', 'bbox': [-180, -90, 180, 90], 'grid': {'resolution': 1},"
                + "'aggregates': {'total': {'op': 'sum', 'value': 'x'}}");
    object.putAll(parseMembers(members));
    Query query = QueryParser.parse(Json.write(object));
    return new ScanPlan(query, new BlockLayout(query.grid(), 4, 4, 1));
  }

  private static Map<String, Object> parseMembers(String members) {
    return Json.parseObject("{" + members.replace('\'', '"') + "}");
  }
}
