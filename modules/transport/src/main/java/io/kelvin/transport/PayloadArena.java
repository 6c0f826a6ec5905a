package io.kelvin.transport;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.Buffer;
import io.netty.util.internal.PlatformDependent;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * One region of native memory, allocated in pages by first fit. A page becomes resident only when
 * it is first used, and then serves buffers of any length; see journal/transport.md. Thread-safe.
 */
final class PayloadArena {
  private static final int PAGE_LENGTH = 16 << 10;

  private final int pageCount;
  private final BitSet usedPages = new BitSet();
  private @Nullable ByteBuffer region;
  private long address;
  private boolean wasUsedSinceTrim;

  PayloadArena(long maxBytes) {
    boolean isSupported = Epoll.isAvailable() && PlatformDependent.hasUnsafe();
    pageCount = isSupported ? Math.clamp(maxBytes, 0, Integer.MAX_VALUE) / PAGE_LENGTH : 0;
  }

  /** Returns the offset of {@code length} newly reserved bytes, or -1 if no gap is that long. */
  synchronized int reserveRange(int length) {
    wasUsedSinceTrim = true;
    int count = Math.ceilDiv(length, PAGE_LENGTH);
    for (int start = usedPages.nextClearBit(0); start + count <= pageCount; ) {
      int end = usedPages.nextSetBit(start);
      if (end < 0 || end - start >= count) {
        usedPages.set(start, start + count);
        return start * PAGE_LENGTH;
      }
      start = usedPages.nextClearBit(end);
    }
    return -1;
  }

  /** Returns the memory of a reserved range. */
  synchronized ByteBuffer getSlice(int offset, int length) {
    if (region == null) {
      // The JDK's allocators zero their memory, which would make all of it resident.
      int capacity = pageCount * PAGE_LENGTH;
      address = PlatformDependent.allocateMemory(capacity);
      region = Buffer.wrapMemoryAddressWithNativeOrder(address, capacity);
    }
    return region.slice(offset, length);
  }

  synchronized void releaseRange(int offset, int length) {
    usedPages.clear(offset / PAGE_LENGTH, Math.ceilDiv(offset + length, PAGE_LENGTH));
  }

  synchronized boolean hasRegion() {
    return region != null;
  }

  /** Trims if no range was requested since the previous call. */
  synchronized void trimIfIdle() {
    if (!wasUsedSinceTrim) {
      trimRegion();
    }
    wasUsedSinceTrim = false;
  }

  /** Frees the region unless a range is reserved. */
  synchronized void trimRegion() {
    if (region != null && usedPages.isEmpty()) {
      PlatformDependent.freeMemory(address);
      region = null;
    }
  }
}
