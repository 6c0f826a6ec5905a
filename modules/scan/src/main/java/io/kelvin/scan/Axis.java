package io.kelvin.scan;

/** Equal intervals from {@code min} to {@code max}, {@code scale} per degree. */
record Axis(double min, double max, int count, double scale) {
  static Axis of(double min, double max, int count) {
    return new Axis(min, max, count, count / (max - min));
  }

  /** Returns the interval of a value, clamped to the axis. It is monotonic in the value. */
  int getIndex(double value) {
    return Math.max(0, Math.min((int) ((value - min) * scale), count - 1));
  }

  /** Returns the value at a fractional interval index. */
  double getValue(double position) {
    return min + position / scale;
  }

  boolean overlaps(double low, double high) {
    return high >= min && low <= max;
  }
}
