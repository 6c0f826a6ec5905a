package io.kelvin.testing.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.protocol.FeatureLevels;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the random seeds with continuous compaction; docs/testing.md describes their checks. */
class CompactionSimulationTest {
  private static final SeedRange SEEDS = SeedRange.readProperties(1_000);

  /** With fewer seeds than this, an event can be missed by chance. */
  private static final int MIN_SEED_COUNT_FOR_EVENTS = 200;

  @TempDir Path directory;

  @Test
  void promisesHoldForEverySeed() {
    Map<CompactionEvent, Integer> eventCounts = new ConcurrentSkipListMap<>();
    AtomicLong faultCount = new AtomicLong();
    try {
      SEEDS.runSimulations(
          "the load with compaction",
          seed -> createSimulation(seed, SEEDS.isTraced()),
          (simulation, _) -> {
            faultCount.addAndGet(simulation.getSchedule().getFaultCount());
            simulation
                .getCompactionEventCounts()
                .forEach((event, count) -> eventCounts.merge(event, count, Integer::sum));
          });
    } finally {
      System.out.printf(
          "%d seeds, %d faults, events: %s%n", SEEDS.seedCount(), faultCount.get(), eventCounts);
    }
    if (SEEDS.seedCount() >= MIN_SEED_COUNT_FOR_EVENTS) {
      assertEquals(EnumSet.allOf(CompactionEvent.class), eventCounts.keySet());
    }
  }

  @Test
  void promisesHoldAtTheLatestFeatureLevel() {
    SeedRange.readProperties(300)
        .runSimulations(
            "the load with compaction at the latest feature level",
            seed ->
                createSimulation(seed, SEEDS.isTraced()).withMaxFeatureLevel(FeatureLevels.LATEST),
            (_, _) -> {});
  }

  @Test
  void seedReproducesItsTrace() {
    LongStream.range(0, 8)
        .parallel()
        .forEach(
            seed -> SimulationTest.assertSameTrace(seed, recordTrace(seed), recordTrace(seed)));
  }

  private List<String> recordTrace(long seed) {
    Simulation simulation = createSimulation(seed, true);
    simulation.run();
    return simulation.getTrace();
  }

  private Simulation createSimulation(long seed, boolean isTraced) {
    Path spillDirectory = directory.resolve("thread-" + Thread.currentThread().threadId());
    Simulation simulation = new Simulation(seed, null, spillDirectory, isTraced).withCompaction();
    return switch ((int) (seed % 8)) {
      case 0 -> simulation.withProjectedGrids();
      case 1 -> simulation.withWholeUnits();
      default -> simulation;
    };
  }
}
