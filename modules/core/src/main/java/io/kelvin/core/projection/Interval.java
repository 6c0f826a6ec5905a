package io.kelvin.core.projection;

import java.util.function.DoubleUnaryOperator;

/** A closed range of numbers. Each operation returns a range that contains all of its results. */
public record Interval(double min, double max) {
  /** Exceeds the error of a {@link Polynomial} whose values are at most 1. */
  static final double POLYNOMIAL_ERROR = 1e-12;

  /** Replaces infinities, so that no product is NaN. In metres, it is far outside any grid. */
  private static final double MAX_MAGNITUDE = 1e15;

  /** Returns the range between two numbers in any order. */
  public static Interval between(double first, double second) {
    return new Interval(
        Math.clamp(Math.min(first, second), -MAX_MAGNITUDE, MAX_MAGNITUDE),
        Math.clamp(Math.max(first, second), -MAX_MAGNITUDE, MAX_MAGNITUDE));
  }

  public Interval mapMonotonic(DoubleUnaryOperator function) {
    return between(function.applyAsDouble(min), function.applyAsDouble(max));
  }

  public Interval unite(Interval other) {
    return new Interval(Math.min(min, other.min), Math.max(max, other.max));
  }

  public boolean intersects(Interval other) {
    return max >= other.min && min <= other.max;
  }

  public Interval widen(double margin) {
    return new Interval(min - margin, max + margin);
  }

  public double getMaxMagnitude() {
    return Math.max(-min, max);
  }

  Interval abs() {
    return new Interval(Math.max(0, Math.max(min, -max)), getMaxMagnitude());
  }

  Interval add(Interval other) {
    return new Interval(min + other.min, max + other.max);
  }

  Interval multiply(double factor) {
    return between(min * factor, max * factor);
  }

  Interval multiply(Interval other) {
    return multiply(other.min).unite(multiply(other.max));
  }

  Interval toRadians() {
    return multiply(Math.PI / 180);
  }

  Interval sin() {
    return new Interval(min - Math.PI / 2, max - Math.PI / 2).cos();
  }

  Interval cos() {
    Interval ends = mapMonotonic(StrictMath::cos);
    return new Interval(containsAngle(Math.PI) ? -1 : ends.min, containsAngle(0) ? 1 : ends.max)
        .widen(POLYNOMIAL_ERROR);
  }

  private boolean containsAngle(double radians) {
    return Math.ceil((min - radians) / Math.TAU) <= (max - radians) / Math.TAU;
  }
}
