package io.kelvin.client;

import io.kelvin.result.ChunkGrid;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The files of a Zarr directory under construction. It keeps their digests and syncs them early, so
 * that the directory is never listed or read back. Thread-safe.
 *
 * <p>A failed write throws {@link UncheckedIOException}, which tells it from a failed download.
 */
final class OutputFiles {
  private final Path root;
  private final BackgroundSync backgroundSync;
  private final Map<String, FileDigest> digestsByKey = new ConcurrentHashMap<>();

  /** Creates {@code root}, but never its parent, which the owner may delete at any time. */
  OutputFiles(Path root, FileTrees.PathAction sync) {
    this.root = root;
    backgroundSync = new BackgroundSync(sync);
    createDirectory("");
  }

  Path getRoot() {
    return root;
  }

  void writeFile(String key, byte[] bytes) {
    writeFile(key, bytes, FileDigest.of(bytes));
  }

  /** Writes the start of {@code bytes}, which has {@code digest}. */
  void writeFile(String key, byte[] bytes, FileDigest digest) {
    createParents(key);
    try (var output = new FileOutputStream(new File(root.toString(), key))) {
      output.write(bytes, 0, (int) digest.length());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    registerFile(key, digest);
  }

  /** Adds a complete file that was written by other means. */
  void registerFile(String key, FileDigest digest) {
    digestsByKey.put(key, digest);
    recordWrite(key, digest.length());
  }

  /** Schedules the sync of a file to which {@code byteCount} bytes were written. */
  void recordWrite(String key, long byteCount) {
    backgroundSync.addPath(root.resolve(key), byteCount);
  }

  /** Returns the content of a complete file, or throws if it has changed since it was written. */
  byte[] readFile(String key) throws IOException {
    byte[] bytes = Files.readAllBytes(root.resolve(key));
    if (!FileDigest.of(bytes).equals(digestsByKey.get(key))) {
      throw new IOException(root.resolve(key) + " has changed since it was downloaded");
    }
    return bytes;
  }

  boolean hasFile(String key) {
    return digestsByKey.containsKey(key);
  }

  /** Returns the keys of the chunks of {@code grid} that have a file. */
  List<String> listChunkKeys(ChunkGrid grid) {
    String prefix = grid.getKeyPrefix();
    return digestsByKey.keySet().stream().filter(key -> key.startsWith(prefix)).toList();
  }

  void createParents(String key) {
    String parentKey = ChunkGrid.getArrayName(key);
    if (!digestsByKey.containsKey(parentKey)) {
      createParents(parentKey);
      createDirectory(parentKey);
    }
  }

  /** Writes the {@link ZarrChecksum}, and returns once the directory is durable. */
  void sealDirectory() throws IOException {
    createParents(ZarrChecksum.FILE_NAME);
    writeFile(ZarrChecksum.FILE_NAME, ZarrChecksum.computeChecksum(new TreeMap<>(digestsByKey)));
    for (Map.Entry<String, FileDigest> entry : digestsByKey.entrySet()) {
      if (entry.getValue().length() == ZarrChecksum.NO_CONTENT.length()) {
        recordWrite(entry.getKey(), 0);
      }
    }
    backgroundSync.awaitCompletion();
  }

  private synchronized void createDirectory(String key) {
    try {
      if (!Files.isDirectory(root.resolve(key))) {
        Files.createDirectory(root.resolve(key));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    digestsByKey.put(key, ZarrChecksum.NO_CONTENT);
  }
}
