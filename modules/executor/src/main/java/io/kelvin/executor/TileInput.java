package io.kelvin.executor;

import io.kelvin.format.TileIndex;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A tile as one {@link ScanJob} sees it: its replicas, its index and the selected columns. */
final class TileInput {
  /** Reading a gap this small costs less than another range does. */
  private static final int MAX_GAP_BYTES = 2048;

  /** A range comes from one replica, so this is how finely replicas share a tile's load. */
  private static final int MAX_RANGE_BYTES = 512 << 10;

  final long blobId;
  final int indexLength;

  /** The replicas that have not failed to give this job bytes. */
  final List<Replica> usableReplicas;

  /** Whether a replica has responded without intact bytes. */
  boolean hasDamagedReplica;

  /** The replicas that this job has asked to verify the tile. */
  final Set<Replica> reportedReplicas = new HashSet<>();

  private final BitSet selectedEntries = new BitSet();
  private final List<TileRange.Columns> ranges = new ArrayList<>(4);
  private @Nullable TileIndex index;

  TileInput(long blobId, int indexLength, List<Replica> replicas) {
    this.blobId = blobId;
    this.indexLength = indexLength;
    usableReplicas = replicas;
  }

  TileIndex getIndex() {
    return Objects.requireNonNull(index);
  }

  boolean hasIndex() {
    return index != null;
  }

  void setIndex(TileIndex index) {
    this.index = index;
  }

  void selectColumn(int chunk, int column) {
    selectedEntries.set(getIndex().getEntryIndex(chunk, column));
  }

  /** Forgets the selected columns and their ranges. */
  void clearSelection() {
    selectedEntries.clear();
    ranges.clear();
  }

  /** Returns ranges that hold the selected columns. Called once, after the last selection. */
  List<TileRange.Columns> createRanges() {
    TileIndex entries = getIndex();
    int next = selectedEntries.nextSetBit(0);
    while (next >= 0) {
      int first = next;
      int end;
      do {
        end = next + 1;
        next = selectedEntries.nextSetBit(end);
      } while (next >= 0
          && entries.getEntryStart(next) - entries.getEntryStart(end) <= MAX_GAP_BYTES
          && entries.getEntryStart(next + 1) - entries.getEntryStart(first) <= MAX_RANGE_BYTES);
      ranges.add(new TileRange.Columns(this, first, end, selectedEntries.get(first, end)));
    }
    return ranges;
  }

  /** Returns the verified bytes of a selected column, once the ranges have been read. */
  ByteBuffer getColumn(int chunk, int column) {
    TileIndex entries = getIndex();
    int entry = entries.getEntryIndex(chunk, column);
    int position = 0;
    while (ranges.get(position).endEntry <= entry) {
      position++;
    }
    TileRange.Columns range = ranges.get(position);
    int start = entries.getEntryStart(entry);
    return Objects.requireNonNull(range.contents)
        .slice(start - range.offset, entries.getEntryStart(entry + 1) - start);
  }
}
