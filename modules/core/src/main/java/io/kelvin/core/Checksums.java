package io.kelvin.core;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The checksum of every stored format. */
public final class Checksums {
  private Checksums() {}

  /** Returns the CRC32C of the remaining {@code bytes}, and keeps their position. */
  public static int computeCrc32c(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.duplicate());
    return (int) checksum.getValue();
  }

  public static int computeCrc32c(byte[] bytes) {
    return computeCrc32c(ByteBuffer.wrap(bytes));
  }
}
