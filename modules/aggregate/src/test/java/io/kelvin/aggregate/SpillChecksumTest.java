package io.kelvin.aggregate;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damage to the mapped file of exact sums must fail each use of the sums. */
final class SpillChecksumTest {
  private static final int CELL_COUNT = 64;

  @TempDir Path spillDirectory;

  @Test
  void finishDetectsEveryFlippedBit() throws ReflectiveOperationException {
    assertDamageIsDetected(BlockPartial::finish);
  }

  @Test
  void exportDetectsEveryFlippedBit() throws ReflectiveOperationException {
    assertDamageIsDetected(
        partial -> {
          for (int piece = 0; piece < partial.getPieceCount(); piece++) {
            partial.exportPiece(piece);
          }
        });
  }

  @Test
  void laterUpdatesAndGrowthKeepTheDamageVisible() throws ReflectiveOperationException {
    assertDamageIsDetected(
        partial -> {
          addWideValues(partial, CELL_COUNT);
          partial.finish();
        });
  }

  private void assertDamageIsDetected(Consumer<BlockPartial> use)
      throws ReflectiveOperationException {
    AccumulatorLayout layout =
        Fixtures.createLayout("'sum': {'op': 'sum', 'value': 'x'}", 1 << 20, 1e300, 1e-300, 1);
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 300; round++) {
      try (BlockPartial partial =
          layout.newPartial(CELL_COUNT, new BudgetContext(0, spillDirectory))) {
        addWideValues(partial, 8);
        partial.finish();
        ByteBuffer file = getMappedFile(partial);
        int offset = random.nextInt(file.capacity());
        file.put(offset, (byte) (file.get(offset) ^ (1 << random.nextInt(Byte.SIZE))));
        KelvinException error = assertThrows(KelvinException.class, () -> use.accept(partial));
        assertEquals(ErrorCode.CORRUPT_DATA, error.getCode());
      }
    }
  }

  private static void addWideValues(BlockPartial partial, int cellCount) {
    for (int cell = 0; cell < cellCount; cell++) {
      partial.add(Fixtures.createBatch(cell, 1e300, 1e-300, 1));
    }
  }

  /** The file has no name, so only its mapping reaches it. */
  private static ByteBuffer getMappedFile(BlockPartial partial)
      throws ReflectiveOperationException {
    Accumulator[] accumulators = ((AccumulatorSet) readField(partial, "state")).accumulators;
    return (ByteBuffer) readField(accumulators[0].getVariableState(), "slots");
  }

  private static Object readField(Object owner, String name) throws ReflectiveOperationException {
    var field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }
}
