package io.kelvin.aggregate;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Batch;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class SparsePartialTest {
  private static final int CELL_COUNT = 1 << 16;

  private final AccumulatorLayout layout =
      Fixtures.createLayout("'mean': {'op': 'mean', 'value': 'x'}", 1 << 30, 1, 1000);
  private final long denseBytes = (long) CELL_COUNT * layout.getBytesPerCell();
  private final PartialContext context = new BudgetContext(Long.MAX_VALUE, Path.of("unused"));

  private static Batch createBatch(int readingCount, int seed) {
    Random random = new Random(seed);
    Batch batch = new Batch(1);
    for (; batch.count < readingCount; batch.count++) {
      batch.cells[batch.count] = random.nextInt(CELL_COUNT);
      batch.inputs[0][batch.count] = random.nextInt(1, 1000);
    }
    return batch;
  }

  @Test
  void memoryAndPiecesFollowTheNonEmptyCells() {
    try (BlockPartial owner = layout.newSparsePartial(CELL_COUNT, context);
        BlockPartial expected = layout.newPartial(CELL_COUNT, context)) {
      for (int seed = 0; seed < 25; seed++) {
        try (BlockPartial holder = layout.newSparsePartial(CELL_COUNT, context)) {
          holder.add(createBatch(100, seed));
          expected.add(createBatch(100, seed));
          assertTrue(holder.getAllocatedBytes() < denseBytes / 40);
          assertTrue(holder.exportPiece(0).remaining() < 100 * 7);
          owner.importPiece(holder.exportPiece(0));
        }
      }
      assertTrue(owner.getAllocatedBytes() < denseBytes / 4);
      assertArrayEquals(expected.finish(), owner.finish());
    }
  }

  @Test
  void turnsDenseWhenItFills() {
    try (BlockPartial partial = layout.newSparsePartial(CELL_COUNT, context);
        BlockPartial expected = layout.newPartial(CELL_COUNT, context)) {
      for (int seed = 0; seed < 40; seed++) {
        long previousBytes = partial.getAllocatedBytes();
        partial.add(createBatch(500, seed));
        expected.add(createBatch(500, seed));
        assertTrue(partial.getAllocatedBytes() >= previousBytes);
        assertArrayEquals(expected.finish(), partial.finish());
      }
      assertEquals(denseBytes, partial.getAllocatedBytes());
    }
  }

  @Test
  void turnsDenseAfterManyLookups() {
    try (BlockPartial partial = layout.newSparsePartial(CELL_COUNT, context)) {
      for (int round = 0; round < 1000; round++) {
        partial.add(createBatch(500, 0));
      }
      assertEquals(denseBytes, partial.getAllocatedBytes());
    }
  }
}
