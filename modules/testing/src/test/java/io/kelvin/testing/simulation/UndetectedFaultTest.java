package io.kelvin.testing.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uploads that are placed on a hung disk before it is detected, under the simulation's checks. */
class UndetectedFaultTest {
  private static final int TILE_COUNT = 20;

  /** Twice the time within which a hung disk is detected. */
  private static final long MAX_INGEST_MILLIS = 8_000;

  @TempDir Path directory;
  private long ingestMillis;

  @Test
  void uploadsLeaveAHungDiskOnceItIsDetected() {
    new Simulation(0, new DirectedScenario(this::ingestWithHungDisk), directory, false).run();
    assertTrue(
        ingestMillis <= MAX_INGEST_MILLIS,
        "uploads waited " + ingestMillis + " ms for a hung disk");
  }

  private void ingestWithHungDisk(ScenarioContext context) {
    assertTrue(measureIngestMillis(context) < MAX_INGEST_MILLIS);
    context.addFault(context.faults.stallNode(context.cluster.storageNodes.getFirst()));
    ingestMillis = measureIngestMillis(context);
  }

  private static long measureIngestMillis(ScenarioContext context) {
    for (int index = 0; index < TILE_COUNT; index++) {
      context.writes.ingestNewTile();
    }
    return context.cluster.clock.runUntil(context.writes::isIdle, 120_000);
  }
}
