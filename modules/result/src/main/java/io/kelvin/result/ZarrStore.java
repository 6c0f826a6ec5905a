package io.kelvin.result;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The objects of a result, by key. Its {@code toString} names it in errors. Thread-safe. */
public interface ZarrStore {
  /**
   * Returns what {@code decoder} makes of an object, or null if the object is absent. A store can
   * cache that value, so a key always has the same decoder, and the caller changes no byte.
   */
  byte @Nullable [] readObject(String key, UnaryOperator<byte[]> decoder) throws IOException;

  /** A result in a directory. */
  record Directory(Path path) implements ZarrStore {
    @Override
    public byte @Nullable [] readObject(String key, UnaryOperator<byte[]> decoder)
        throws IOException {
      try {
        return decoder.apply(Files.readAllBytes(path.resolve(key)));
      } catch (NoSuchFileException absent) {
        return null;
      }
    }

    @Override
    public String toString() {
      return path.toString();
    }
  }
}
