package io.kelvin.scan;

import java.util.Arrays;

/** A growing list of points in a plane. */
final class Vertices {
  private static final int PADDING = 64;

  /** The arrays have room for a vector past {@link #count}. */
  double[] x = new double[2 * PADDING];

  double[] y = new double[2 * PADDING];
  int count;

  void addVertex(double newX, double newY) {
    setCount(count + 1);
    x[count - 1] = newX;
    y[count - 1] = newY;
  }

  /** Truncates the list, or extends it with undefined points. */
  void setCount(int newCount) {
    if (newCount + PADDING > x.length) {
      x = Arrays.copyOf(x, 2 * newCount + PADDING);
      y = Arrays.copyOf(y, x.length);
    }
    count = newCount;
  }
}
