package io.kelvin.result;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * Reads the objects of a slice pack from a stream, in order, and verifies them. Every key is safe
 * to resolve against a directory. A truncated stream throws {@link EOFException}, and a wrong
 * checksum throws a {@code KelvinException}. {@link SlicePackIndex} finds one key by byte ranges.
 *
 * <pre>{@code
 * SlicePackReader reader = new SlicePackReader(input);
 * while (reader.nextEntry()) {
 *   store(reader.getKey(), reader.readValue());
 * }
 * }</pre>
 */
public final class SlicePackReader {
  private final InputStream input;
  private final List<SlicePackIndex.Entry> entries;
  private int entryIndex = -1;
  private boolean isValueUnread;

  /** Reads the index. The reader never reads past the pack, and does not close {@code input}. */
  public SlicePackReader(InputStream input) throws IOException {
    this.input = input;
    byte[] index = new byte[SlicePackIndex.HEADER_BYTES];
    readFully(index, 0, index.length);
    index = Arrays.copyOf(index, SlicePackIndex.getIndexLength(ByteBuffer.wrap(index)));
    readFully(index, SlicePackIndex.HEADER_BYTES, index.length - SlicePackIndex.HEADER_BYTES);
    entries = SlicePackIndex.parse(ByteBuffer.wrap(index)).getEntries();
  }

  /** Returns every object of the pack in {@code input}, by key. */
  public static Map<String, byte[]> readObjects(InputStream input) throws IOException {
    SlicePackReader reader = new SlicePackReader(input);
    Map<String, byte[]> objects = new LinkedHashMap<>();
    while (reader.nextEntry()) {
      objects.put(reader.getKey(), reader.readValue());
    }
    return objects;
  }

  public List<SlicePackIndex.Entry> getEntries() {
    return entries;
  }

  /** Advances to the next entry, and returns false if there is none. */
  public boolean nextEntry() throws IOException {
    if (isValueUnread) {
      input.skipNBytes(getValueLength());
    }
    isValueUnread = ++entryIndex < entries.size();
    return isValueUnread;
  }

  public String getKey() {
    return entries.get(entryIndex).key();
  }

  public int getValueLength() {
    return entries.get(entryIndex).length();
  }

  /** Returns the verified value of the current entry. */
  public byte[] readValue() throws IOException {
    byte[] value = new byte[getValueLength()];
    transferValue(OutputStream.nullOutputStream(), value);
    return value;
  }

  /**
   * Copies the value of the current entry to {@code output} through {@code buffer}. If this throws,
   * the bytes that it wrote must be discarded.
   */
  public void transferValue(OutputStream output, byte[] buffer) throws IOException {
    if (!isValueUnread || (buffer.length == 0 && getValueLength() > 0)) {
      throw new IllegalStateException("there is no unread value, or the buffer is empty");
    }
    isValueUnread = false;
    CRC32C checksum = new CRC32C();
    for (int remaining = getValueLength(); remaining > 0; remaining -= buffer.length) {
      int length = Math.min(remaining, buffer.length);
      readFully(buffer, 0, length);
      checksum.update(buffer, 0, length);
      output.write(buffer, 0, length);
    }
    entries.get(entryIndex).verifyChecksum((int) checksum.getValue());
  }

  private void readFully(byte[] buffer, int offset, int length) throws IOException {
    if (input.readNBytes(buffer, offset, length) < length) {
      throw new EOFException("the slice pack is truncated");
    }
  }
}
