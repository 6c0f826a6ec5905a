package io.kelvin.storage;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.Payload;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * Assembles one blob from pieces in any order. The first piece at an offset wins; pieces that
 * overlap in any other way are refused. Not thread-safe.
 */
final class IncomingBlob implements AutoCloseable {
  private static final int MAX_EARLY_PIECES = 1024;
  private static final int READ_BACK_LENGTH = 256 * 1024;

  private final BlobKey key;
  private final long length;
  private final BlobStore.Draft draft;
  private final CRC32C prefixChecksum = new CRC32C();

  /** The end offsets of the pieces that lie beyond a gap, by start offset. */
  private final TreeMap<Long, Long> earlyPieces = new TreeMap<>();

  private long prefixLength;
  private OptionalInt expectedChecksum = OptionalInt.empty();

  IncomingBlob(BlobStore store, BlobKey key, long length) {
    this(
        key,
        length,
        key.isTile() ? store.createTileDraft(key, length) : store.createPackDraft(length));
  }

  IncomingBlob(BlobKey key, long length, BlobStore.Draft draft) {
    this.key = key;
    this.length = length;
    this.draft = draft;
  }

  /** Adds a piece; {@code checksum} is that of the blob, and is read only with its last bytes. */
  void add(long offset, ByteBuffer bytes, int checksum) {
    long end = offset + bytes.remaining();
    if (end == length) {
      if (expectedChecksum.orElse(checksum) != checksum) {
        throw new KelvinException(
            ErrorCode.CONFLICT, key + " is being received with other contents");
      }
      expectedChecksum = OptionalInt.of(checksum);
    }
    if (end <= prefixLength || end == earlyPieces.getOrDefault(offset, -1L)) {
      return;
    }
    Map.Entry<Long, Long> previous = earlyPieces.lowerEntry(end);
    if (offset < prefixLength
        || (previous != null && previous.getValue() > offset)
        || earlyPieces.size() >= MAX_EARLY_PIECES) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "the piece of %s at offset %d overlaps another or is too far ahead"
              .formatted(key, offset));
    }
    draft.write(offset, bytes);
    if (offset > prefixLength) {
      earlyPieces.put(offset, end);
      return;
    }
    prefixChecksum.update(bytes.duplicate());
    prefixLength = end;
    while (earlyPieces.containsKey(prefixLength)) {
      readBack(earlyPieces.pollFirstEntry().getValue());
    }
  }

  boolean isComplete() {
    return prefixLength == length;
  }

  /** Publishes the complete blob, or throws CORRUPT_DATA. */
  void publish(boolean isDurable) {
    int checksum = (int) prefixChecksum.getValue();
    if (!expectedChecksum.equals(OptionalInt.of(checksum))) {
      throw new KelvinException(
          ErrorCode.CORRUPT_DATA, "the received bytes of " + key + " have a wrong checksum");
    }
    draft.publish(key, checksum, isDurable);
  }

  @Override
  public void close() {
    draft.close();
  }

  private void readBack(long end) {
    while (prefixLength < end) {
      int count = (int) Math.min(READ_BACK_LENGTH, end - prefixLength);
      try (Payload bytes = draft.read(prefixLength, count)) {
        prefixChecksum.update(bytes.getBuffer());
      }
      prefixLength += count;
    }
  }
}
