package io.kelvin.core;

/**
 * A Hilbert curve generalized to any rectangle, computed without tables.
 *
 * <p>The curve enters a region at (0, 0) and leaves it at (length - 1, 0). A long region is cut in
 * two across its length. Any other is cut in three: a transposed part that leads away from the
 * entry, the whole far side, and a transposed and mirrored part that leads to the exit.
 */
public final class RectangleCurve {
  private final int width;
  private final int height;

  public RectangleCurve(int width, int height) {
    this.width = width;
    this.height = height;
  }

  public int getIndex(int column, int row) {
    return width >= height
        ? computeIndex(column, row, width, height)
        : computeIndex(row, column, height, width);
  }

  int getColumn(int index) {
    return width >= height
        ? getAlong(computePoint(index, width, height))
        : getAcross(computePoint(index, height, width));
  }

  int getRow(int index) {
    return width >= height
        ? getAcross(computePoint(index, width, height))
        : getAlong(computePoint(index, height, width));
  }

  private static int computeIndex(int along, int across, int length, int breadth) {
    if (length == 1 || breadth == 1) {
      return along + across;
    }
    if (isLong(length, breadth)) {
      int cut = getEvenHalf(length);
      return along < cut
          ? computeIndex(along, across, cut, breadth)
          : cut * breadth + computeIndex(along - cut, across, length - cut, breadth);
    }
    int near = getEvenHalf(breadth);
    int half = length / 2;
    if (across >= near) {
      return near * half + computeIndex(along, across - near, length, breadth - near);
    }
    return along < half
        ? computeIndex(across, along, near, half)
        : near * half
            + length * (breadth - near)
            + computeIndex(near - 1 - across, length - 1 - along, near, length - half);
  }

  private static long computePoint(int index, int length, int breadth) {
    if (length == 1 || breadth == 1) {
      return breadth == 1 ? packPoint(index, 0) : packPoint(0, index);
    }
    if (isLong(length, breadth)) {
      int cut = getEvenHalf(length);
      return index < cut * breadth
          ? computePoint(index, cut, breadth)
          : packPoint(cut, 0) + computePoint(index - cut * breadth, length - cut, breadth);
    }
    int near = getEvenHalf(breadth);
    int half = length / 2;
    int farStart = near * half;
    int farEnd = farStart + length * (breadth - near);
    if (index < farStart) {
      return transposePoint(computePoint(index, near, half));
    }
    if (index < farEnd) {
      return packPoint(0, near) + computePoint(index - farStart, length, breadth - near);
    }
    return packPoint(length - 1, near - 1)
        - transposePoint(computePoint(index - farEnd, near, length - half));
  }

  private static boolean isLong(int length, int breadth) {
    return 2L * length > 3L * breadth;
  }

  /** Halves a side, preferring an even part, because an odd one forces a diagonal step. */
  private static int getEvenHalf(int side) {
    int half = side / 2;
    return side > 2 ? half + (half & 1) : half;
  }

  private static long packPoint(int along, int across) {
    return (long) along << 32 | across;
  }

  private static long transposePoint(long point) {
    return Long.rotateLeft(point, 32);
  }

  private static int getAlong(long point) {
    return (int) (point >>> 32);
  }

  private static int getAcross(long point) {
    return (int) point;
  }
}
