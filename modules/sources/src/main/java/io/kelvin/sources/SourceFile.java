package io.kelvin.sources;

import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;

/**
 * A local or remote file. A failure that a retry can cure is an {@link IOException}, and any other
 * a {@link io.kelvin.core.KelvinException}, whose code is NOT_FOUND if the file does not exist.
 */
public interface SourceFile {
  /**
   * The bytes of a file.
   *
   * @param revision as {@link #fetchRevision} would have returned it before the first read
   */
  record Content(InputStream stream, Optional<String> revision) {}

  /** Returns the path or URL, without credentials. */
  String getLocation();

  /**
   * Returns the location with the query parameters that can select content. It can contain
   * credentials, and is for hashing only.
   */
  default String getIdentity() {
    return getLocation();
  }

  /** Returns the last segment of the path, decoded. */
  String getName();

  /** Returns the size with the ETag or modification time, if the file's host states them. */
  Optional<String> fetchRevision() throws IOException;

  /** The stream throws an {@link IOException} if it ends before its stated length. */
  Content openContent() throws IOException;
}
