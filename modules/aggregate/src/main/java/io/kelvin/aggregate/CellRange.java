package io.kelvin.aggregate;

import static io.kelvin.aggregate.Species.INTS;
import static io.kelvin.aggregate.Species.INT_LANES;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/** Finds the least and the greatest of a sequence of cell indices, packed in a long. */
final class CellRange {
  private CellRange() {}

  /** {@code cells} has at least one element, and a vector of padding past {@code length}. */
  static long findRange(int[] cells, int length) {
    IntVector minima = IntVector.broadcast(INTS, cells[0]);
    IntVector maxima = minima;
    int index = 0;
    for (; index < INTS.loopBound(length); index += INT_LANES) {
      IntVector vector = IntVector.fromArray(INTS, cells, index);
      minima = minima.min(vector);
      maxima = maxima.max(vector);
    }
    IntVector tail =
        IntVector.broadcast(INTS, cells[0])
            .blend(IntVector.fromArray(INTS, cells, index), INTS.indexInRange(index, length));
    return ((long) maxima.max(tail).reduceLanes(VectorOperators.MAX) << Integer.SIZE)
        | minima.min(tail).reduceLanes(VectorOperators.MIN);
  }

  static int getMinCell(long range) {
    return (int) range;
  }

  static int getMaxCell(long range) {
    return (int) (range >>> Integer.SIZE);
  }
}
