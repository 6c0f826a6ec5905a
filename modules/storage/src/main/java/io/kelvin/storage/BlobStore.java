package io.kelvin.storage;

import io.kelvin.protocol.proto.BlobFileKind;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.transport.Payload;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Immutable blobs on one node. Methods are thread-safe, may block, and throw KelvinException. */
public interface BlobStore {
  long UNKNOWN_LENGTH = -1;

  /** A blob's length and CRC32C. */
  record Info(long length, int checksum) {}

  record Range(BlobKey key, long offset, int length) {}

  /** A range of a file, up to the file's end, and the indices in it that had an I/O error. */
  record FileBytes(ByteBuffer bytes, BitSet unreadableIndices) {}

  /** Some of the blobs of one kind; {@code nextPosition} is 0 after the last page. */
  record Page(List<BlobKey> keys, int nextPosition) {}

  /** The outcome of reading a whole blob. */
  enum Condition {
    INTACT,
    MISSING,
    /** The bytes were read, and are wrong. */
    CORRUPT,
    /** An I/O error, which says nothing about the stored bytes. */
    UNREADABLE
  }

  /** A verification of one blob, whose steps run one at a time. */
  interface Verification extends AutoCloseable {
    /** Returns null if there is more to read. */
    @Nullable Condition verifyNextPiece(DiskMeter meter);

    @Override
    default void close() {}
  }

  /** Space for the bytes of a blob, invisible until it is published. A restart discards it. */
  interface Draft extends AutoCloseable {
    /** Writes the remaining bytes, without changing the buffer's position. */
    void write(long offset, ByteBuffer bytes);

    /** Returns bytes that have been written; the payload stays valid after the draft closes. */
    Payload read(long offset, int length);

    /** Fills the draft with zeros, and returns it as writable memory until {@code arena} closes. */
    ByteBuffer mapZeroedBytes(Arena arena);

    /**
     * Makes the blob visible atomically; if {@code isDurable}, returns once it survives a crash.
     */
    void publish(BlobKey key, int checksum, boolean isDurable);

    /**
     * Makes the draft the partial file of a tile that has lost blocks, atomically and durably. It
     * replaces only an earlier partial file, and does nothing if the store has an intact copy.
     */
    void publishPartial(BlobKey key, ByteBuffer header);

    /** Releases the space unless the draft was published. */
    @Override
    void close();
  }

  /** Reserves {@code length} bytes, or throws DISK_FULL. */
  Draft createDraft(long length);

  /**
   * Like {@link #createDraft}, but counts the space of the damaged files of {@code key} as free,
   * because publishing the draft deletes them.
   */
  Draft createTileDraft(BlobKey key, long length);

  /** Like {@link #createDraft}, but may take {@link #getRewriteBytes}. */
  default Draft createRewriteDraft(long length) {
    return createDraft(length);
  }

  /** Like {@link #createDraft}, but for a slice pack, which may not take the tile reserve. */
  Draft createPackDraft(long length);

  /** Returns null if the blob is absent or unreadable. */
  @Nullable Info getInfo(BlobKey key);

  /** Returns the content length that the file's size implies, or {@link #UNKNOWN_LENGTH}. */
  long getStoredLength(BlobKey key);

  /**
   * Returns the concatenated ranges, unverified. Those that it cannot serve are left out, and their
   * indices are passed to {@code onMissing} in ascending order. A tile without a stored file is
   * read from the quarantine.
   */
  Payload read(List<Range> ranges, IntConsumer onMissing);

  /**
   * Like {@link #read}, but never blocks: returns null unless the blobs are open and the page cache
   * has all the bytes. The default is for a store without a disk.
   */
  default @Nullable OpenRanges openCached(List<Range> ranges) {
    return openInMemory(ranges);
  }

  /** Reads the ranges of several requests in few disk reads, and returns those of each request. */
  default List<OpenRanges> load(List<List<Range>> requests, DiskMeter meter) {
    return requests.stream().map(this::openInMemory).toList();
  }

  private OpenRanges openInMemory(List<Range> ranges) {
    return (startIndex, endIndex, onMissing) ->
        read(ranges.subList(startIndex, endIndex), index -> onMissing.accept(startIndex + index));
  }

  /** Reads a file of a tile whatever its damage, or returns null if there is none of that kind. */
  @Nullable FileBytes readFile(BlobFileKind fileKind, Range range);

  /** Reads a range of a stored tile past the page cache. Returns null unless it has every byte. */
  default @Nullable ByteBuffer readUncached(Range range, DiskMeter meter) {
    FileBytes file = readFile(BlobFileKind.BLOB_FILE_KIND_STORED, range);
    return file != null
            && file.unreadableIndices().isEmpty()
            && file.bytes().remaining() == range.length()
        ? file.bytes()
        : null;
  }

  /** Like {@link #getStoredLength}, for the tile's partial file, or else its quarantined one. */
  long getQuarantinedLength(BlobKey key);

  boolean hasPartialFile(BlobKey key);

  /** Reads the whole blob and compares its checksum. */
  Condition verify(BlobKey key);

  /** Like {@link #verify}, in steps that read a few megabytes each. This call does not block. */
  default Verification startVerification(BlobKey key) {
    return _ -> verify(key);
  }

  /**
   * Verifies a blob again, and returns its condition. A corrupt tile moves to the quarantine, where
   * it stays until it is deleted or published again. A corrupt or unreadable slice pack, which can
   * be recomputed, is deleted. A concurrently published blob is never affected.
   */
  Condition quarantineIfDamaged(BlobKey key);

  /** Returns the tiles that have a quarantined or a partial file. */
  List<BlobKey> listQuarantinedTiles();

  /** Deletes every part that exists, also from the quarantine. */
  void delete(BlobKind kind, long id);

  /** Returns the page at {@code position}, which is 0 or an earlier page's next position. */
  Page list(BlobKind kind, int position);

  /** Returns how many more bytes the store accepts. */
  long getFreeBytes();

  /** Keeps this much space from everything but the segments whose compactions free space. */
  default void setRewriteReserveBytes(long reserveBytes) {}

  /** Returns {@link #getFreeBytes}, and what is left of that reserve. */
  default long getRewriteBytes() {
    return getFreeBytes();
  }

  /** Returns how many free bytes slice packs must leave, so that results cannot block ingest. */
  long getTileReserveBytes();

  /** Returns by how much {@link #getFreeBytes} would grow without any slice pack. */
  long getEvictableBytes();

  /** Deletes slice packs until {@code length} bytes are free, or none if that cannot suffice. */
  void evictPacks(long length);

  long getStoredBytes();

  /** Throws unless the disk can be read. */
  void probeReads();

  /**
   * Throws unless the disk can be written, and its tiles can be listed. Blocks while a read of a
   * tile does.
   */
  void probeWritesAndListings();

  /** Writes without an fsync, and so blocks only while a write to a draft would. */
  void probeBufferedWrites();

  /**
   * Returns the progress that was saved last, also by an earlier process. An unknown time, and one
   * in the future, is {@code nowSeconds}.
   */
  ScrubProgress loadScrubProgress(long nowSeconds);

  /** Records the progress without an fsync, and ignores errors. */
  void saveScrubProgress(ScrubProgress progress);
}
