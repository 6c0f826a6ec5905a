package io.kelvin.aggregate;

import static io.kelvin.aggregate.Species.DOUBLES;
import static io.kelvin.aggregate.Species.DOUBLE_LANES;
import static io.kelvin.aggregate.Species.LONGS;

import io.kelvin.core.Batch;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;

/**
 * Sums of arbitrary doubles. An element is a running sum and the sum of its rounding errors. If the
 * second sum rounds too, or the first overflows, the remainder goes to the overflow table.
 *
 * <p>The terms of a block usually span few magnitudes. So its elements begin as {@link LimbPairs}
 * around those of the first batch, and turn into doubles at the first merge, or the first term that
 * does not fit. They are always read as doubles.
 */
final class DoubleDoubleSum extends SumAccumulator {
  /** Limbs hold terms up to this multiple of the first batch's greatest. */
  private static final double MAGNITUDE_MARGIN = 32;

  /** While no limb exceeds this, {@link #FULL_HEADROOM} terms can follow. */
  private static final long MAX_SCANNED_LIMB = LimbPairs.MAX_LIMB / 4;

  private static final long FULL_HEADROOM =
      (LimbPairs.MAX_LIMB - MAX_SCANNED_LIMB) >> LimbPairs.LIMB_BITS;

  private final int input;
  private final int secondInput;
  private final SumTerm term;

  /** Pairs of limbs if there is a {@link #limbFormat}, or else of the bits of two doubles. */
  private long[] pairs;

  private @Nullable LimbPairs limbFormat;
  private long headroom = FULL_HEADROOM;
  private boolean isEmpty = true;

  DoubleDoubleSum(int input, int secondInput, SumTerm term, int cellCount, PartialContext context) {
    super(cellCount, context);
    this.input = input;
    this.secondInput = secondInput;
    this.term = term;
    pairs = ArrayPool.allocateLongs(2 * getElementCount(), 0);
  }

  /** Returns the rounding error of {@code sum = left + right}, by Knuth's two-sum algorithm. */
  static double getSumError(double left, double right, double sum) {
    double rightPart = sum - left;
    return (left - (sum - rightPart)) + (right - rightPart);
  }

  @Override
  public void add(Workspace workspace) {
    Batch batch = workspace.getBatch();
    double[] terms = term.computeTerms(workspace, input, secondInput, overflow);
    if (workspace.hasMissingValue(input) || workspace.hasMissingValue(secondInput)) {
      replaceMissingTerms(terms, batch.count, workspace.doubles);
      terms = workspace.doubles;
    }
    if (isEmpty) {
      double maxMagnitude = findMaxMagnitude(terms, batch.count);
      if (maxMagnitude == 0) {
        return;
      }
      isEmpty = false;
      if (LimbPairs.isSupported(maxMagnitude)) {
        limbFormat = LimbPairs.forTerms(maxMagnitude * MAGNITUDE_MARGIN);
      }
    }
    if (limbFormat == null || !tryAddLimbs(workspace, terms, limbFormat)) {
      convertToDoubles();
      addDoubles(workspace, terms);
    }
  }

  private boolean tryAddLimbs(Workspace workspace, double[] terms, LimbPairs format) {
    int readingCount = workspace.getBatch().count;
    if (headroom < readingCount) {
      if (FixedPointSum.hasLargeElement(pairs, MAX_SCANNED_LIMB)) {
        return false;
      }
      headroom = FULL_HEADROOM;
    }
    long[][] limbs = workspace.getLongColumns(2);
    if (!format.trySplitTerms(terms, readingCount, limbs[0], limbs[1])) {
      return false;
    }
    headroom -= readingCount;
    CellRuns runs = workspace.getRuns();
    runs.sumByRun(limbs[0]);
    runs.sumByRun(limbs[1]);
    scatterLimbs(runs.getCells(), limbs[0], limbs[1], runs.getRunCount());
    return true;
  }

  private void scatterLimbs(int[] cells, long[] highLimbs, long[] lowLimbs, int length) {
    long[] pairs = this.pairs;
    for (int first = 0; first < SCATTER_STRIDE; first++) {
      for (int index = first; index < length; index += SCATTER_STRIDE) {
        int offset = 2 * cells[index];
        pairs[offset] += highLimbs[index];
        pairs[offset + 1] += lowLimbs[index];
      }
    }
  }

  private void convertToDoubles() {
    isEmpty = false;
    if (limbFormat == null) {
      return;
    }
    for (int start = 0; start < getElementCount(); start += GROUP_SIZE) {
      for (long mask = getOccupancy(start); mask != 0; mask &= mask - 1) {
        int cell = start + Long.numberOfTrailingZeros(mask);
        double lowPart = getLowPart(cell);
        pairs[2 * cell] = Double.doubleToRawLongBits(getHighPart(cell));
        pairs[2 * cell + 1] = Double.doubleToRawLongBits(lowPart);
      }
    }
    limbFormat = null;
  }

  private double getHighPart(int cell) {
    return limbFormat == null
        ? Double.longBitsToDouble(pairs[2 * cell])
        : limbFormat.getHighPart(pairs[2 * cell], pairs[2 * cell + 1]);
  }

  private double getLowPart(int cell) {
    return limbFormat == null
        ? Double.longBitsToDouble(pairs[2 * cell + 1])
        : limbFormat.getLowPart(pairs[2 * cell], pairs[2 * cell + 1]);
  }

  private void addDoubles(Workspace workspace, double[] terms) {
    int readingCount = workspace.getBatch().count;
    if (!(workspace.getRuns().isListed() && tryAddRuns(workspace, terms))
        && !overflow.tryAddTerms(workspace.getCells(), terms, readingCount, cellCount)) {
      int[] cells = workspace.getCells();
      for (int index = scatterTerms(cells, terms, 0, readingCount);
          index < readingCount;
          index = scatterTerms(cells, terms, index + 1, readingCount)) {
        addToElement(cells[index], terms[index]);
      }
    }
  }

  /** Copies the terms with 0 for NaN. */
  private static void replaceMissingTerms(double[] source, int length, double[] target) {
    DoubleVector zeros = DoubleVector.zero(DOUBLES);
    for (int index = 0; index < length; index += DOUBLE_LANES) {
      DoubleVector vector = DoubleVector.fromArray(DOUBLES, source, index);
      zeros.blend(vector, vector.eq(vector)).intoArray(target, index);
    }
  }

  static double findMaxMagnitude(double[] terms, int length) {
    // Magnitudes have the order of their bits.
    LongVector maxima = LongVector.zero(LONGS);
    int index = 0;
    for (; index < DOUBLES.loopBound(length); index += DOUBLE_LANES) {
      maxima = maxima.max(DoubleVector.fromArray(DOUBLES, terms, index).abs().reinterpretAsLongs());
    }
    double maximum = Double.longBitsToDouble(maxima.reduceLanes(VectorOperators.MAX));
    for (; index < length; index++) {
      maximum = Math.max(maximum, Math.abs(terms[index]));
    }
    return maximum;
  }

  /** Adds one sum per run and limb, unless the terms need more than two fixed-point limbs. */
  private boolean tryAddRuns(Workspace workspace, double[] terms) {
    double maxMagnitude = findMaxMagnitude(terms, workspace.getBatch().count);
    if (!LimbPairs.isSupported(maxMagnitude)) {
      return maxMagnitude == 0;
    }
    LimbPairs format = LimbPairs.forTerms(maxMagnitude);
    long[][] limbs = workspace.getLongColumns(2);
    if (!format.trySplitTerms(terms, workspace.getBatch().count, limbs[0], limbs[1])) {
      return false;
    }
    CellRuns runs = workspace.getRuns();
    runs.sumByRun(limbs[0]);
    runs.sumByRun(limbs[1]);
    format.computeDoubleBits(limbs[0], limbs[1], runs.getRunCount());
    mergeElements(runs.getCells(), runs.getRunCount(), limbs);
    return true;
  }

  /**
   * Adds pairs of doubles, given as bits, each in one update: the low part goes straight to the
   * error. Returns the index of the first pair for which that would round.
   */
  private int scatterPairs(int[] cells, long[] highBits, long[] lowBits, int start, int end) {
    long[] pairs = this.pairs;
    for (int index = start; index < end; index++) {
      int offset = 2 * cells[index];
      double high = Double.longBitsToDouble(highBits[index]);
      double low = Double.longBitsToDouble(lowBits[index]);
      double oldSum = Double.longBitsToDouble(pairs[offset]);
      double oldError = Double.longBitsToDouble(pairs[offset + 1]);
      double sum = oldSum + high;
      double sumError = getSumError(oldSum, high, sum);
      double addend = low + sumError;
      double error = oldError + addend;
      if (!isExact(low, sumError, addend) || !isExact(oldError, addend, error)) {
        return index;
      }
      pairs[offset] = Double.doubleToRawLongBits(sum);
      pairs[offset + 1] = Double.doubleToRawLongBits(error);
    }
    return end;
  }

  /**
   * Returns whether {@code sum = left + right} was not rounded. The difference from the operand of
   * greater magnitude is exact, so both tests hold only then. An overflow makes them fail.
   */
  private static boolean isExact(double left, double right, double sum) {
    return sum - left == right && sum - right == left;
  }

  /** Returns the index of the first term that needs {@link #addToElement}. */
  private int scatterTerms(int[] cells, double[] terms, int start, int end) {
    long[] pairs = this.pairs;
    for (int index = start; index < end; index++) {
      int offset = 2 * cells[index];
      double oldSum = Double.longBitsToDouble(pairs[offset]);
      double oldError = Double.longBitsToDouble(pairs[offset + 1]);
      double sum = oldSum + terms[index];
      double sumError = getSumError(oldSum, terms[index], sum);
      double error = oldError + sumError;
      if (!isExact(oldError, sumError, error)) {
        return index;
      }
      pairs[offset] = Double.doubleToRawLongBits(sum);
      pairs[offset + 1] = Double.doubleToRawLongBits(error);
    }
    return end;
  }

  private void addToElement(int cell, double addend) {
    long[] pairs = this.pairs;
    double oldSum = Double.longBitsToDouble(pairs[2 * cell]);
    double oldError = Double.longBitsToDouble(pairs[2 * cell + 1]);
    double sum = oldSum + addend;
    double sumError = getSumError(oldSum, addend, sum);
    double error = oldError + sumError;
    double remainder = getSumError(oldError, sumError, error);
    if (remainder != 0) {
      // An overflow in any step makes the remainder NaN or infinite.
      if (!Double.isFinite(remainder)) {
        overflow.addDouble(cell, addend);
        return;
      }
      overflow.addDouble(cell, remainder);
    }
    pairs[2 * cell] = Double.doubleToRawLongBits(sum);
    pairs[2 * cell + 1] = Double.doubleToRawLongBits(error);
  }

  @Override
  public void extendCells(int newCellCount) {
    cellCount = newCellCount;
    pairs = ArrayPool.extendLongs(pairs, 2 * newCellCount, 0);
  }

  @Override
  public void releaseElements() {
    ArrayPool.releaseArray(pairs);
  }

  @Override
  public int getElementBytes() {
    return 2 * Double.BYTES;
  }

  @Override
  public int getWordCount() {
    return 2;
  }

  @Override
  public long getOccupancy(int start) {
    return findOccupiedPairs(2 * start) | findOccupiedPairs(2 * start + Long.SIZE) << Integer.SIZE;
  }

  /** Returns the mask of the 32 pairs from {@code pairs[start]} on that are not both 0. */
  private long findOccupiedPairs(int start) {
    long mask = Groups.findOccupied(pairs, start, 0);
    return Long.compress(mask | mask >>> 1, 0x5555_5555_5555_5555L);
  }

  @Override
  public void gatherElements(int[] elements, int length, long[][] columns) {
    for (int index = 0; index < length; index++) {
      columns[0][index] = pairs[2 * elements[index]];
      columns[1][index] = pairs[2 * elements[index] + 1];
    }
    if (limbFormat != null) {
      limbFormat.computeDoubleBits(columns[0], columns[1], length);
    }
  }

  @Override
  public boolean tryCopyElements(Accumulator other, int[] targets) {
    DoubleDoubleSum source = (DoubleDoubleSum) other;
    if (!isEmpty) {
      return false;
    }
    isEmpty = source.isEmpty;
    limbFormat = source.limbFormat;
    headroom = source.headroom;
    ElementSet.findElements(source, false)
        .forEachBatch((elements, length) -> scatterCopies(source.pairs, elements, length, targets));
    return true;
  }

  private void scatterCopies(long[] source, int[] elements, int length, int[] targets) {
    for (int index = 0; index < length; index++) {
      pairs[2 * targets[elements[index]]] = source[2 * elements[index]];
      pairs[2 * targets[elements[index]] + 1] = source[2 * elements[index] + 1];
    }
  }

  @Override
  public void mergeElements(int[] elements, int length, long[][] columns) {
    convertToDoubles();
    for (int index = scatterPairs(elements, columns[0], columns[1], 0, length);
        index < length;
        index = scatterPairs(elements, columns[0], columns[1], index + 1, length)) {
      addToElement(elements[index], Double.longBitsToDouble(columns[0][index]));
      addToElement(elements[index], Double.longBitsToDouble(columns[1][index]));
    }
  }

  @Override
  double getRoundedElement(int cell) {
    return getHighPart(cell) + getLowPart(cell);
  }

  @Override
  void roundElements(int start, int length, double[] values) {
    if (limbFormat == null) {
      long[] pairs = this.pairs;
      for (int index = 0; index < length; index++) {
        values[index] =
            Double.longBitsToDouble(pairs[2 * (start + index)])
                + Double.longBitsToDouble(pairs[2 * (start + index) + 1]);
      }
      return;
    }
    for (int index = 0; index < length; index++) {
      values[index] = getRoundedElement(start + index);
    }
  }

  @Override
  double getRoundingError(int cell) {
    return getSumError(getHighPart(cell), getLowPart(cell), getRoundedElement(cell));
  }

  @Override
  ExactNumber getExactElement(int cell) {
    return ExactNumber.valueOf(getHighPart(cell)).add(ExactNumber.valueOf(getLowPart(cell)));
  }
}
