package io.kelvin.export;

/** A box of an array's elements; rows ascend from the south. */
record Window(Range steps, Range rows, Range columns, Range bins) {
  /** A range of indices along one dimension. */
  record Range(int start, int length) {
    /** Returns the range of at most {@code maxLength} indices that stays below {@code limit}. */
    static Range clip(int start, int maxLength, int limit) {
      return new Range(start, Math.min(maxLength, limit - start));
    }
  }

  /** Returns the row-major index of an element, from indices relative to the window. */
  int getElementIndex(int step, int row, int column, int bin) {
    return ((step * rows.length() + row) * columns.length() + column) * bins.length() + bin;
  }
}
