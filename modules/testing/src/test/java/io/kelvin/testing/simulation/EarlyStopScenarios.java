package io.kelvin.testing.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.protocol.ExecutorMethods;
import java.util.List;

/** Queries of each cell's latest reading, whose executors skip the chunks that it supersedes. */
final class EarlyStopScenarios {
  static final List<DirectedScenario> ALL =
      List.of(new DirectedScenario(EarlyStopScenarios::crashHolder, RecoveryPath.MERGE_FAILED));

  /** So few cells that the newest tiles fill them. */
  private static final int SIDE = 3;

  private EarlyStopScenarios() {}

  /** The crash loses the partials for whose readings the node has skipped chunks. */
  private static void crashHolder(ScenarioContext context) {
    TestQuery count = DirectedQueries.createQuery(SIDE, "replicated", "total");
    long readingCount = countScannedReadings(context, count);
    for (String strategy : List.of("auto", "partitioned", "hybrid")) {
      countScannedReadings(context, createQuery(strategy));
    }
    assertTrue(countScannedReadings(context, createQuery("replicated")) < readingCount);

    context.submitQuery(createQuery("replicated"));
    context.crashNode(context.waitForRequest(ExecutorMethods.FETCH_PARTIAL).to());
  }

  private static TestQuery createQuery(String strategy) {
    return DirectedQueries.createQuery(SIDE, strategy, List.of(TestAggregate.LATEST));
  }

  private static long countScannedReadings(ScenarioContext context, TestQuery query) {
    QueryClient client = context.submitQuery(query);
    context.waitUntil("the query's end", client::hasEnded);
    return client.getStatistic("reading_count");
  }
}
