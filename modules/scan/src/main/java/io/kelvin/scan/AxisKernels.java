package io.kelvin.scan;

import static io.kelvin.scan.Species.DOUBLES;
import static io.kelvin.scan.Species.DOUBLE_LANES;
import static io.kelvin.scan.Species.HALF_INTS;
import static io.kelvin.scan.Species.INTS;
import static io.kelvin.scan.Species.INT_LANES;

import io.kelvin.core.GeographicMapping;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/** Turns coordinates into columns or rows, which are not yet clamped to the last one. */
final class AxisKernels {
  private AxisKernels() {}

  /** Maps coordinates that are all in the grid. */
  static void mapInterior(
      double[] degrees,
      double origin,
      double shift,
      double tolerance,
      double scale,
      int[] output,
      int count) {
    for (int index = 0; index < count; index++) {
      output[index] = computeIndex(degrees[index], origin, shift, tolerance, scale);
    }
  }

  static void mapInterior(
      float[] degrees,
      double origin,
      double shift,
      double tolerance,
      double scale,
      int[] output,
      int count) {
    for (int index = 0; index < count; index++) {
      output[index] = computeIndex(degrees[index], origin, shift, tolerance, scale);
    }
  }

  /** Maps valid or missing latitudes; the row of one outside the grid is -1. */
  static void mapAnyLatitudes(double[] latitudes, GeographicMapping grid, int[] output, int count) {
    mapRange(
        latitudes,
        grid.south(),
        grid.getLatitudeLimit(),
        grid.edgeToleranceDegrees(),
        grid.getRowScale(),
        output,
        count);
  }

  /** Maps valid or missing longitudes; the column of one outside the grid is -1. */
  static void mapAnyLongitudes(
      double[] longitudes, GeographicMapping grid, int[] output, int count) {
    double west = grid.west();
    double span = grid.span();
    double tolerance = grid.edgeToleranceDegrees();
    double scale = grid.getColumnScale();
    for (int index = 0; index < count; index += DOUBLE_LANES) {
      DoubleVector offset = DoubleVector.fromArray(DOUBLES, longitudes, index).sub(west);
      offset = offset.add(360.0, offset.compare(VectorOperators.LT, 0.0));
      offset = offset.add(360.0, offset.compare(VectorOperators.LT, 0.0));
      offset = offset.sub(360.0, offset.compare(VectorOperators.GE, 360.0));
      DoubleVector position =
          DoubleVector.broadcast(DOUBLES, -1.0)
              .blend(offset.add(tolerance).mul(scale), offset.compare(VectorOperators.LT, span));
      ((IntVector) position.convertShape(VectorOperators.D2I, HALF_INTS, 0))
          .intoArray(output, index);
    }
  }

  /** Maps valid or missing coordinates; the index of one outside {@code [start, limit)} is -1. */
  static void mapRange(
      double[] coordinates,
      double start,
      double limit,
      double tolerance,
      double scale,
      int[] output,
      int count) {
    for (int index = 0; index < count; index += DOUBLE_LANES) {
      DoubleVector coordinate = DoubleVector.fromArray(DOUBLES, coordinates, index);
      VectorMask<Double> isSelected =
          coordinate
              .compare(VectorOperators.GE, start)
              .and(coordinate.compare(VectorOperators.LT, limit));
      DoubleVector position =
          DoubleVector.broadcast(DOUBLES, -1.0)
              .blend(coordinate.sub(start).add(tolerance).mul(scale), isSelected);
      ((IntVector) position.convertShape(VectorOperators.D2I, HALF_INTS, 0))
          .intoArray(output, index);
    }
  }

  static void deselectNegative(int[] columns, int[] rows, long[] selection, int count) {
    for (int word = 0; word < Page.getWordCount(count); word++) {
      long bits = 0;
      for (int bit = 0; bit < Long.SIZE; bit += INT_LANES) {
        int index = word * Long.SIZE + bit;
        IntVector signs =
            IntVector.fromArray(INTS, columns, index).or(IntVector.fromArray(INTS, rows, index));
        bits |= signs.compare(VectorOperators.GE, 0).toLong() << bit;
      }
      selection[word] &= bits;
    }
  }

  private static int computeIndex(
      double degrees, double origin, double shift, double tolerance, double scale) {
    return (int) ((degrees - origin + shift + tolerance) * scale);
  }
}
