package io.kelvin.ingest.zarr;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.ingest.source.Failures;
import io.kelvin.sources.PythonJson;
import io.kelvin.sources.Retries;
import io.kelvin.sources.SourceFile;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The objects below the root of a store, by key. Thread-safe. */
record StoreObjects(SourceFile root) {
  /** The requests that one tile has in flight. */
  static final int MAX_REQUEST_COUNT = 8;

  private static final int MAX_METADATA_BYTES = 64 << 20;

  /** Returns nothing only if the object does not exist; a refused request is a failure. */
  Optional<byte[]> readObject(String key, long maxBytes) {
    SourceFile file = root.resolveChild(key);
    return runUnlessAbsent(
        file,
        () -> {
          try (InputStream stream = file.openContent().stream()) {
            byte[] bytes = stream.readNBytes((int) maxBytes);
            if (stream.read() >= 0) {
              throw Failures.createCorrupt(key + " has more than " + maxBytes + " bytes");
            }
            return bytes;
          }
        });
  }

  Optional<Map<String, Object>> readJson(String key) {
    Optional<byte[]> bytes = readObject(key, MAX_METADATA_BYTES);
    try {
      return bytes.map(PythonJson::parseObject);
    } catch (KelvinException failure) {
      throw Failures.addContext(key, failure);
    }
  }

  /** Returns a text for an absent object too, and nothing if the host states no revision. */
  Optional<String> fetchRevision(String key) {
    SourceFile file = root.resolveChild(key);
    return runUnlessAbsent(file, file::fetchRevision).orElse(Optional.of("absent"));
  }

  /** Returns nothing if the host cannot list them. {@code prefix} is empty or ends in a slash. */
  Optional<List<String>> listDirectories(String prefix) {
    SourceFile directory = prefix.isEmpty() ? root : root.resolveChild(prefix);
    return Retries.runTransfer(directory.getLocation(), directory::listDirectories);
  }

  private static <T> Optional<T> runUnlessAbsent(SourceFile file, Retries.Transfer<T> transfer) {
    try {
      return Optional.of(Retries.runTransfer(file.getLocation(), transfer));
    } catch (KelvinException failure) {
      if (failure.getCode() == ErrorCode.NOT_FOUND) {
        return Optional.empty();
      }
      throw failure;
    }
  }
}
