package io.kelvin.storage;

import io.kelvin.protocol.BlobMethods;
import java.util.ArrayList;
import java.util.List;

/** The bytes of a file from offset {@code start} to before {@code end}. */
record Extent(long start, long end) {
  static final int MAX_READ_LENGTH = BlobMethods.MAX_DISK_READ_LENGTH;

  /** A hard disk passes over this many bytes in about the time of a seek. */
  static final int MAX_GAP_LENGTH = 1 << 20;

  int getLength() {
    return (int) (end - start);
  }

  /**
   * Covers {@code ranges}, which are sorted by start and may overlap, with the fewest reads. Each
   * starts at a page boundary.
   */
  static List<Extent> planReads(List<Extent> ranges) {
    List<Extent> reads = new ArrayList<>();
    for (Extent range : ranges) {
      long offset = reads.isEmpty() ? range.start : Math.max(range.start, reads.getLast().end);
      while (offset < range.end) {
        Extent last = reads.isEmpty() ? null : reads.getLast();
        long start =
            last != null
                    && offset < last.start + MAX_READ_LENGTH
                    && offset - last.end <= MAX_GAP_LENGTH
                ? reads.removeLast().start
                : offset & -BlobFile.PAGE_LENGTH;
        offset = Math.min(range.end, start + MAX_READ_LENGTH);
        reads.add(new Extent(start, offset));
      }
    }
    return reads;
  }
}
