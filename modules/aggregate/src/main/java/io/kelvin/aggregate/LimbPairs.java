package io.kelvin.aggregate;

import static io.kelvin.aggregate.Species.DOUBLES;
import static io.kelvin.aggregate.Species.DOUBLE_LANES;
import static io.kelvin.aggregate.Species.LONGS;
import static jdk.incubator.vector.VectorOperators.ASHR;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;

/**
 * A fixed-point format of two signed 64-bit limbs, in which an addition cannot round and needs no
 * carry. The value is {@code (high + low / 2^LIMB_BITS) * highUnit}.
 *
 * @param highUnit a power of two
 */
record LimbPairs(double highUnit) {
  /** The bits of a term's limb. More would leave less room for sums. */
  static final int LIMB_BITS = 43;

  /** Two doubles hold the value of any limbs within this magnitude. */
  static final long MAX_LIMB = 1L << 62;

  private static final long LOW_MASK = (1L << LIMB_BITS) - 1;
  private static final double LIMB_BASE = (double) (1L << LIMB_BITS);

  /** Returns whether the formats for terms of about {@code magnitude} have normal units. */
  static boolean isSupported(double magnitude) {
    return Math.abs(Math.getExponent(magnitude) - LIMB_BITS) < FixedPointSum.MAX_UNIT_EXPONENT;
  }

  /** Returns the finest format for terms up to {@code maxMagnitude}. */
  static LimbPairs forTerms(double maxMagnitude) {
    return new LimbPairs(Math.scalb(1.0, Math.getExponent(maxMagnitude) + 1 - LIMB_BITS));
  }

  private double getLowUnit() {
    return highUnit / LIMB_BASE;
  }

  /** Writes the limbs of each term, or returns false if one is too large or has too low a bit. */
  boolean trySplitTerms(double[] terms, int length, long[] highLimbs, long[] lowLimbs) {
    double unitBias = FixedPointSum.getConversionBias(0);
    DoubleVector highBias = DoubleVector.broadcast(DOUBLES, unitBias * highUnit);
    DoubleVector lowBias = DoubleVector.broadcast(DOUBLES, unitBias * getLowUnit());
    DoubleVector limit = DoubleVector.broadcast(DOUBLES, highUnit * LIMB_BASE);
    for (int index = 0; index < length; index += DOUBLE_LANES) {
      DoubleVector vector = DoubleVector.fromArray(DOUBLES, terms, index);
      DoubleVector high = vector.add(highBias);
      DoubleVector remainder = vector.sub(high.sub(highBias));
      DoubleVector low = remainder.add(lowBias);
      high.reinterpretAsLongs().sub(highBias.reinterpretAsLongs()).intoArray(highLimbs, index);
      low.reinterpretAsLongs().sub(lowBias.reinterpretAsLongs()).intoArray(lowLimbs, index);
      VectorMask<Double> isExact = remainder.eq(low.sub(lowBias)).and(vector.abs().lt(limit));
      int exactCount = Long.numberOfTrailingZeros(~isExact.toLong());
      if (exactCount < DOUBLE_LANES) {
        return index + exactCount >= length;
      }
    }
    return true;
  }

  /**
   * Replaces each pair of limbs with the bits of its value as a double, and of the rounding error.
   */
  void computeDoubleBits(long[] highLimbs, long[] lowLimbs, int length) {
    double unitBias = FixedPointSum.getConversionBias(0);
    DoubleVector topBias = DoubleVector.broadcast(DOUBLES, unitBias * highUnit * 0x1p32);
    DoubleVector highBias = DoubleVector.broadcast(DOUBLES, unitBias * highUnit);
    DoubleVector lowBias = DoubleVector.broadcast(DOUBLES, unitBias * getLowUnit());
    for (int index = 0; index < length; index += DOUBLE_LANES) {
      LongVector low = LongVector.fromArray(LONGS, lowLimbs, index);
      LongVector high =
          LongVector.fromArray(LONGS, highLimbs, index).add(low.lanewise(ASHR, LIMB_BITS));
      // AVX2 cannot convert a long, so three parts are converted by their biases.
      DoubleVector top =
          high.lanewise(ASHR, Integer.SIZE)
              .add(topBias.reinterpretAsLongs())
              .reinterpretAsDoubles()
              .sub(topBias);
      DoubleVector middle =
          high.and(0xffff_ffffL)
              .add(highBias.reinterpretAsLongs())
              .reinterpretAsDoubles()
              .sub(highBias);
      DoubleVector bottom =
          low.and(LOW_MASK).add(lowBias.reinterpretAsLongs()).reinterpretAsDoubles().sub(lowBias);
      // Each left operand is a multiple of the right one's last place, so these errors are exact.
      DoubleVector highPart = top.add(middle);
      DoubleVector lowPart = middle.sub(highPart.sub(top)).add(bottom);
      DoubleVector sum = highPart.add(lowPart);
      sum.reinterpretAsLongs().intoArray(highLimbs, index);
      lowPart.sub(sum.sub(highPart)).reinterpretAsLongs().intoArray(lowLimbs, index);
    }
  }

  /** Returns most of the value of two limbs; {@link #getLowPart} returns exactly the rest. */
  double getHighPart(long high, long low) {
    return (double) (high + (low >> LIMB_BITS)) * highUnit;
  }

  double getLowPart(long high, long low) {
    long carried = high + (low >> LIMB_BITS);
    long rest = ((carried - (long) (double) carried) << LIMB_BITS) + (low & LOW_MASK);
    return (double) rest * getLowUnit();
  }
}
