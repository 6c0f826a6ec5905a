package io.kelvin.core.projection;

import java.util.Arrays;

/** Complex numbers, with operations on the first {@code count} that the compiler vectorizes. */
record ComplexArray(double[] real, double[] imaginary) {
  void fill(double value, int count) {
    Arrays.fill(real, 0, count, value);
    Arrays.fill(imaginary, 0, count, 0);
  }

  /** Adds {@code a * b} to each element. */
  void addProduct(ComplexArray a, ComplexArray b, int count) {
    for (int index = 0; index < count; index++) {
      double productReal = multiplyReal(a, b, index);
      double productImaginary = multiplyImaginary(a, b, index);
      real[index] += productReal;
      imaginary[index] += productImaginary;
    }
  }

  /** Replaces each element e with {@code 2 * a * b + term - e}. */
  void applyRecurrence(ComplexArray a, ComplexArray b, double term, int count) {
    for (int index = 0; index < count; index++) {
      double productReal = multiplyReal(a, b, index);
      double productImaginary = multiplyImaginary(a, b, index);
      real[index] = 2 * productReal + term - real[index];
      imaginary[index] = 2 * productImaginary - imaginary[index];
    }
  }

  private static double multiplyReal(ComplexArray a, ComplexArray b, int index) {
    return a.real[index] * b.real[index] - a.imaginary[index] * b.imaginary[index];
  }

  private static double multiplyImaginary(ComplexArray a, ComplexArray b, int index) {
    return a.real[index] * b.imaginary[index] + a.imaginary[index] * b.real[index];
  }
}
