package io.kelvin.executor.read;

import io.kelvin.core.BucketFilter;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.executor.cache.Extent;
import io.kelvin.format.TileIndex;
import io.kelvin.format.TileSummary;
import io.kelvin.protocol.BlobHeader;
import io.kelvin.protocol.BlobMessages;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A non-empty byte range of a tile, which one job reads from the disk cache or a replica. */
abstract sealed class TileRange {
  final TileReplicas tile;
  final int offset;
  final int length;

  /** The extent of the disk cache that serves the range, or null if a replica does. */
  @Nullable Extent extent;

  /** The number of the range's {@link ReadUnits unit}, or 0 for the index. */
  int unitNumber;

  /** The stored bytes of this range and of the later ones in its unit. */
  int remainingUnitBytes;

  /** How often this node has needed the range lately. */
  float frequency;

  /** The number of tasks that need it. */
  int accessCount = 1;

  /** Whether a waiting task is expected to need it too. */
  boolean isAwaited;

  /** The replica whose request is overdue and pending, while the range is hedged at another. */
  @Nullable Replica overdueReplica;

  /** The replica that last returned the range's request, because another one was ahead. */
  @Nullable Replica movedReplica;

  /** The replicas whose bytes failed their checksum. They can have the tile's other ranges. */
  private List<Replica> corruptReplicas = List.of();

  private @Nullable ByteBuffer contents;

  /** Where a {@link PrefetchBuffer.Area} has the verified bytes, if they are not the contents. */
  int prefetchPosition = -1;

  int prefetchLength;

  private TileRange(TileReplicas tile, int offset, int length) {
    this.tile = tile;
    this.offset = offset;
    this.length = length;
  }

  boolean hasUnitOf(TileRange other) {
    return tile == other.tile && unitNumber == other.unitNumber;
  }

  List<Replica> getUsableReplicas() {
    return corruptReplicas.isEmpty()
        ? tile.usableReplicas
        : tile.usableReplicas.stream().filter(replica -> !isCorruptAt(replica)).toList();
  }

  boolean isUnreadable() {
    return !isRead() && getUsableReplicas().isEmpty();
  }

  boolean isCorruptAt(Replica replica) {
    return corruptReplicas.contains(replica);
  }

  void addCorruptReplica(Replica replica) {
    corruptReplicas = new ArrayList<>(corruptReplicas);
    corruptReplicas.add(replica);
  }

  /** Returns whether verified bytes have been stored. */
  boolean isRead() {
    return contents != null || prefetchPosition >= 0;
  }

  void markPrefetched(int position, int length) {
    prefetchPosition = position;
    prefetchLength = length;
  }

  int getReadLength() {
    return contents != null ? contents.limit() : prefetchLength;
  }

  ByteBuffer getContents() {
    return Objects.requireNonNull(contents);
  }

  void setContents(ByteBuffer verifiedBytes) {
    contents = verifiedBytes;
  }

  /**
   * Returns the action that stores {@code bytes} on the event loop, or null if they are corrupt. It
   * changes nothing, so any thread can call it.
   */
  abstract @Nullable Runnable verifyBytes(ByteBuffer bytes);

  /** Returns the buckets that are read. Unless they are all, the range is never cached. */
  BucketFilter getFilter() {
    return BucketFilter.ALL;
  }

  /** Returns the bytes to provide for in a request and in the buffer pool. */
  int estimateLength() {
    return length;
  }

  /** Returns the position of the range's column in file order, or -1 for the index. */
  int getColumnPosition() {
    return -1;
  }

  boolean intersects(UpcomingReads reads) {
    return false;
  }

  /** The cache counts accesses by part: the index, or about one section of one column. */
  int getFirstPart() {
    return -1;
  }

  int getLastPart() {
    return -1;
  }

  /** The blob's header and the tile's index. */
  static final class Index extends TileRange {
    private @Nullable TileIndex index;

    Index(TileReplicas tile, int indexLength) {
      super(tile, BlobHeader.OFFSET, BlobHeader.LENGTH + indexLength);
    }

    /** Returns the index, which has its own copy of the bytes. */
    TileIndex getIndex() {
      return Objects.requireNonNull(index);
    }

    @Override
    @Nullable Runnable verifyBytes(ByteBuffer bytes) {
      try {
        TileIndex parsed =
            TileIndex.parseValidated(
                BlobHeader.getVerifiedContent(BlobMessages.createTileId(tile.blobId), bytes));
        return () -> {
          index = parsed;
          setContents(bytes);
        };
      } catch (KelvinException failure) {
        if (failure.getCode() != ErrorCode.CORRUPT_DATA) {
          throw failure;
        }
        return null;
      }
    }
  }

  /** The column chunks from {@code firstEntry} to before {@code endEntry}, in file order. */
  static sealed class Columns extends TileRange {
    final int firstEntry;
    final int endEntry;
    final TileIndex index;

    Columns(TileReplicas tile, TileIndex index, int firstEntry, int endEntry) {
      int start = index.getEntryStart(firstEntry);
      super(tile, start, index.getEntryStart(endEntry) - start);
      this.index = index;
      this.firstEntry = firstEntry;
      this.endEntry = endEntry;
    }

    @Override
    @Nullable Runnable verifyBytes(ByteBuffer bytes) {
      return index.matchesChecksums(firstEntry, endEntry, bytes) ? () -> setContents(bytes) : null;
    }

    /** Returns whether some replica may have a part of the range intact. */
    boolean canSplit() {
      return endEntry - firstEntry > 1 && !tile.usableReplicas.isEmpty();
    }

    /** Returns a range for each column chunk that has bytes. */
    Stream<Columns> splitByEntry() {
      return IntStream.range(firstEntry, endEntry)
          .mapToObj(entry -> new Columns(tile, index, entry, entry + 1))
          .filter(range -> range.length > 0)
          .peek(range -> range.unitNumber = unitNumber);
    }

    @Override
    int getColumnPosition() {
      return firstEntry / index.getChunkCount();
    }

    @Override
    boolean intersects(UpcomingReads reads) {
      for (int entry = firstEntry; entry < endEntry; entry++) {
        if (reads.contains(
            tile.blobId, index, index.getEntryChunk(entry), index.getEntryColumn(entry))) {
          return true;
        }
      }
      return false;
    }

    @Override
    int getFirstPart() {
      return firstEntry / getEntriesPerPart();
    }

    @Override
    int getLastPart() {
      return (endEntry - 1) / getEntriesPerPart();
    }

    private int getEntriesPerPart() {
      return Math.max(1, index.getChunkCount() / TileSummary.MAX_SECTION_COUNT);
    }
  }

  /** Some buckets of one column chunk. Its contents are at most {@code length} bytes. */
  static final class Buckets extends Columns {
    /** The least share that is expected, which bounds the error if readings lie on cell edges. */
    private static final double MIN_EXPECTED_SHARE = 1.0 / 4;

    /** With this margin, a small job has memory for all of its buckets. */
    private static final long MIN_MARGIN_BYTES = 256 << 10;

    private static final int MARGIN_DIVISOR = 16;

    private final BucketFilter filter;

    /** Returns how much a job reserves of the {@code unexpectedBytes} beyond its estimates. */
    static long getMarginBytes(long unexpectedBytes) {
      return Math.min(unexpectedBytes, MIN_MARGIN_BYTES + unexpectedBytes / MARGIN_DIVISOR);
    }

    Buckets(TileReplicas tile, TileIndex index, int entry, BucketFilter filter) {
      super(tile, index, entry, entry + 1);
      this.filter = filter;
    }

    @Override
    BucketFilter getFilter() {
      return filter;
    }

    @Override
    int estimateLength() {
      return estimateLength(length, filter);
    }

    static int estimateLength(int length, BucketFilter filter) {
      return (int) Math.ceil(length * Math.clamp(filter.getSelectivity(), MIN_EXPECTED_SHARE, 1));
    }

    @Override
    @Nullable Runnable verifyBytes(ByteBuffer bytes) {
      return index.matchesBucketChecksum(firstEntry, bytes) ? () -> setContents(bytes) : null;
    }
  }
}
