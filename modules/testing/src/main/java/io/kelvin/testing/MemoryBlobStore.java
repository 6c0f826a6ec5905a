package io.kelvin.testing;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlobHeader;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.storage.BlobKey;
import io.kelvin.storage.BlobStore;
import io.kelvin.transport.Payload;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A blob store for single-threaded simulations, with the faults of a disk. */
public final class MemoryBlobStore implements BlobStore {
  /** {@code info} is what the node cached when it opened the file, which no fault changes. */
  private record Blob(BlobHeader header, byte[] bytes, Info info, boolean isDurable) {}

  private final Map<BlobKey, Blob> blobs = new LinkedHashMap<>();
  private final Set<BlobKey> quarantinedKeys = new LinkedHashSet<>();
  private final Set<BlobKey> unreadableKeys = new HashSet<>();
  private final long capacityBytes;
  private boolean isFull;
  private boolean hasFailed;
  private boolean isReadOnly;
  private long scrubCursor;

  public MemoryBlobStore(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns the disk as it would be after a power loss now: its durable blobs alone. */
  public MemoryBlobStore copyDurableBlobs() {
    MemoryBlobStore copy = new MemoryBlobStore(capacityBytes);
    copy.blobs.putAll(blobs);
    copy.blobs.values().removeIf(blob -> !blob.isDurable());
    copy.quarantinedKeys.addAll(quarantinedKeys);
    return copy;
  }

  /** Makes the disk refuse new blobs, as if other files had filled it. */
  public void setFull(boolean isFull) {
    this.isFull = isFull;
  }

  /** Makes every operation end in an I/O error, without changing the stored bytes. */
  public void setFailed(boolean hasFailed) {
    this.hasFailed = hasFailed;
  }

  /** Makes every write, rename and deletion fail. */
  public void setReadOnly(boolean isReadOnly) {
    this.isReadOnly = isReadOnly;
  }

  /** Makes reads of an existing blob end in an I/O error, until it is replaced or deleted. */
  public void addReadError(BlobKey key) {
    unreadableKeys.add(key);
  }

  public void removeReadError(BlobKey key) {
    unreadableKeys.remove(key);
  }

  /** Corrupts an existing blob; {@code bitIndex} wraps around its length. */
  public void flipBit(BlobKey key, int bitIndex) {
    Blob blob = Objects.requireNonNull(blobs.get(key), key.toString());
    if (blob.bytes().length == 0) {
      return;
    }
    byte[] bytes = blob.bytes().clone();
    bytes[Math.floorMod(bitIndex >> 3, bytes.length)] ^= (byte) (1 << (bitIndex & 7));
    blobs.put(key, new Blob(blob.header(), bytes, blob.info(), blob.isDurable()));
  }

  /** Leaves an existing blob with no content. */
  public void truncateBlob(BlobKey key) {
    blobs.computeIfPresent(
        key, (_, old) -> new Blob(old.header(), new byte[0], old.info(), old.isDurable()));
  }

  /**
   * Overwrites the file of {@code target} with that of {@code source}, as a misdirected write does.
   */
  public void overwriteBlob(BlobKey target, BlobKey source) {
    Blob blob = Objects.requireNonNull(blobs.get(source), source.toString());
    blobs.computeIfPresent(
        target, (_, old) -> new Blob(blob.header(), blob.bytes(), old.info(), old.isDurable()));
  }

  @Override
  public Draft createDraft(long length) {
    probeWritesAndListings();
    if (length > getFreeBytes()) {
      throw new KelvinException(
          ErrorCode.DISK_FULL, "the disk has no room for " + length + " bytes");
    }
    ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(length));
    return new Draft() {
      @Override
      public void write(long offset, ByteBuffer bytes) {
        contents.put((int) offset, bytes, bytes.position(), bytes.remaining());
      }

      @Override
      public Payload read(long offset, int count) {
        return Payload.wrap(contents.slice((int) offset, count));
      }

      @Override
      public void publish(BlobKey key, int checksum, boolean isDurable) {
        probeWritesAndListings();
        unreadableKeys.remove(key);
        quarantinedKeys.remove(key);
        BlobHeader header = new BlobHeader(key.toMessage(), length, checksum);
        blobs.put(key, new Blob(header, contents.array(), new Info(length, checksum), isDurable));
      }

      @Override
      public void close() {}
    };
  }

  /** Has no reserve, because a simulated disk is full only by {@link #setFull}. */
  @Override
  public Draft createTileDraft(BlobKey key, long length) {
    return createDraft(length);
  }

  @Override
  public Draft createPackDraft(long length) {
    return createDraft(length);
  }

  @Override
  public long getEvictableBytes() {
    return 0;
  }

  @Override
  public void evictPacks(long length) {
    // No pack takes space that a tile needs.
  }

  @Override
  public long getTileReserveBytes() {
    return 0;
  }

  @Override
  public @Nullable Info getInfo(BlobKey key) {
    Blob blob = blobs.get(key);
    return blob == null || isUnreadable(key) ? null : blob.info();
  }

  @Override
  public long getStoredLength(BlobKey key) {
    Blob blob = blobs.get(key);
    return blob == null ? UNKNOWN_LENGTH : blob.bytes().length;
  }

  @Override
  public Payload read(List<Range> ranges, IntConsumer onMissing) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (int index = 0; index < ranges.size(); index++) {
      Range range = ranges.get(index);
      Blob blob = blobs.get(range.key());
      if (blob == null
          || isUnreadable(range.key())
          || range.offset() > blob.bytes().length - range.length()) {
        onMissing.accept(index);
      } else {
        int headerLength = range.offset() == BlobHeader.OFFSET ? BlobHeader.LENGTH : 0;
        output.write(blob.header().encode().array(), 0, headerLength);
        output.write(
            blob.bytes(), (int) range.offset() + headerLength, range.length() - headerLength);
      }
    }
    return Payload.wrap(ByteBuffer.wrap(output.toByteArray()));
  }

  @Override
  public Condition verify(BlobKey key) {
    if (isUnreadable(key)) {
      return Condition.UNREADABLE;
    }
    Blob blob = blobs.get(key);
    if (blob == null) {
      return Condition.MISSING;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(blob.bytes());
    return (int) checksum.getValue() == blob.header().contentChecksum()
            && BlobKey.of(blob.header().blob()).equals(key)
        ? Condition.INTACT
        : Condition.CORRUPT;
  }

  @Override
  public Condition quarantineIfDamaged(BlobKey key) {
    Condition condition = verify(key);
    if (condition == Condition.CORRUPT || (condition == Condition.UNREADABLE && !key.isTile())) {
      probeWritesAndListings();
      quarantine(key);
    }
    return condition;
  }

  /** Takes a blob out of the store, whatever its condition. */
  public void quarantine(BlobKey key) {
    if (blobs.remove(key) != null && key.isTile()) {
      quarantinedKeys.add(key);
    }
  }

  @Override
  public List<BlobKey> listQuarantinedTiles() {
    return List.copyOf(quarantinedKeys);
  }

  @Override
  public void delete(BlobKind kind, long id) {
    probeWritesAndListings();
    quarantinedKeys.remove(new BlobKey(kind, id, 0));
    blobs.keySet().removeIf(key -> key.kind() == kind && key.id() == id);
  }

  @Override
  public Page list(BlobKind kind, int position) {
    probeReads();
    return new Page(getKeys(kind), 0);
  }

  /** Returns the stored blobs, even if the disk has failed. */
  public List<BlobKey> getKeys(BlobKind kind) {
    return blobs.keySet().stream().filter(key -> key.kind() == kind).toList();
  }

  @Override
  public long getFreeBytes() {
    return isFull ? 0 : Math.max(0, capacityBytes - getStoredBytes());
  }

  @Override
  public long getStoredBytes() {
    return blobs.values().stream().mapToLong(blob -> blob.bytes().length).sum();
  }

  @Override
  public void probeReads() {
    if (hasFailed) {
      throw new KelvinException(ErrorCode.UNAVAILABLE, "Input/output error");
    }
  }

  @Override
  public void probeWritesAndListings() {
    probeReads();
    if (isReadOnly) {
      throw new KelvinException(ErrorCode.UNAVAILABLE, "Read-only file system");
    }
  }

  @Override
  public long loadScrubCursor() {
    return scrubCursor;
  }

  @Override
  public void saveScrubCursor(long id) {
    scrubCursor = id;
  }

  private boolean isUnreadable(BlobKey key) {
    return hasFailed || (unreadableKeys.contains(key) && blobs.containsKey(key));
  }
}
