package io.kelvin.executor.cache;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.TreeSet;

/** Allocates the bytes of the cache file by best fit. */
final class SpaceAllocator {
  /** Each span costs a system call per read. With only one, fragmentation wastes space. */
  private static final int MAX_SPAN_COUNT = 4;

  private final TreeSet<FileSpan> freeByPosition =
      new TreeSet<>(Comparator.comparingLong(FileSpan::position));
  private final TreeSet<FileSpan> freeByLength =
      new TreeSet<>(
          Comparator.comparingLong(FileSpan::length).thenComparingLong(FileSpan::position));
  private long capacityBytes;

  long getCapacityBytes() {
    return capacityBytes;
  }

  /** Returns whether no allocated span ends after {@code position}. */
  boolean isFreeFrom(long position) {
    return position >= capacityBytes
        || (!freeByPosition.isEmpty()
            && freeByPosition.last().getEnd() == capacityBytes
            && freeByPosition.last().position() <= position);
  }

  /** Requires {@code isFreeFrom(newCapacityBytes)}. */
  void setCapacityBytes(long newCapacityBytes) {
    if (newCapacityBytes > capacityBytes) {
      releaseSpan(new FileSpan(capacityBytes, newCapacityBytes - capacityBytes));
    } else if (newCapacityBytes < capacityBytes) {
      FileSpan last = freeByPosition.last();
      removeFreeSpan(last);
      addFreeSpan(last.position(), newCapacityBytes);
    }
    capacityBytes = newCapacityBytes;
  }

  /** Returns spans of {@code length} bytes in all, or none if the free ones are too short. */
  List<FileSpan> allocateSpans(long length) {
    long availableBytes = 0;
    Iterator<FileSpan> longest = freeByLength.descendingIterator();
    for (int count = 0; availableBytes < length; count++) {
      if (count == MAX_SPAN_COUNT || !longest.hasNext()) {
        return List.of();
      }
      availableBytes += longest.next().length();
    }
    List<FileSpan> spans = new ArrayList<>(1);
    for (long remaining = length; remaining > 0; remaining -= spans.getLast().length()) {
      FileSpan fitting = freeByLength.ceiling(new FileSpan(0, remaining));
      FileSpan free = fitting != null ? fitting : freeByLength.last();
      spans.add(new FileSpan(free.position(), Math.min(remaining, free.length())));
      removeFreeSpan(free);
      addFreeSpan(spans.getLast().getEnd(), free.getEnd());
    }
    return List.copyOf(spans);
  }

  void releaseSpan(FileSpan span) {
    long start = span.position();
    long end = span.getEnd();
    FileSpan previous = freeByPosition.lower(span);
    if (previous != null && previous.getEnd() == start) {
      removeFreeSpan(previous);
      start = previous.position();
    }
    FileSpan next = freeByPosition.higher(span);
    if (next != null && next.position() == end) {
      removeFreeSpan(next);
      end = next.getEnd();
    }
    addFreeSpan(start, end);
  }

  private void addFreeSpan(long start, long end) {
    if (end > start) {
      FileSpan span = new FileSpan(start, end - start);
      freeByPosition.add(span);
      freeByLength.add(span);
    }
  }

  private void removeFreeSpan(FileSpan span) {
    freeByPosition.remove(span);
    freeByLength.remove(span);
  }
}
