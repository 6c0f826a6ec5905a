package io.kelvin.transport.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.function.BooleanSupplier;

/**
 * Allows large reads only while a handler reads a body. A request that waits for its handler keeps
 * the buffer of its last read, and a thousand uploads can wait on one node.
 */
final class RequestReadAllocator extends AdaptiveRecvByteBufAllocator {
  private static final int MAX_UNREQUESTED_LENGTH = 8 * 1024;

  private final BooleanSupplier isReadingBody;

  RequestReadAllocator(int maxLength, BooleanSupplier isReadingBody) {
    super(512, 2048, maxLength);
    this.isReadingBody = isReadingBody;
  }

  @Override
  public ExtendedHandle newHandle() {
    return new BoundedHandle((ExtendedHandle) super.newHandle());
  }

  private final class BoundedHandle extends DelegatingHandle implements ExtendedHandle {
    private final ExtendedHandle adaptiveHandle;

    BoundedHandle(ExtendedHandle adaptiveHandle) {
      super(adaptiveHandle);
      this.adaptiveHandle = adaptiveHandle;
    }

    @Override
    public int guess() {
      int length = adaptiveHandle.guess();
      return isReadingBody.getAsBoolean() ? length : Math.min(length, MAX_UNREQUESTED_LENGTH);
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator allocator) {
      return allocator.ioBuffer(guess());
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier hasMoreData) {
      return adaptiveHandle.continueReading(hasMoreData);
    }
  }
}
