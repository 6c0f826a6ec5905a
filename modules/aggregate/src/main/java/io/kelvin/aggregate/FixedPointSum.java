package io.kelvin.aggregate;

import static io.kelvin.aggregate.Species.DOUBLES;
import static io.kelvin.aggregate.Species.DOUBLE_LANES;
import static io.kelvin.aggregate.Species.LONGS;

import io.kelvin.core.Batch;
import java.nio.ByteBuffer;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Sums of values that are all multiples of {@code 2^unitExponent}, as 64-bit integers.
 *
 * <p>Between updates every element is in [-2^62, 2^62), and a batch adds less than 2^62, so the
 * inner loop cannot wrap around. It only records whether an element left that range.
 */
final class FixedPointSum extends SumAccumulator {
  /** The limit on the bits of a value's magnitude, in units. */
  static final int MAX_VALUE_BITS = 51;

  /** The limit on the magnitude of {@code unitExponent}, which keeps every sum a normal double. */
  static final int MAX_UNIT_EXPONENT = 900;

  private static final long ELEMENT_LIMIT = 1L << 62;

  private final int input;
  private final int unitExponent;
  private final double unit;
  private final long[] sums;

  FixedPointSum(int input, int unitExponent, int cellCount, PartialContext context) {
    super(cellCount, context);
    this.input = input;
    this.unitExponent = unitExponent;
    unit = Math.scalb(1.0, unitExponent);
    sums = new long[getElementCount()];
  }

  /** Returns the double whose sum with a value has the value's units in its low bits. */
  static double getConversionBias(int unitExponent) {
    return Math.scalb(0x1.8p52, unitExponent);
  }

  @Override
  public void add(Workspace workspace) {
    Batch batch = workspace.getBatch();
    long[] terms = workspace.getLongColumns(1)[0];
    convertToUnits(batch.inputs[input], batch.count, getConversionBias(unitExponent), terms);
    CellRuns runs = workspace.getRuns();
    if (runs.isListed()) {
      runs.sumByRun(terms);
      addTerms(runs.cells, terms, runs.getRunCount());
    } else {
      addTerms(batch.cells, terms, batch.count);
    }
  }

  private static void convertToUnits(double[] values, int length, double bias, long[] terms) {
    DoubleVector biases = DoubleVector.broadcast(DOUBLES, bias);
    LongVector biasBits = biases.reinterpretAsLongs();
    for (int index = 0; index < length; index += DOUBLE_LANES) {
      DoubleVector vector = DoubleVector.fromArray(DOUBLES, values, index);
      biases
          .blend(vector.add(biases), vector.eq(vector))
          .reinterpretAsLongs()
          .sub(biasBits)
          .intoArray(terms, index);
    }
  }

  private void addTerms(int[] cells, long[] terms, int length) {
    long[] sums = this.sums;
    long signBits = 0;
    for (int index = 0; index < length; index++) {
      int cell = cells[index];
      long sum = sums[cell] + terms[index];
      sums[cell] = sum;
      signBits |= sum + ELEMENT_LIMIT;
    }
    for (int index = 0; signBits < 0 && index < length; index++) {
      addToElement(cells[index], 0);
    }
  }

  private void addToElement(int cell, long term) {
    long sum = sums[cell] + term;
    if (sum + ELEMENT_LIMIT < 0) {
      overflow.addScaled(cell, sum, unitExponent);
      sum = 0;
    }
    sums[cell] = sum;
  }

  @Override
  public void mergeElements(Accumulator other) {
    long[] otherSums = ((FixedPointSum) other).sums;
    for (int cell = 0; cell < sums.length; cell++) {
      addToElement(cell, otherSums[cell]);
    }
  }

  @Override
  public int getElementBytes() {
    return Long.BYTES;
  }

  @Override
  public long getOccupancy(int start) {
    long mask = 0;
    for (int offset = 0; offset < GROUP_SIZE; offset += DOUBLE_LANES) {
      LongVector group = LongVector.fromArray(LONGS, sums, start + offset);
      mask |= group.compare(VectorOperators.NE, 0).toLong() << offset;
    }
    return mask;
  }

  @Override
  public void exportGroup(int start, long mask, ByteBuffer target) {
    for (; mask != 0; mask &= mask - 1) {
      target.putLong(sums[start + Long.numberOfTrailingZeros(mask)]);
    }
  }

  @Override
  public void importGroup(int start, long mask, ByteBuffer source) {
    for (; mask != 0; mask &= mask - 1) {
      addToElement(start + Long.numberOfTrailingZeros(mask), source.getLong());
    }
  }

  @Override
  double getRoundedElement(int cell) {
    return (double) sums[cell] * unit;
  }

  @Override
  double getRoundingError(int cell) {
    return (double) (sums[cell] - (long) (double) sums[cell]) * unit;
  }

  @Override
  ExactNumber getExactElement(int cell) {
    return ExactNumber.valueOf(sums[cell], unitExponent);
  }
}
