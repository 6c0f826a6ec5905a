package io.kelvin.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Recycles the direct buffers of payloads. The most recently released buffer that fits is reused
 * first, since its pages are mapped and likely to be in cache. Thread-safe.
 */
public final class PayloadPool {
  private static final int MAX_SMALL_LENGTH = 16 * 1024;
  private static final int MAX_RETAINED_COUNT = 512;
  private static final ByteBufAllocator LARGE_ALLOCATOR = new UnpooledByteBufAllocator(true, true);

  private final ByteBufAllocator smallAllocator;
  private final long maxBytes;
  private final ArrayDeque<ByteBuf> retained = new ArrayDeque<>();
  private long retainedBytes;
  private long usedBytes;
  private boolean wasUsedSinceTrim;

  /** Unused buffers are retained only while they and those in use fit in {@code maxBytes}. */
  PayloadPool(ByteBufAllocator smallAllocator, long maxBytes) {
    this.smallAllocator = smallAllocator;
    this.maxBytes = maxBytes;
  }

  /** Returns a direct payload with undefined contents, to be filled through its buffer. */
  public Payload allocate(int length) {
    return allocate(length, () -> {});
  }

  PooledPayload allocate(int length, Runnable onClose) {
    ByteBuf memory =
        length <= MAX_SMALL_LENGTH ? smallAllocator.directBuffer(length) : takeRetained(length);
    if (memory == null) {
      // Four capacities per doubling.
      int granularity = Integer.highestOneBit(length) / 4;
      memory = LARGE_ALLOCATOR.directBuffer(Math.ceilDiv(length, granularity) * granularity);
      addUsedBytes(memory.capacity());
    }
    return new PooledPayload(memory, length, onClose);
  }

  synchronized long getRetainedBytes() {
    return retainedBytes;
  }

  /** Frees the retained buffers if none was requested since the previous call. */
  synchronized void trimIfIdle() {
    if (!wasUsedSinceTrim) {
      trim(0);
    }
    wasUsedSinceTrim = false;
  }

  synchronized void trim(long maxRetainedBytes) {
    while (retainedBytes > maxRetainedBytes || retained.size() > MAX_RETAINED_COUNT) {
      ByteBuf oldest = retained.removeLast();
      retainedBytes -= oldest.capacity();
      oldest.release();
    }
  }

  private synchronized @Nullable ByteBuf takeRetained(int length) {
    wasUsedSinceTrim = true;
    for (Iterator<ByteBuf> candidates = retained.iterator(); candidates.hasNext(); ) {
      ByteBuf memory = candidates.next();
      if (memory.capacity() >= length && memory.capacity() / 2 <= length) {
        candidates.remove();
        retainedBytes -= memory.capacity();
        usedBytes += memory.capacity();
        return memory;
      }
    }
    return null;
  }

  private synchronized void retain(ByteBuf memory) {
    retained.addFirst(memory);
    retainedBytes += memory.capacity();
    addUsedBytes(-memory.capacity());
  }

  private synchronized void addUsedBytes(long byteCount) {
    usedBytes += byteCount;
    trim(Math.max(0, maxBytes - usedBytes));
  }

  /** A payload whose memory returns to the pool. */
  final class PooledPayload implements Payload {
    private final ByteBuf memory;
    private final int length;
    private final Runnable onClose;
    private final AtomicBoolean isClosed = new AtomicBoolean();

    private PooledPayload(ByteBuf memory, int length, Runnable onClose) {
      this.memory = memory;
      this.length = length;
      this.onClose = onClose;
    }

    /** Returns an empty buffer over the bytes from {@code offset}, which the caller releases. */
    ByteBuf getWritableSlice(int offset) {
      return memory.retainedSlice(offset, length - offset).clear();
    }

    void setBytes(int offset, ByteBuf source, int count) {
      memory.setBytes(offset, source, count);
    }

    @Override
    public int getLength() {
      return length;
    }

    @Override
    public ByteBuffer getBuffer() {
      if (isClosed.get()) {
        throw new IllegalStateException("the payload is closed");
      }
      return memory.nioBuffer(0, length);
    }

    @Override
    public void close() {
      if (isClosed.getAndSet(true)) {
        return;
      }
      if (length <= MAX_SMALL_LENGTH) {
        memory.release();
      } else {
        retain(memory);
      }
      onClose.run();
    }
  }
}
