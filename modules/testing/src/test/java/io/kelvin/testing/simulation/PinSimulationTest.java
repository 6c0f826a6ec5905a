package io.kelvin.testing.simulation;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the random seeds with pinned snapshots; docs/testing.md describes their checks. */
class PinSimulationTest {
  private static final SeedRange SEEDS = SeedRange.readProperties(200);

  @TempDir Path directory;

  @Test
  void pinnedSnapshotsStayExactAndKeepNothingElse() {
    SEEDS.runSimulations("the load with pins", this::createSimulation, (_, _) -> {});
  }

  private Simulation createSimulation(long seed) {
    Path spillDirectory = directory.resolve("thread-" + Thread.currentThread().threadId());
    Simulation simulation = new Simulation(seed, null, spillDirectory, SEEDS.isTraced()).withPins();
    return seed % 4 == 0 ? simulation : simulation.withCompaction();
  }
}
