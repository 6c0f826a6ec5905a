package io.kelvin.aggregate;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** The vector species of the kernels. A half species has half as many bits. */
final class Species {
  static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
  static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
  static final VectorSpecies<Float> HALF_FLOATS =
      FloatVector.SPECIES_PREFERRED.withShape(VectorShape.forBitSize(DOUBLES.vectorBitSize() / 2));
  static final VectorSpecies<Integer> HALF_INTS = HALF_FLOATS.withLanes(int.class);
  static final VectorSpecies<Short> HALF_SHORTS = HALF_FLOATS.withLanes(short.class);
  static final int DOUBLE_LANES = DOUBLES.length();
  static final int INT_LANES = INTS.length();

  private Species() {}
}
