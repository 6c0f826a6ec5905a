package io.kelvin.executor.read;

import io.kelvin.format.TileIndex;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The verified bytes of a {@link ColumnSelection}. Immutable, and valid until its lease closes. */
public final class ColumnChunks {
  private final Map<Long, List<TileRange.Columns>> rangesByBlobId;

  /** The ranges of each tile are in file order. */
  ColumnChunks(Map<Long, List<TileRange.Columns>> rangesByBlobId) {
    this.rangesByBlobId = rangesByBlobId;
  }

  /** Returns the bytes of a selected column chunk. */
  public ByteBuffer getColumn(long blobId, TileIndex index, int chunk, int column) {
    int entry = index.getEntryIndex(chunk, column);
    int start = index.getEntryStart(entry);
    int length = index.getEntryStart(entry + 1) - start;
    if (length == 0) {
      return ByteBuffer.allocate(0);
    }
    List<TileRange.Columns> ranges = Objects.requireNonNull(rangesByBlobId.get(blobId));
    int low = 0;
    for (int high = ranges.size() - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (ranges.get(middle).endEntry <= entry) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    TileRange range = ranges.get(low);
    return range instanceof TileRange.Buckets
        ? range.getContents().slice()
        : range.getContents().slice(start - range.offset, length);
  }
}
