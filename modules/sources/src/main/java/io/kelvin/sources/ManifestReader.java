package io.kelvin.sources;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.LineNumberReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/** Streams a list with one source per line: a path, a URL or a JSON object. */
public final class ManifestReader {
  private static final int MAX_LINE_LENGTH = 16 << 10;
  private static final List<String> KEYS = List.of("source", "tile_id", "time");

  private ManifestReader() {}

  /**
   * Passes each entry of {@code stream}, the manifest {@code name}, to {@code listener}.
   *
   * @param isRemote whether a server has sent the manifest, which then cannot name a local file
   */
  public static void readEntries(
      String name,
      InputStream stream,
      boolean isRemote,
      SourceStores stores,
      SourceListener listener)
      throws IOException {
    BOMInputStream bytes =
        BOMInputStream.builder()
            .setInputStream(stream)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    Charset charset =
        Charset.forName(Objects.requireNonNullElse(bytes.getBOMCharsetName(), "UTF-8"));
    // This reader turns CR and CRLF into LF.
    Reader reader = new LineNumberReader(new InputStreamReader(bytes, charset));
    long lineNumber = 0;
    for (String line; (line = readLine(name, reader)) != null; ) {
      lineNumber++;
      String text = line.strip();
      if (text.isEmpty() || text.startsWith("#")) {
        continue;
      }
      SourceEntry entry;
      try {
        entry = parseEntry(text, stores);
        if (isRemote && entry.file() instanceof LocalFile) {
          throw createError(
              "a remote manifest cannot name a local file; give full URLs, or download the manifest");
        }
      } catch (KelvinException failure) {
        listener.addFailure(name + ", line " + lineNumber, failure);
        continue;
      }
      listener.addEntry(entry);
    }
  }

  /** Unlike {@link BufferedReader#readLine}, bounds the memory for a file that is no list. */
  private static @Nullable String readLine(String name, Reader reader) throws IOException {
    StringBuilder line = new StringBuilder();
    for (int character; (character = reader.read()) != '\n'; ) {
      if (character < 0) {
        return line.isEmpty() ? null : line.toString();
      }
      if (character == 0 || line.length() == MAX_LINE_LENGTH) {
        throw createError(
            "%s is no list of files: it has a NUL character, or a line of over %d characters"
                .formatted(name, MAX_LINE_LENGTH));
      }
      line.append((char) character);
    }
    return line.toString();
  }

  private static SourceEntry parseEntry(String text, SourceStores stores) {
    if (LocalFile.isUndecodable(text)) {
      throw createError("the line is not valid UTF-8; save the manifest in that encoding");
    }
    if (!text.startsWith("{")) {
      return SourceEntry.ofFile(stores.getFile(text));
    }
    Map<String, Object> json = parseObject(text);
    if (!Set.copyOf(KEYS).containsAll(json.keySet())) {
      throw createError("the keys are %s; expected some of %s".formatted(json.keySet(), KEYS));
    }
    return new SourceEntry(
        stores.getFile(Json.getString(json, "source")),
        json.get("tile_id") != null ? Json.getString(json, "tile_id") : null,
        json.get("time") != null ? Json.getString(json, "time") : null,
        null);
  }

  /** Omits the parser's message, which can quote a signed URL. */
  private static Map<String, Object> parseObject(String text) {
    try {
      return Json.parseObject(text);
    } catch (KelvinException _) {
      throw createError("the line starts with '{', but is not one JSON object");
    }
  }

  private static KelvinException createError(String message) {
    return new KelvinException(ErrorCode.INVALID_INPUT, message);
  }
}
