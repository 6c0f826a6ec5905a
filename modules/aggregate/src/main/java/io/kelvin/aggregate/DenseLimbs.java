package io.kelvin.aggregate;

import static io.kelvin.aggregate.OverflowTable.LIMB_BITS;
import static io.kelvin.aggregate.OverflowTable.LIMB_MASK;
import static io.kelvin.aggregate.Species.DOUBLES;
import static io.kelvin.aggregate.Species.DOUBLE_LANES;
import static io.kelvin.aggregate.Species.LONGS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;

/**
 * The dense part of an {@link OverflowTable}: the same range of limbs for every element, so that an
 * addition needs no lookup, no carry and no branch. The range grows with the terms' magnitudes.
 */
final class DenseLimbs {
  /** A shifted mantissa spans this many limbs. */
  private static final int LIMBS_PER_TERM = 3;

  /** A wider range is more likely due to outliers, for which a sparse table is smaller. */
  static final int MAX_LIMB_COUNT = 32;

  /** Each term adds less than 2^32 to a limb, which thus stays below 2^61. */
  private static final long MAX_TERM_COUNT = 1L << 29;

  private final PartialContext context;
  private long[] limbs = {};
  private int elementCount;
  private int firstLimb;
  private int limbCount;
  private long termCount;

  /** Receives one limb of an element's sum. */
  interface LimbConsumer {
    void accept(int element, int limb, long value);
  }

  DenseLimbs(PartialContext context) {
    this.context = context;
  }

  /** Returns the number of elements, which is 0 until the first terms are added. */
  int getElementCount() {
    return elementCount;
  }

  boolean isFull() {
    return termCount > MAX_TERM_COUNT - Workspace.LENGTH;
  }

  /**
   * Adds the finite {@code terms[i]} to {@code elements[i]}. Returns false, and adds none, if the
   * range cannot cover their magnitudes.
   */
  boolean tryAddTerms(int[] elements, double[] terms, int length, int newElementCount) {
    double maxMagnitude = DoubleDoubleSum.findMaxMagnitude(terms, length);
    if (maxMagnitude == 0) {
      return true;
    }
    int start = getLowestLimb(findMinMagnitude(terms, length));
    int end = getLowestLimb(maxMagnitude) + LIMBS_PER_TERM;
    if (elementCount > 0) {
      start = Math.min(start, firstLimb);
      end = Math.max(end, firstLimb + limbCount);
    }
    if ((end - start > limbCount || newElementCount > elementCount)
        && !tryGrow(newElementCount, start, end - start)) {
      return false;
    }
    termCount += length;
    scatterTerms(elements, terms, length);
    return true;
  }

  private static int getLowestLimb(double value) {
    return Math.floorDiv(ExactNumber.getUlpExponent(value), LIMB_BITS);
  }

  /** Returns the least magnitude other than 0. */
  private static double findMinMagnitude(double[] terms, int length) {
    // Magnitudes have the order of their bits, and decrementing those makes 0 the greatest.
    LongVector minima = LongVector.broadcast(LONGS, Long.MAX_VALUE);
    int index = 0;
    for (; index < DOUBLES.loopBound(length); index += DOUBLE_LANES) {
      LongVector bits = DoubleVector.fromArray(DOUBLES, terms, index).reinterpretAsLongs();
      minima = minima.min(bits.sub(1).and(Long.MAX_VALUE));
    }
    long minimum = minima.reduceLanes(VectorOperators.MIN);
    for (; index < length; index++) {
      minimum = Math.min(minimum, (Double.doubleToRawLongBits(terms[index]) - 1) & Long.MAX_VALUE);
    }
    return Double.longBitsToDouble(minimum + 1);
  }

  private boolean tryGrow(int newElementCount, int newFirstLimb, int newLimbCount) {
    long length = (long) newElementCount * newLimbCount;
    if (newLimbCount > MAX_LIMB_COUNT || !context.tryReserveBulk(length * Long.BYTES)) {
      return false;
    }
    long[] grown = new long[Math.toIntExact(length)];
    for (int element = 0; element < elementCount; element++) {
      int offset = element * newLimbCount + (firstLimb - newFirstLimb);
      System.arraycopy(limbs, element * limbCount, grown, offset, limbCount);
    }
    releaseLimbs();
    limbs = grown;
    elementCount = newElementCount;
    firstLimb = newFirstLimb;
    limbCount = newLimbCount;
    return true;
  }

  private void scatterTerms(int[] elements, double[] terms, int length) {
    long[] limbs = this.limbs;
    int limbCount = this.limbCount;
    int firstExponent = firstLimb * LIMB_BITS;
    for (int first = 0; first < Accumulator.SCATTER_STRIDE; first++) {
      for (int index = first; index < length; index += Accumulator.SCATTER_STRIDE) {
        long mantissa = ExactNumber.getMantissa(terms[index]);
        // Only 0 lies below the range.
        int position = Math.max(0, ExactNumber.getUlpExponent(terms[index]) - firstExponent);
        int shift = position & (LIMB_BITS - 1);
        int offset = elements[index] * limbCount + Integer.divideUnsigned(position, LIMB_BITS);
        long upper = mantissa >> (LIMB_BITS - shift);
        limbs[offset] += (mantissa << shift) & LIMB_MASK;
        limbs[offset + 1] += upper & LIMB_MASK;
        limbs[offset + 2] += upper >> LIMB_BITS;
      }
    }
  }

  boolean containsElement(int element) {
    long bits = 0;
    for (int index = 0; index < limbCount && element < elementCount; index++) {
      bits |= limbs[element * limbCount + index];
    }
    return bits != 0;
  }

  /** Visits the limbs of the elements {@code [start, end)} that are not 0. */
  void forEachLimb(int start, int end, LimbConsumer action) {
    for (int element = start; element < Math.min(end, elementCount); element++) {
      for (int index = 0; index < limbCount; index++) {
        long value = limbs[element * limbCount + index];
        if (value != 0) {
          action.accept(element, firstLimb + index, value);
        }
      }
    }
  }

  /** Drops all sums, and releases their memory. */
  void clear() {
    releaseLimbs();
    limbs = new long[0];
    elementCount = 0;
    limbCount = 0;
    termCount = 0;
  }

  private void releaseLimbs() {
    if (limbs.length > 0) {
      context.release((long) limbs.length * Long.BYTES);
    }
  }
}
