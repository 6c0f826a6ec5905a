package io.kelvin.scan;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.Query;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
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

  private static void assertScansMatch(RandomInputs inputs, Query query, int maxSide) {
    BlockLayout layout =
        new BlockLayout(
            query.grid(), inputs.drawInteger(9), inputs.drawInteger(9), 1 + inputs.drawInteger(3));
    ScanPlan plan = new ScanPlan(query, layout);
    ChunkScanner scanner = plan.newScanner();
    for (int tileIndex = 0; tileIndex < 3; tileIndex++) {
      assertRowsMatch(query, plan, scanner, inputs.drawTile(maxSide));
    }
  }

  static void assertRowsMatch(Query query, ScanPlan plan, ChunkScanner scanner, TestTile tile) {
    List<double[]> expected = ScalarScan.computeRows(query, plan.layout, tile);
    List<double[]> actual = collectRows(plan, scanner, tile);
    assertEquals(expected.size(), actual.size(), query.json());
    for (int row = 0; row < expected.size(); row++) {
      assertArrayEquals(expected.get(row), actual.get(row), query.json());
    }
  }

  /** Also checks that the bounds of each chunk announce every block that it touches. */
  private static List<double[]> collectRows(ScanPlan plan, ChunkScanner scanner, TestTile tile) {
    List<double[]> rows = new ArrayList<>();
    TileScan scan = plan.bind(tile.index);
    for (int chunk = 0; chunk < tile.index.getChunkCount(); chunk++) {
      if (!scan.isChunkNeeded(chunk)) {
        continue;
      }
      BitSet announcedBlocks = new BitSet();
      plan.layout.forEachBlock(tile.index.getBounds(chunk), announcedBlocks::set);
      BatchSink sink =
          (block, batch) -> {
            assertTrue(batch.count > 0 && announcedBlocks.get(block));
            for (int reading = 0; reading < batch.count; reading++) {
              double[] row = new double[2 + batch.inputs.length];
              row[0] = block;
              row[1] = batch.cells[reading];
              for (int input = 0; input < batch.inputs.length; input++) {
                row[2 + input] = batch.inputs[input][reading];
              }
              rows.add(row);
            }
          };
      scanner.scanChunk(scan, chunk, tile.sliceColumns(scan, chunk), sink);
    }
    rows.sort(Arrays::compare);
    return rows;
  }
}
