package io.kelvin.planner;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlockLayouts;
import io.kelvin.protocol.MemoryBudget;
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
    int tileCount = 20_000;
    Planner planner = FullSizeArchive.planMean(tileCount, 1000);

    assertTrue(planner.getDecomposition().tasks().size() > 40_000);
    double expectedBytes =
        (double) (tileCount * FullSizeArchive.READINGS_PER_TILE)
            * planner.getModel().storedBytesPerReading();
    assertEquals(expectedBytes, planner.getPlan().prediction().bytesRead(), expectedBytes * 0.01);
  }

  @Test
  void planLargerThanTheHeapIsRefused() {
    Feasibility.checkPlanSize(1_000_000, 150_000, new MemoryBudget(1 << 30));
    KelvinException refusal =
        assertThrows(
            KelvinException.class,
            () -> Feasibility.checkPlanSize(1_000_000, 150_000, new MemoryBudget(64 << 20)));
    assertEquals(ErrorCode.REFUSED, refusal.getCode());
  }
}
