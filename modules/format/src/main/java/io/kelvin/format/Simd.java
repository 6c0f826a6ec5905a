package io.kelvin.format;

import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** The vector species of the codec's kernels. No encoded byte depends on them. */
final class Simd {
  private static final int BIT_COUNT =
      Math.clamp(Integer.highestOneBit(VectorShape.preferredShape().vectorBitSize()), 128, 512);
  private static final VectorShape SHAPE = VectorShape.forBitSize(BIT_COUNT);
  private static final VectorShape HALF_SHAPE = VectorShape.forBitSize(BIT_COUNT / 2);

  static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_128.withShape(SHAPE);
  static final VectorSpecies<Integer> INTS = IntVector.SPECIES_128.withShape(SHAPE);
  static final VectorSpecies<Long> LONGS = LongVector.SPECIES_128.withShape(SHAPE);
  static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_128.withShape(SHAPE);
  static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_128.withShape(SHAPE);

  /** Species with the lane count of {@link #DOUBLES}. */
  static final VectorSpecies<Integer> HALF_INTS = INTS.withShape(HALF_SHAPE);

  static final VectorSpecies<Float> HALF_FLOATS = FLOATS.withShape(HALF_SHAPE);

  static final int INT_LANES = BIT_COUNT / Integer.SIZE;
  static final int DOUBLE_LANES = BIT_COUNT / Double.SIZE;

  /** Whether compress and expand compile to instructions; otherwise scalar loops are faster. */
  static final boolean HAS_COMPRESS = BIT_COUNT >= 256;

  /** The elements after the last value of an array that kernels may read and overwrite. */
  static final int PADDING = 64;

  private static final int[] INT_LANE_BITS = IntStream.range(0, 16).map(i -> 1 << i).toArray();
  private static final long[] LONG_LANE_BITS = IntStream.of(INT_LANE_BITS).asLongStream().toArray();

  private Simd() {}

  /**
   * Returns a mask of the lanes whose bit is set. Unlike {@link VectorMask#fromLong}, this compiles
   * to instructions on every processor.
   */
  static VectorMask<Integer> toIntMask(int bits) {
    return IntVector.fromArray(INTS, INT_LANE_BITS, 0).and(bits).compare(VectorOperators.NE, 0);
  }

  static VectorMask<Long> toLongMask(long bits) {
    return LongVector.fromArray(LONGS, LONG_LANE_BITS, 0).and(bits).compare(VectorOperators.NE, 0);
  }
}
