package io.kelvin.ingest.jpeg2000;

/** The samples from ({@code left}, {@code top}) to before ({@code right}, {@code bottom}). */
record Region(int left, int top, int right, int bottom) {
  int getWidth() {
    return Math.max(0, right - left);
  }

  int getHeight() {
    return Math.max(0, bottom - top);
  }

  long getArea() {
    return (long) getWidth() * getHeight();
  }

  /** Returns the samples whose indices are {@code step} times these, plus the offsets. */
  Region subsample(long step, int columnOffset, int rowOffset) {
    return new Region(
        (int) Math.ceilDiv(left - columnOffset, step),
        (int) Math.ceilDiv(top - rowOffset, step),
        (int) Math.ceilDiv(right - columnOffset, step),
        (int) Math.ceilDiv(bottom - rowOffset, step));
  }

  /** Returns the indices of the cells of a grid from (0, 0) that intersect this region. */
  Region findCells(int widthBits, int heightBits) {
    return getArea() == 0
        ? new Region(0, 0, 0, 0)
        : new Region(
            left >> widthBits,
            top >> heightBits,
            ((right - 1) >> widthBits) + 1,
            ((bottom - 1) >> heightBits) + 1);
  }

  /**
   * Returns the part of this region that is in cell {@code number}, row-major, of {@code cells}.
   */
  Region clipToCell(Region cells, int number, int widthBits, int heightBits) {
    long column = cells.left + (long) (number % cells.getWidth());
    long row = cells.top + (long) (number / cells.getWidth());
    return clip(column << widthBits, row << heightBits, 1L << widthBits, 1L << heightBits);
  }

  Region clip(long column, long row, long width, long height) {
    return new Region(
        (int) Math.max(left, column),
        (int) Math.max(top, row),
        (int) Math.min(right, column + width),
        (int) Math.min(bottom, row + height));
  }
}
