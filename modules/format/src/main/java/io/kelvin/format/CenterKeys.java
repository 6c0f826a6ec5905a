package io.kelvin.format;

import static io.kelvin.format.Simd.DOUBLES;
import static io.kelvin.format.Simd.DOUBLE_LANES;
import static io.kelvin.format.Simd.HALF_INTS;
import static io.kelvin.format.Simd.INTS;
import static io.kelvin.format.Simd.INT_LANES;
import static jdk.incubator.vector.VectorOperators.I2D;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.L2I;
import static jdk.incubator.vector.VectorOperators.LSHR;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;

/**
 * The keys that the centres of quanta have in a coordinate's own packing: the packed value is
 * {@code quantum * step + origin}. They are the predictions of a {@link Refinement}.
 */
record CenterKeys(ValueConverter converter, double step, double origin) {
  /** With this many integers per quantum, the rounded centre is well inside it. */
  private static final int MIN_INTEGER_STEP = 4;

  static CenterKeys create(ValueConverter converter, int quantaPerDegree) {
    return new CenterKeys(
        converter,
        1.0 / quantaPerDegree / converter.scale(),
        (0.5 / quantaPerDegree - converter.offset()) / converter.scale());
  }

  /** Returns whether the key of each quantum of the buckets decodes to a value in that quantum. */
  boolean canRepresent(BucketRange buckets) {
    if (converter.type() != PackedType.INT32) {
      return converter.type().isFloatingPoint() && converter.isIdentity();
    }
    return !converter.isFloat32Arithmetic()
        && Math.abs(step) >= MIN_INTEGER_STEP
        && Math.abs(getPackedCenter(buckets, 0)) < Integer.MAX_VALUE
        && Math.abs(getPackedCenter(buckets, buckets.count())) < Integer.MAX_VALUE;
  }

  /** Returns the bit width of the residuals in the middle one of the buckets. */
  int estimateResidualWidth(BucketRange buckets) {
    double center = getPackedCenter(buckets, buckets.count() / 2);
    double resolution =
        switch (converter.type()) {
          case FLOAT32 -> Math.ulp((float) center);
          case FLOAT64 -> Math.ulp(center);
          default -> 1;
        };
    return Math.getExponent(step / resolution) + 1;
  }

  /** Writes the keys of {@code count} quanta, and for float64 their upper halves. */
  void computeKeys(int[] quanta, int count, int[] keys, int[] highKeys) {
    switch (converter.type()) {
      case FLOAT32 -> computeFloatKeys(quanta, count, keys);
      case FLOAT64 -> computeDoubleKeys(quanta, count, 0, keys, highKeys);
      default ->
          computeDoubleKeys(quanta, count, CoordinateQuantizer.ROUNDING_ADDEND, keys, highKeys);
    }
  }

  private double getPackedCenter(BucketRange buckets, int bucket) {
    return ((buckets.origin() + bucket) << buckets.shift()) * step + origin;
  }

  private void computeFloatKeys(int[] quanta, int count, int[] keys) {
    float factor = (float) step;
    float addend = (float) origin;
    for (int i = 0; i < count; i += INT_LANES) {
      FloatVector quantum = (FloatVector) IntVector.fromArray(INTS, quanta, i).convert(I2F, 0);
      quantum.mul(factor).add(addend).reinterpretAsInts().intoArray(keys, i);
    }
  }

  private void computeDoubleKeys(
      int[] quanta, int count, double roundingAddend, int[] keys, int[] highKeys) {
    for (int i = 0; i < count; i += DOUBLE_LANES) {
      DoubleVector quantum =
          (DoubleVector) IntVector.fromArray(HALF_INTS, quanta, i).convertShape(I2D, DOUBLES, 0);
      LongVector bits = quantum.mul(step).add(origin).add(roundingAddend).reinterpretAsLongs();
      ((IntVector) bits.convertShape(L2I, HALF_INTS, 0)).intoArray(keys, i);
      ((IntVector) bits.lanewise(LSHR, 32).convertShape(L2I, HALF_INTS, 0)).intoArray(highKeys, i);
    }
  }
}
