package io.kelvin.format;

import static io.kelvin.core.CoarseCoordinates.EXACT_BOUNDARIES_PER_DEGREE;
import static io.kelvin.core.CoarseCoordinates.MARGIN_DEGREES;
import static io.kelvin.core.CoarseCoordinates.QUANTA_PER_DEGREE;
import static io.kelvin.format.Simd.DOUBLES;
import static io.kelvin.format.Simd.DOUBLE_LANES;
import static io.kelvin.format.Simd.HALF_INTS;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.L2I;
import static jdk.incubator.vector.VectorOperators.NE;

import io.kelvin.core.CoarseCoordinates;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;

/** Derives the keys of a coarse column, as {@link CoarseCoordinates} defines them. */
final class CoordinateQuantizer {
  static final CoordinateQuantizer DEFAULT = new CoordinateQuantizer(QUANTA_PER_DEGREE);
  static final CoordinateQuantizer SPARSE =
      new CoordinateQuantizer(CoarseCoordinates.SPARSE_QUANTA_PER_DEGREE);

  /** Adding this rounds to an integer, and leaves that in the low 32 bits of the sum. */
  static final double ROUNDING_ADDEND = 0x1.8p52;

  final int quantaPerDegree;

  /** Decodes a key to the centre of its quantum, to within a tenth of a quantum. */
  final ValueConverter converter;

  private final double maxDistanceFromCenter;

  private CoordinateQuantizer(int quantaPerDegree) {
    this.quantaPerDegree = quantaPerDegree;
    converter =
        new ValueConverter(
            PackedType.INT32,
            1f / quantaPerDegree,
            0.5f / quantaPerDegree,
            /* isFloat32Arithmetic= */ true);
    maxDistanceFromCenter = 0.5 - MARGIN_DEGREES * quantaPerDegree;
  }

  /** Returns the quantizer of a coarse column, or throws CORRUPT_DATA. */
  static CoordinateQuantizer forConverter(ValueConverter converter) {
    if (converter.equals(DEFAULT.converter)) {
      return DEFAULT;
    } else if (converter.equals(SPARSE.converter)) {
      return SPARSE;
    }
    throw Corruption.createError("a coarse coordinate column has the packing " + converter);
  }

  int findQuantum(double coordinate) {
    return (int) Math.floor(coordinate * quantaPerDegree);
  }

  /** Returns the value that stands for a coordinate in its coarse column. */
  double findCenter(double coordinate) {
    return converter.convertInteger(findQuantum(coordinate));
  }

  /**
   * Writes each coordinate's quantum to {@code keys}, and 0 for a missing one. Returns false if a
   * quantum cannot stand for its coordinate. Overwrites the padding of both arrays.
   *
   * @param coordinates within the valid range, or NaN
   */
  boolean quantize(double[] coordinates, int count, int[] keys) {
    Arrays.fill(coordinates, count, count + DOUBLE_LANES, Double.NaN);
    int rejectedCount = 0;
    for (int i = 0; i < count; i += DOUBLE_LANES) {
      DoubleVector coordinate = DoubleVector.fromArray(DOUBLES, coordinates, i);
      DoubleVector scaled = coordinate.mul((double) quantaPerDegree);
      DoubleVector nearest = scaled.add(ROUNDING_ADDEND).sub(ROUNDING_ADDEND);
      DoubleVector quantum = nearest.blend(nearest.sub(1.0), scaled.lt(nearest));
      LongVector key =
          quantum.add(ROUNDING_ADDEND).blend(0.0, scaled.compare(NE, scaled)).reinterpretAsLongs();
      ((IntVector) key.convertShape(L2I, HALF_INTS, 0)).intoArray(keys, i);
      DoubleVector distance = scaled.sub(quantum).sub(0.5).abs();
      if (rejectedCount == 0 && distance.compare(GT, maxDistanceFromCenter).anyTrue()) {
        rejectedCount += countRejected(coordinates, i, keys);
      }
    }
    return rejectedCount == 0;
  }

  /** Counts the coordinates of the vector at {@code start} that their quanta cannot stand for. */
  private int countRejected(double[] coordinates, int start, int[] keys) {
    int rejectedCount = 0;
    for (int i = start; i < start + DOUBLE_LANES; i++) {
      double coordinate = coordinates[i];
      double boundaries = coordinate * EXACT_BOUNDARIES_PER_DEGREE;
      if (Math.abs(coordinate * quantaPerDegree - keys[i] - 0.5) > maxDistanceFromCenter
          && boundaries != Math.rint(boundaries)) {
        rejectedCount++;
      }
    }
    return rejectedCount;
  }

  /** Returns the statistics of a coarse column chunk, given those of its coordinate. */
  ValueStatistics deriveStatistics(ValueStatistics exact) {
    // No centre has a smaller magnitude than that of quantum 0, apart from rounding.
    int lowestBitExponent = Math.getExponent(Math.ulp((float) converter.offset()));
    return new ValueStatistics(
        findCenter(exact.min()),
        findCenter(exact.max()),
        exact.missingCount(),
        lowestBitExponent,
        true);
  }
}
