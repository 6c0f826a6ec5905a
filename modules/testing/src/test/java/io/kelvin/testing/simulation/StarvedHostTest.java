package io.kelvin.testing.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.coordinator.membership.Node;
import io.kelvin.protocol.proto.QueryPhase;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Storage and compute nodes that wait for a core for seconds at a time. The simulation checks the
 * results, the tiles and the errors as under any other fault.
 */
class StarvedHostTest {
  private static final List<Integer> SEEDS = List.of(0, 1, 18);
  private static final int QUERY_COUNT = 4;
  private static final long TIME_SLICE_MILLIS = 50;
  private static final long MAX_PAUSE_MILLIS = 20_000;
  private static final long STARVATION_MILLIS = 300_000;

  @TempDir Path directory;
  private boolean isStarved;
  private boolean isCounting;
  private int deathCount;
  private long failedQueryCount;

  @Test
  void starvedNodesStayLiveAndQueriesSucceed() {
    for (int seed : SEEDS) {
      Path spillDirectory = directory.resolve("seed-" + seed);
      new Simulation(seed, new DirectedScenario(this::runStarvedQueries), spillDirectory, false)
          .run();
    }
    assertEquals(0, deathCount, "the deaths of running nodes");
    assertEquals(0, failedQueryCount, "the failed queries");
  }

  private void runStarvedQueries(ScenarioContext context) {
    isStarved = true;
    isCounting = true;
    SimulatedCluster cluster = context.cluster;
    cluster
        .getLeader()
        .coordinator
        .getServices()
        .membership()
        .addListener(
            node -> deathCount += isCounting && node.getState() == Node.State.DEAD ? 1 : 0);
    List<QueryClient> queries =
        Stream.generate(() -> context.submitFailingQuery(DirectedQueries.PARTITIONED))
            .limit(QUERY_COUNT)
            .toList();
    context.waitForRemoteTask();
    cluster.dataNodes.forEach(this::starveNode);
    cluster.clock.tryRunUntil(
        () -> queries.stream().anyMatch(QueryClient::hasEnded), STARVATION_MILLIS);
    isStarved = false;
    cluster.dataNodes.forEach(node -> node.process.resume());
    context.waitUntil(
        "the end of the queries", () -> queries.stream().allMatch(QueryClient::hasEnded));
    // The simulation's final checks crash nodes on purpose.
    isCounting = false;
    failedQueryCount +=
        cluster.catalog.getQueries().stream()
            .filter(query -> query.getPhase() == QueryPhase.QUERY_PHASE_FAILED)
            .count();
  }

  private void starveNode(SimulatedDataNode node) {
    if (!isStarved) {
      return;
    }
    node.process.pause();
    node.cluster.clock.schedule(
        node.cluster.random.nextLong(MAX_PAUSE_MILLIS),
        () -> {
          node.process.resume();
          node.cluster.clock.schedule(TIME_SLICE_MILLIS, () -> starveNode(node));
        });
  }
}
