package io.kelvin.result;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * The index at the start of a slice pack, which is a file of Zarr objects. Numbers are
 * little-endian.
 *
 * <pre>
 * 4 bytes  magic "KVSP"
 * uint32   version, 1
 * uint32   index length, from the magic through the index checksum
 * per entry:
 *   uint16   key length
 *   ...      key, ASCII
 *   uint32   value length
 *   uint32   CRC32C of the value
 * uint32   CRC32C of the index up to here
 * ...      the values, in the order of the entries
 * </pre>
 *
 * <p>To read one key by byte ranges, read {@link #HEADER_BYTES}, then {@link #getIndexLength}
 * bytes, then the range of {@link #findEntry}. Command-line start-up loads this class, so it uses
 * no lambda and no regular expression.
 */
public final class SlicePackIndex {
  public static final int HEADER_BYTES = 3 * Integer.BYTES;
  static final int MAGIC = 'K' | 'V' << 8 | 'S' << 16 | 'P' << 24;
  static final int VERSION = 1;
  static final int ENTRY_BYTES = Character.BYTES + 2 * Integer.BYTES;
  static final int MAX_INDEX_BYTES = 64 << 20;
  private static final int MAX_KEY_LENGTH = 512;

  /** One object of a pack; {@code offset} is from the start of the pack. */
  public record Entry(String key, long offset, int length, int checksum) {
    /** Throws unless the remaining bytes of {@code value} are this entry's. */
    public void verify(ByteBuffer value) {
      verifyChecksum(computeChecksum(value));
    }

    void verifyChecksum(int actualChecksum) {
      if (actualChecksum != checksum) {
        throw createError("the value of " + key + " has a wrong checksum");
      }
    }
  }

  private final List<Entry> entries;

  private SlicePackIndex(List<Entry> entries) {
    this.entries = Collections.unmodifiableList(entries);
  }

  /** Returns the length of the index, from at least {@link #HEADER_BYTES} leading bytes. */
  public static int getIndexLength(ByteBuffer firstBytes) {
    ByteBuffer header = firstBytes.slice().order(ByteOrder.LITTLE_ENDIAN);
    if (header.remaining() < HEADER_BYTES) {
      throw createError("it ends within its header");
    }
    if (header.getInt() != MAGIC) {
      throw createError("it does not begin with KVSP");
    }
    int version = header.getInt();
    if (version != VERSION) {
      throw createError("its version is " + version + ", and only " + VERSION + " is supported");
    }
    int length = header.getInt();
    if (length < HEADER_BYTES + Integer.BYTES || length > MAX_INDEX_BYTES) {
      throw createError("its index length is " + length);
    }
    return length;
  }

  /** Parses and verifies the index, from at least {@link #getIndexLength} leading bytes. */
  public static SlicePackIndex parse(ByteBuffer firstBytes) {
    int length = getIndexLength(firstBytes);
    ByteBuffer index = firstBytes.slice().order(ByteOrder.LITTLE_ENDIAN);
    if (index.remaining() < length) {
      throw createError("it ends within its index");
    }
    int expectedChecksum = index.getInt(length - Integer.BYTES);
    if (computeChecksum(index.limit(length - Integer.BYTES)) != expectedChecksum) {
      throw createError("its index has a wrong checksum");
    }
    List<Entry> entries = new ArrayList<>();
    long offset = length;
    for (index.position(HEADER_BYTES); index.hasRemaining(); ) {
      Entry entry = readEntry(index, offset);
      entries.add(entry);
      offset += entry.length();
    }
    return new SlicePackIndex(entries);
  }

  private static Entry readEntry(ByteBuffer index, long offset) {
    if (index.remaining() < ENTRY_BYTES
        || index.remaining() < ENTRY_BYTES + index.getChar(index.position())) {
      throw createError("its index ends within an entry");
    }
    byte[] keyBytes = new byte[index.getChar()];
    index.get(keyBytes);
    String key = new String(keyBytes, StandardCharsets.ISO_8859_1);
    int length = index.getInt();
    if (!isValidKey(key) || length < 0) {
      throw createError("it has the key " + Json.describe(key) + " with length " + length);
    }
    return new Entry(key, offset, length, index.getInt());
  }

  /**
   * Returns whether {@code key} is a relative path that stays within its directory: segments of
   * {@code A-Z a-z 0-9 _ - .} that do not begin with a dot, separated by slashes.
   */
  public static boolean isValidKey(String key) {
    char previous = '/';
    for (int index = 0; index < key.length(); index++) {
      char character = key.charAt(index);
      boolean isNameCharacter =
          (character < 0x80 && Character.isLetterOrDigit(character))
              || character == '_'
              || character == '-';
      if (!isNameCharacter && (previous == '/' || (character != '.' && character != '/'))) {
        return false;
      }
      previous = character;
    }
    return previous != '/' && key.length() <= MAX_KEY_LENGTH;
  }

  public List<Entry> getEntries() {
    return entries;
  }

  public Optional<Entry> findEntry(String key) {
    for (Entry entry : entries) {
      if (entry.key().equals(key)) {
        return Optional.of(entry);
      }
    }
    return Optional.empty();
  }

  static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.duplicate());
    return (int) checksum.getValue();
  }

  static KelvinException createError(String reason) {
    return new KelvinException(ErrorCode.CORRUPT_DATA, "invalid slice pack: " + reason);
  }
}
