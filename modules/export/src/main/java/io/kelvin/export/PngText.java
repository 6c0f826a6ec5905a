package io.kelvin.export;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** A result's attributes in a PNG, as uncompressed international text chunks. */
public final class PngText {
  static final String CHUNK_TYPE = "iTXt";

  /** Ends the keyword, and states no compression, no language and no translated keyword. */
  private static final String SEPARATOR = "\0".repeat(5);

  private PngText() {}

  static byte[] encodeAttribute(String name, Object value) {
    return (name + SEPARATOR + value).getBytes(UTF_8);
  }

  /** Returns the attributes before the first chunk that is invalid or truncated. */
  public static Map<String, Object> readAttributes(Path file) throws IOException {
    Map<String, Object> attributes = new HashMap<>();
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      if (input.readLong() != PngWriter.SIGNATURE) {
        return attributes;
      }
      for (int length; (length = input.readInt()) >= 0; input.skipNBytes(Integer.BYTES)) {
        if (new String(input.readNBytes(CHUNK_TYPE.length()), US_ASCII).equals(CHUNK_TYPE)) {
          String[] parts = new String(input.readNBytes(length), UTF_8).split(SEPARATOR, 2);
          if (parts.length == 2) {
            attributes.put(parts[0], parts[1]);
          }
        } else {
          input.skipNBytes(length);
        }
      }
    } catch (EOFException _) {
      // The last chunk has been read.
    }
    return attributes;
  }
}
