package io.kelvin.aggregate;

import java.math.BigInteger;

/** The number {@code mantissa * 2^exponent}, for the rare cells that need unbounded precision. */
record ExactNumber(BigInteger mantissa, int exponent) {
  static final ExactNumber ZERO = valueOf(0, 0);
  static final int SIGNIFICAND_BITS = Double.PRECISION - 1;
  static final int LOWEST_EXPONENT = Double.MIN_EXPONENT - SIGNIFICAND_BITS;

  static ExactNumber valueOf(long mantissa, int exponent) {
    return new ExactNumber(BigInteger.valueOf(mantissa), exponent);
  }

  static ExactNumber valueOf(double value) {
    return valueOf(getMantissa(value), getUlpExponent(value));
  }

  /** Returns the exponent of the unit in the last place of {@code value}. */
  static int getUlpExponent(double value) {
    return Math.max(Math.getExponent(value), Double.MIN_EXPONENT) - SIGNIFICAND_BITS;
  }

  /** Returns {@code value} as a multiple of its unit in the last place. */
  static long getMantissa(double value) {
    long bits = Double.doubleToRawLongBits(value);
    long implicitBit = Math.getExponent(value) < Double.MIN_EXPONENT ? 0 : 1L << SIGNIFICAND_BITS;
    long magnitude = (bits & ((1L << SIGNIFICAND_BITS) - 1)) | implicitBit;
    long sign = bits >> (Long.SIZE - 1);
    return (magnitude ^ sign) - sign;
  }

  ExactNumber add(ExactNumber other) {
    if (mantissa.signum() == 0 || other.mantissa.signum() == 0) {
      return mantissa.signum() == 0 ? other : this;
    }
    int lowest = Math.min(exponent, other.exponent);
    return new ExactNumber(
        mantissa
            .shiftLeft(exponent - lowest)
            .add(other.mantissa.shiftLeft(other.exponent - lowest)),
        lowest);
  }

  ExactNumber subtract(ExactNumber other) {
    return add(new ExactNumber(other.mantissa.negate(), other.exponent));
  }

  ExactNumber multiply(ExactNumber other) {
    return new ExactNumber(mantissa.multiply(other.mantissa), exponent + other.exponent);
  }

  /** Returns the quotient by a positive {@code divisor}, rounded once, half to even. */
  double divideToDouble(BigInteger divisor) {
    // The quotient gets more bits than a double has, so its lowest bit can mark a remainder.
    int shift = Math.max(0, Long.SIZE + divisor.bitLength() - mantissa.bitLength());
    BigInteger[] division = mantissa.abs().shiftLeft(shift).divideAndRemainder(divisor);
    BigInteger quotient = division[1].signum() == 0 ? division[0] : division[0].setBit(0);
    return mantissa.signum() * new ExactNumber(quotient, exponent - shift).roundToDouble();
  }

  /** Rounds half to even; a magnitude beyond the float64 range becomes an infinity. */
  double roundToDouble() {
    BigInteger magnitude = mantissa.abs();
    int droppedBits =
        Math.max(0, Math.max(magnitude.bitLength() - Double.PRECISION, LOWEST_EXPONENT - exponent));
    long kept = magnitude.shiftRight(droppedBits).longValueExact();
    if (droppedBits > 0
        && magnitude.testBit(droppedBits - 1)
        && ((kept & 1) != 0 || magnitude.getLowestSetBit() < droppedBits - 1)) {
      kept++;
    }
    return Math.scalb((double) (mantissa.signum() * kept), exponent + droppedBits);
  }
}
