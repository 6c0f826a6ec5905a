package io.kelvin.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * One reusable buffer per network thread. A thread's code and data have left the processor's caches
 * between two frames, which makes an allocation from the pool cost tens of microseconds; see
 * journal/transport.md.
 */
final class ScratchBuffers {
  private final int capacity;
  private final FastThreadLocal<ByteBuf> buffers =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuf initialValue() {
          return Unpooled.directBuffer(capacity, capacity);
        }

        @Override
        protected void onRemoval(ByteBuf buffer) {
          buffer.release();
        }
      };

  ScratchBuffers(int capacity) {
    this.capacity = capacity;
  }

  /**
   * Returns an empty buffer of at least {@code length} bytes, which the caller releases. It is from
   * {@code allocator} if the thread's own is too small or still in use.
   */
  ByteBuf allocate(ByteBufAllocator allocator, int length) {
    ByteBuf buffer = buffers.get();
    return length <= capacity && buffer.refCnt() == 1
        ? buffer.clear().retain()
        : allocator.ioBuffer(length);
  }
}
