package io.kelvin.client;

import io.kelvin.result.SlicePackIndex;
import io.kelvin.result.SlicePackReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Writes the entries of slice packs as the files of one Zarr directory. Thread-safe. */
final class PackExtractor {
  /** Small enough to stay in the core's cache between the socket and the file. */
  private static final int BUFFER_BYTES = 128 << 10;

  private static final ThreadLocal<byte[]> BUFFERS =
      ThreadLocal.withInitial(() -> new byte[BUFFER_BYTES]);

  private final Path root;
  private final Map<String, Path> directoriesByKey = new ConcurrentHashMap<>();

  /** Creates {@code root}, but never its parent, which the owner may delete at any time. */
  PackExtractor(Path root) {
    this.root = createDirectory(root);
  }

  Path getRoot() {
    return root;
  }

  /**
   * Writes, verifies and returns the entries. After a failure the files are invalid until the same
   * pack has been extracted again.
   *
   * @throws IOException if reading {@code pack} fails
   * @throws UncheckedIOException if writing a file fails
   */
  List<SlicePackIndex.Entry> extractPack(InputStream pack) throws IOException {
    SlicePackReader reader = new SlicePackReader(pack);
    while (reader.nextEntry()) {
      String key = reader.getKey();
      createParents(key);
      try (var output = new UncheckedFileOutput(new File(root.toString(), key))) {
        reader.transferValue(output, BUFFERS.get());
      }
    }
    return reader.getEntries();
  }

  private void createParents(String key) {
    String parentKey = key.substring(0, Math.max(0, key.lastIndexOf('/')));
    if (!parentKey.isEmpty() && !directoriesByKey.containsKey(parentKey)) {
      createParents(parentKey);
      directoriesByKey.computeIfAbsent(parentKey, _ -> createDirectory(root.resolve(parentKey)));
    }
  }

  private static Path createDirectory(Path directory) {
    try {
      return Files.isDirectory(directory) ? directory : Files.createDirectory(directory);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
