package io.kelvin.aggregate;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import io.kelvin.core.DataType;
import io.kelvin.core.DatasetStats;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Expression;
import io.kelvin.core.KelvinException;
import io.kelvin.core.Operator;
import io.kelvin.core.ResultArray;
import io.kelvin.core.VariableStats;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The choice of state, and the sizes that the layout reports. */
final class AccumulatorLayoutTest {
  private static final double[] TEMPERATURES = {271.15f, 303.005f};

  @TempDir Path spillDirectory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'a': {'op': 'max', 'value': 'x'} | 4 | 4 | 8
          'a': {'op': 'min', 'value': 'x / 3'} | 8 | 8 | 12
          'a': {'op': 'sum', 'value': 'x - 273.15'} | 8 | 8 | 12
          'a': {'op': 'sum', 'value': 'sqrt(x)'} | 16 | 8 | 12
          'a': {'op': 'sum', 'value': 'x > 300'} | 8 | 8 | 8
          'a': {'op': 'mean', 'value': 'x'}, 'b': {'op': 'count', 'value': 'x'} | 12 | 12 | 8
          'a': {'op': 'std', 'value': 'x'}, 'b': {'op': 'mean', 'value': 'x'} | 28 | 16 | 8
          'a': {'op': 'histogram', 'value': 'x', 'range': [0, 1], 'bins': 64} | 128 | 256 | 8
          'a': {'op': 'best', 'score': '-x', 'values': ['x']} | 8 | 4 | 12
          'a': {'op': 'best', 'score': 'x / 3', 'values': ['x', 'abs(x)']} | 16 | 8 | 20
          """)
  void stateIsAsNarrowAsReported(String aggregates, int stateBytes, int resultBytes, int rowBytes) {
    AccumulatorLayout layout = Fixtures.createLayout(aggregates, 1000, TEMPERATURES);
    assertEquals(stateBytes, layout.getBytesPerCell());
    assertEquals(resultBytes, layout.getResultBytesPerCell());
    assertEquals(rowBytes, layout.getRowBytes());
    assertEquals(0, layout.getVariableBytesPerReading());

    int cellCount = 1 << 14;
    BudgetContext context = new BudgetContext(0, spillDirectory);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    layout.newPartial(cellCount, context).close();
    long before = threads.getCurrentThreadAllocatedBytes();
    layout.newPartial(cellCount, context).close();
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - before;
    assertTrue(
        allocatedBytes <= (long) cellCount * stateBytes + 2048, "allocated " + allocatedBytes);
  }

  @Test
  void percentilesOfOneValueShareTheirRows() {
    AccumulatorLayout layout =
        Fixtures.createLayout(
            "'a': {'op': 'median', 'value': 'x'}, 'b': {'op': 'percentile', 'value': 'x', 'q': 9}",
            1000,
            TEMPERATURES);
    assertEquals(8, layout.getVariableBytesPerReading());
  }

  @Test
  void meanIsLabelledAsUnweighted() {
    AccumulatorLayout layout = Fixtures.createLayout("'a': {'op': 'mean', 'value': 'x'}", 1, 1);
    assertEquals(
        "time: lat: lon: mean (unweighted, of the readings in the cell)",
        layout.getResultArrays().getFirst().attributes().get("cell_methods"));
  }

  @Test
  void countTypeHoldsTheReadingCount() {
    String count = "'a': {'op': 'count'}";
    assertEquals(
        DataType.UINT32,
        Fixtures.createLayout(count, (1L << 32) - 1).getResultArrays().getFirst().dataType());
    assertEquals(
        DataType.UINT64,
        Fixtures.createLayout(count, 1L << 32).getResultArrays().getFirst().dataType());
  }

  @ParameterizedTest
  @CsvSource({
    "mean,K,K",
    "count,K,1",
    "variance,m s-1,(m s-1)^2",
    "max,seconds,second",
    "max,days since 2000-01-01,days after 2000-01-01",
    "std,days since 2000-01-01,day",
    "sum,'',"
  })
  void unitsFollowTheOperation(String operation, String units, String expectedUnits) {
    DatasetStats stats =
        new DatasetStats(1, Map.of("x", new VariableStats("x", units, 0, 1, 0, true, 0)));
    String aggregates = "'a': {'op': '" + operation + "', 'value': 'x'}";
    ResultArray array =
        AccumulatorLayout.create(Fixtures.parseQuery(1, aggregates), stats)
            .getResultArrays()
            .getFirst();
    assertEquals(expectedUnits, array.attributes().get("units"));
  }

  @Test
  void sparsePieceIsSmallAndTruncatedPieceIsRejected() {
    AccumulatorLayout layout = Fixtures.createLayout("'a': {'op': 'mean', 'value': 'x'}", 9, 5);
    try (BlockPartial partial = layout.newPartial(1 << 16, new BudgetContext(0, spillDirectory))) {
      partial.add(Fixtures.createBatch(777, 5));
      ByteBuffer piece = partial.exportPiece(0);
      assertTrue(piece.remaining() < 80);
      for (int length = 0; length < piece.remaining(); length++) {
        ByteBuffer truncated = piece.slice(0, length);
        KelvinException failure =
            assertThrows(KelvinException.class, () -> partial.importPiece(truncated));
        assertEquals(ErrorCode.CORRUPT_DATA, failure.getCode());
      }
    }
  }

  private static Expression generateExpression(Random random, double[] constants, int depth) {
    if (depth == 0) {
      return random.nextBoolean()
          ? new Expression.Variable("x")
          : new Expression.Constant(constants[random.nextInt(constants.length)]);
    }
    // The operators up to ISNAN include all that the analysis bounds.
    Operator operator = Operator.values()[random.nextInt(Operator.ISNAN.ordinal() + 1)];
    return new Expression.Operation(
        operator,
        Stream.generate(() -> generateExpression(random, constants, random.nextInt(depth)))
            .limit(operator.getOperandCount())
            .toList());
  }

  @Test
  void intervalAnalysisBoundsEveryResult() {
    double[] pool = {
      0,
      1,
      -1,
      3,
      0.1,
      -2.5,
      255,
      0.1f,
      16777215,
      Float.MIN_VALUE,
      3e38f,
      0x1p62,
      0x1p63,
      1e-200,
      -1e308,
      Double.MIN_VALUE,
      0x1p53 + 2
    };
    Random random = new Random(7);
    for (int trial = 0; trial < 200_000; trial++) {
      double[] values = random.ints(3, 0, pool.length).mapToDouble(index -> pool[index]).toArray();
      DatasetStats stats = new DatasetStats(3, Map.of("x", Fixtures.measureVariable("x", values)));
      Expression expression = generateExpression(random, pool, 3);
      ValueRange range = ValueRange.analyzeExpression(expression, stats);
      for (double value : List.of(values[0], values[1], values[2])) {
        double result = expression.evaluate(_ -> value);
        assertTrue(range.contains(result), () -> expression + " at " + value + " outside " + range);
      }
    }
  }

  @Test
  void closedPartialSharesNoStateWithLaterOnes() {
    AccumulatorLayout layout =
        Fixtures.createLayout("'sum': {'op': 'sum', 'value': 'x'}", 100, 1, 2, 4);
    PartialContext context = new BudgetContext(0, Path.of("unused"));
    BlockPartial closed = layout.newPartial(1, context);
    closed.add(Fixtures.createBatch(0, 1));
    closed.close();
    closed.close();
    try (BlockPartial first = layout.newPartial(1, context);
        BlockPartial second = layout.newPartial(1, context)) {
      first.add(Fixtures.createBatch(0, 2));
      second.add(Fixtures.createBatch(0, 4));
      assertThrows(IllegalStateException.class, () -> closed.add(Fixtures.createBatch(0, 1)));
      assertThrows(IllegalStateException.class, closed::finish);
      assertEquals(2, Fixtures.readArray(layout, first.finish(), 0)[0]);
      assertEquals(4, Fixtures.readArray(layout, second.finish(), 0)[0]);
    }
  }
}
