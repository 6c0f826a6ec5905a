package io.kelvin.testing.simulation;

import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import java.util.function.Consumer;

/**
 * Directed faults of warm disk caches. A query must succeed during each, and hit again after it.
 */
final class CacheScenarios {
  static final List<DirectedScenario> ALL =
      List.of(
          createScenario(CacheScenarios::replaceTiles, RecoveryPath.CACHE_HIT),
          createScenario(CacheScenarios::corruptFiles, RecoveryPath.CACHE_CORRUPT),
          createScenario(CacheScenarios::restartWithOtherFiles, RecoveryPath.CACHE_CORRUPT),
          createScenario(CacheScenarios::failDisks, RecoveryPath.CACHE_FAILED),
          createScenario(CacheScenarios::stallDisks, RecoveryPath.CACHE_STALLED),
          createScenario(CacheScenarios::fillDisks, RecoveryPath.CACHE_HIT));

  private CacheScenarios() {}

  private static DirectedScenario createScenario(
      Consumer<ScenarioContext> fault, RecoveryPath path) {
    return new DirectedScenario(
        context -> {
          context.cluster.computeNodes.forEach(node -> node.cacheBytes = Long.MAX_VALUE);
          restartNodes(context);
          warmCaches(context);
          fault.accept(context);
          warmCaches(context);
        },
        path);
  }

  private static void replaceTiles(ScenarioContext context) {
    for (int count = 0; count < 10; count++) {
      context.writes.replaceRandomTile();
    }
    context.waitUntil("the tiles' acknowledgements", context.writes::isIdle);
  }

  private static void corruptFiles(ScenarioContext context) {
    context.cluster.computeNodes.forEach(node -> node.cacheFile.flipBits(context.cluster.random));
  }

  /**
   * Each file gets intact ranges at the wrong positions, while its node runs and before a start.
   */
  private static void restartWithOtherFiles(ScenarioContext context) {
    rotateFiles(context);
    warmCaches(context);
    rotateFiles(context);
    restartNodes(context);
  }

  private static void failDisks(ScenarioContext context) {
    context.cluster.computeNodes.forEach(node -> node.cacheFile.isFailing = true);
    runQuery(context);
    context.cluster.computeNodes.forEach(node -> node.cacheFile.isFailing = false);
  }

  private static void stallDisks(ScenarioContext context) {
    context.cluster.computeNodes.forEach(node -> node.isCacheStalled = true);
    runQuery(context);
    context.cluster.computeNodes.forEach(node -> node.isCacheStalled = false);
  }

  private static void fillDisks(ScenarioContext context) {
    List<SimulatedComputeNode> nodes = context.cluster.computeNodes;
    nodes.forEach(node -> node.cacheFile.isFull = true);
    runQuery(context);
    context.waitUntil(
        "empty cache files",
        () -> nodes.stream().allMatch(node -> node.cacheFile.getLength() == 0));
    runQuery(context);
    nodes.forEach(node -> node.cacheFile.isFull = false);
  }

  private static void rotateFiles(ScenarioContext context) {
    List<SimulatedComputeNode> nodes = context.cluster.computeNodes;
    nodes.forEach(node -> node.cacheFile.swapContents(nodes.getFirst().cacheFile));
  }

  private static void restartNodes(ScenarioContext context) {
    context.restartNodes(context.cluster.computeNodes);
  }

  /** Runs queries until one has a hit. */
  private static void warmCaches(ScenarioContext context) {
    context.cluster.paths.remove(RecoveryPath.CACHE_HIT);
    for (int count = 0; !context.cluster.paths.contains(RecoveryPath.CACHE_HIT); count++) {
      assertFalse(count == 20, "20 queries had no cache hit");
      runQuery(context);
    }
  }

  private static void runQuery(ScenarioContext context) {
    QueryClient query = context.submitQuery(DirectedQueries.PARTITIONED);
    context.waitUntil("the query's end", query::hasEnded);
  }
}
