package io.kelvin.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Allocates the direct buffers of payloads. Thread-safe. */
public final class PayloadPool {
  private static final int MAX_SMALL_LENGTH = 16 * 1024;
  private static final ByteBufAllocator OVERFLOW_ALLOCATOR =
      new UnpooledByteBufAllocator(true, true);

  private final ByteBufAllocator smallAllocator;
  private final PayloadArena arena;

  /** A large payload that does not fit in {@code arena} gets memory of its own. */
  PayloadPool(ByteBufAllocator smallAllocator, PayloadArena arena) {
    this.smallAllocator = smallAllocator;
    this.arena = arena;
  }

  /** Returns a direct payload with undefined contents, to be filled through its buffer. */
  public Payload allocate(int length) {
    return allocate(length, () -> {});
  }

  /** Like {@link #allocate}, but returns null unless the arena has room for the payload. */
  public @Nullable Payload tryAllocate(int length) {
    return length == 0 ? allocate(0) : tryAllocateInArena(length, () -> {});
  }

  PooledPayload allocate(int length, Runnable onClose) {
    if (length <= MAX_SMALL_LENGTH) {
      return new PooledPayload(smallAllocator.directBuffer(length), length, onClose);
    }
    PooledPayload payload = tryAllocateInArena(length, onClose);
    return payload != null
        ? payload
        : new PooledPayload(OVERFLOW_ALLOCATOR.directBuffer(length), length, onClose);
  }

  private @Nullable PooledPayload tryAllocateInArena(int length, Runnable onClose) {
    int offset = arena.reserveRange(length);
    if (offset < 0) {
      return null;
    }
    return new PooledPayload(
        Unpooled.wrappedBuffer(arena.getSlice(offset, length)),
        length,
        () -> {
          arena.releaseRange(offset, length);
          onClose.run();
        });
  }

  /** A payload whose memory returns to the pool. */
  static final class PooledPayload implements Payload {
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
      memory.release();
      onClose.run();
    }
  }
}
