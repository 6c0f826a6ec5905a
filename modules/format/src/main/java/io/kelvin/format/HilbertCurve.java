package io.kelvin.format;

/** Orders the cells of a square so that cells close in the order are close in the plane. */
final class HilbertCurve {
  private HilbertCurve() {}

  /** Returns the position of cell (x, y) in a square of side {@code 2^bitCount}. */
  static long getPosition(int x, int y, int bitCount) {
    long position = 0;
    int swap = 0;
    int invert = 0;
    for (int bit = bitCount - 1; bit >= 0; bit--) {
      int xBit = (x >> bit) & 1;
      int yBit = (y >> bit) & 1;
      int change = ((xBit ^ yBit) & swap) ^ invert;
      int right = xBit ^ change;
      int top = yBit ^ change;
      position = (position << 2) | ((3 * right) ^ top);
      // The curve is transposed in the two bottom quadrants, and also inverted in the right one.
      swap ^= top ^ 1;
      invert ^= right & (top ^ 1);
    }
    return position;
  }
}
