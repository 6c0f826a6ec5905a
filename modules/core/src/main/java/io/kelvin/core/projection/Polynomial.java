package io.kelvin.core.projection;

import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;

/**
 * The polynomial of degree 23 that interpolates a function at the Chebyshev nodes of {@code
 * [-limit, limit]}. For the analytic functions of this package, its error is about 1e-14 of the
 * greatest value.
 *
 * <p>It uses only additions and multiplications, which Java rounds alike in scalar and in vector
 * code. Each loop is small enough for the JIT compiler to vectorize it.
 */
final class Polynomial {
  private static final int TERM_COUNT = 24;

  /**
   * Fewer inputs take a separate loop: the compiler vectorizes none that it has profiled as short.
   */
  private static final int MIN_VECTOR_COUNT = 32;

  /** The cosines of the multiples of {@code PI / (2 * TERM_COUNT)} in one turn. */
  private static final double[] COSINES = new double[4 * TERM_COUNT];

  static {
    Arrays.setAll(COSINES, index -> StrictMath.cos(index * Math.TAU / COSINES.length));
  }

  /** The symmetry of a function, which halves the terms to evaluate. */
  enum Parity {
    EVEN,
    ODD,
    NONE
  }

  /** Every second coefficient. The compiler hoists fields out of a loop, but not array elements. */
  private record Terms(
      double c0,
      double c1,
      double c2,
      double c3,
      double c4,
      double c5,
      double c6,
      double c7,
      double c8,
      double c9,
      double c10,
      double c11) {
    static Terms select(double[] all, int first) {
      return new Terms(
          all[first],
          all[first + 2],
          all[first + 4],
          all[first + 6],
          all[first + 8],
          all[first + 10],
          all[first + 12],
          all[first + 14],
          all[first + 16],
          all[first + 18],
          all[first + 20],
          all[first + 22]);
    }

    /** Returns {@code c0 + c1 * x^2 + c2 * x^4 + ...}. */
    double evaluate(double x) {
      return evaluateHead(x * x, evaluateTail(x * x));
    }

    // A compute node inlines no method of over 100 bytes, and a call prevents vectorization.
    private double evaluateHead(double z, double tail) {
      return c0 + z * (c1 + z * (c2 + z * (c3 + z * (c4 + z * (c5 + z * tail)))));
    }

    private double evaluateTail(double z) {
      return c6 + z * (c7 + z * (c8 + z * (c9 + z * (c10 + z * c11))));
    }
  }

  private final Parity parity;
  private final Terms evenTerms;
  private final Terms oddTerms;

  Polynomial(Parity parity, double limit, DoubleUnaryOperator function) {
    this.parity = parity;
    double[] values = new double[TERM_COUNT];
    Arrays.setAll(values, node -> function.applyAsDouble(limit * COSINES[2 * node + 1]));
    double[] coefficients = new double[TERM_COUNT];
    // The Chebyshev polynomials T(degree - 1) and T(degree) of x / limit, where T(-1) = T(1).
    double[] previous = new double[TERM_COUNT];
    double[] current = new double[TERM_COUNT];
    previous[1] = 1 / limit;
    current[0] = 1;
    for (int degree = 0; degree < TERM_COUNT; degree++) {
      double weight = 0;
      for (int node = 0; node < TERM_COUNT; node++) {
        weight += values[node] * COSINES[degree * (2 * node + 1) % COSINES.length];
      }
      weight *= (degree == 0 ? 1.0 : 2.0) / TERM_COUNT;
      double[] next = new double[TERM_COUNT];
      for (int power = 0; power < TERM_COUNT; power++) {
        coefficients[power] += weight * current[power];
        next[power] = (power == 0 ? 0 : 2 / limit * current[power - 1]) - previous[power];
      }
      previous = current;
      current = next;
    }
    evenTerms = Terms.select(coefficients, 0);
    oddTerms = Terms.select(coefficients, 1);
  }

  /** Fits a function of the latitude in radians; the polynomial takes degrees. */
  static Polynomial fitLatitude(Parity parity, DoubleUnaryOperator function) {
    return new Polynomial(parity, 90, degrees -> function.applyAsDouble(Math.toRadians(degrees)));
  }

  /** Fits {@code sin(factor * longitude)}, for degrees and a factor of at most 1. */
  static Polynomial fitSine(double factor) {
    return new Polynomial(
        Parity.ODD, 180, degrees -> StrictMath.sin(factor * Math.toRadians(degrees)));
  }

  static Polynomial fitCosine(double factor) {
    return new Polynomial(
        Parity.EVEN, 180, degrees -> StrictMath.cos(factor * Math.toRadians(degrees)));
  }

  double evaluate(double x) {
    return switch (parity) {
      case EVEN -> evenTerms.evaluate(x);
      case ODD -> x * oddTerms.evaluate(x);
      case NONE -> x * oddTerms.evaluate(x) + evenTerms.evaluate(x);
    };
  }

  /** The arrays must be distinct if the parity is {@link Parity#NONE}. */
  void evaluate(double[] inputs, double[] outputs, int count) {
    if (count < MIN_VECTOR_COUNT) {
      for (int index = 0; index < count; index++) {
        outputs[index] = evaluate(inputs[index]);
      }
      return;
    }
    if (parity == Parity.EVEN) {
      setEven(evenTerms, inputs, outputs, count);
      return;
    }
    setOdd(oddTerms, inputs, outputs, count);
    if (parity == Parity.NONE) {
      addEven(evenTerms, inputs, outputs, count);
    }
  }

  private static void setEven(Terms terms, double[] inputs, double[] outputs, int count) {
    for (int index = 0; index < count; index++) {
      outputs[index] = terms.evaluate(inputs[index]);
    }
  }

  private static void setOdd(Terms terms, double[] inputs, double[] outputs, int count) {
    for (int index = 0; index < count; index++) {
      outputs[index] = inputs[index] * terms.evaluate(inputs[index]);
    }
  }

  private static void addEven(Terms terms, double[] inputs, double[] outputs, int count) {
    for (int index = 0; index < count; index++) {
      outputs[index] += terms.evaluate(inputs[index]);
    }
  }
}
