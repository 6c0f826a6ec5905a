package io.kelvin.cli.ingest;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** The hash that identifies a tile's content, and a saved layout. */
final class Sha256 {
  private Sha256() {}

  /** Returns the first 8 bytes of the hash of {@code text} in UTF-8, in big-endian order. */
  static long computePrefix(String text) {
    return HexFormat.fromHexDigitsToLong(computeHex(new byte[0], text), 0, 2 * Long.BYTES);
  }

  /** Returns the hash of {@code bytes} followed by {@code text} in UTF-8. */
  static String computeHex(byte[] bytes, String text) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(bytes);
      digest.update(text.getBytes(StandardCharsets.UTF_8));
      return HexFormat.of().formatHex(digest.digest());
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
