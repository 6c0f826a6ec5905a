package io.kelvin.aggregate;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.core.Aggregate;
import io.kelvin.core.Batch;
import io.kelvin.core.DatasetStats;
import io.kelvin.core.Expression;
import io.kelvin.core.Query;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Every split, merge order and route of the readings must give the reference's bits. */
final class AggregateHarnessTest {
  private static final String AGGREGATES =
      """
      'all': {'op': 'count'}, 'count': {'op': 'count', 'value': 'x'},
      'sum': {'op': 'sum', 'value': 'x'}, 'mean': {'op': 'mean', 'value': 'x'},
      'min': {'op': 'min', 'value': 'x'}, 'max': {'op': 'max', 'value': '-x'},
      'histogram': {'op': 'histogram', 'value': 'x', 'range': [-2, 290], 'bins': 73},
      'kelvins': {'op': 'histogram', 'value': 'x', 'range': [268, 298], 'bins': 48},
      'best': {'op': 'best', 'score': 'tie', 'values': ['tie', 'x', 'x / 3', 'floor(x)']},
      'ratio': {'op': 'best', 'score': 'tie / 3', 'values': ['-x', 'tie']},
      'scene': {'op': 'best', 'score': '1 / 3', 'values': ['floor(x)', 'tie', 'x']},
      'pair': {'op': 'best', 'score': 'x', 'values': ['tie']},
      'variance': {'op': 'variance', 'value': 'x'}, 'std': {'op': 'std', 'value': 'x', 'ddof': 1},
      'scaled': {'op': 'sum', 'value': 'x * tie - 0.5'}, 'bits': {'op': 'sum', 'value': 'x & 255'},
      'weighted_sum': {'op': 'sum', 'value': 'x', 'weight': '-x / 7 * tie'},
      'weighted_mean': {'op': 'mean', 'value': 'x', 'weight': 'tie'},
      'filtered_mean': {'op': 'mean', 'value': 'tie / 3', 'weight': 'x', 'where': 'tie != 0'},
      'filtered_count': {'op': 'count', 'where': 'tie < 0'},
      'filtered_min': {'op': 'min', 'value': 'x', 'where': 'tie'},
      'filtered_best': {'op': 'best', 'score': 'x', 'values': ['x'], 'where': 'tie < 0'}
      """;
  private static final String PERCENTILES =
      """
      , 'median': {'op': 'median', 'value': 'x'}, 'p0': {'op': 'percentile', 'value': 'x', 'q': 0},
      'p97': {'op': 'percentile', 'value': 'x', 'q': 97.3},
      'ties': {'op': 'percentile', 'value': 'tie', 'q': 100}
      """;

  /** A block of this many cells can be sparse, if its query has no percentiles. */
  private static final int MIN_SPARSE_CELL_COUNT = 1024;

  private static final int ROUTING_COUNT = 3;

  enum Distribution {
    PACKED(random -> random.nextInt(-3000, 6000) * 0.005f + 273.15f),
    SMALL_INTEGERS(random -> random.nextInt(-3, 4) * -1.0),
    CONSTANT(_ -> 0.1),
    ALL_MISSING(_ -> Double.NaN),
    WIDEST_FIXED_POINT(random -> Math.scalb((double) random.nextLong(-1L << 49, 1L << 51), -70)),
    FLOAT32_ANY(random -> Float.intBitsToFloat(random.nextInt())),
    FLOAT64_NORMAL(Random::nextGaussian),
    FLOAT64_CLUSTERED(random -> 1e9 + random.nextInt(8) * 0x1p-23),
    CANCELLING(random -> pickValue(random, 1e30, -1e30, 1, 1e-30, -1e-30, 0.1)),
    WIDE(random -> random.nextInt(-1, 2) * Math.pow(10, random.nextDouble(-30, 30))),
    SUBNORMAL(random -> random.nextInt(-9, 10) * Double.MIN_VALUE),
    NEAR_OVERFLOW(random -> pickValue(random, Double.MAX_VALUE, -Double.MAX_VALUE, 1e292, 3)),
    FLOAT64_ANY(random -> Double.longBitsToDouble(random.nextLong()));

    @SuppressWarnings("ImmutableEnumChecker")
    private final ToDoubleFunction<Random> generator;

    Distribution(ToDoubleFunction<Random> generator) {
      this.generator = generator;
    }

    private static double pickValue(Random random, double... values) {
      return values[random.nextInt(values.length)];
    }
  }

  private record Reading(int cell, double x, double tie) {
    double[] evaluateInputs(List<Expression> inputs) {
      return inputs.stream()
          .mapToDouble(input -> input.evaluate(name -> name.equals("x") ? x : tie))
          .toArray();
    }
  }

  @TempDir Path spillDirectory;

  static Stream<Arguments> listCases() {
    return Arrays.stream(Distribution.values())
        .flatMap(
            distribution ->
                Stream.of(
                    Arguments.of(distribution, 1, 1, 2500, true),
                    Arguments.of(distribution, 7, 60, 2500, true),
                    Arguments.of(distribution, 70, 8, 1000, true),
                    Arguments.of(distribution, 200, 1, 600, true),
                    Arguments.of(distribution, 2, 700, 2500, false),
                    Arguments.of(distribution, 50, 12, 2500, false),
                    Arguments.of(distribution, 100, 1, 600, false),
                    Arguments.of(distribution, 4096, 1, 200, true),
                    Arguments.of(distribution, 4096, 12, 2500, false),
                    Arguments.of(distribution, 4097, 40, 2500, true)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void everyRouteMatchesTheReference(
      Distribution distribution,
      int cellCount,
      int maxRunLength,
      int readingCount,
      boolean hasMissingValues)
      throws IOException {
    Random random = new Random(31L * distribution.ordinal() + cellCount);
    List<Reading> readings = new ArrayList<>();
    while (readings.size() < readingCount) {
      int cell = random.nextInt(cellCount);
      for (int remaining = random.nextInt(maxRunLength); remaining >= 0; remaining--) {
        double x =
            hasMissingValues && random.nextInt(5) == 0
                ? Double.NaN
                : distribution.generator.applyAsDouble(random);
        double tie =
            hasMissingValues && random.nextInt(4) == 0 ? Double.NaN : random.nextInt(-2, 2);
        readings.add(new Reading(cell, Double.isFinite(x) ? x : Double.NaN, tie));
      }
    }
    // The resolution selects the width of histogram counters, and the reading count that of counts.
    Query query =
        Fixtures.parseQuery(
            cellCount % 2 == 0 ? 0.1 : 10,
            cellCount < MIN_SPARSE_CELL_COUNT ? AGGREGATES + PERCENTILES : AGGREGATES);
    double[] values = readings.stream().mapToDouble(Reading::x).toArray();
    DatasetStats stats =
        new DatasetStats(
            maxRunLength == 1 ? readings.size() : 1L << 40,
            Map.of(
                "x", Fixtures.measureVariable("x", values),
                "tie", Fixtures.measureVariable("tie", -2, 1)));
    AccumulatorLayout layout = AccumulatorLayout.create(query, stats);
    BudgetContext context = new BudgetContext(Long.MAX_VALUE, spillDirectory);

    ByteBuffer[] expected;
    try (BlockPartial partial = layout.newPartial(cellCount, context)) {
      for (int start = 0; start < readings.size(); start += Batch.CAPACITY) {
        int end = Math.min(readings.size(), start + Batch.CAPACITY);
        partial.add(createBatch(query, readings.subList(start, end), random));
      }
      expected = partial.finish();
      assertArrayEquals(expected, partial.finish(), "finish must not change the partial");
    }
    assertMatchesReference(query, layout, readings, cellCount, expected);
    for (int routing = 0; routing < ROUTING_COUNT; routing++) {
      try (BlockPartial partial =
          routeRandomly(query, layout, readings, cellCount, context, random)) {
        ByteBuffer[] results = partial.finish();
        assertArrayEquals(expected, results);
        AccumulatorLayout.releaseResults(results);
      }
      Collections.shuffle(readings, random);
    }
    assertEquals(0, context.reservedBytes);
    try (Stream<Path> files = Files.list(spillDirectory)) {
      assertEquals(List.of(), files.toList());
    }
  }

  private static BlockPartial routeRandomly(
      Query query,
      AccumulatorLayout layout,
      List<Reading> readings,
      int cellCount,
      PartialContext context,
      Random random) {
    List<BlockPartial> partials = new ArrayList<>();
    for (int index = random.nextInt(5); index >= 0; index--) {
      partials.add(
          random.nextInt(5) == 0
              ? layout.newPartial(cellCount, context)
              : layout.newSparsePartial(cellCount, context));
    }
    RowBuffer rows = layout.newRowBuffer();
    for (int start = 0, end; start < readings.size(); start = end) {
      end = Math.min(readings.size(), start + random.nextInt(1 << random.nextInt(11)));
      Batch batch = createBatch(query, readings.subList(start, end), random);
      BlockPartial partial = partials.get(random.nextInt(partials.size()));
      if (random.nextBoolean()) {
        partial.add(batch);
      } else {
        rows.append(batch);
      }
      if (end == readings.size() || random.nextInt(3) == 0) {
        ByteBuffer bytes = ByteBuffer.allocateDirect(3 + rows.getByteCount()).position(3);
        rows.writeTo(bytes);
        rows.clear();
        partial.importRows(bytes.flip().position(3));
        assertEquals(3, bytes.position());
      }
    }
    while (partials.size() > 1) {
      try (BlockPartial source = partials.remove(random.nextInt(partials.size()))) {
        BlockPartial target = partials.get(random.nextInt(partials.size()));
        if (random.nextBoolean()) {
          target.merge(source);
        } else {
          for (int piece = source.getPieceCount() - 1; piece >= 0; piece--) {
            target.importPiece(source.exportPiece(piece).asReadOnlyBuffer());
          }
        }
      }
    }
    return partials.getFirst();
  }

  /** Returns a batch whose elements past the count are arbitrary. */
  private static Batch createBatch(Query query, List<Reading> readings, Random random) {
    List<Expression> inputs = query.getInputs();
    Batch batch = new Batch(inputs.size());
    Arrays.fill(batch.cells, random.nextBoolean() ? 0 : random.nextInt());
    for (double[] column : batch.inputs) {
      Arrays.fill(column, Distribution.pickValue(random, 1, Double.NaN, Double.NEGATIVE_INFINITY));
    }
    for (Reading reading : readings) {
      double[] values = reading.evaluateInputs(inputs);
      for (int input = 0; input < values.length; input++) {
        batch.inputs[input][batch.count] = values[input];
      }
      batch.cells[batch.count++] = reading.cell();
    }
    for (int input = 0; input < inputs.size(); input++) {
      describeInput(batch, input, random);
    }
    return batch;
  }

  /** Chooses among the forms in which a scanner may pass the values of {@code input}. */
  private static void describeInput(Batch batch, int input, Random random) {
    double[] values = batch.inputs[input];
    float[] floats = new float[values.length];
    boolean isFloat32 = random.nextInt(4) > 0;
    boolean mayBeMissing = random.nextInt(4) == 0;
    for (int index = 0; index < values.length; index++) {
      floats[index] = (float) values[index];
      if (index < batch.count) {
        isFloat32 &= Double.compare(floats[index], values[index]) == 0;
        mayBeMissing |= Double.isNaN(values[index]);
      }
    }
    if (isFloat32) {
      Arrays.fill(values, 0, batch.count, 7);
    }
    batch.setInput(input, isFloat32 ? floats : null, mayBeMissing);
  }

  private static void assertMatchesReference(
      Query query,
      AccumulatorLayout layout,
      List<Reading> readings,
      int cellCount,
      ByteBuffer[] results) {
    int resultIndex = 0;
    for (Aggregate aggregate : query.aggregates()) {
      List<List<double[]>> cells = new ArrayList<>();
      IntStream.range(0, cellCount).forEach(_ -> cells.add(new ArrayList<>()));
      for (Reading reading : readings) {
        cells.get(reading.cell()).add(reading.evaluateInputs(aggregate.getInputs()));
      }
      for (String name : aggregate.getArrayNames()) {
        int arrayIndex = aggregate.getArrayNames().indexOf(name);
        double[] expected =
            cells.stream()
                .map(cell -> ReferenceAggregator.aggregateCell(aggregate, arrayIndex, cell))
                .flatMapToDouble(Arrays::stream)
                .toArray();
        assertEquals(name, layout.getResultArrays().get(resultIndex).name());
        assertArrayEquals(expected, Fixtures.readArray(layout, results, resultIndex++), name);
      }
    }
  }
}
