package io.kelvin.format;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * The vector species of the codec's kernels. No encoded byte depends on them.
 *
 * <p>No method in this package takes or returns a vector. The JIT compiler inlines such a method in
 * some runs only, and in the others allocates every vector that crosses the call.
 */
final class Simd {
  private static final int BIT_COUNT =
      Math.clamp(Integer.highestOneBit(VectorShape.preferredShape().vectorBitSize()), 128, 512);
  private static final VectorShape SHAPE = VectorShape.forBitSize(BIT_COUNT);
  private static final VectorShape HALF_SHAPE = VectorShape.forBitSize(BIT_COUNT / 2);

  static final VectorSpecies<Integer> INTS = IntVector.SPECIES_128.withShape(SHAPE);
  static final VectorSpecies<Long> LONGS = LongVector.SPECIES_128.withShape(SHAPE);
  static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_128.withShape(SHAPE);
  static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_128.withShape(SHAPE);

  /**
   * Species with the lane count of {@link #DOUBLES}, only for loads, stores and conversions. The
   * Vector API's arithmetic has one type profile for all callers, and with two species in it, the
   * JIT compiler can allocate every vector that any kernel carries from one iteration to the next.
   */
  static final VectorSpecies<Integer> HALF_INTS = INTS.withShape(HALF_SHAPE);

  static final int INT_LANES = BIT_COUNT / Integer.SIZE;
  static final int DOUBLE_LANES = BIT_COUNT / Double.SIZE;

  /**
   * Changes no index into a chunk. It proves to the compiler that adding a constant cannot
   * overflow, so that the constant becomes part of the address (journal/float32-batches.md).
   */
  static final int INDEX_MASK = 0xFFFF;

  /** Whether compress and expand compile to instructions; otherwise scalar loops are faster. */
  static final boolean HAS_COMPRESS = BIT_COUNT >= 256;

  /** Whether {@code VectorMask.fromLong} is one instruction. */
  static final boolean HAS_MASK_REGISTERS = BIT_COUNT == 512;

  /** The elements after the last value of an array that kernels may read and overwrite. */
  static final int PADDING = 64;

  /**
   * Lane i holds 2^i, so {@code and(bits).eq(0)} is the mask of the clear bits. Unlike {@code
   * VectorMask.fromLong}, that compiles to instructions on every processor.
   */
  static final IntVector INT_LANE_BITS =
      IntVector.fromArray(INTS, IntStream.range(0, INT_LANES).map(i -> 1 << i).toArray(), 0);

  static final LongVector LONG_LANE_BITS =
      LongVector.fromArray(LONGS, LongStream.range(0, DOUBLE_LANES).map(i -> 1L << i).toArray(), 0);

  /**
   * Without mask registers: for each set of lanes, a vector that expands values to them. A lane of
   * the set has its source lane and the sign bit, and any other is 0.
   */
  static final int[] EXPANSIONS = createExpansions();

  private Simd() {}

  private static int[] createExpansions() {
    int[] expansions = new int[HAS_MASK_REGISTERS ? 0 : INT_LANES * (1 << INT_LANES)];
    for (int index = 0; index < expansions.length; index++) {
      int lanes = index / INT_LANES;
      int laneBit = 1 << (index % INT_LANES);
      expansions[index] =
          (lanes & laneBit) == 0 ? 0 : Integer.MIN_VALUE | Integer.bitCount(lanes & (laneBit - 1));
    }
    return expansions;
  }
}
