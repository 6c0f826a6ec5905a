package io.kelvin.executor.read;

import io.kelvin.protocol.BlobMethods;
import java.util.List;

/**
 * Groups ranges into the reads that a storage node's disk makes of them. A request holds whole
 * groups, so that no read is made twice in halves; see journal/full-reads.md.
 */
final class DiskReads {
  /** A read starts at the page boundary before its first range. */
  static final int MAX_LENGTH = BlobMethods.MAX_DISK_READ_LENGTH - 4096;

  private DiskReads() {}

  /** Sets {@link TileRange#remainingReadBytes}. The ranges of a tile are in file order. */
  static void groupRanges(List<? extends TileRange> ranges) {
    for (int start = 0, end; start < ranges.size(); start = end) {
      end = start + 1;
      while (end < ranges.size() && isInRead(ranges.get(start), ranges.get(end))) {
        end++;
      }
      int byteCount = 0;
      for (TileRange range : ranges.subList(start, end).reversed()) {
        byteCount += range.length;
        range.remainingReadBytes = byteCount;
      }
    }
  }

  private static boolean isInRead(TileRange first, TileRange range) {
    return range.tile == first.tile
        && range.offset >= first.offset
        && range.offset + range.length - first.offset <= MAX_LENGTH;
  }
}
