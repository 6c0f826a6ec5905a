package io.kelvin.scan;

import static io.kelvin.scan.Species.DOUBLES;
import static io.kelvin.scan.Species.DOUBLE_LANES;

import io.kelvin.core.Operator;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Bitwise operators on float64 operands.
 *
 * <p>AVX2 cannot convert between float64 and int64. Adding {@link #BIAS} to an integer below 2^50
 * leaves its two's complement in the low bits of the sum. A page with any other operand, which
 * flags never are, is evaluated by the scalar definition.
 */
final class BitwiseKernels {
  private static final double BIAS = 0x1.8p52;
  private static final long BIAS_BITS = Double.doubleToRawLongBits(BIAS);
  private static final double MAGNITUDE_LIMIT = 0x1p50;

  private BitwiseKernels() {}

  static void apply(
      Operator operator, double[] first, double[] second, double[] output, int count) {
    if (findInexactLanes(first, count) != 0 || findInexactLanes(second, count) != 0) {
      ArithmeticKernels.applyScalar(operator, first, second, output, count);
    } else if (operator == Operator.SHIFT_RIGHT) {
      shiftRight(first, second, output, count);
    } else {
      long commonBits = operator == Operator.BIT_XOR ? 0 : -1;
      long differingBits = operator == Operator.BIT_AND ? 0 : -1;
      combineBits(first, second, commonBits, differingBits, output, count);
    }
  }

  /** Returns the lanes in which some value is neither missing nor a small integer. */
  private static long findInexactLanes(double[] values, int count) {
    long lanes = 0;
    for (int index = 0; index < count; index += DOUBLE_LANES) {
      DoubleVector value = DoubleVector.fromArray(DOUBLES, values, index);
      DoubleVector error = value.add(BIAS).sub(BIAS).sub(value);
      lanes |=
          error
              .abs()
              .compare(VectorOperators.GT, 0.0)
              .or(value.abs().compare(VectorOperators.GE, MAGNITUDE_LIMIT))
              .toLong();
    }
    return lanes;
  }

  /** Keeps the bits set in both operands, in exactly one, or in either. */
  private static void combineBits(
      double[] first,
      double[] second,
      long commonBits,
      long differingBits,
      double[] output,
      int count) {
    for (int index = 0; index < count; index += DOUBLE_LANES) {
      DoubleVector left = DoubleVector.fromArray(DOUBLES, first, index);
      DoubleVector right = DoubleVector.fromArray(DOUBLES, second, index);
      LongVector leftBits = left.add(BIAS).reinterpretAsLongs().sub(BIAS_BITS);
      LongVector rightBits = right.add(BIAS).reinterpretAsLongs().sub(BIAS_BITS);
      LongVector differing = leftBits.lanewise(VectorOperators.XOR, rightBits).and(differingBits);
      LongVector result = leftBits.and(rightBits).and(commonBits).or(differing);
      DoubleVector zeroOrMissing = left.add(right).mul(0.0);
      result
          .add(BIAS_BITS)
          .reinterpretAsDoubles()
          .sub(BIAS)
          .add(zeroOrMissing)
          .intoArray(output, index);
    }
  }

  private static void shiftRight(double[] first, double[] second, double[] output, int count) {
    for (int index = 0; index < count; index += DOUBLE_LANES) {
      DoubleVector left = DoubleVector.fromArray(DOUBLES, first, index);
      DoubleVector right = DoubleVector.fromArray(DOUBLES, second, index);
      DoubleVector distance =
          right.blend(63.0, right.sub(31.5).abs().compare(VectorOperators.GT, 32.0));
      LongVector leftBits = left.add(BIAS).reinterpretAsLongs().sub(BIAS_BITS);
      LongVector result =
          leftBits.lanewise(VectorOperators.ASHR, distance.add(BIAS).reinterpretAsLongs());
      DoubleVector zeroOrMissing = left.add(right).mul(0.0);
      result
          .add(BIAS_BITS)
          .reinterpretAsDoubles()
          .sub(BIAS)
          .add(zeroOrMissing)
          .intoArray(output, index);
    }
  }
}
