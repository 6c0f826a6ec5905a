package io.kelvin.executor.cache;

import java.util.ArrayList;
import java.util.List;

/** A byte range of a blob that the cache admits and evicts as a whole. */
public final class Extent {
  final long blobId;
  final int offset;
  final int length;
  final List<FileSpan> spans;

  /** The mean number of recent accesses of its bytes. */
  float frequency;

  boolean isReadable;

  /** The pending reads and writes, during which the extent is not evicted. */
  int userCount = 1;

  Extent(long blobId, int offset, int length, List<FileSpan> spans) {
    this.blobId = blobId;
    this.offset = offset;
    this.length = length;
    this.spans = spans;
  }

  /** Returns the offset in the blob after the last byte. */
  public int getEnd() {
    return offset + length;
  }

  /** Returns where the file has {@code rangeLength} bytes from the blob's {@code rangeOffset}. */
  public List<FileSpan> locateRange(int rangeOffset, int rangeLength) {
    if (rangeLength == length) {
      return spans;
    }
    List<FileSpan> located = new ArrayList<>(spans.size());
    long start = (long) rangeOffset - offset;
    for (FileSpan span : spans) {
      long first = Math.max(0, start);
      long end = Math.min(span.length(), start + rangeLength);
      if (first < end) {
        located.add(new FileSpan(span.position() + first, end - first));
      }
      start -= span.length();
    }
    return located;
  }
}
