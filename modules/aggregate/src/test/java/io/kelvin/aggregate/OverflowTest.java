package io.kelvin.aggregate;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Batch;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts and sums that exceed their narrow elements. */
final class OverflowTest {
  private static final String SUM = "'sum': {'op': 'sum', 'value': 'x'}";
  private static final String HISTOGRAM =
      "'histogram': {'op': 'histogram', 'value': 'x', 'range': [0, 65536], 'bins': 2}";
  private static final String COUNTS = "'count': {'op': 'count', 'value': 'x'}, " + HISTOGRAM;

  @TempDir Path spillDirectory;

  private BudgetContext createContext(long budgetBytes) {
    return new BudgetContext(budgetBytes, spillDirectory);
  }

  private static void importPieces(BlockPartial target, BlockPartial source) {
    for (int piece = 0; piece < source.getPieceCount(); piece++) {
      target.importPiece(source.exportPiece(piece));
    }
  }

  private double computeSum(double... values) {
    AccumulatorLayout layout = Fixtures.createLayout(SUM, values.length, values);
    try (BlockPartial total = layout.newPartial(1, createContext(0))) {
      for (double value : values) {
        try (BlockPartial tile = layout.newPartial(1, createContext(0))) {
          tile.add(Fixtures.createBatch(0, value));
          importPieces(total, tile);
        }
      }
      return total.finish()[0].getDouble(0);
    }
  }

  @Test
  void sumsRoundOnce() {
    assertEquals(16777218, computeSum(16777216, 1, 1));
    assertEquals(80000, computeSum(40000, 40000));
    assertEquals(1, computeSum(1e30, 1, -1e30));
    assertEquals(0x1p53, computeSum(0x1p53, 1));
    assertEquals(0x1p53 + 2, computeSum(0x1p53, 1, Double.MIN_VALUE));
    assertEquals(Double.MAX_VALUE, computeSum(Double.MAX_VALUE, 1e308, -1e308));
    assertEquals(Double.POSITIVE_INFINITY, computeSum(Double.MAX_VALUE, 1e308));
    assertEquals(0.0, computeSum(-0.0, -0.0));
  }

  /** The second term is in turn near the limit of limbs, beyond it, and below their last bit. */
  @ParameterizedTest
  @ValueSource(doubles = {63.99999999999999, -63.99999999999999, 64, 1.1e-12, 1e200})
  void limbsTurnIntoDoublesWithoutRounding(double term) {
    AccumulatorLayout layout = Fixtures.createLayout(SUM, 1 << 30, 1e-300, -1e300, 1e300);
    double[] terms = new double[Batch.CAPACITY];
    Arrays.fill(terms, term);
    int cellCount = 4096;
    BigDecimal expected = Fixtures.sumExactly(new double[] {1.1}, 1);
    try (BlockPartial partial = layout.newSparsePartial(cellCount, createContext(1 << 20))) {
      partial.add(Fixtures.createBatch(7, 1.1));
      for (int batch = 0; batch < 600; batch++) {
        partial.add(Fixtures.createBatch(7, terms));
        expected = expected.add(new BigDecimal(term).multiply(new BigDecimal(terms.length)));
        try (BlockPartial owner = layout.newPartial(cellCount, createContext(1 << 20))) {
          importPieces(owner, partial);
          double rounded = partial.finish()[0].getDouble(7 * Double.BYTES);
          assertEquals(expected.doubleValue(), rounded);
          // Subtracting the rounded sum exposes the low bits.
          owner.add(Fixtures.createBatch(7, -rounded));
          assertEquals(
              expected.subtract(new BigDecimal(rounded)).doubleValue(),
              owner.finish()[0].getDouble(7 * Double.BYTES));
        }
      }
    }
  }

  @Test
  void histogramCounterPassesSixteenBits() {
    AccumulatorLayout layout = Fixtures.createLayout(HISTOGRAM, 1 << 20, 1);
    assertEquals(2 * Short.BYTES, layout.getBytesPerCell());
    double[] ones = new double[Batch.CAPACITY];
    Arrays.fill(ones, 1);
    try (BlockPartial partial = layout.newPartial(2, createContext(0))) {
      for (int batch = 0; batch < 65536 / Batch.CAPACITY; batch++) {
        partial.add(Fixtures.createBatch(1, ones));
      }
      assertArrayEquals(
          new double[] {0, 0, 65536, 0}, Fixtures.readArray(layout, partial.finish(), 0));
    }
  }

  /** Counters that share a word or a page fill up through batches, merges and pieces. */
  @Test
  void narrowCountersStayExactUnderSkewedUpdates() {
    int binCount = 3;
    int cellCount = 4001;
    AccumulatorLayout layout =
        Fixtures.createLayout(
            "'h': {'op': 'histogram', 'value': 'x', 'range': [0, 3], 'bins': 3}", 1 << 30, 0, 1, 2);
    // Cell 1365 has counters in two pages, and the last counter has a word to itself.
    int[] hotCells = {0, 1365, 1366, cellCount - 1};
    double[] expected = new double[cellCount * binCount];
    Random random = new Random(3);
    BudgetContext context = createContext(0);
    try (BlockPartial total = layout.newPartial(cellCount, context)) {
      for (int round = 0; round < 40; round++) {
        try (BlockPartial part = layout.newPartial(cellCount, context)) {
          int cell = hotCells[random.nextInt(hotCells.length)];
          int favouredBin = random.nextInt(binCount);
          for (int batch = random.nextInt(120); batch > 0; batch--) {
            double[] bins = new double[random.nextInt(1500, Batch.CAPACITY + 1)];
            Arrays.setAll(
                bins, _ -> random.nextInt(9) > 0 ? favouredBin : random.nextInt(binCount));
            Arrays.stream(bins).forEach(bin -> expected[cell * binCount + (int) bin]++);
            (random.nextBoolean() ? total : part).add(Fixtures.createBatch(cell, bins));
          }
          if (random.nextBoolean()) {
            total.merge(part);
          } else {
            importPieces(total, part);
          }
        }
      }
      assertArrayEquals(expected, Fixtures.readArray(layout, total.finish(), 0));
    }
  }

  /** Doubles a partial until a cell has {@code 2^countLog2 - 1} readings, and adds 3 more. */
  @ParameterizedTest
  @ValueSource(ints = {15, 16, 31, 32, 45, 60})
  void countsAndSumsPassTheirWordSize(int countLog2) {
    double value = 40000 + 0x1p-30;
    long expectedCount = (1L << countLog2) + 2;
    String aggregates =
        COUNTS
            + ", "
            + SUM
            + ", 'mean': {'op': 'mean', 'value': 'x'}, 'v': {'op': 'variance', 'value': 'x'}";
    AccumulatorLayout layout = Fixtures.createLayout(aggregates, expectedCount, value);
    BudgetContext context = createContext(1 << 20);
    BlockPartial partial = layout.newPartial(1, context);
    for (int bit = 0; bit < countLog2; bit++) {
      try (BlockPartial half = partial) {
        partial = layout.newPartial(1, context);
        partial.merge(half);
        if (bit % 2 == 0) {
          partial.merge(half);
        } else {
          importPieces(partial, half);
        }
        partial.add(Fixtures.createBatch(0, value));
      }
    }
    partial.add(Fixtures.createBatch(0, value, value, Double.NaN, value));
    ByteBuffer[] results = partial.finish();
    partial.close();

    long count =
        countLog2 < 32 ? Integer.toUnsignedLong(results[0].getInt(0)) : results[0].getLong(0);
    double sum = new BigDecimal(value).multiply(BigDecimal.valueOf(expectedCount)).doubleValue();
    assertEquals(expectedCount, count);
    assertArrayEquals(
        new double[] {0, (double) expectedCount}, Fixtures.readArray(layout, results, 1));
    assertEquals(sum, results[2].getDouble(0));
    assertEquals(sum / (double) expectedCount, results[3].getDouble(0));
    assertEquals(0.0, results[4].getDouble(0));
  }

  @Test
  void countPassesThirtyTwoBitsByBatches() {
    long batchCount = (1L << 32) / Batch.CAPACITY + 1;
    AccumulatorLayout layout = Fixtures.createLayout("'n': {'op': 'count'}", 1L << 33);
    Batch batch = new Batch(0);
    batch.count = Batch.CAPACITY;
    try (BlockPartial partial = layout.newPartial(1, createContext(0))) {
      for (long index = 0; index < batchCount; index++) {
        partial.add(batch);
      }
      assertEquals(batchCount * Batch.CAPACITY, partial.finish()[0].getLong(0));
    }
  }

  @ParameterizedTest
  @CsvSource({"1,51", "2048,51", "1,50", "2,49", "32,50", "2048,50"})
  void fixedPointSumCarriesInBothDirections(int runLength, int valueBits) {
    double largest = Math.scalb(1.0, valueBits) - 1;
    AccumulatorLayout layout = Fixtures.createLayout(SUM, 1 << 20, largest, -largest);
    assertEquals(Long.BYTES, layout.getBytesPerCell());
    try (BlockPartial partial = layout.newPartial(2, createContext(0))) {
      Batch batch = new Batch(1);
      for (int index = 0; index < 64 * Batch.CAPACITY; index++) {
        batch.cells[batch.count] = index / runLength % 2;
        batch.inputs[0][batch.count++] = index / runLength % 2 == 0 ? largest : -largest;
        if (batch.count == Batch.CAPACITY) {
          partial.add(batch);
          batch.count = 0;
        }
      }
      double expected = largest * 32 * Batch.CAPACITY;
      assertArrayEquals(
          new double[] {expected, -expected}, Fixtures.readArray(layout, partial.finish(), 0));
    }
  }

  private static void addWideValues(BlockPartial partial, int cellCount) {
    Random random = new Random(1);
    Batch batch = Fixtures.createBatch(0, 0);
    for (int cell = 0; cell < cellCount; cell++) {
      for (double value : new double[] {1e200, 1e100, random.nextDouble(), -1e200, -1e100}) {
        batch.cells[0] = cell;
        batch.inputs[0][0] = value;
        partial.add(batch);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100_000, 64 << 20})
  void wideSumsAreReservedOrSpilledAndExportedInBoundedPieces(int budgetBytes) {
    int cellCount = 61_000;
    AccumulatorLayout layout = Fixtures.createLayout(SUM, 1 << 20, 1e200, -1e200, Double.MIN_VALUE);
    BudgetContext context = createContext(budgetBytes);
    try (BlockPartial source = layout.newPartial(cellCount, context);
        BlockPartial target = layout.newPartial(cellCount, context)) {
      addWideValues(source, cellCount);
      assertEquals(budgetBytes > 1 << 20, context.reservedBytes > 16L * cellCount);
      assertTrue(source.getPieceCount() > 2);
      for (int piece = 0; piece < source.getPieceCount(); piece++) {
        assertTrue(source.exportPiece(piece).remaining() <= 1 << 20);
      }
      importPieces(target, source);
      assertArrayEquals(
          new Random(1).doubles(cellCount).toArray(),
          Fixtures.readArray(layout, target.finish(), 0));
    }
    assertEquals(0, context.reservedBytes);
    assertArrayEquals(new String[0], spillDirectory.toFile().list());
  }

  @Test
  void wideSumsWithoutMemoryOrDiskFailExplicitly() {
    AccumulatorLayout layout = Fixtures.createLayout(SUM, 1 << 20, 1e200, -1e200, Double.MIN_VALUE);
    BudgetContext context = new BudgetContext(4096, spillDirectory.resolve("absent"));
    try (BlockPartial partial = layout.newPartial(1000, context)) {
      KelvinException failure =
          assertThrows(KelvinException.class, () -> addWideValues(partial, 1000));
      assertEquals(ErrorCode.DISK_FULL, failure.getCode());
    }
    assertEquals(0, context.reservedBytes);
  }

  /** Each batch reaches further in both directions, until no dense range of limbs covers them. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1 << 20, 1 << 30})
  void sumsOfWideningMagnitudesStayExact(long budgetBytes) {
    int cellCount = 2000;
    AccumulatorLayout layout = Fixtures.createLayout(SUM, 1 << 20, -0x1p900, 0x1p-900, 0x1p900);
    BudgetContext context = createContext(budgetBytes);
    Random random = new Random(5);
    double[] expected = new double[cellCount];
    List<Batch> batches = new ArrayList<>();
    for (int maxExponent = 100; maxExponent < 700; maxExponent += 20) {
      double[] values = new double[Batch.CAPACITY - 3];
      int bound = maxExponent;
      Arrays.setAll(values, _ -> Math.scalb(random.nextGaussian(), random.nextInt(-bound, bound)));
      Batch batch = Fixtures.createBatch(0, values);
      Arrays.setAll(batch.cells, _ -> random.nextInt(cellCount));
      batches.add(batch);
    }
    try (BlockPartial partial = layout.newPartial(cellCount, context);
        BlockPartial total = layout.newPartial(cellCount, context)) {
      batches.forEach(partial::add);
      importPieces(total, partial);
      // Every value but each batch's first is cancelled, so that an error in any limb shows.
      for (Batch batch : batches) {
        expected[batch.cells[0]] += batch.inputs[0][0];
        Arrays.setAll(batch.inputs[0], index -> index == 0 ? 0 : -batch.inputs[0][index]);
        partial.add(batch);
        total.add(batch);
      }
      assertArrayEquals(expected, Fixtures.readArray(layout, partial.finish(), 0));
      assertArrayEquals(expected, Fixtures.readArray(layout, total.finish(), 0));
    }
    assertEquals(0, context.reservedBytes);
  }
}
