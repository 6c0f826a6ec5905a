package io.kelvin.sources;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** A file of a server, and the ways to reach the files beside it. */
public interface RemoteFile extends SourceFile {
  /**
   * Returns the file in the same directory whose name is the result of {@code renaming}, which gets
   * this file's name as its URL spells it. A query is kept, since its token may be valid for both.
   */
  RemoteFile resolveSibling(UnaryOperator<String> renaming);

  /** Returns whether the URL has more query than a signature, as a request to a service does. */
  default boolean hasParameters() {
    return false;
  }

  /** Returns this file, and the URLs of it to which its last request was redirected. */
  default List<RemoteFile> listAddresses() {
    return List.of(this);
  }

  /**
   * Returns the files of this directory whose names start with {@code prefix}, by name; or nothing
   * if the server gives no listing.
   */
  default Optional<Map<String, RemoteFile>> listSiblings(String prefix) {
    return Optional.empty();
  }
}
