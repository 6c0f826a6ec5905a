package io.kelvin.aggregate;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A finish shows its progress in proportion to its work, so that its node is not evicted. */
final class FinishProgressTest {
  private static final int BATCH_COUNT = 1_000;

  private static final class CountingContext implements PartialContext {
    int stepCount;

    @Override
    public boolean tryReserve(long bytes) {
      return true;
    }

    @Override
    public void release(long bytes) {}

    @Override
    public void recordStep() {
      stepCount++;
    }

    @Override
    public Path getSpillDirectory() {
      throw new AssertionError("every reservation succeeds");
    }
  }

  @Test
  void percentileRecordsAStepForEachPieceOfEachPass() {
    double[] values = new SplittableRandom(1).doubles(2_000).toArray();
    int pieceCount = BATCH_COUNT * values.length * Double.BYTES / SegmentStore.MAX_PIECE_BYTES;
    assertTrue(countFinishSteps("median", 1, values) >= 2 * pieceCount);
  }

  @Test
  void wideVarianceRecordsAStepForEachCell() {
    assertTrue(countFinishSteps("std", BATCH_COUNT, 1e100, 1e-100, 1) >= BATCH_COUNT);
  }

  private static int countFinishSteps(String operation, int cellCount, double... values) {
    AccumulatorLayout layout =
        Fixtures.createLayout("'a': {'op': '" + operation + "', 'value': 'x'}", 1 << 22, values);
    CountingContext context = new CountingContext();
    try (BlockPartial partial = layout.newPartial(cellCount, context)) {
      for (int batch = 0; batch < BATCH_COUNT; batch++) {
        partial.add(Fixtures.createBatch(batch % cellCount, values));
      }
      context.stepCount = 0;
      partial.finish();
      return context.stepCount;
    }
  }
}
