package io.kelvin.aggregate;

import static io.kelvin.aggregate.Species.DOUBLES;
import static io.kelvin.aggregate.Species.DOUBLE_LANES;
import static io.kelvin.aggregate.Species.HALF_FLOATS;

import io.kelvin.core.Batch;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Sums of values that are all multiples of {@code 2^unitExponent}, as 64-bit integers.
 *
 * <p>The inner loop does not check for overflow. A scan evicts the elements beyond 2^62, after
 * which the elements can grow by 2^61, and that lasts for a known number of readings. If the values
 * are so wide that scans would cost more than checks, every addition is checked instead.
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
  private long[] sums;

  /** Whether float32 arithmetic converts a value to units, and a run's sum fits in an int. */
  private final boolean hasIntRunSums;

  /** The number of readings that can follow a scan without checks. */
  private final long fullHeadroom;

  private long headroom;

  FixedPointSum(int input, int unitExponent, int valueBits, int cellCount, PartialContext context) {
    super(cellCount, context);
    this.input = input;
    this.unitExponent = unitExponent;
    unit = Math.scalb(1.0, unitExponent);
    sums = ArrayPool.allocateLongs(getElementCount(), 0);
    hasIntRunSums =
        (long) CellRuns.MAX_LENGTH << valueBits <= 1L << (Integer.SIZE - 1)
            && Math.abs(unitExponent) < Float.MAX_EXPONENT;
    fullHeadroom = (ELEMENT_LIMIT / 2) >> valueBits;
    headroom = fullHeadroom;
  }

  /** Returns the double whose sum with a value has the value's units in its low bits. */
  static double getConversionBias(int unitExponent) {
    return Math.scalb(0x1.8p52, unitExponent);
  }

  @Override
  public void add(Workspace workspace) {
    Batch batch = workspace.getBatch();
    long[] terms = workspace.getLongColumns(1)[0];
    CellRuns runs = workspace.getRuns();
    float[] floats = batch.getFloats(input);
    if (floats != null && hasIntRunSums && runs.isListed()) {
      runs.sumByRun(floats, (float) (1 / unit), workspace.ints, terms);
    } else {
      double bias = getConversionBias(unitExponent);
      if (floats != null && !batch.mayBeMissing(input)) {
        convertToUnits(floats, batch.count, bias, terms);
      } else {
        convertToUnits(batch.getValues(input), batch.count, bias, terms);
      }
      runs.sumByRun(terms);
    }
    int length = runs.getRunCount();
    int[] cells = runs.getCells();
    if (fullHeadroom < Math.max(sums.length, Batch.CAPACITY)) {
      // The cache misses of a short loop overlap more than those of the checked one would.
      Groups.gatherWords(sums, cells, length, workspace.getLongColumns(2)[1]);
      addCheckedTerms(cells, terms, length);
      return;
    }
    if (headroom < batch.count) {
      evictLargeElements();
      headroom = fullHeadroom;
    }
    headroom -= batch.count;
    scatterTerms(cells, terms, length);
  }

  /** Returns whether an element is outside {@code [-limit, limit)}, a power of two up to 2^62. */
  static boolean hasLargeElement(long[] elements, long limit) {
    // It runs too rarely to be warmed up, so C2 vectorizes it in place of the Vector API.
    long bits = 0;
    for (long element : elements) {
      bits |= element + limit;
    }
    return (bits & -(2 * limit)) != 0;
  }

  private void evictLargeElements() {
    if (hasLargeElement(sums, ELEMENT_LIMIT)) {
      for (int cell = 0; cell < sums.length; cell++) {
        if (sums[cell] + ELEMENT_LIMIT < 0) {
          evictElement(cell);
        }
      }
    }
  }

  /** No value is missing. */
  private static void convertToUnits(float[] values, int length, double bias, long[] terms) {
    DoubleVector biases = DoubleVector.broadcast(DOUBLES, bias);
    LongVector biasBits = biases.reinterpretAsLongs();
    for (int index = 0; index < length; index += DOUBLE_LANES) {
      FloatVector.fromArray(HALF_FLOATS, values, index)
          .convertShape(VectorOperators.F2D, DOUBLES, 0)
          .add(biases)
          .reinterpretAsLongs()
          .sub(biasBits)
          .intoArray(terms, index);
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

  private void scatterTerms(int[] cells, long[] terms, int length) {
    long[] sums = this.sums;
    for (int first = 0; first < SCATTER_STRIDE; first++) {
      for (int index = first; index < length; index += SCATTER_STRIDE) {
        sums[cells[index]] += terms[index];
      }
    }
  }

  /** Adds any terms, and leaves their elements within {@link #ELEMENT_LIMIT}. */
  private void addCheckedTerms(int[] cells, long[] terms, int length) {
    for (int index = scatterWhileExact(cells, terms, 0, length);
        index < length;
        index = scatterWhileExact(cells, terms, index + 1, length)) {
      evictElement(cells[index]);
      overflow.addScaled(cells[index], terms[index], unitExponent);
    }
  }

  /** Returns the index of the first term that does not fit. A call in the loop would slow it. */
  private int scatterWhileExact(int[] cells, long[] terms, int start, int end) {
    long[] sums = this.sums;
    for (int index = start; index < end; index++) {
      long sum = sums[cells[index]] + terms[index];
      // With a term within the limit, a sum that wrapped around is outside it.
      if (((terms[index] + ELEMENT_LIMIT) | (sum + ELEMENT_LIMIT)) < 0) {
        return index;
      }
      sums[cells[index]] = sum;
    }
    return end;
  }

  private void evictElement(int cell) {
    overflow.addScaled(cell, sums[cell], unitExponent);
    sums[cell] = 0;
  }

  @Override
  public void extendCells(int newCellCount) {
    cellCount = newCellCount;
    sums = ArrayPool.extendLongs(sums, newCellCount, 0);
  }

  @Override
  public void releaseElements() {
    ArrayPool.releaseArray(sums);
  }

  @Override
  public int getElementBytes() {
    return Long.BYTES;
  }

  @Override
  public long getOccupancy(int start) {
    return Groups.findOccupied(sums, start, 0);
  }

  @Override
  public void gatherElements(int[] elements, int length, long[][] columns) {
    Groups.gatherWords(sums, elements, length, columns[0]);
  }

  @Override
  public void mergeElements(int[] elements, int length, long[][] columns) {
    addCheckedTerms(elements, columns[0], length);
  }

  @Override
  double getRoundedElement(int cell) {
    return (double) sums[cell] * unit;
  }

  @Override
  void roundElements(int start, int length, double[] values) {
    for (int index = 0; index < length; index++) {
      values[index] = getRoundedElement(start + index);
    }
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
