package io.kelvin.storage;

/** Arithmetic on CRC32Cs, as polynomials over GF(2) whose highest bit is the coefficient of x^0. */
final class ChecksumArithmetic {
  /** The CRC32C of any bytes that end with the little-endian CRC32C of the others. */
  static final int RESIDUE = 0x48674BC7;

  private static final int POLYNOMIAL = 0x82F63B78;
  private static final int X_TO_THE_EIGHTH = Integer.MIN_VALUE >>> Byte.SIZE;

  private ChecksumArithmetic() {}

  /** Returns the CRC32C of the concatenation of two byte sequences, from those of each. */
  static int combineChecksums(int first, int second, long secondLength) {
    int shifted = first;
    int power = X_TO_THE_EIGHTH;
    for (long exponent = secondLength; exponent > 0; exponent >>= 1) {
      if ((exponent & 1) != 0) {
        shifted = multiplyPolynomials(shifted, power);
      }
      power = multiplyPolynomials(power, power);
    }
    return shifted ^ second;
  }

  private static int multiplyPolynomials(int left, int right) {
    int product = 0;
    int term = right;
    for (int bits = left; bits != 0; bits <<= 1) {
      product ^= term & (bits >> 31);
      term = (term >>> 1) ^ (POLYNOMIAL & -(term & 1));
    }
    return product;
  }
}
