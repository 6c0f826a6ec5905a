package io.kelvin.scan;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Batch;
import io.kelvin.core.BlockLayout;
import io.kelvin.core.Query;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.ShrinkingMode;

/** Compares the scan of encoded tiles with {@link ScalarScan}, bit for bit. */
@PropertyDefaults(shrinking = ShrinkingMode.OFF)
class ScanPropertyTest {
  @Property(tries = 4000, seed = "1")
  void expressionsMatch(@ForAll long seed) {
    RandomInputs inputs = new RandomInputs(seed);
    assertScansMatch(inputs, inputs.drawQuery(1 + inputs.drawInteger(4), false), 16);
  }

  @Property(tries = 250, seed = "2")
  void cellsOfLargeTilesMatch(@ForAll long seed) {
    RandomInputs inputs = new RandomInputs(seed);
    assertScansMatch(inputs, inputs.drawQuery(inputs.drawInteger(3), false), 200);
  }

  @Property(tries = 500, seed = "3")
  void masksMatch(@ForAll long seed) {
    RandomInputs inputs = new RandomInputs(seed);
    assertScansMatch(inputs, inputs.drawQuery(0, true), 50);
  }

  @Property(tries = 400, seed = "4")
  void queriesThatShareTheDecodingMatch(@ForAll long seed) {
    RandomInputs inputs = new RandomInputs(seed);
    assertSharedScansMatch(
        inputs, Stream.generate(() -> inputs.drawQuery(2, false)).limit(3).toList());
  }

  @Property(tries = 400, seed = "5")
  void projectedGridsMatch(@ForAll long seed) {
    RandomInputs inputs = new RandomInputs(seed);
    assertScansMatch(inputs, inputs.drawProjectedQuery(), 100);
    assertSharedScansMatch(
        inputs,
        List.of(
            inputs.drawProjectedQuery(), inputs.drawQuery(1, false), inputs.drawProjectedQuery()));
  }

  private static void assertSharedScansMatch(RandomInputs inputs, List<Query> queries) {
    List<ScanPlan> plans = queries.stream().map(query -> drawPlan(inputs, query)).toList();
    List<ChunkScanner> scanners = plans.stream().map(ScanPlan::newScanner).toList();
    ChunkReader reader = new ChunkReader();
    for (int tileIndex = 0; tileIndex < 2; tileIndex++) {
      assertSharedRowsMatch(queries, plans, scanners, reader, inputs.drawTile(70));
    }
  }

  /** Scans whole column chunks once for all of {@code queries}. */
  static void assertSharedRowsMatch(
      List<Query> queries,
      List<ScanPlan> plans,
      List<ChunkScanner> scanners,
      ChunkReader reader,
      TestTile tile) {
    List<TileScan> scans = plans.stream().map(plan -> plan.bind(tile.index)).toList();
    List<List<double[]>> rows =
        Stream.<List<double[]>>generate(ArrayList::new).limit(queries.size()).toList();
    for (int chunk : IntStream.range(0, tile.index.getChunkCount()).toArray()) {
      int[] columns =
          scans.stream()
              .flatMapToInt(scan -> Arrays.stream(scan.getColumns(chunk)))
              .distinct()
              .toArray();
      reader.openChunk(tile.index, chunk, columns, tile.sliceColumns(columns, chunk));
      for (int query = 0; query < queries.size(); query++) {
        BatchSink sink = createSink(plans.get(query), tile, chunk, rows.get(query));
        reader.addQuery(scanners.get(query), scans.get(query), sink);
      }
      reader.scanChunk();
    }
    for (int query = 0; query < queries.size(); query++) {
      assertRowsEqual(queries.get(query), plans.get(query), tile, rows.get(query));
    }
  }

  private static ScanPlan drawPlan(RandomInputs inputs, Query query) {
    return new ScanPlan(
        query,
        new BlockLayout(
            query.grid(), inputs.drawInteger(9), inputs.drawInteger(9), 1 + inputs.drawInteger(3)));
  }

  private static void assertScansMatch(RandomInputs inputs, Query query, int maxSide) {
    ScanPlan plan = drawPlan(inputs, query);
    ChunkScanner scanner = plan.newScanner();
    for (int tileIndex = 0; tileIndex < 3; tileIndex++) {
      assertRowsMatch(query, plan, scanner, inputs.drawTile(maxSide));
    }
  }

  static void assertRowsMatch(Query query, ScanPlan plan, ChunkScanner scanner, TestTile tile) {
    List<double[]> rows = new ArrayList<>();
    TileScan scan = plan.bind(tile.index);
    for (int chunk = 0; chunk < tile.index.getChunkCount(); chunk++) {
      if (scan.isChunkNeeded(chunk)) {
        tile.scanChunk(scanner, scan, chunk, createSink(plan, tile, chunk, rows));
      }
    }
    assertRowsEqual(query, plan, tile, rows);
  }

  private static void assertRowsEqual(
      Query query, ScanPlan plan, TestTile tile, List<double[]> actual) {
    List<double[]> expected = ScalarScan.computeRows(query, plan.layout, tile);
    actual.sort(Arrays::compare);
    assertEquals(expected.size(), actual.size(), query.json());
    for (int row = 0; row < expected.size(); row++) {
      assertArrayEquals(expected.get(row), actual.get(row), query.json());
    }
  }

  /**
   * Also checks that the chunk's bounds announce each block, and what a batch says of its inputs.
   */
  private static BatchSink createSink(
      ScanPlan plan, TestTile tile, int chunk, List<double[]> rows) {
    BitSet announcedBlocks = new BitSet();
    plan.layout.forEachBlock(tile.index.getBounds(chunk), announcedBlocks::set);
    return (block, batch) -> {
      assertTrue(batch.count > 0 && batch.count <= Batch.CAPACITY && announcedBlocks.get(block));
      for (int reading = 0; reading < batch.count; reading++) {
        double[] row = new double[2 + batch.inputs.length];
        row[0] = block;
        row[1] = batch.cells[reading];
        for (int input = 0; input < batch.inputs.length; input++) {
          double value = batch.getValues(input)[reading];
          float[] floats = batch.getFloats(input);
          assertEquals(value, floats == null ? value : floats[reading]);
          assertTrue(batch.mayBeMissing(input) || !Double.isNaN(value));
          row[2 + input] = value;
        }
        rows.add(row);
      }
    };
  }
}
