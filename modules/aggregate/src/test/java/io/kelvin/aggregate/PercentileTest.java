package io.kelvin.aggregate;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Aggregate.PercentileMethod;
import io.kelvin.core.Batch;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Percentiles of more readings than the memory budget holds. */
final class PercentileTest {
  private static final String MEDIAN = "'median': {'op': 'median', 'value': 'x'}";
  private static final double[] PERCENTS = {50, 0, 99.9, 100};
  private static final String AGGREGATES =
      MEDIAN
          + ", 'p0': {'op': 'percentile', 'value': 'x', 'q': 0}"
          + ", 'p999': {'op': 'percentile', 'value': 'x', 'q': 99.9}"
          + ", 'p100': {'op': 'percentile', 'value': 'x', 'q': 100}";

  @TempDir Path spillDirectory;

  private List<Path> listSpillFiles() throws IOException {
    try (Stream<Path> files = Files.list(spillDirectory)) {
      return files.toList();
    }
  }

  /** The expected values are {@code numpy.percentile(arange(n), q, method="inverted_cdf")}. */
  @ParameterizedTest
  @CsvSource({"1,0,0", "4,50,1", "5,50,2", "4,100,3", "100,7,7", "100,29,28", "1000,99.9,999"})
  void rankMatchesNumPy(long count, double percent, long expectedRank) {
    assertEquals(expectedRank, PercentileSelector.getRank(count, percent));
  }

  /**
   * The expected values are {@code numpy.percentile(values, q)}, but for the last, which overflows
   * there.
   */
  @ParameterizedTest
  @CsvSource({
    "4 1 3 2,50,2.5",
    "7,30,7.0",
    "16777215 16777216,50,16777215.5",
    "0.1 0.7,50,0.39999999999999997",
    "-0.3 0.1 9.7,99.9,9.680800000000001",
    "-0.3 0.1 9.7,7,-0.244",
    "1 2 3,100,3.0",
    "-1.5e308 1.5e308,50,0"
  })
  void defaultMethodMatchesNumPy(String valueList, double percent, double expected) {
    double[] values =
        Stream.of(valueList.split(" ", -1)).mapToDouble(Double::parseDouble).toArray();
    AccumulatorLayout layout =
        Fixtures.createLayout(
            "'p': {'op': 'percentile', 'value': 'x', 'q': " + percent + "}", values.length, values);
    try (BlockPartial partial = layout.newPartial(1, new BudgetContext(1 << 20, spillDirectory))) {
      partial.add(Fixtures.createBatch(0, values));
      assertEquals(expected, partial.finish()[0].getDouble(0));
    }
  }

  private static double generateValue(String distribution, Random random, int index) {
    return switch (distribution) {
      case "float32" -> (float) random.nextGaussian();
      case "extreme" -> Math.scalb(random.nextDouble(-1, 1), random.nextInt(-1070, 1024));
      case "outliers" -> index % 5000 == 0 ? -1e300 : 1 + random.nextInt(1000) * 0x1p-52;
      case "repeated" -> Math.floorDiv(index, 700) % 9;
      default -> throw new AssertionError(distribution);
    };
  }

  @ParameterizedTest
  @CsvSource({
    "float32,1,0", "float32,3000,300000", "float32,70000,0", "float32,50,100000000",
    "extreme,1,20000", "extreme,40000,0", "outliers,3,0", "repeated,2,50000"
  })
  void spilledValuesGiveExactPercentiles(String distribution, int cellCount, long budgetBytes)
      throws IOException {
    for (PercentileMethod method : PercentileMethod.values()) {
      assertExactPercentiles(distribution, cellCount, budgetBytes, method);
    }
  }

  private void assertExactPercentiles(
      String distribution, int cellCount, long budgetBytes, PercentileMethod method)
      throws IOException {
    String aggregates =
        AGGREGATES.replace(
            "'x'", "'x', 'method': '" + method.name().toLowerCase(Locale.ROOT) + "'");
    Random random = new Random(cellCount);
    double[] values = new double[200 * Batch.CAPACITY];
    Arrays.setAll(values, index -> generateValue(distribution, random, index));
    AccumulatorLayout layout = Fixtures.createLayout(aggregates, values.length, values);
    BudgetContext context = new BudgetContext(budgetBytes, spillDirectory);
    DoubleStream.Builder[] cellValues = new DoubleStream.Builder[cellCount];
    Arrays.setAll(cellValues, _ -> DoubleStream.builder());

    ByteBuffer[] results;
    try (BlockPartial holder = layout.newPartial(cellCount, context);
        BlockPartial owner = layout.newPartial(cellCount, context)) {
      Batch batch = new Batch(1);
      for (int index = 0; index < values.length; index++) {
        int cell = distribution.equals("repeated") ? index / 900 % 2 : random.nextInt(cellCount);
        cellValues[cell].add(values[index]);
        batch.cells[batch.count] = cell;
        batch.inputs[0][batch.count++] = values[index];
        if (batch.count == Batch.CAPACITY) {
          (random.nextBoolean() ? holder : owner).add(batch);
          batch.count = 0;
        }
      }
      for (int piece = 0; piece < holder.getPieceCount(); piece++) {
        ByteBuffer bytes = holder.exportPiece(piece);
        assertTrue(bytes.remaining() <= 1 << 20);
        owner.importPiece(bytes);
      }
      boolean fitsBudget = distribution.equals("repeated") || budgetBytes > 20L * values.length;
      assertEquals(fitsBudget, listSpillFiles().isEmpty());
      results = owner.finish();
    }

    double[][] sorted =
        Arrays.stream(cellValues)
            .map(cell -> cell.build().sorted().toArray())
            .toArray(double[][]::new);
    for (int index = 0; index < PERCENTS.length; index++) {
      double percent = PERCENTS[index];
      double[] expected =
          Arrays.stream(sorted)
              .mapToDouble(
                  cell -> ReferenceAggregator.computePercentile(cell, percent, method) + 0.0)
              .toArray();
      assertArrayEquals(expected, Fixtures.readArray(layout, results, index));
    }
    assertEquals(0, context.reservedBytes);
    assertEquals(List.of(), listSpillFiles());
  }

  /** A finish reports one step, and one more per piece and pass. */
  @ParameterizedTest
  @CsvSource({"float32,1,3", "extreme,3,4", "outliers,1,6", "repeated,1,4", "float32,1000,9"})
  void manyPercentilesShareTheirPasses(String distribution, int cellCount, int maxPassCount) {
    double[] percents =
        IntStream.range(0, 64).mapToDouble(index -> index * 37 % 64 * 1.5).toArray();
    String aggregates =
        IntStream.range(0, percents.length)
            .mapToObj(
                index ->
                    "'p"
                        + index
                        + "': {'op': 'percentile', 'value': 'x', 'q': "
                        + percents[index]
                        + "}")
            .collect(Collectors.joining(", "));
    Random random = new Random(cellCount);
    double[] values = new double[300 * Batch.CAPACITY];
    Arrays.setAll(values, index -> generateValue(distribution, random, index));
    AccumulatorLayout layout = Fixtures.createLayout(aggregates, values.length, values);
    AtomicInteger stepCount = new AtomicInteger();
    BudgetContext context = new BudgetContext(0, spillDirectory);
    try (BlockPartial partial = layout.newPartial(cellCount, context)) {
      // Subtracts the steps that a finish takes without any value.
      context.onStep = stepCount::decrementAndGet;
      partial.finish();
      context.onStep = () -> {};
      addValues(partial, values, cellCount);
      context.onStep = stepCount::incrementAndGet;
      ByteBuffer[] results = partial.finish();
      int passCount = stepCount.get() / (partial.getPieceCount() - 1);
      assertTrue(passCount >= 2 && passCount <= maxPassCount, passCount + " passes");
      for (int cell = 0; cell < cellCount; cell++) {
        double[] sorted =
            IntStream.iterate(cell, index -> index < values.length, index -> index + cellCount)
                .mapToDouble(index -> values[index])
                .sorted()
                .toArray();
        for (int index = 0; index < percents.length; index++) {
          assertEquals(
              ReferenceAggregator.computePercentile(
                      sorted, percents[index], PercentileMethod.LINEAR)
                  + 0.0,
              results[index].getDouble(cell * Double.BYTES));
        }
      }
    }
  }

  /** Adds {@code values[i]} to cell {@code i % cellCount}. */
  private static void addValues(BlockPartial partial, double[] values, int cellCount) {
    for (int start = 0; start < values.length; start += Batch.CAPACITY) {
      Batch batch =
          Fixtures.createBatch(0, Arrays.copyOfRange(values, start, start + Batch.CAPACITY));
      for (int index = 0; index < batch.count; index++) {
        batch.cells[index] = (start + index) % cellCount;
      }
      partial.add(batch);
    }
  }

  @Test
  void stoppedFinishReleasesItsMemoryAndKeepsThePartial() {
    double[] values = new Random(1).doubles(200L * Batch.CAPACITY).toArray();
    AccumulatorLayout layout = Fixtures.createLayout(AGGREGATES, values.length, values);
    BudgetContext context = new BudgetContext(Long.MAX_VALUE, spillDirectory);
    try (BlockPartial partial = layout.newPartial(4096, context)) {
      addValues(partial, values, 4096);
      ByteBuffer[] expected = partial.finish();
      long valueBytes = context.reservedBytes;
      context.onStep =
          () -> {
            if (context.reservedBytes > valueBytes) {
              throw new KelvinException(ErrorCode.FENCED, "the session is closed");
            }
          };
      assertThrows(KelvinException.class, partial::finish);
      context.onStep = () -> {};
      assertEquals(valueBytes, context.reservedBytes);
      assertArrayEquals(expected, partial.finish());
    }
  }

  @Test
  void cellWithBillionsOfReadingsGivesItsMedian() {
    double[] values =
        IntStream.range(0, Batch.CAPACITY).mapToDouble(index -> index >> 10).toArray();
    values[Batch.CAPACITY / 2 - 1] = 0.5;
    AccumulatorLayout layout = Fixtures.createLayout(MEDIAN, 1L << 40, values);
    BudgetContext context = new BudgetContext(1 << 20, spillDirectory);
    try (BlockPartial part = layout.newPartial(1, context);
        BlockPartial total = layout.newPartial(1, context)) {
      for (int batch = 0; batch < 1 << 10; batch++) {
        part.add(Fixtures.createBatch(0, values));
      }
      // 2^11 readings a batch, 2^10 batches and 2^11 + 1 copies make more than 2^32 readings.
      for (int copy = 0; copy <= 1 << 11; copy++) {
        total.merge(part);
      }
      assertEquals(0.75, total.finish()[0].getDouble(0));
    }
  }

  @Test
  void damagedSpillFileFailsTheQuery() throws IOException {
    AccumulatorLayout layout = Fixtures.createLayout(MEDIAN, 3, 1, 2, 3);
    try (BlockPartial partial = layout.newPartial(1, new BudgetContext(0, spillDirectory))) {
      partial.add(Fixtures.createBatch(0, 1, 2, 3));
      Path file = listSpillFiles().getFirst();
      byte[] bytes = Files.readAllBytes(file);
      bytes[bytes.length - 1] ^= 1;
      Files.write(file, bytes);
      assertEquals(
          ErrorCode.CORRUPT_DATA, assertThrows(KelvinException.class, partial::finish).getCode());
      Files.write(file, new byte[1]);
      assertEquals(
          ErrorCode.CORRUPT_DATA, assertThrows(KelvinException.class, partial::finish).getCode());
    }
  }

  @Test
  void unwritableSpillDirectoryFailsTheQuery() {
    AccumulatorLayout layout = Fixtures.createLayout(MEDIAN, 1, 1);
    PartialContext context = new BudgetContext(0, spillDirectory.resolve("absent"));
    try (BlockPartial partial = layout.newPartial(1, context)) {
      Batch batch = Fixtures.createBatch(0, 1);
      KelvinException failure = assertThrows(KelvinException.class, () -> partial.add(batch));
      assertEquals(ErrorCode.DISK_FULL, failure.getCode());
    }
  }
}
