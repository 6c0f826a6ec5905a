package io.kelvin.testing;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlobHeader;
import io.kelvin.protocol.proto.BlobFileKind;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.storage.BlobKey;
import io.kelvin.storage.BlobStore;
import io.kelvin.storage.DiskMeter;
import io.kelvin.storage.OpenRanges;
import io.kelvin.storage.ScrubProgress;
import io.kelvin.transport.Payload;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A blob store for single-threaded simulations, with the faults of a disk. */
public final class MemoryBlobStore implements BlobStore {
  private static final int SMALL_CACHE_BLOB_COUNT = 4;

  /** {@code info} is what the node cached when it opened the file, which no fault changes. */
  private record Blob(byte[] file, Info info, boolean isDurable) {
    int getContentLength() {
      return Math.max(0, file.length - BlobHeader.LENGTH);
    }
  }

  private final Map<BlobKey, Blob> blobs = new LinkedHashMap<>();
  private final Map<BlobKey, Blob> quarantinedBlobs = new LinkedHashMap<>();
  private final Map<BlobKey, Blob> partialBlobs = new LinkedHashMap<>();

  /** The offsets in stored files whose reads fail. */
  private final Map<BlobKey, BitSet> unreadableOffsets = new HashMap<>();

  private final SequencedSet<BlobKey> cachedKeys = new LinkedHashSet<>();
  private final long capacityBytes;
  private boolean hasSmallCache;
  private boolean isFull;
  private boolean hasFailed;
  private boolean isReadOnly;
  private @Nullable ScrubProgress scrubProgress;

  public MemoryBlobStore(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns the disk as it would be after a power loss now: its durable blobs alone. */
  public MemoryBlobStore copyDurableBlobs() {
    MemoryBlobStore copy = new MemoryBlobStore(capacityBytes);
    copy.blobs.putAll(blobs);
    copy.blobs.values().removeIf(blob -> !blob.isDurable());
    copy.quarantinedBlobs.putAll(quarantinedBlobs);
    copy.partialBlobs.putAll(partialBlobs);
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
    addReadError(key, 0, getBlob(key).file().length);
  }

  /** Limits the error to the file offsets from {@code start} to before {@code end}. */
  public void addReadError(BlobKey key, int start, int end) {
    unreadableOffsets.computeIfAbsent(key, _ -> new BitSet()).set(start, end);
  }

  public void removeReadError(BlobKey key) {
    unreadableOffsets.remove(key);
  }

  /** Corrupts an existing blob; {@code bitIndex} wraps around its length. */
  public void flipBit(BlobKey key, int bitIndex) {
    int length = getBlob(key).getContentLength();
    if (length > 0) {
      changeFile(
          key,
          file -> {
            file[BlobHeader.LENGTH + Math.floorMod(bitIndex >> 3, length)] ^=
                (byte) (1 << (bitIndex & 7));
            return file;
          });
    }
  }

  /** Leaves an existing blob with no content. */
  public void truncateBlob(BlobKey key) {
    changeFile(key, file -> Arrays.copyOf(file, BlobHeader.LENGTH));
  }

  /**
   * Overwrites the file of {@code target} with that of {@code source}, as a misdirected write does.
   */
  public void overwriteBlob(BlobKey target, BlobKey source) {
    byte[] file = getBlob(source).file();
    changeFile(target, _ -> file);
  }

  /** Replaces a blob's stored file, header included, if it exists. {@code change} gets a copy. */
  public void changeFile(BlobKey key, UnaryOperator<byte[]> change) {
    blobs.computeIfPresent(
        key, (_, old) -> new Blob(change.apply(old.file().clone()), old.info(), old.isDurable()));
  }

  @Override
  public Draft createDraft(long length) {
    probeWritesAndListings();
    if (length > getFreeBytes()) {
      throw new KelvinException(
          ErrorCode.DISK_FULL, "the disk has no room for " + length + " bytes");
    }
    byte[] file = new byte[Math.toIntExact(BlobHeader.LENGTH + length)];
    ByteBuffer contents = ByteBuffer.wrap(file, BlobHeader.LENGTH, (int) length).slice();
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
      public ByteBuffer mapZeroedBytes(Arena arena) {
        return contents.slice();
      }

      @Override
      public void publish(BlobKey key, int checksum, boolean isDurable) {
        probeWritesAndListings();
        unreadableOffsets.remove(key);
        quarantinedBlobs.remove(key);
        partialBlobs.remove(key);
        new BlobHeader(key.toMessage(), length, checksum).encode().get(file, 0, BlobHeader.LENGTH);
        blobs.put(key, new Blob(file, new Info(length, checksum), isDurable));
      }

      @Override
      public void publishPartial(BlobKey key, ByteBuffer header) {
        probeWritesAndListings();
        header.get(0, file, 0, BlobHeader.LENGTH);
        if (verify(key) != Condition.INTACT) {
          partialBlobs.put(key, new Blob(file, new Info(length, 0), true));
        }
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
    return blob == null ? UNKNOWN_LENGTH : blob.getContentLength();
  }

  @Override
  public long getQuarantinedLength(BlobKey key) {
    Blob blob = partialBlobs.getOrDefault(key, quarantinedBlobs.get(key));
    return blob == null ? UNKNOWN_LENGTH : blob.getContentLength();
  }

  @Override
  public boolean hasPartialFile(BlobKey key) {
    return partialBlobs.containsKey(key);
  }

  /** Keeps few blobs cached instead of all, so that most reads go through the disk queue. */
  public void setSmallCache(boolean hasSmallCache) {
    this.hasSmallCache = hasSmallCache;
  }

  @Override
  public @Nullable OpenRanges openCached(List<Range> ranges) {
    return !hasSmallCache || ranges.stream().allMatch(range -> cachedKeys.contains(range.key()))
        ? BlobStore.super.openCached(ranges)
        : null;
  }

  @Override
  public List<OpenRanges> load(List<List<Range>> requests, DiskMeter meter) {
    for (Range range : requests.stream().flatMap(List::stream).toList()) {
      if (cachedKeys.add(range.key())) {
        meter.recordRead(range.length(), true);
      }
      if (cachedKeys.size() > SMALL_CACHE_BLOB_COUNT) {
        cachedKeys.removeFirst();
      }
    }
    return BlobStore.super.load(requests, meter);
  }

  @Override
  public Payload read(List<Range> ranges, IntConsumer onMissing) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (int index = 0; index < ranges.size(); index++) {
      Range range = ranges.get(index);
      FileBytes file = readFile(getServedFileKind(range.key()), range);
      if (file == null
          || !file.unreadableIndices().isEmpty()
          || file.bytes().remaining() < range.length()) {
        onMissing.accept(index);
      } else {
        output.write(file.bytes().array(), file.bytes().arrayOffset(), range.length());
      }
    }
    return Payload.wrap(ByteBuffer.wrap(output.toByteArray()));
  }

  @Override
  public @Nullable FileBytes readFile(BlobFileKind fileKind, Range range) {
    Blob blob =
        switch (fileKind) {
          case BLOB_FILE_KIND_QUARANTINED -> quarantinedBlobs.get(range.key());
          case BLOB_FILE_KIND_PARTIAL -> partialBlobs.get(range.key());
          default -> blobs.get(range.key());
        };
    if (blob == null) {
      return null;
    }
    int start = (int) Math.min(blob.file().length, BlobHeader.LENGTH + range.offset());
    int length = Math.min(range.length(), blob.file().length - start);
    BitSet unreadableIndices = new BitSet();
    if (hasFailed) {
      unreadableIndices.set(0, length);
    } else if (fileKind == BlobFileKind.BLOB_FILE_KIND_STORED && isUnreadable(range.key())) {
      unreadableIndices =
          Objects.requireNonNull(unreadableOffsets.get(range.key())).get(start, start + length);
    }
    ByteBuffer bytes = ByteBuffer.wrap(blob.file(), start, length).slice();
    if (!unreadableIndices.isEmpty()) {
      bytes = ByteBuffer.allocate(length).put(bytes).flip();
      byte[] copy = bytes.array();
      unreadableIndices.stream().forEach(index -> copy[index] = 0);
    }
    return new FileBytes(bytes, unreadableIndices);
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
    if (blob.file().length < BlobHeader.LENGTH) {
      return Condition.CORRUPT;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(blob.file(), BlobHeader.LENGTH, blob.getContentLength());
    BlobHeader expected =
        new BlobHeader(key.toMessage(), blob.getContentLength(), (int) checksum.getValue());
    if (!expected.encode().equals(ByteBuffer.wrap(blob.file(), 0, BlobHeader.LENGTH))) {
      return Condition.CORRUPT;
    }
    partialBlobs.remove(key);
    return Condition.INTACT;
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
    Blob blob = blobs.remove(key);
    if (blob != null && key.isTile()) {
      quarantinedBlobs.put(key, blob);
    }
  }

  @Override
  public List<BlobKey> listQuarantinedTiles() {
    return Stream.concat(quarantinedBlobs.keySet().stream(), partialBlobs.keySet().stream())
        .distinct()
        .toList();
  }

  @Override
  public void delete(BlobKind kind, long id) {
    probeWritesAndListings();
    quarantinedBlobs.remove(new BlobKey(kind, id, 0));
    partialBlobs.remove(new BlobKey(kind, id, 0));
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
    return blobs.values().stream().mapToLong(Blob::getContentLength).sum();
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
  public void probeBufferedWrites() {
    probeWritesAndListings();
  }

  @Override
  public ScrubProgress loadScrubProgress(long nowSeconds) {
    return scrubProgress == null ? ScrubProgress.createInitial(0, nowSeconds) : scrubProgress;
  }

  @Override
  public void saveScrubProgress(ScrubProgress progress) {
    scrubProgress = progress;
  }

  private boolean isUnreadable(BlobKey key) {
    return hasFailed || (unreadableOffsets.containsKey(key) && blobs.containsKey(key));
  }

  private BlobFileKind getServedFileKind(BlobKey key) {
    if (hasPartialFile(key)) {
      return BlobFileKind.BLOB_FILE_KIND_PARTIAL;
    }
    return blobs.containsKey(key)
        ? BlobFileKind.BLOB_FILE_KIND_STORED
        : BlobFileKind.BLOB_FILE_KIND_QUARANTINED;
  }

  private Blob getBlob(BlobKey key) {
    return Objects.requireNonNull(blobs.get(key), key.toString());
  }
}
