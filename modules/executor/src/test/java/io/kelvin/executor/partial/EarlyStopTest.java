package io.kelvin.executor.partial;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Batch;
import io.kelvin.core.Bounds;
import io.kelvin.core.QueryParser;
import io.kelvin.protocol.proto.OpenQueryRequest;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.QuerySpec;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The grid has 2 steps of 100 seconds, and 64 by 64 cells of one degree in 4 slices. */
class EarlyStopTest {
  private static final int SIDE = 64;
  private static final int STEP_SECONDS = 100;
  private static final String LATEST =
      "\"a\": {\"op\": \"best\", \"score\": \"time\", \"values\": [\"lat\"]}";

  private final QueryLayout layout =
      QueryLayout.create(
          OpenQueryRequest.newBuilder()
              .setSpec(
                  QuerySpec.newBuilder()
                      .setQueryJson(formatQuery(LATEST, ""))
                      .setDatasetReadingCount(1 << 30))
              .setShape(
                  PlanShape.newBuilder()
                      .setBlockWidthLog2(5)
                      .setBlockHeightLog2(5)
                      .setStepsPerBlock(2))
              .addAllSliceStarts(List.of(0, 1, 2, 3, 4))
              .build());
  private final PartialTable table =
      new PartialTable(
          layout, new AccumulatorPool(1 << 20, Path.of("unused")).openAccount(1 << 20, 1 << 20));

  @Test
  void appliesOnlyIfEveryAggregateKeepsTheLatestReading() {
    assertTrue(stopsEarly(LATEST, ""));
    assertTrue(stopsEarly(LATEST + ", \"b\": {\"op\": \"max\", \"value\": \"time\"}", ""));
    assertFalse(stopsEarly(LATEST + ", \"b\": {\"op\": \"count\"}", ""));
    assertFalse(stopsEarly(LATEST + ", \"b\": {\"op\": \"min\", \"value\": \"time\"}", ""));
    assertFalse(stopsEarly(LATEST.replace("\"time\"", "\"-time\""), ""));
    assertFalse(stopsEarly(LATEST.replace("\"op\"", "\"where\": \"lat > 1\", \"op\""), ""));
    assertFalse(
        stopsEarly(
            LATEST,
            ", \"strategy\": \"replicated\", \"disabled_optimizations\": [\"early_stop\"]"));
  }

  @Test
  void readingOfTheSameTimeSupersedesNothing() {
    addReading(3, 4, 50);
    assertTrue(table.isSuperseded(new Bounds(4.2, 3.2, 4.8, 3.8, 0, 49_999)));
    assertFalse(table.isSuperseded(new Bounds(4.2, 3.2, 4.8, 3.8, 0, 50_000)));
  }

  /** The blocks are sparse at first, and then dense. */
  @Test
  void chunkIsSupersededExactlyIfEachOfItsCellsHasALaterReading() {
    SplittableRandom random = new SplittableRandom(1);
    int[][][] latestSeconds = new int[2][SIDE][SIDE];
    int supersededCount = 0;
    for (int round = 0; round < 20_000; round++) {
      // The area grows from the corner that all four blocks share.
      int radius = 2 + round / 2000;
      int row = SIDE / 2 + random.nextInt(-radius, radius);
      int column = SIDE / 2 + random.nextInt(-radius, radius);
      int seconds = random.nextInt(2 * STEP_SECONDS);
      addReading(row, column, seconds);
      int[] cells = latestSeconds[seconds / STEP_SECONDS][row];
      cells[column] = Math.max(cells[column], seconds);

      int lastRow = row + random.nextInt(3);
      int lastColumn = column + random.nextInt(3);
      int maxSeconds = random.nextInt(2 * STEP_SECONDS);
      int minSeconds = Math.max(0, maxSeconds - random.nextInt(20));
      boolean isExpected = true;
      for (int step = minSeconds / STEP_SECONDS; step <= maxSeconds / STEP_SECONDS; step++) {
        for (int[] rowSeconds : Arrays.copyOfRange(latestSeconds[step], row, lastRow + 1)) {
          isExpected &=
              Arrays.stream(rowSeconds, column, lastColumn + 1).allMatch(time -> time > maxSeconds);
        }
      }
      Bounds bounds =
          new Bounds(
              column + 0.1,
              row + 0.1,
              lastColumn + 0.9,
              lastRow + 0.9,
              minSeconds * 1000L,
              maxSeconds * 1000L);
      assertEquals(isExpected, table.isSuperseded(bounds), bounds.toString());
      supersededCount += isExpected ? 1 : 0;
    }
    assertTrue(supersededCount > 1000);
  }

  @Test
  void ignoresPartialsThatAreBeingReadOrWhoseUpdateFailed() {
    Bounds bounds = new Bounds(0.2, 0.2, 0.8, 0.8, 0, 0);
    addReading(0, 0, 50);
    int block = layout.blocks().getBlockOfCell(0, 0, 0);
    SlicePartial partial = table.findPartial(block, 1);
    CompletableFuture<Boolean> job = new CompletableFuture<>();
    table.read(partial, () -> job);
    assertFalse(table.isSuperseded(bounds));
    job.complete(true);
    assertTrue(table.isSuperseded(bounds));

    assertThrows(
        IllegalStateException.class,
        () ->
            partial
                .getOrCreateBlock(block)
                .update(
                    _ -> {
                      throw new IllegalStateException();
                    }));
    addReading(0, 0, 60);
    assertFalse(table.isSuperseded(bounds));
  }

  private void addReading(int row, int column, int seconds) {
    int step = seconds / STEP_SECONDS;
    int block = layout.blocks().getBlockOfCell(step, row, column);
    Batch batch = new Batch(2);
    batch.cells[0] = layout.blocks().getCellInBlock(step, row, column);
    batch.inputs[0][0] = seconds;
    batch.count = 1;
    table.findPartial(block, 1).getOrCreateBlock(block).update(partial -> partial.add(batch));
  }

  private static boolean stopsEarly(String aggregates, String otherKeys) {
    return QueryParser.parse(formatQuery(aggregates, otherKeys)).keepsOnlyLatestReadings();
  }

  private static String formatQuery(String aggregates, String otherKeys) {
    return """
        {"dataset": "d", "bbox": [0, 0, 64, 64],
         "time": ["1970-01-01T00:00:00Z", "1970-01-01T00:03:20Z"],
         "grid": {"resolution": 1, "time_step": "PT100S"}, "aggregates": {%s}%s}"""
        .formatted(aggregates, otherKeys);
  }
}
