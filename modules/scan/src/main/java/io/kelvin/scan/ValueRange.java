package io.kelvin.scan;

import io.kelvin.core.Operator;
import io.kelvin.format.BitSummary;
import io.kelvin.format.TileIndex;

/**
 * A superset of the values that an expression takes in a chunk. Rounding is monotonic, so interval
 * arithmetic in float64 needs no margin.
 *
 * @param min greater than {@code max} if every value is missing
 * @param bits known only of values that are ints
 */
record ValueRange(double min, double max, boolean mayBeMissing, BitSummary bits) {
  static final ValueRange MISSING =
      new ValueRange(Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, true);
  private static final ValueRange UNKNOWN =
      new ValueRange(-Double.MAX_VALUE, Double.MAX_VALUE, true);

  ValueRange(double min, double max, boolean mayBeMissing) {
    this(min, max, mayBeMissing, BitSummary.UNKNOWN);
  }

  /** Returns the range of a chunk's column; {@code tileColumn} is -1 if the tile lacks it. */
  static ValueRange ofColumn(TileIndex index, int chunk, int tileColumn) {
    return tileColumn < 0
        ? MISSING
        : new ValueRange(
            index.getMin(chunk, tileColumn),
            index.getMax(chunk, tileColumn),
            index.getMissingCount(chunk, tileColumn) > 0,
            index.getBits(chunk, tileColumn));
  }

  static ValueRange of(double value) {
    return Double.isNaN(value) ? MISSING : new ValueRange(value, value, false);
  }

  boolean isAlwaysMissing() {
    return min > max;
  }

  /** Returns whether every reading has the value {@link #getConstant()}. */
  boolean isConstant() {
    return isAlwaysMissing() || (min == max && !mayBeMissing);
  }

  double getConstant() {
    return isAlwaysMissing() ? Double.NaN : min;
  }

  boolean mayBeTrue() {
    return !isAlwaysMissing() && (min != 0 || max != 0);
  }

  boolean mayBeFalse() {
    return min <= 0 && max >= 0;
  }

  boolean isAlwaysTrue() {
    return !mayBeMissing && !mayBeFalse();
  }

  /** Returns the range of an operation; the arguments past its operands repeat one of them. */
  static ValueRange apply(
      Operator operator, ValueRange first, ValueRange second, ValueRange third) {
    if (first.isConstant() && second.isConstant() && third.isConstant()) {
      return of(operator.apply(first.getConstant(), second.getConstant(), third.getConstant()));
    }
    boolean mayBeMissing = first.mayBeMissing || second.mayBeMissing || third.mayBeMissing;
    return switch (operator) {
      case ISNAN -> ofBoolean(mayBeMissing, !first.isAlwaysMissing(), false);
      case AND ->
          ofBoolean(
              first.mayBeTrue() && second.mayBeTrue(),
              first.mayBeFalse() || second.mayBeFalse(),
              mayBeMissing);
      case OR ->
          ofBoolean(
              first.mayBeTrue() || second.mayBeTrue(),
              first.mayBeFalse() && second.mayBeFalse(),
              mayBeMissing && !first.isAlwaysTrue() && !second.isAlwaysTrue());
      case CONDITIONAL ->
          new ValueRange(
              Math.min(second.min, third.min), Math.max(second.max, third.max), mayBeMissing);
      default ->
          first.isAlwaysMissing() || second.isAlwaysMissing()
              ? MISSING
              : applyToPresent(operator, first, second, mayBeMissing);
    };
  }

  private static ValueRange applyToPresent(
      Operator operator, ValueRange first, ValueRange second, boolean mayBeMissing) {
    boolean mayBeEqual = first.min <= second.max && second.min <= first.max;
    boolean mayDiffer = first.min < second.max || second.min < first.max;
    return switch (operator) {
      case NOT -> applyToPresent(Operator.EQUAL, first, of(0), mayBeMissing);
      case EQUAL -> ofBoolean(mayBeEqual, mayDiffer, mayBeMissing);
      case NOT_EQUAL -> ofBoolean(mayDiffer, mayBeEqual, mayBeMissing);
      case LESS, LESS_EQUAL, GREATER, GREATER_EQUAL, ADD, SUBTRACT, MULTIPLY, MIN, MAX ->
          applyToCorners(operator, first, second, mayBeMissing);
      case NEGATE, SQRT, FLOOR, CEIL, ROUND -> applyToCorners(operator, first, first, mayBeMissing);
      case DIVIDE ->
          second.mayBeFalse() ? UNKNOWN : applyToCorners(operator, first, second, mayBeMissing);
      case WRAP_LONGITUDE ->
          first.min < 180 && first.max >= 180
              ? new ValueRange(-180, Math.nextDown(180.0), mayBeMissing)
              : applyToCorners(operator, first, first, mayBeMissing);
      case ABS ->
          new ValueRange(
              Math.max(0, Math.max(first.min, -first.max)),
              Math.max(-first.min, first.max),
              mayBeMissing);
      case BIT_AND ->
          new ValueRange(
              first.isNonNegativeLong() || second.isNonNegativeLong()
                  ? (double) (first.getCommonBits() & second.getCommonBits())
                  : -0x1p63,
              (double) (first.getPossibleBits() & second.getPossibleBits()),
              mayBeMissing);
      case SHIFT_RIGHT ->
          second.min == second.max
                  && second.min >= 0
                  && second.min < Integer.SIZE
                  && first.max < 0x1p63
              ? shiftRight(first, (int) second.min, mayBeMissing)
              : UNKNOWN;
      default -> UNKNOWN;
    };
  }

  /** Bounds an operation that is monotonic in each operand. */
  private static ValueRange applyToCorners(
      Operator operator, ValueRange first, ValueRange second, boolean mayBeMissing) {
    double min = Double.POSITIVE_INFINITY;
    double max = Double.NEGATIVE_INFINITY;
    for (int corner = 0; corner < 4; corner++) {
      double value =
          operator.apply(
              corner < 2 ? first.min : first.max, corner % 2 == 0 ? second.min : second.max, 0);
      min = Math.min(min, value);
      max = Math.max(max, value);
    }
    return Double.isNaN(min) ? UNKNOWN : new ValueRange(min, max, mayBeMissing);
  }

  private boolean isNonNegativeLong() {
    return min >= 0 && max < 0x1p63;
  }

  /** Returns the bits, except the sign bit, that a truncated value may have. */
  private long getPossibleBits() {
    if (!isNonNegativeLong()) {
      return Long.MAX_VALUE & bits.possibleBits();
    }
    return min == max
        ? (long) max
        : bits.possibleBits() & (Long.MAX_VALUE >>> (Long.numberOfLeadingZeros((long) max) - 1));
  }

  /** Returns bits that every truncated value has. */
  private long getCommonBits() {
    return min == max && isNonNegativeLong() ? (long) min : bits.commonBits();
  }

  private static ValueRange shiftRight(ValueRange range, int distance, boolean mayBeMissing) {
    return new ValueRange(
        (double) ((long) range.min >> distance),
        (double) ((long) range.max >> distance),
        mayBeMissing,
        new BitSummary(range.bits.commonBits() >> distance, range.bits.possibleBits() >> distance));
  }

  private static ValueRange ofBoolean(boolean mayBeTrue, boolean mayBeFalse, boolean mayBeMissing) {
    return mayBeTrue || mayBeFalse
        ? new ValueRange(mayBeFalse ? 0 : 1, mayBeTrue ? 1 : 0, mayBeMissing)
        : MISSING;
  }
}
