package io.kelvin.core;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * The last four bytes of a column chunk: the CRC32C of its other bytes XOR a salt, little-endian.
 *
 * <p>The CRC32C of the contents and the trailer together depends on the salt alone. A reader that
 * knows the salt therefore verifies both the bytes and their identity, without a stored checksum.
 * Each method takes the remaining bytes of a buffer, trailer included, and keeps its position.
 */
public final class ChecksumTrailer {
  public static final int LENGTH = Integer.BYTES;

  private ChecksumTrailer() {}

  /** Overwrites the trailer. */
  public static void writeTrailer(ByteBuffer bytes, int salt) {
    sliceTrailer(bytes).putInt(computeContentChecksum(bytes) ^ salt);
  }

  /** Returns the salt of intact bytes, and another number for corrupt ones. */
  public static int recoverSalt(ByteBuffer bytes) {
    return sliceTrailer(bytes).getInt() ^ computeContentChecksum(bytes);
  }

  /** Returns the CRC32C of any contents followed by their trailer with {@code salt}. */
  public static int getTotalChecksum(int salt) {
    CRC32C checksum = new CRC32C();
    for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
      checksum.update(salt >>> shift);
    }
    return (int) checksum.getValue();
  }

  private static int computeContentChecksum(ByteBuffer bytes) {
    return Checksums.computeCrc32c(bytes.slice(bytes.position(), bytes.remaining() - LENGTH));
  }

  private static ByteBuffer sliceTrailer(ByteBuffer bytes) {
    return bytes.slice(bytes.limit() - LENGTH, LENGTH).order(ByteOrder.LITTLE_ENDIAN);
  }
}
