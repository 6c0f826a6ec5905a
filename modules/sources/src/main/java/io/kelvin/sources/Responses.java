package io.kelvin.sources;

import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Interprets the headers that HTTP and S3 have in common. */
final class Responses {
  private Responses() {}

  /**
   * Returns the length with the ETag, or else with the modification time; nothing if the server
   * states neither. An S3 listing may omit the quotes that the same ETag has in a header.
   */
  static Optional<String> formatRevision(
      @Nullable Object length, @Nullable String entityTag, @Nullable Object modificationTime) {
    String tag = entityTag == null ? "" : entityTag.replaceAll("^W/|\"", "").strip();
    if (!tag.isEmpty()) {
      return Optional.of(length + " " + tag);
    }
    return length == null || modificationTime == null
        ? Optional.empty()
        : Optional.of(length + " " + modificationTime);
  }

  /**
   * Removes the content coding gzip from {@code body}. Servers also state it for a file whose name
   * ends in .gz, and then mean that file's own compression.
   */
  static InputStream decodeBody(InputStream body, @Nullable String coding, String fileName)
      throws IOException {
    Packaging packaging = Packaging.findByName(fileName);
    if (coding == null
        || !coding.matches("(?i)(.*,)?\\s*(x-)?gzip\\s*(,.*)?")
        || packaging == Packaging.GZIP
        || packaging == Packaging.TAR_GZIP) {
      return body;
    }
    try {
      return Packaging.GZIP.decompressStream(body);
    } catch (IOException failure) {
      body.close();
      throw failure;
    }
  }
}
