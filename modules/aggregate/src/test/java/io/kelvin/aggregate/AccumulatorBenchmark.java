package io.kelvin.aggregate;

import io.kelvin.core.Batch;
import io.kelvin.core.DatasetStats;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.core.VariableStats;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Prints the median and the least time of the accumulators on one thread; docs/results.md has the
 * command. An argument restricts it to the cases whose NAME@DEGREES matches that regular
 * expression.
 */
final class AccumulatorBenchmark {
  private static final int ROUND_COUNT = 25;
  private static final int CHUNK_COUNT = 225;
  private static final double REGION_DEGREES = 15;
  private static final int MAX_BLOCK_BYTES = 1 << 20;
  private static final String NDVI = "(nir - red) / (nir + red)";
  private static final DatasetStats STATS =
      new DatasetStats(
          1_200_000_000,
          Map.of(
              "sst", new VariableStats("sst", "K", 260, 320, -15, true, 0),
              "red", new VariableStats("red", "1", 0.01, 1.6, -30, true, 0),
              "nir", new VariableStats("nir", "1", 0.01, 1.6, -30, true, 0),
              "radiance", new VariableStats("radiance", "1", 1e-3, 1000, -33, true, 0)));

  private record Case(String name, double resolution, String where, String aggregate) {}

  private static final List<Case> CASES =
      List.of(
          new Case("count", 0.02, "1", "'op': 'count'"),
          new Case("mean", 180, "1", "'op': 'mean', 'value': 'sst'"),
          new Case("mean", 1, "quality >= 3", "'op': 'mean', 'value': 'sst'"),
          new Case("mean", 0.2, "quality >= 4", "'op': 'mean', 'value': 'sst'"),
          new Case("sum", 0.1, "1", "'op': 'sum', 'value': 'radiance'"),
          new Case("sum", 0.02, "1", "'op': 'sum', 'value': 'radiance'"),
          new Case("sum-wide", 0.1, "1", "'op': 'sum', 'value': 'wide'"),
          new Case("mean64", 180, "1", "'op': 'mean', 'value': '" + NDVI + "'"),
          new Case("mean64", 1, "1", "'op': 'mean', 'value': '" + NDVI + "'"),
          new Case("mean64", 0.25, "1", "'op': 'mean', 'value': '" + NDVI + "'"),
          new Case("max", 180, "1", "'op': 'max', 'value': 'sst'"),
          new Case("max", 1, "1", "'op': 'max', 'value': 'sst'"),
          new Case("max", 0.25, "1", "'op': 'max', 'value': 'sst'"),
          new Case("max", 0.05, "1", "'op': 'max', 'value': 'sst'"),
          new Case("max64", 1, "1", "'op': 'max', 'value': '" + NDVI + "'"),
          new Case("histogram", 180, "1", createHistogram("sst", 268, 308, 64)),
          new Case("histogram", 0.25, "1", createHistogram("sst", 268, 308, 64)),
          new Case("histogram", 0.05, "1", createHistogram(NDVI, -1, 1, 32)),
          new Case("best", 1, "1", "'op': 'best', 'score': '-red', 'values': ['red', 'nir']"),
          new Case(
              "best",
              0.025,
              "1",
              "'op': 'best', 'score': '" + NDVI + "', 'values': ['red', 'nir']"),
          new Case("variance", 1, "1", "'op': 'variance', 'value': 'sst'"),
          new Case("variance", 0.05, "1", "'op': 'variance', 'value': 'sst'"),
          new Case("variance64", 0.25, "1", "'op': 'variance', 'value': '" + NDVI + "'"),
          new Case("median", 180, "1", "'op': 'median', 'value': 'radiance'"),
          new Case("median", 1, "1", "'op': 'median', 'value': 'radiance'"),
          new Case("median", 0.05, "1", "'op': 'median', 'value': 'radiance'"),
          new Case("median-spilled", 180, "1", "'op': 'median', 'value': 'radiance'"),
          new Case("median-spilled", 0.05, "1", "'op': 'median', 'value': 'radiance'"));

  private AccumulatorBenchmark() {}

  private static String createHistogram(String value, int low, int high, int binCount) {
    return "'op': 'histogram', 'value': '%s', 'range': [%d, %d], 'bins': %d"
        .formatted(value, low, high, binCount);
  }

  static void main(String[] arguments) throws IOException {
    Path spillDirectory = Files.createTempDirectory("kelvin-benchmark");
    System.out.println(
        "| Aggregate | Degrees | add, ns/reading | ns/cell: export | import | merge | finish |");
    for (Case benchmark : CASES) {
      if (arguments.length == 0
          || (benchmark.name() + "@" + benchmark.resolution()).matches(arguments[0])) {
        long budgetBytes = benchmark.name().endsWith("spilled") ? 1 << 20 : Long.MAX_VALUE;
        runCase(benchmark, new BudgetContext(budgetBytes, spillDirectory));
      }
    }
    Files.delete(spillDirectory);
  }

  private static void runCase(Case benchmark, PartialContext context) {
    String json =
        "{'dataset': 'swath', 'bbox': [-90, -90, 90, 90], 'grid': {'resolution': %s}, 'where': '%s', 'aggregates': {'a': {%s}}}"
            .formatted(benchmark.resolution(), benchmark.where(), benchmark.aggregate());
    Query query = QueryParser.parse(json.replace('\'', '"'));
    AccumulatorLayout layout = AccumulatorLayout.create(query, STATS);
    int sideLog2 = 0;
    while ((long) layout.getBytesPerCell() << (2 * sideLog2 + 2) <= MAX_BLOCK_BYTES
        && benchmark.resolution() * (2 << sideLog2) < REGION_DEGREES) {
      sideLog2++;
    }
    SwathBatches swath = new SwathBatches(query, sideLog2, CHUNK_COUNT, REGION_DEGREES);
    double[][] times = new double[5][ROUND_COUNT];
    for (int round = 0; round < ROUND_COUNT; round++) {
      double[] roundTimes = timeRound(layout, swath, context);
      for (int phase = 0; phase < times.length; phase++) {
        times[phase][round] = roundTimes[phase];
      }
    }
    System.out.printf("| %s | %s |", benchmark.name(), benchmark.resolution());
    for (double[] phaseTimes : times) {
      Arrays.sort(phaseTimes);
      System.out.printf(" %.2f (%.2f) |", phaseTimes[ROUND_COUNT / 2], phaseTimes[0]);
    }
    System.out.println();
  }

  /** Returns nanoseconds per reading for add, then per cell (percentiles: per reading). */
  private static double[] timeRound(
      AccumulatorLayout layout, SwathBatches swath, PartialContext context) {
    Map<Integer, BlockPartial> partials = new HashMap<>();
    for (SwathBatches.StoredBatch stored : swath.batches) {
      partials.computeIfAbsent(
          stored.block(), _ -> layout.newPartial(swath.cellsPerBlock, context));
    }
    double[] times = new double[5];
    Batch batch = new Batch(swath.batches.getFirst().inputs().length);
    float[][] floatInputs = new float[batch.inputs.length][Workspace.LENGTH];
    for (SwathBatches.StoredBatch stored : swath.batches) {
      BlockPartial partial = partials.get(stored.block());
      stored.copyTo(batch, floatInputs);
      long start = System.nanoTime();
      partial.add(batch);
      times[0] += (double) (System.nanoTime() - start) / (double) swath.readingCount;
    }
    long cellCount = (long) partials.size() * swath.cellsPerBlock;
    double divisor =
        (double) (layout.getVariableBytesPerReading() > 0 ? swath.readingCount : cellCount);
    for (BlockPartial partial : partials.values()) {
      try (partial;
          BlockPartial copy = layout.newPartial(swath.cellsPerBlock, context)) {
        ByteBuffer[] pieces = new ByteBuffer[partial.getPieceCount()];
        times[1] += timeAction(() -> Arrays.setAll(pieces, partial::exportPiece)) / divisor;
        times[2] += timeAction(() -> Arrays.stream(pieces).forEach(copy::importPiece)) / divisor;
        times[3] += timeAction(() -> copy.merge(partial)) / divisor;
        times[4] += timeAction(partial::finish) / divisor;
      }
    }
    return times;
  }

  private static double timeAction(Runnable action) {
    long start = System.nanoTime();
    action.run();
    return (double) (System.nanoTime() - start);
  }
}
