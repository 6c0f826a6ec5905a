package io.kelvin.aggregate;

import static io.kelvin.aggregate.Species.FLOATS;
import static io.kelvin.aggregate.Species.INT_LANES;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;

/**
 * A float32 formula that gives every float32 value the bin that the float64 definition of a
 * histogram gives it, at twice as many values per vector.
 *
 * @param low the least float32 value that has a bin
 * @param high the greatest one
 */
record Float32Bins(float low, float high, float scale) {
  /** Returns null if the formula differs from the definition for some value. */
  static @Nullable Float32Bins tryCreate(
      double low, double high, int binCount, double toleranceBins) {
    double scale = binCount / (high - low);
    Float32Bins bins = new Float32Bins(roundUp(low), -roundUp(-high), roundUp(scale));
    if (!(bins.low < bins.high && (bins.high - bins.low) * bins.scale < binCount + 1)) {
      return null;
    }
    // Both functions are monotonic, so they are equal if they step at the same values.
    for (int bin = 1; bin < binCount; bin++) {
      float first = bins.findFirstValue(bin);
      if (bins.getBin(first) < bin
          || (first - low) * scale + toleranceBins < bin
          || (Math.nextDown(first) - low) * scale + toleranceBins >= bin) {
        return null;
      }
    }
    return bins;
  }

  private static float roundUp(double value) {
    float nearest = (float) value;
    return nearest < value ? Math.nextUp(nearest) : nearest;
  }

  private int getBin(float value) {
    return (int) ((value - low) * scale);
  }

  /** Returns the least value whose bin is at least {@code bin}, or else {@link #high}. */
  private float findFirstValue(int bin) {
    float below = low;
    float first = high;
    while (Math.nextUp(below) < first) {
      float middle = (float) (((double) below + first) / 2);
      if (getBin(middle) < bin) {
        below = middle;
      } else {
        first = middle;
      }
    }
    return first;
  }

  /** Writes each value's bin: the bin count may stand for the last one, and -1 means none. */
  void computeBins(float[] values, int length, int[] bins) {
    FloatVector lows = FloatVector.broadcast(FLOATS, low);
    FloatVector highs = FloatVector.broadcast(FLOATS, high);
    FloatVector scales = FloatVector.broadcast(FLOATS, scale);
    FloatVector noBin = FloatVector.broadcast(FLOATS, -1);
    for (int index = 0; index < length; index += INT_LANES) {
      FloatVector vector = FloatVector.fromArray(FLOATS, values, index);
      VectorMask<Float> hasBin =
          vector.compare(VectorOperators.GE, lows).and(vector.compare(VectorOperators.LE, highs));
      FloatVector position = noBin.blend(vector.sub(lows).mul(scales), hasBin);
      ((IntVector) position.convert(VectorOperators.F2I, 0)).intoArray(bins, index);
    }
  }
}
