package io.kelvin.aggregate;

import io.kelvin.core.Batch;
import io.kelvin.core.DatasetStats;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.core.VariableStats;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;

/** Builds queries, statistics and batches. */
final class Fixtures {
  private Fixtures() {}

  /** Parses a global query; {@code aggregates} are JSON members with single quotes. */
  static Query parseQuery(double resolution, String aggregates) {
    return QueryParser.parse(
        ("{'dataset': 'test', 'bbox': [-180, -90, 180, 90], 'grid': {'resolution': "
                + resolution
                + "}, 'aggregates': {"
                + aggregates
                + "}}")
            .replace('\'', '"'));
  }

  /** Returns the tightest statistics of {@code values}. */
  static VariableStats measureVariable(String name, double... values) {
    double min = Double.POSITIVE_INFINITY;
    double max = Double.NEGATIVE_INFINITY;
    int lowestBitExponent = Double.MAX_EXPONENT;
    boolean isFloat32 = true;
    for (double value : values) {
      if (!Double.isNaN(value)) {
        min = Math.min(min, value);
        max = Math.max(max, value);
        isFloat32 &= (double) (float) value == value;
        if (value != 0) {
          long fraction = Double.doubleToLongBits(value) | (1L << 52);
          int ulpExponent = Math.max(Math.getExponent(value), Double.MIN_EXPONENT) - 52;
          lowestBitExponent =
              Math.min(lowestBitExponent, ulpExponent + Long.numberOfTrailingZeros(fraction));
        }
      }
    }
    return new VariableStats(name, "K", min, max, lowestBitExponent, isFloat32, 0);
  }

  /** Returns the layout of a query over one variable, {@code x}, that has {@code values}. */
  static AccumulatorLayout createLayout(String aggregates, long readingCount, double... values) {
    return AccumulatorLayout.create(
        parseQuery(0.1, aggregates),
        new DatasetStats(readingCount, Map.of("x", measureVariable("x", values))));
  }

  /** Returns a batch of one input whose readings are all in {@code cell}. */
  static Batch createBatch(int cell, double... values) {
    Batch batch = new Batch(1);
    batch.count = values.length;
    Arrays.fill(batch.cells, cell);
    System.arraycopy(values, 0, batch.inputs[0], 0, values.length);
    return batch;
  }

  static double[] readArray(AccumulatorLayout layout, ByteBuffer[] results, int arrayIndex) {
    var dataType = layout.getResultArrays().get(arrayIndex).dataType();
    return IntStream.range(0, results[arrayIndex].remaining() / dataType.getByteCount())
        .mapToDouble(index -> dataType.getElement(results[arrayIndex], index))
        .toArray();
  }

  static BigDecimal sumExactly(double[] values, int power) {
    return Arrays.stream(values)
        .mapToObj(value -> new BigDecimal(value).pow(power))
        .reduce(BigDecimal.ZERO, BigDecimal::add);
  }
}
