package io.kelvin.executor;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.BlobHeader;
import io.kelvin.protocol.BlobMessages;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A byte range of a tile, which a replica serves and the reader then verifies. */
abstract sealed class TileRange {
  final TileInput tile;
  final int offset;
  final int length;

  /** Whether verified bytes have been stored. */
  boolean isRead;

  /** The replica whose request is overdue and pending, while the range is hedged at another. */
  @Nullable Replica overdueReplica;

  /** The replicas whose bytes failed their checksum. They can have the tile's other ranges. */
  private List<Replica> corruptReplicas = List.of();

  private TileRange(TileInput tile, int offset, int length) {
    this.tile = tile;
    this.offset = offset;
    this.length = length;
  }

  List<Replica> getUsableReplicas() {
    return corruptReplicas.isEmpty()
        ? tile.usableReplicas
        : tile.usableReplicas.stream().filter(replica -> !isCorruptAt(replica)).toList();
  }

  boolean isCorruptAt(Replica replica) {
    return corruptReplicas.contains(replica);
  }

  void addCorruptReplica(Replica replica) {
    corruptReplicas = new ArrayList<>(corruptReplicas);
    corruptReplicas.add(replica);
  }

  /**
   * Returns the action that stores {@code bytes} on the event loop, or null if they are corrupt. It
   * changes nothing, so any thread can call it.
   */
  abstract @Nullable Runnable verifyBytes(ByteBuffer bytes);

  /** The blob's header, and the tile's index, which is copied out of the response. */
  static final class Index extends TileRange {
    Index(TileInput tile, int length) {
      super(tile, BlobHeader.OFFSET, BlobHeader.LENGTH + length);
    }

    @Override
    @Nullable Runnable verifyBytes(ByteBuffer bytes) {
      try {
        TileIndex index =
            TileIndex.parseValidated(
                BlobHeader.getVerifiedContent(BlobMessages.createTileId(tile.blobId), bytes));
        return () -> tile.setIndex(index);
      } catch (KelvinException failure) {
        if (failure.getCode() != ErrorCode.CORRUPT_DATA) {
          throw failure;
        }
        return null;
      }
    }
  }

  /** The column chunks from {@code firstEntry} to before {@code endEntry}, in file order. */
  static final class Columns extends TileRange {
    final int firstEntry;
    final int endEntry;
    @Nullable ByteBuffer contents;

    /** From {@link #firstEntry}. The others only fill gaps, so their damage does not matter. */
    private final BitSet selectedEntries;

    Columns(TileInput tile, int firstEntry, int endEntry, BitSet selectedEntries) {
      int start = tile.getIndex().getEntryStart(firstEntry);
      super(tile, start, tile.getIndex().getEntryStart(endEntry) - start);
      this.firstEntry = firstEntry;
      this.endEntry = endEntry;
      this.selectedEntries = selectedEntries;
    }

    @Override
    @Nullable Runnable verifyBytes(ByteBuffer bytes) {
      return tile.getIndex().matchesChecksums(firstEntry, endEntry, bytes)
              || selectedEntries.stream().allMatch(index -> isIntact(firstEntry + index, bytes))
          ? () -> contents = bytes
          : null;
    }

    private boolean isIntact(int entry, ByteBuffer bytes) {
      int start = tile.getIndex().getEntryStart(entry) - offset;
      return tile.getIndex().matchesChecksums(entry, entry + 1, bytes.slice(start, length - start));
    }
  }
}
