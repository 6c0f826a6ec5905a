package io.kelvin.testing.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.protocol.FeatureLevels;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BinaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the seeded simulation; docs/testing.md describes its properties. */
class SimulationTest {
  private static final int DEFAULT_SEED_COUNT = 6_400;
  private static final SeedRange SEEDS = SeedRange.readProperties(DEFAULT_SEED_COUNT);

  /** With fewer seeds than this, a path without a directed scenario can be missed by chance. */
  private static final int MIN_SEED_COUNT_FOR_PATHS = 200;

  private record SlowestSeed(long seed, long queryMillis) {}

  @TempDir Path directory;

  private final Map<RecoveryPath, Integer> pathCounts = new ConcurrentSkipListMap<>();
  private final AtomicLong faultCount = new AtomicLong();
  private final AtomicLong queryFaultCount = new AtomicLong();
  private final Map<Scenario, SlowestSeed> slowestSeeds = new ConcurrentSkipListMap<>();

  @Test
  void promisesHoldForEverySeed() {
    try {
      SEEDS.runSimulations(
          "the random load",
          seed -> createSimulation(seed, SEEDS.isTraced()),
          this::recordStatistics);
    } finally {
      System.out.printf(
          "%d seeds, %d faults, %d during a query%nSeeds per path: %s%nSlowest queries: %s%n",
          SEEDS.seedCount(), faultCount.get(), queryFaultCount.get(), pathCounts, slowestSeeds);
    }
    if (SEEDS.seedCount() >= MIN_SEED_COUNT_FOR_PATHS) {
      Set<RecoveryPath> missedPaths = EnumSet.allOf(RecoveryPath.class);
      missedPaths.removeAll(RecoveryPath.DIRECTED_ONLY);
      if (SEEDS.seedCount() < DEFAULT_SEED_COUNT) {
        DirectedScenario.listScenarios()
            .forEach(scenario -> missedPaths.removeAll(scenario.paths()));
        missedPaths.addAll(RecoveryPath.COMMON);
      }
      missedPaths.removeAll(pathCounts.keySet());
      assertEquals(Set.of(), missedPaths, "no seed reached these paths");
    }
  }

  @Test
  void promisesHoldOnProjectedGrids() {
    SeedRange.readProperties(300)
        .runSimulations(
            "the load with projected grids",
            seed -> createSimulation(seed, SEEDS.isTraced()).withProjectedGrids(),
            (_, _) -> {});
  }

  @Test
  void promisesHoldForTasksThatExceedAContribution() {
    SeedRange.readProperties(300)
        .runSimulations(
            "the load with whole tile units",
            seed -> createSimulation(seed, SEEDS.isTraced()).withWholeUnits(),
            (_, _) -> {});
  }

  @Test
  void promisesHoldAtTheLatestFeatureLevel() {
    SeedRange.readProperties(300)
        .runSimulations(
            "the random load at the latest feature level",
            seed ->
                createSimulation(seed, SEEDS.isTraced()).withMaxFeatureLevel(FeatureLevels.LATEST),
            (_, _) -> {});
  }

  @Test
  void seedReproducesItsTrace() {
    LongStream.range(0, 24)
        .parallel()
        .forEach(seed -> assertSameTrace(seed, recordTrace(seed), recordTrace(seed)));
  }

  static void assertSameTrace(long seed, List<String> first, List<String> second) {
    assertTrue(first.size() > 100);
    for (int index = 0; index < Math.min(first.size(), second.size()); index++) {
      assertEquals(first.get(index), second.get(index), "seed " + seed);
    }
    assertEquals(first.size(), second.size(), "seed " + seed);
  }

  private List<String> recordTrace(long seed) {
    Simulation simulation = createSimulation(seed, true);
    simulation.run();
    return simulation.getTrace();
  }

  private Simulation createSimulation(long seed, boolean isTraced) {
    Path spillDirectory = directory.resolve("thread-" + Thread.currentThread().threadId());
    return new Simulation(seed, null, spillDirectory, isTraced);
  }

  private void recordStatistics(Simulation simulation, long seed) {
    simulation.getPaths().forEach(path -> pathCounts.merge(path, 1, Integer::sum));
    faultCount.addAndGet(simulation.getSchedule().getFaultCount());
    queryFaultCount.addAndGet(simulation.getSchedule().getQueryFaultCount());
    slowestSeeds.merge(
        simulation.getConfiguration().scenario(),
        new SlowestSeed(seed, simulation.getMaxQueryMillis()),
        BinaryOperator.maxBy(Comparator.comparingLong(SlowestSeed::queryMillis)));
  }
}
