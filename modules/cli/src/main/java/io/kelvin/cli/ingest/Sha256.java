package io.kelvin.cli.ingest;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** The hash that identifies a tile's content, and a saved layout. */
final class Sha256 {
  private Sha256() {}

  /** Returns the first 8 bytes of the hash of {@code text} in UTF-8, in big-endian order. */
  static long computePrefix(String text) {
    return HexFormat.fromHexDigitsToLong(computeHex(new byte[0], text), 0, 2 * Long.BYTES);
  }

  /** Returns the hash of {@code bytes} followed by {@code text} in UTF-8. */
  static String computeHex(byte[] bytes, String text) {
    return computeHexes(bytes, List.of(text)).getFirst();
  }

  /** Like {@link #computeHex} for each of {@code texts}, in one pass over {@code bytes}. */
  static List<String> computeHexes(byte[] bytes, List<String> texts) {
    try {
      MessageDigest prefix = MessageDigest.getInstance("SHA-256");
      prefix.update(bytes);
      List<String> hashes = new ArrayList<>();
      for (String text : texts) {
        MessageDigest digest = (MessageDigest) prefix.clone();
        hashes.add(HexFormat.of().formatHex(digest.digest(text.getBytes(StandardCharsets.UTF_8))));
      }
      return hashes;
    } catch (NoSuchAlgorithmException | CloneNotSupportedException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
