package io.kelvin.aggregate;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Batch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Modes of more distinct values than the hash table and the memory budget hold. */
final class ModeTest {
  private static final int VALUE_COUNT = 2048 * 1000;

  @TempDir Path spillDirectory;

  @ParameterizedTest
  @ValueSource(longs = {64 << 10, 1 << 30})
  void findsTheLeastOfTwoRepeatedValues(long budgetBytes) throws IOException {
    double[] values = new double[VALUE_COUNT];
    Arrays.setAll(values, index -> (VALUE_COUNT - index) * 0.1);
    values[VALUE_COUNT - 1] = values[VALUE_COUNT / 2];
    values[VALUE_COUNT / 3] = values[0];
    AccumulatorLayout layout =
        Fixtures.createLayout("'mode': {'op': 'mode', 'value': 'x'}", VALUE_COUNT, values);
    BudgetContext context = new BudgetContext(budgetBytes, spillDirectory);
    AtomicInteger pieceCount = new AtomicInteger();
    try (BlockPartial partial = layout.newPartial(1, context)) {
      for (int start = 0; start < VALUE_COUNT; start += Batch.CAPACITY) {
        partial.add(
            Fixtures.createBatch(0, Arrays.copyOfRange(values, start, start + Batch.CAPACITY)));
      }
      context.onStep = pieceCount::incrementAndGet;
      assertEquals(values[VALUE_COUNT / 2], Fixtures.readArray(layout, partial.finish(), 0)[0]);
    }
    // The values take 70 pieces, so a pass for each full table would read 8,750.
    assertTrue(pieceCount.get() < 3000, "read " + pieceCount + " pieces");
    assertEquals(0, context.reservedBytes);
    try (Stream<Path> files = Files.list(spillDirectory)) {
      assertEquals(List.of(), files.toList());
    }
  }
}
