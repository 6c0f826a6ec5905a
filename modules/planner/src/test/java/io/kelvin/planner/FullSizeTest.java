package io.kelvin.planner;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlockLayouts;
import io.kelvin.protocol.proto.QuerySpec;
import org.junit.jupiter.api.Test;

class FullSizeTest {
  @Test
  void planCoversCellsAndReadingsBeyondThirtyTwoBits() {
    int tileCount = 1000;
    Planner planner = FullSizeArchive.planMean(tileCount, 140_000);
    Decomposition decomposition = planner.getDecomposition();
    BlockLayout layout =
        BlockLayouts.create(planner.getModel().query().grid(), decomposition.shape());

    assertEquals(140_000L * 70_000, layout.grid().getCellCount());
    assertEquals(
        layout.getBlockCount(), decomposition.slices().stream().mapToLong(Slice::blockCount).sum());
    assertTrue(decomposition.getDenseBytes() > 1L << 35);
    double readingCount = (double) (tileCount * FullSizeArchive.READINGS_PER_TILE);
    assertEquals(
        readingCount,
        (double) decomposition.tasks().stream().mapToLong(Task::readingCount).sum(),
        readingCount * 1e-4);
  }

  @Test
  void sampledTasksPredictAllBytesRead() {
    int tileCount = 20_480;
    Planner planner =
        FullSizeArchive.planMean(tileCount, 1000, Fixtures.createCluster(8, 256 * Fixtures.MIB), 6);

    int taskCount = planner.getDecomposition().tasks().size();
    assertTrue(taskCount >= 2 * TrafficEstimator.MIN_SAMPLE_COUNT, "tasks: " + taskCount);
    double expectedBytes =
        (double) (tileCount * FullSizeArchive.READINGS_PER_TILE)
            * planner.getModel().storedBytesPerReading();
    assertEquals(expectedBytes, planner.getPlan().prediction().bytesRead(), expectedBytes * 0.01);
  }

  @Test
  void wholeArchiveIsPlannedFromOneWindow() {
    int tileCount = 10_000_000;
    Planner planner = FullSizeArchive.planMean(tileCount, 1000);
    Decomposition decomposition = planner.getDecomposition();

    assertTrue(decomposition.sections().getTileCount() <= 16_384);
    assertTrue(decomposition.getWindowCount() >= tileCount / 16_384);
    double readingCount = (double) (tileCount * FullSizeArchive.READINGS_PER_TILE);
    assertEquals(
        readingCount,
        decomposition.slices().stream().mapToDouble(Slice::readingCount).sum(),
        readingCount * 0.01);
    double expectedBytes = readingCount * planner.getModel().storedBytesPerReading();
    assertEquals(expectedBytes, planner.getPlan().prediction().bytesRead(), expectedBytes * 0.01);
  }

  @Test
  void smallNodesGetSmallerWindows() {
    Planner planner =
        FullSizeArchive.planMean(1_000_000, 1000, Fixtures.createCluster(8, 64 * Fixtures.MIB));
    assertTrue(planner.getDecomposition().shape().getWindowPageCount() < 8);
  }

  @Test
  void slicesWhoseStateExceedsTheHeapAreRefused() {
    QuerySpec spec = Fixtures.createGlobalSpec(0.002, "");
    SectionTable sections = Fixtures.createSections(1, _ -> Fixtures.createBox(-180, -90, 180));
    Fixtures.planQuery(spec, sections, Fixtures.createCluster(3, 256 * Fixtures.MIB));
    ClusterProfile smallNodes = Fixtures.createCluster(3, 8 * Fixtures.MIB);
    KelvinException refusal =
        assertThrows(KelvinException.class, () -> Fixtures.planQuery(spec, sections, smallNodes));
    assertEquals(ErrorCode.REFUSED, refusal.getCode());
  }

  @Test
  void pageLargerThanTheHeapIsRefused() {
    ClusterProfile cluster = Fixtures.createCluster(8, 8 * Fixtures.MIB);
    KelvinException refusal =
        assertThrows(KelvinException.class, () -> FullSizeArchive.planMean(2048, 1000, cluster));
    assertEquals(ErrorCode.REFUSED, refusal.getCode());
  }
}
