package io.kelvin.scan;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** The vector species of the kernels; at most 512 bits, so that their lanes divide a word. */
final class Species {
  private static final int BIT_COUNT =
      Math.clamp(Integer.highestOneBit(IntVector.SPECIES_PREFERRED.vectorBitSize()), 128, 512);

  static final VectorSpecies<Double> DOUBLES =
      VectorSpecies.of(double.class, VectorShape.forBitSize(BIT_COUNT));
  static final VectorSpecies<Integer> INTS =
      VectorSpecies.of(int.class, VectorShape.forBitSize(BIT_COUNT));

  static final VectorSpecies<Float> FLOATS = INTS.withLanes(float.class);

  static final VectorSpecies<Long> LONGS = INTS.withLanes(long.class);

  /** Has as many lanes as {@link #DOUBLES}. */
  static final VectorSpecies<Integer> HALF_INTS =
      VectorSpecies.of(int.class, VectorShape.forBitSize(BIT_COUNT / 2));

  static final int DOUBLE_LANES = BIT_COUNT / Double.SIZE;
  static final int INT_LANES = BIT_COUNT / Integer.SIZE;

  /** AVX2 and NEON have no instruction that compresses lanes. */
  static final boolean HAS_COMPRESS = BIT_COUNT == 512;

  /**
   * Changes no index into a page or a batch; it lets the compiler fold constants into addresses.
   */
  static final int INDEX_MASK = 0xFFFF;

  private Species() {}
}
