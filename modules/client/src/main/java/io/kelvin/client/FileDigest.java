package io.kelvin.client;

import io.kelvin.core.Checksums;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** The length and the CRC32C of a sequence of bytes. */
record FileDigest(long length, int checksum) {
  static final FileDigest EMPTY = new FileDigest(0, 0);

  private static final int BUFFER_BYTES = 128 << 10;

  /** In CRC32C's bit order, the highest bit of a polynomial is the coefficient of x^0. */
  private static final int POLYNOMIAL = 0x82F63B78;

  /** At index k, x^(8 * 2^k) modulo the polynomial, which shifts a checksum by 2^k bytes. */
  private static final int[] SHIFT_FACTORS = new int[Long.SIZE];

  static {
    SHIFT_FACTORS[0] = Integer.MIN_VALUE >>> Byte.SIZE;
    for (int index = 1; index < SHIFT_FACTORS.length; index++) {
      SHIFT_FACTORS[index] =
          multiplyPolynomials(SHIFT_FACTORS[index - 1], SHIFT_FACTORS[index - 1]);
    }
  }

  static FileDigest of(byte[] bytes) {
    return new FileDigest(bytes.length, Checksums.computeCrc32c(bytes));
  }

  static FileDigest readFile(Path path) throws IOException {
    var checksum = new CRC32C();
    byte[] buffer = new byte[Math.clamp(Files.size(path), 1, BUFFER_BYTES)];
    long length = 0;
    try (InputStream input = Files.newInputStream(path)) {
      for (int count; (count = input.read(buffer)) >= 0; length += count) {
        checksum.update(buffer, 0, count);
      }
    }
    return new FileDigest(length, (int) checksum.getValue());
  }

  /** Returns the digest of these bytes followed by those of {@code next}, without reading any. */
  FileDigest concatenate(FileDigest next) {
    int shifted = checksum;
    for (long bits = next.length; bits != 0; bits &= bits - 1) {
      shifted = multiplyPolynomials(shifted, SHIFT_FACTORS[Long.numberOfTrailingZeros(bits)]);
    }
    return new FileDigest(length + next.length, shifted ^ next.checksum);
  }

  private static int multiplyPolynomials(int left, int right) {
    int product = 0;
    for (; left != 0; left <<= 1) {
      product ^= right & (left >> (Integer.SIZE - 1));
      right = (right >>> 1) ^ (POLYNOMIAL & -(right & 1));
    }
    return product;
  }
}
