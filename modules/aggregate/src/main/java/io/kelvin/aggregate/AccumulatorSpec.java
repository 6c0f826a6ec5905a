package io.kelvin.aggregate;

import java.util.List;

/** Describes an accumulator. Aggregates whose specifications are equal share one. */
sealed interface AccumulatorSpec {
  Accumulator createAccumulator(int cellCount, PartialContext context);

  /** Returns the memory per cell that the accumulator uses without a reservation. */
  int getBytesPerCell();

  /** Returns the time per reading, in the units of {@link io.kelvin.core.ExpressionCost}. */
  double getCostPerReading();

  /** Returns an upper bound on the memory or disk space that each reading takes. */
  default int getVariableBytesPerReading() {
    return 0;
  }

  /** Returns a text that is equal only for accumulators that can import each other's pieces. */
  default String describeEncoding() {
    return toString();
  }

  record Counts(CounterIndexer indexer, boolean isNarrow) implements AccumulatorSpec {
    @Override
    public Accumulator createAccumulator(int cellCount, PartialContext context) {
      return new Counters(indexer, isNarrow, cellCount, context);
    }

    @Override
    public int getBytesPerCell() {
      return indexer.getCountersPerCell() * (isNarrow ? Short.BYTES : Integer.BYTES);
    }

    @Override
    public double getCostPerReading() {
      return indexer instanceof HistogramIndexer ? 28 : 13;
    }
  }

  record FixedPoint(int input, int unitExponent, int valueBits) implements AccumulatorSpec {
    @Override
    public Accumulator createAccumulator(int cellCount, PartialContext context) {
      return new FixedPointSum(input, unitExponent, valueBits, cellCount, context);
    }

    /** Omits {@code valueBits}, which only sets how often additions are checked. */
    @Override
    public String describeEncoding() {
      return new FixedPoint(input, unitExponent, 0).toString();
    }

    @Override
    public int getBytesPerCell() {
      return Long.BYTES;
    }

    @Override
    public double getCostPerReading() {
      return 25;
    }
  }

  record DoubleDouble(int input, int secondInput, SumTerm term) implements AccumulatorSpec {
    @Override
    public Accumulator createAccumulator(int cellCount, PartialContext context) {
      return new DoubleDoubleSum(input, secondInput, term, cellCount, context);
    }

    @Override
    public int getBytesPerCell() {
      return 2 * Double.BYTES;
    }

    @Override
    public double getCostPerReading() {
      return 75;
    }
  }

  record Extreme(KeyField field) implements AccumulatorSpec {
    @Override
    public Accumulator createAccumulator(int cellCount, PartialContext context) {
      return new FloatExtreme(field, cellCount);
    }

    @Override
    public int getBytesPerCell() {
      return Integer.BYTES;
    }

    @Override
    public double getCostPerReading() {
      return 25;
    }
  }

  record Tuple(List<KeyField> fields) implements AccumulatorSpec {
    @Override
    public Accumulator createAccumulator(int cellCount, PartialContext context) {
      return new TupleMaximum(fields, cellCount);
    }

    @Override
    public int getBytesPerCell() {
      return TupleMaximum.getWordCount(fields) * Long.BYTES;
    }

    @Override
    public double getCostPerReading() {
      // Further fields cost only for the readings that win.
      return fields.size() == 1 ? 25 : 45 + 8.0 * fields.size();
    }
  }

  record Values(KeyField field) implements AccumulatorSpec {
    @Override
    public Accumulator createAccumulator(int cellCount, PartialContext context) {
      return new ValueCollector(field, cellCount, context);
    }

    @Override
    public int getBytesPerCell() {
      return RankSelector.BYTES_PER_CELL;
    }

    @Override
    public double getCostPerReading() {
      return 350;
    }

    @Override
    public int getVariableBytesPerReading() {
      return Integer.BYTES + field.getDataType().getByteCount();
    }
  }
}
