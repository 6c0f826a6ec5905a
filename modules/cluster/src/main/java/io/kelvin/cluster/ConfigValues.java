package io.kelvin.cluster;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Typed access to configuration text, which remembers the keys that were asked for. */
final class ConfigValues {
  private static final int MAX_FILE_BYTES = 1 << 20;
  private static final List<String> BYTE_UNITS = List.of("KiB", "MiB", "GiB", "TiB");

  private final Map<String, String> values;
  private final Path baseDirectory;
  private final Set<String> knownKeys = new TreeSet<>();

  ConfigValues(Map<String, String> values, Path baseDirectory) {
    this.values = new TreeMap<>(values);
    this.baseDirectory = baseDirectory;
  }

  static Map<String, String> readProperties(Path file) {
    Map<String, String> values = new TreeMap<>();
    Properties parser =
        new Properties() {
          @Override
          public synchronized @Nullable Object put(Object key, Object value) {
            if (values.put(key.toString(), value.toString()) != null) {
              throw createError("key " + key + " appears twice in " + file);
            }
            return null;
          }
        };
    try {
      parser.load(new StringReader(readText(file, "the configuration file")));
    } catch (IOException | IllegalArgumentException failure) {
      throw createError(file + " is not in properties format: " + failure.getMessage());
    }
    return values;
  }

  static String readText(Path file, String description) {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] bytes = input.readNBytes(MAX_FILE_BYTES + 1);
      if (bytes.length > MAX_FILE_BYTES) {
        throw new IOException("the file exceeds " + MAX_FILE_BYTES + " bytes");
      }
      return Json.decodeText(bytes);
    } catch (IOException | KelvinException failure) {
      throw createError("cannot read " + description + " " + file + ": " + failure);
    }
  }

  static KelvinException createError(String message) {
    return new KelvinException(ErrorCode.INVALID_INPUT, message);
  }

  Set<String> getKeys() {
    return values.keySet();
  }

  @Nullable String find(String key) {
    knownKeys.add(key);
    String value = values.getOrDefault(key, "").strip();
    return value.isEmpty() ? null : value;
  }

  String getString(String key, String defaultValue) {
    String value = find(key);
    return value == null ? defaultValue : value;
  }

  String getString(String key) {
    String value = find(key);
    if (value == null) {
      throw createError("the configuration lacks " + key);
    }
    return value;
  }

  Path getPath(String key) {
    try {
      return baseDirectory.resolve(getString(key));
    } catch (InvalidPathException failure) {
      throw createError(key + " is not a path: " + failure.getMessage());
    }
  }

  boolean getBoolean(String key) {
    String value = getString(key, "false");
    if (!value.equals("true") && !value.equals("false")) {
      throw createError(key + " must be true or false, got " + Json.describe(value));
    }
    return value.equals("true");
  }

  /** Returns an integer, which may have a binary unit such as {@code MiB}. */
  long getNumber(String key, long defaultValue, long min, long max) {
    String text = getString(key, Long.toString(defaultValue));
    int unitIndex = Math.max(0, text.length() - 3);
    int shift = 10 * (BYTE_UNITS.indexOf(text.substring(unitIndex)) + 1);
    try {
      long count = Long.parseLong(shift == 0 ? text : text.substring(0, unitIndex).strip());
      long number = Math.multiplyExact(count, 1L << shift);
      if (number >= min && number <= max) {
        return number;
      }
    } catch (NumberFormatException | ArithmeticException _) {
      // Reported below, like a value out of range.
    }
    throw createError(
        "%s must be an integer from %d to %d, got %s"
            .formatted(key, min, max, Json.describe(find(key))));
  }

  void rejectUnknownKeys() {
    for (String key : values.keySet()) {
      if (!knownKeys.contains(key)) {
        throw createError(
            "unknown configuration key " + Json.describe(key) + "; expected one of " + knownKeys);
      }
    }
  }
}
