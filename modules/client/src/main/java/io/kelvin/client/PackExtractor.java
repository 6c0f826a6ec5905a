package io.kelvin.client;

import io.kelvin.result.SlicePackReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Writes the entries of slice packs as the files of one Zarr directory. Thread-safe. */
final class PackExtractor {
  private static final ThreadLocal<byte[]> BUFFERS = ThreadLocal.withInitial(() -> new byte[0]);

  private final Path root;
  private final Map<Path, Path> createdDirectories = new ConcurrentHashMap<>();

  /** Creates {@code root}, but never its parent, which the owner may delete at any time. */
  PackExtractor(Path root) {
    this.root = createDirectory(root);
    createdDirectories.put(root, root);
  }

  Path getRoot() {
    return root;
  }

  /**
   * Writes each entry once its checksum is verified.
   *
   * @throws IOException if reading {@code pack} fails
   * @throws UncheckedIOException if writing a file fails
   */
  void extractPack(InputStream pack) throws IOException {
    SlicePackReader reader = new SlicePackReader(pack);
    while (reader.nextEntry()) {
      int length = reader.getValueLength();
      if (BUFFERS.get().length < length) {
        BUFFERS.set(new byte[Math.max(length, 2 * BUFFERS.get().length)]);
      }
      byte[] buffer = BUFFERS.get();
      reader.transferValue(OutputStream.nullOutputStream(), buffer);
      Path file = root.resolve(reader.getKey());
      createParents(file);
      try (OutputStream output = Files.newOutputStream(file)) {
        output.write(buffer, 0, length);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  private void createParents(Path path) {
    Path parent = path.getParent();
    if (parent != null && !createdDirectories.containsKey(parent)) {
      createParents(parent);
      createdDirectories.computeIfAbsent(parent, PackExtractor::createDirectory);
    }
  }

  private static Path createDirectory(Path directory) {
    try {
      return Files.createDirectory(directory);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
