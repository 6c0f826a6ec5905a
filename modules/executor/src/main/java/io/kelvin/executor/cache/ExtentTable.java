package io.kelvin.executor.cache;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides which extents the cache file holds, and where. It counts the accesses of cached and
 * uncached bytes alike, and an extent evicts only less frequently used ones; see
 * journal/disk-cache.md. It does no I/O, and is not thread-safe.
 */
public final class ExtentTable {
  /** The heap bytes of an extent, its spans and its tree nodes. */
  private static final int EXTENT_MEMORY_BYTES = 144;

  /** Frequencies are halved whenever this many times the capacity has been accessed. */
  private static final int CAPACITIES_PER_HALVING = 128;

  /**
   * A candidate's frequency includes the running scan, and a victim's may not yet. Without this
   * margin, a scan would evict the extents that it is about to read.
   */
  private static final float ADMISSION_MARGIN = 1;

  private static final double MAX_PINNED_SHARE = 1.0 / 3;

  /** Removing this many extents of a table of millions takes about 15 ms. */
  private static final int MAX_EXTENTS_PER_RESIZE_STEP = 1024;

  private final TreeSet<Extent> byOffset = new TreeSet<>(ExtentTable::compareOffsets);

  /** The extents that waiting tasks need, oldest first, whatever their frequencies. */
  private SequencedSet<Extent> pinned = new LinkedHashSet<>();

  /** The extents that can be evicted: those that are neither pinned nor being read or written. */
  private final TreeSet<Extent> byFrequency = new TreeSet<>(ExtentTable::compareFrequencies);

  private SpaceAllocator space = new SpaceAllocator();
  private final AccessHistory history;
  private final long historyBytes;
  private final long maxExtentCount;
  private long accessedBytes;
  private long pinnedBytes;
  private boolean isFull;

  /** While the file shrinks, the last extent that has been examined. */
  private @Nullable Extent resizeCursor;

  /** Creates a table with a capacity of 0 that takes at most {@code maxMemoryBytes} of heap. */
  public ExtentTable(long maxMemoryBytes) {
    historyBytes = maxMemoryBytes / 8;
    history = new AccessHistory(historyBytes);
    maxExtentCount = (maxMemoryBytes - historyBytes) / EXTENT_MEMORY_BYTES;
  }

  public long getMemoryBytes() {
    return historyBytes + (long) byOffset.size() * EXTENT_MEMORY_BYTES;
  }

  /** Returns whether a range has ever found no free space. */
  public boolean isFull() {
    return isFull;
  }

  /**
   * Sets the file's greatest length, and removes the extents beyond it. Returns false after a
   * bounded part of that work; the caller then repeats the call with the same {@code
   * capacityBytes}, and no range is admitted meanwhile.
   */
  public boolean setCapacityBytes(long capacityBytes) {
    if (!space.isFreeFrom(capacityBytes)) {
      List<Extent> extents = new ArrayList<>();
      Iterator<Extent> remaining =
          (resizeCursor == null ? byOffset : byOffset.tailSet(resizeCursor, false)).iterator();
      while (remaining.hasNext() && extents.size() < MAX_EXTENTS_PER_RESIZE_STEP) {
        extents.add(remaining.next());
      }
      resizeCursor = remaining.hasNext() ? extents.getLast() : null;
      extents.stream()
          .filter(extent -> extent.spans.stream().anyMatch(span -> span.getEnd() > capacityBytes))
          .forEach(this::removeExtent);
      if (!space.isFreeFrom(capacityBytes)) {
        return false;
      }
    }
    resizeCursor = null;
    space.setCapacityBytes(capacityBytes);
    return true;
  }

  /** Returns the readable extent that contains the whole range, if any. */
  public @Nullable Extent findExtent(long blobId, int offset, int length) {
    Extent extent = findLastOverlap(blobId, offset, 1);
    return extent != null && extent.isReadable && extent.getEnd() >= offset + length
        ? extent
        : null;
  }

  /**
   * Counts accesses of {@code length} bytes, cached or not, and returns their frequency. The caller
   * numbers the parts of a blob; the bytes are in {@code firstPart} to {@code lastPart}.
   */
  public float recordAccess(long blobId, int firstPart, int lastPart, int length, int accessCount) {
    if (accessCount == 0) {
      return 0;
    }
    accessedBytes += (long) accessCount * length;
    // The second bound amortizes the pass over the history if the capacity is tiny.
    if (accessedBytes
            > Math.max(CAPACITIES_PER_HALVING * space.getCapacityBytes(), 8 * historyBytes)
        || history.isSaturated()) {
      halveFrequencies();
    }
    int countSum = 0;
    for (int part = firstPart; part <= lastPart; part++) {
      countSum += history.recordAccess(blobId, part, accessCount);
    }
    return (float) countSum / (lastPart - firstPart + 1);
  }

  /**
   * Counts a read of {@code length} bytes of a readable extent, which {@link #releaseExtent} ends.
   */
  public void acquireExtent(Extent extent, long length) {
    byFrequency.remove(extent);
    extent.frequency += (float) length / extent.length;
    extent.userCount++;
  }

  /**
   * Returns a new extent for the range, or null if the range is not admitted. The caller writes it,
   * and then calls {@link #releaseExtent} or {@link #removeExtent}.
   */
  public @Nullable Extent admitRange(
      long blobId, int offset, int length, float frequency, boolean isAwaited) {
    if (resizeCursor != null
        || length > space.getCapacityBytes()
        || findLastOverlap(blobId, offset, length) != null) {
      return null;
    }
    while (true) {
      List<FileSpan> spans =
          byOffset.size() < maxExtentCount ? space.allocateSpans(length) : List.of();
      if (!spans.isEmpty()) {
        Extent extent = new Extent(blobId, offset, length, spans);
        extent.frequency = frequency;
        byOffset.add(extent);
        return extent;
      }
      isFull = true;
      if (byFrequency.isEmpty()
          || (!isAwaited && byFrequency.first().frequency + ADMISSION_MARGIN >= frequency)) {
        return null;
      }
      removeExtent(byFrequency.first());
    }
  }

  /**
   * Ends a read or the write of an extent, which is then readable unless it has been removed. If
   * {@code isAwaited}, it is pinned until its next read, or until too many later ones are.
   */
  public void releaseExtent(Extent extent, boolean isAwaited) {
    if (!containsExtent(extent)) {
      return;
    }
    extent.isReadable = true;
    extent.userCount--;
    unpinExtent(extent);
    if (isAwaited) {
      pinned.add(extent);
      pinnedBytes += extent.length;
    } else {
      allowEviction(extent);
    }
    while ((double) pinnedBytes > MAX_PINNED_SHARE * (double) space.getCapacityBytes()
        || pinned.size() > MAX_PINNED_SHARE * (double) maxExtentCount) {
      unpinOldestExtent();
    }
  }

  /** Unpins the oldest {@code share} of the pinned extents, whose tasks may never read them. */
  public void expirePins(double share) {
    for (int count = (int) Math.ceil(share * pinned.size()); count > 0; count--) {
      unpinOldestExtent();
    }
  }

  /** Has no effect if the extent has been removed. */
  public void removeExtent(Extent extent) {
    if (containsExtent(extent)) {
      byOffset.remove(extent);
      unpinExtent(extent);
      byFrequency.remove(extent);
      extent.spans.forEach(space::releaseSpan);
    }
  }

  /** Removes all extents, including those that are being read or written. */
  public void clear() {
    long capacityBytes = space.getCapacityBytes();
    space = new SpaceAllocator();
    space.setCapacityBytes(capacityBytes);
    byOffset.clear();
    byFrequency.clear();
    pinned = new LinkedHashSet<>();
    pinnedBytes = 0;
  }

  private void unpinOldestExtent() {
    Extent oldest = pinned.getFirst();
    unpinExtent(oldest);
    allowEviction(oldest);
  }

  private void unpinExtent(Extent extent) {
    pinnedBytes -= pinned.remove(extent) ? extent.length : 0;
  }

  private void allowEviction(Extent extent) {
    if (extent.userCount == 0) {
      byFrequency.add(extent);
    }
  }

  private boolean containsExtent(Extent extent) {
    return extent.equals(byOffset.floor(extent));
  }

  private @Nullable Extent findLastOverlap(long blobId, int offset, int length) {
    Extent extent = byOffset.lower(new Extent(blobId, offset + length, 0, List.of()));
    return extent != null && extent.blobId == blobId && extent.getEnd() > offset ? extent : null;
  }

  /** Scaling keeps the order of {@link #byFrequency}, except where a frequency underflows. */
  private void halveFrequencies() {
    accessedBytes = 0;
    history.halveCounts();
    while (!byFrequency.isEmpty() && byFrequency.first().frequency < 2 * Float.MIN_NORMAL) {
      removeExtent(byFrequency.first());
    }
    byOffset.forEach(extent -> extent.frequency /= 2);
  }

  private static int compareOffsets(Extent first, Extent second) {
    int order = Long.compare(first.blobId, second.blobId);
    return order != 0 ? order : Integer.compare(first.offset, second.offset);
  }

  /** Of equally frequent extents, those of the earliest ingested tile are evicted first. */
  private static int compareFrequencies(Extent first, Extent second) {
    int order = Float.compare(first.frequency, second.frequency);
    return order != 0 ? order : compareOffsets(first, second);
  }
}
