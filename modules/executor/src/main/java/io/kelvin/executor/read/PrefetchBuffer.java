package io.kelvin.executor.read;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/**
 * Holds the input of jobs that wait for hard disks, in the heap that accumulators do not use at the
 * moment. It gives that memory back at once, by dropping the least urgent input. See
 * journal/read-window.md. Thread-safe.
 */
public final class PrefetchBuffer {
  static final int PAGE_LENGTH = 64 << 10;

  private final List<Area> areas = new ArrayList<>();

  /** Pages are reused, because new ones would each be copied to the old generation. */
  private final Deque<byte[]> freePages = new ArrayDeque<>();

  private long pageBytes;
  private long capacityBytes;

  /** The input of one job. */
  final class Area implements AutoCloseable {
    private final long deadlineMillis;
    private final List<byte[]> pages = new ArrayList<>();
    private int length;
    private boolean isDropped;

    private Area(long deadlineMillis) {
      this.deadlineMillis = deadlineMillis;
    }

    /** Copies the remaining {@code bytes}. Returns their position, or -1 if the area is dropped. */
    int appendBytes(ByteBuffer bytes) {
      synchronized (PrefetchBuffer.this) {
        int position = length;
        while (!isDropped && (long) pages.size() * PAGE_LENGTH < position + bytes.remaining()) {
          if (!freePages.isEmpty()) {
            pages.add(freePages.removeLast());
          } else if (pageBytes + PAGE_LENGTH <= capacityBytes) {
            pages.add(new byte[PAGE_LENGTH]);
            pageBytes += PAGE_LENGTH;
          } else {
            dropLatestArea();
          }
        }
        if (isDropped) {
          return -1;
        }
        length += bytes.remaining();
        visitPages(position, bytes, bytes::get);
        return position;
      }
    }

    /** Fills the remainder of {@code destination}, and returns false if the area is dropped. */
    boolean tryReadBytes(int position, ByteBuffer destination) {
      synchronized (PrefetchBuffer.this) {
        if (!isDropped) {
          visitPages(position, destination, destination::put);
        }
        return !isDropped;
      }
    }

    @Override
    public void close() {
      synchronized (PrefetchBuffer.this) {
        isDropped = true;
        areas.remove(this);
        freePages.addAll(pages);
        pages.clear();
      }
    }

    private void visitPages(int position, ByteBuffer buffer, Copier copier) {
      for (int done = 0, count; done < buffer.remaining(); done += count) {
        int offset = (position + done) % PAGE_LENGTH;
        count = Math.min(buffer.remaining() - done, PAGE_LENGTH - offset);
        copier.copyBytes(
            buffer.position() + done, pages.get((position + done) / PAGE_LENGTH), offset, count);
      }
    }
  }

  private interface Copier {
    void copyBytes(int bufferIndex, byte[] page, int pageOffset, int length);
  }

  /** Sets the heap that the buffer may take, and frees the excess before it returns. */
  public synchronized void setCapacityBytes(long bytes) {
    capacityBytes = Math.max(0, bytes);
    while (pageBytes > capacityBytes) {
      if (freePages.isEmpty()) {
        dropLatestArea();
      } else {
        freePages.removeLast();
        pageBytes -= PAGE_LENGTH;
      }
    }
  }

  synchronized long getCapacityBytes() {
    return capacityBytes;
  }

  /** Returns the heap that the buffer has, including pages that are free. */
  synchronized long getHeapBytes() {
    return pageBytes;
  }

  synchronized Area openArea(long deadlineMillis) {
    areas.add(new Area(deadlineMillis));
    return areas.getLast();
  }

  private void dropLatestArea() {
    areas.reversed().stream()
        .max(Comparator.comparingLong(area -> area.deadlineMillis))
        .orElseThrow()
        .close();
  }
}
