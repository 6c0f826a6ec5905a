package io.kelvin.executor.read;

import io.kelvin.format.TileIndex;
import io.kelvin.protocol.BlobMethods;
import java.util.List;

/**
 * Cuts a tile into units of whole column chunks. The cuts depend on the tile alone, so the requests
 * of all queries end at the same offsets, and one disk read serves them whole. See
 * journal/read-window.md. An instance is a cursor that moves toward the end of the tile.
 */
final class ReadUnits {
  /** A read starts at the page boundary before its first range. */
  static final int MAX_READ_LENGTH = BlobMethods.MAX_DISK_READ_LENGTH - 4096;

  /** Two units fill a read, which wastes less at the ends of a run than one would. */
  static final int MAX_LENGTH = MAX_READ_LENGTH / 2;

  private final TileIndex index;
  private int unitNumber;
  private int endEntry;

  ReadUnits(TileIndex index) {
    this.index = index;
  }

  /**
   * Returns the number, from 1, of the unit of {@code entry}, which may not be in an earlier unit.
   */
  int findUnitNumber(int entry) {
    int entryCount = index.getChunkCount() * index.getColumnCount();
    while (endEntry <= entry) {
      unitNumber++;
      int unitOffset = index.getEntryStart(endEntry);
      endEntry++;
      for (int high = entryCount; endEntry < high; ) {
        int middle = (endEntry + high + 1) >>> 1;
        if (index.getEntryStart(middle) <= unitOffset + MAX_LENGTH) {
          endEntry = middle;
        } else {
          high = middle - 1;
        }
      }
    }
    return unitNumber;
  }

  /** Sets {@link TileRange#remainingUnitBytes}. The ranges of a tile are in file order. */
  static void measureUnits(List<? extends TileRange> ranges) {
    TileRange next = null;
    for (TileRange range : ranges.reversed()) {
      range.remainingUnitBytes =
          range.length + (next != null && range.hasUnitOf(next) ? next.remainingUnitBytes : 0);
      next = range;
    }
  }
}
