package io.kelvin.aggregate;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.DatasetStats;
import io.kelvin.core.Query;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Collections;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The leader creates a layout for each submission, on its event loop. */
final class LayoutCostTest {
  private static final int HISTOGRAM_COUNT = 64;
  private static final long MAX_CPU_NANOS = 5_000_000_000L;

  @Test
  void layoutDoesNotTraverseEachPairOfLongExpressions() {
    String prefix = String.join("+", Collections.nCopies(10, "max(x" + ",1".repeat(49) + ")"));
    String aggregates =
        IntStream.range(0, 64)
            .mapToObj(
                index ->
                    "'a%d': {'op': 'best', 'score': '%s+%d', 'values': ['%s-%d']}"
                        .formatted(index, prefix, index, prefix, index))
            .collect(Collectors.joining(", "));
    Query query = Fixtures.parseQuery(0.1, aggregates);
    DatasetStats stats = new DatasetStats(1, Map.of("x", Fixtures.measureVariable("x", 1)));
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long startNanos = threads.getCurrentThreadCpuTime();
    for (int round = 0; round < 100; round++) {
      assertEquals(64, AccumulatorLayout.create(query, stats).getResultArrays().size());
      assertTrue(
          threads.getCurrentThreadCpuTime() - startNanos < MAX_CPU_NANOS, "at round " + round);
    }
  }

  /** CPU time does not depend on other load. */
  @Test
  void layoutOfLargeHistogramsTakesNoTimePerBin() {
    String aggregates =
        IntStream.range(0, HISTOGRAM_COUNT)
            .mapToObj(
                index ->
                    "'h%d': {'op': 'histogram', 'value': 'x', 'range': [%d, %d], 'bins': 65536}"
                        .formatted(index, index, index + 65536))
            .collect(Collectors.joining(", "));
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long startNanos = threads.getCurrentThreadCpuTime();
    for (int round = 0; round < 100; round++) {
      assertEquals(
          HISTOGRAM_COUNT * 65536L * Short.BYTES,
          Fixtures.createLayout(aggregates, 1 << 20, 1).getBytesPerCell());
      assertTrue(
          threads.getCurrentThreadCpuTime() - startNanos < MAX_CPU_NANOS, "at round " + round);
    }
  }
}
