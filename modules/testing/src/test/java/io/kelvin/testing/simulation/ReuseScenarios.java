package io.kelvin.testing.simulation;

import static io.kelvin.testing.simulation.DirectedQueries.REUSABLE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.protocol.ExecutorMethods;
import io.kelvin.protocol.LeaderMethods;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Directed histories and faults of kept states. Every result is compared with a full computation.
 */
final class ReuseScenarios {
  static final List<DirectedScenario> ALL =
      List.of(
          createScenario(ReuseScenarios::addTiles, RecoveryPath.STATE_EXTENDED_BY_TILES),
          createScenario(ReuseScenarios::extendTimeRange, RecoveryPath.STATE_EXTENDED_IN_TIME),
          createScenario(ReuseScenarios::slideTimeSteps, RecoveryPath.STATE_SHIFTED),
          createScenario(ReuseScenarios::replaceTiles, RecoveryPath.STATE_PARTLY_REUSED),
          createScenario(ReuseScenarios::crashNodeDuringFetch, RecoveryPath.STATE_LOST),
          createScenario(ReuseScenarios::corruptFiles, RecoveryPath.STATE_CORRUPT),
          createScenario(ReuseScenarios::failDisks, RecoveryPath.STATE_DISK_FAILED),
          createScenario(ReuseScenarios::stallDisks, RecoveryPath.STATE_DISK_STALLED),
          createScenario(
              ReuseScenarios::cancelFirstOfIdenticalQueries, RecoveryPath.IDENTICAL_QUERY_AWAITED));

  private ReuseScenarios() {}

  /** After each script, a repeated query must scan nothing. */
  private static DirectedScenario createScenario(
      Consumer<ScenarioContext> script, RecoveryPath path) {
    return new DirectedScenario(
        context -> {
          context.cluster.computeNodes.forEach(
              node -> node.info = node.info.toBuilder().setMaxStateBytes(1L << 30).build());
          context.restartNodes(context.cluster.computeNodes);
          script.accept(context);
          runQuery(context, REUSABLE);
          assertEquals(0, runQuery(context, REUSABLE).getStatistic("reading_count"));
        },
        path);
  }

  private static void addTiles(ScenarioContext context) {
    long readingCount = runQuery(context, REUSABLE).getStatistic("reading_count");
    context.writes.ingestNewTile();
    context.waitUntil("the tile's acknowledgement", context.writes::isIdle);
    assertTrue(runQuery(context, REUSABLE).getStatistic("reused_reading_count") > readingCount / 2);
  }

  private static void extendTimeRange(ScenarioContext context) {
    runQuery(context, REUSABLE.createVariant(2, 4));
    runQuery(context, REUSABLE.createVariant(2, 5));
    runQuery(context, REUSABLE.createVariant(1, 6));
    assertEquals(0, runQuery(context, REUSABLE.createVariant(3, 5)).getStatistic("bytes_reused"));
  }

  private static void slideTimeSteps(ScenarioContext context) {
    TestQuery daily =
        new TestQuery(
            150,
            -30,
            60,
            64,
            64,
            2,
            4,
            1,
            Double.NaN,
            REUSABLE.aggregates(),
            "auto",
            /* isProjected= */ false);
    runQuery(context, daily);
    runQuery(context, daily.createVariant(0, 5));
    runQuery(context, daily.createVariant(2, 6));
    runQuery(context, daily.createVariant(1, 6));
  }

  /** A large tile can reach every slice. */
  private static void replaceTiles(ScenarioContext context) {
    runQuery(context, REUSABLE);
    for (int count = 0;
        count < 20 && !context.cluster.paths.contains(RecoveryPath.STATE_PARTLY_REUSED);
        count++) {
      context.writes.replaceRandomTile();
      context.waitUntil("the tile's acknowledgement", context.writes::isIdle);
      runQuery(context, REUSABLE);
    }
  }

  private static void crashNodeDuringFetch(ScenarioContext context) {
    runQuery(context, REUSABLE);
    QueryClient query = context.submitQuery(REUSABLE);
    String nodeId = context.waitForRequest(ExecutorMethods.FETCH_STATE).to();
    context.restartNodes(List.of(context.getComputeNode(nodeId)));
    context.waitUntil("the query's end", query::hasEnded);
    // If that node had the driver too, its successor never asked for the state.
    Runnable acceptCalls = context.rejectCalls(ExecutorMethods.FETCH_STATE);
    runQuery(context, REUSABLE);
    acceptCalls.run();
    context.restartNodes(context.cluster.computeNodes);
  }

  private static void corruptFiles(ScenarioContext context) {
    runQuery(context, REUSABLE);
    context.cluster.computeNodes.forEach(node -> node.stateFile.flipBits(context.cluster.random));
  }

  private static void failDisks(ScenarioContext context) {
    runQuery(context, REUSABLE);
    context.cluster.computeNodes.forEach(node -> node.stateFile.isFailing = true);
    runQuery(context, REUSABLE);
    context.cluster.computeNodes.forEach(node -> node.stateFile.isFailing = false);
  }

  private static void stallDisks(ScenarioContext context) {
    runQuery(context, REUSABLE);
    context.cluster.computeNodes.forEach(node -> node.isCacheStalled = true);
    runQuery(context, REUSABLE);
    context.cluster.computeNodes.forEach(node -> node.isCacheStalled = false);
    // A store bypasses its file until the overdue calls end, which is before its second resize from
    // now.
    context.cluster.computeNodes.forEach(node -> node.stateFile.truncationCount = 0);
    context.waitUntil(
        "two resizes of each file",
        () ->
            context.cluster.computeNodes.stream()
                .allMatch(node -> node.stateFile.truncationCount >= 2));
  }

  /** One of the three others takes the place of the cancelled query. */
  private static void cancelFirstOfIdenticalQueries(ScenarioContext context) {
    Runnable acceptCalls = context.rejectCalls(LeaderMethods.RESERVE_MEMORY);
    QueryClient first = context.submitQuery(REUSABLE);
    context.waitUntil("the first query's acceptance", first::isActive);
    List<QueryClient> others =
        Stream.generate(() -> context.submitQuery(REUSABLE)).limit(3).toList();
    context.waitForPath(RecoveryPath.IDENTICAL_QUERY_AWAITED);
    first.cancel();
    context.waitUntil("the cancellation", first::hasEnded);
    acceptCalls.run();
    context.waitUntil(
        "the other queries' ends", () -> others.stream().allMatch(QueryClient::hasEnded));
    assertEquals(
        1, others.stream().filter(query -> query.getStatistic("reading_count") > 0).count());
  }

  private static QueryClient runQuery(ScenarioContext context, TestQuery query) {
    QueryClient client = context.submitQuery(query);
    context.waitUntil("the query's end", client::hasEnded);
    return client;
  }
}
