package io.kelvin.testing.simulation;

import java.util.List;

/** The queries of directed scenarios, sized for {@link Configuration#drawDirected}. */
final class DirectedQueries {
  /** Its tasks send contributions to other nodes. */
  static final TestQuery PARTITIONED = createQuery(64, "partitioned", "total", "flux_sum");

  /** Its slices are merged from several nodes. */
  static final TestQuery REPLICATED = createQuery(64, "replicated", "total", "sst_mean");

  /** Its accumulators exceed the memory of all nodes together. */
  static final TestQuery LARGE = createQuery(512, "auto", "bins", "sst_mean");

  /** It reserves so much memory on every node that the state of no query can grow beside it. */
  static final TestQuery HALF_OF_MEMORY = createQuery(144, "replicated", "sst_median");

  /** Its cells have many values each, so its state grows with most tasks. */
  static final TestQuery GROWING = createQuery(16, "replicated", "sst_median");

  /** It keeps its state, in several slices, on nodes that have space for it. */
  static final TestQuery REUSABLE = createQuery(64, "auto", "total", "flux_sum");

  private DirectedQueries() {}

  /** Returns a query of every reading, on a grid of {@code side} by {@code side} cells. */
  static TestQuery createQuery(int side, String strategy, String... aggregateNames) {
    List<TestAggregate> aggregates =
        TestAggregate.ALL.stream()
            .filter(aggregate -> List.of(aggregateNames).contains(aggregate.name()))
            .toList();
    return createQuery(side, strategy, aggregates);
  }

  static TestQuery createQuery(int side, String strategy, List<TestAggregate> aggregates) {
    return new TestQuery(
        150,
        -30,
        60,
        side,
        side,
        0,
        TestTile.DAY_COUNT,
        0,
        Double.NaN,
        aggregates,
        strategy,
        /* isProjected= */ false);
  }
}
