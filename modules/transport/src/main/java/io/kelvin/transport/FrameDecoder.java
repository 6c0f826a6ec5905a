package io.kelvin.transport;

import io.kelvin.transport.PayloadPool.PooledPayload;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Turns a byte stream into {@link Frame}s. With {@link #createReceiveAllocator}, the socket is read
 * straight into each payload's final buffer. Reading pauses while the budget has no room for the
 * next payload.
 */
final class FrameDecoder extends ChannelInboundHandlerAdapter {
  private static final int HEAD_READ_LENGTH = 4096;
  private static final int MAX_MESSAGE_READ_LENGTH = 64 * 1024;
  private static final int MIN_LOW_WATERMARK = 16 * 1024;
  private static final int MAX_LOW_WATERMARK = 1 << 20;
  private static final int READS_PER_EVENT = 16;

  /** A frame that stays incomplete for this long is slow. */
  private static final long SLOW_FRAME_MILLIS = 250;

  /** Once a peer hangs up, Netty reads all that it sent, even from a paused connection. */
  private static final int MAX_PAUSED_INPUT_BYTES = 4 * HEAD_READ_LENGTH + MAX_MESSAGE_READ_LENGTH;

  private static final ScratchBuffers HEAD_BUFFERS = new ScratchBuffers(HEAD_READ_LENGTH);
  private static final byte[] NO_BYTES = {};

  private enum State {
    HEADER,
    MESSAGE,
    AWAITING_BUDGET,
    PAYLOAD,
    CLOSED
  }

  private final PayloadPool pool;
  private final ByteBudget budget;
  private final int maxMessageLength;
  private final int maxPayloadLength;
  private final ByteBuffer header = ByteBuffer.allocate(Frame.HEADER_LENGTH);
  private final ArrayDeque<ByteBuf> input = new ArrayDeque<>(2);
  private State state = State.HEADER;
  private byte[] message = NO_BYTES;
  private @Nullable PooledPayload payload;
  private @Nullable ByteBuf directTarget;
  private int filledLength;
  private int lowWatermark = 1;
  private long readCount;
  private long frameCount;
  private @Nullable Runnable slowReadListener;
  private IntConsumer progressListener = _ -> {};
  private boolean isFrameSlow;
  private boolean isFrameCheckScheduled;

  /** No handler before this one, such as TLS, reads ahead. */
  private boolean isDirect;

  FrameDecoder(PayloadPool pool, ByteBudget budget, int maxMessageLength, int maxPayloadLength) {
    this.pool = pool;
    this.budget = budget;
    this.maxMessageLength = maxMessageLength;
    this.maxPayloadLength = maxPayloadLength;
  }

  /** Returns the receive allocator for a channel whose bytes reach this decoder unchanged. */
  RecvByteBufAllocator createReceiveAllocator() {
    isDirect = true;
    return new DefaultMaxMessagesRecvByteBufAllocator(READS_PER_EVENT) {
      @Override
      public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
          @Override
          public int guess() {
            return Math.clamp(
                message.length - filledLength, HEAD_READ_LENGTH, MAX_MESSAGE_READ_LENGTH);
          }

          @Override
          public ByteBuf allocate(ByteBufAllocator allocator) {
            directTarget = payload == null ? null : payload.getWritableSlice(filledLength);
            return directTarget == null ? HEAD_BUFFERS.allocate(allocator, guess()) : directTarget;
          }
        };
      }
    };
  }

  /** Has {@code listener} run whenever bytes of a slow frame arrive. */
  void setSlowReadListener(Runnable listener) {
    slowReadListener = listener;
  }

  /** Passes {@code listener} the method id of each frame that a read advances or completes. */
  void setProgressListener(IntConsumer listener) {
    progressListener = listener;
  }

  /** Returns a number that grows whenever bytes arrive. */
  long getReadCount() {
    return readCount;
  }

  /** Returns whether the peer has sent only part of a frame, and is free to send the rest. */
  boolean isInsideFrame() {
    return state == State.MESSAGE || state == State.PAYLOAD;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // The identity shows that the bytes are already in place.
  public void channelRead(ChannelHandlerContext context, Object data) {
    ByteBuf bytes = (ByteBuf) data;
    readCount++;
    if (isFrameSlow && slowReadListener != null) {
      slowReadListener.run();
    }
    if (bytes == directTarget) {
      filledLength += bytes.readableBytes();
      bytes.release();
    } else {
      input.add(bytes);
    }
    if (state == State.AWAITING_BUDGET
        && isDirect
        && input.stream().mapToInt(ByteBuf::readableBytes).sum() > MAX_PAUSED_INPUT_BYTES) {
      discardInput();
      context.close();
    }
    decode(context);
    if (isInsideFrame()) {
      progressListener.accept(header.getChar(2));
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    int missingLength =
        payload == null || directTarget == null ? 0 : payload.getLength() - filledLength;
    setLowWatermark(
        context,
        isFrameSlow || missingLength < MIN_LOW_WATERMARK
            ? 1
            : Math.min(missingLength, MAX_LOW_WATERMARK));
    scheduleFrameCheck(context);
    context.fireChannelReadComplete();
  }

  private void setLowWatermark(ChannelHandlerContext context, int byteCount) {
    if (byteCount != lowWatermark) {
      lowWatermark = byteCount;
      Sockets.setReceiveLowWatermark(context.channel(), byteCount);
    }
  }

  private void scheduleFrameCheck(ChannelHandlerContext context) {
    if (slowReadListener != null && isInsideFrame() && !isFrameSlow && !isFrameCheckScheduled) {
      isFrameCheckScheduled = true;
      long frameIndex = frameCount;
      context
          .executor()
          .schedule(
              () -> checkFrame(context, frameIndex), SLOW_FRAME_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void checkFrame(ChannelHandlerContext context, long frameIndex) {
    isFrameCheckScheduled = false;
    if (frameIndex == frameCount) {
      isFrameSlow = true;
      // A higher watermark would hide the frame's progress.
      setLowWatermark(context, 1);
    } else {
      scheduleFrameCheck(context);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    discardInput();
    context.fireChannelInactive();
  }

  private void decode(ChannelHandlerContext context) {
    try {
      while (advance(context)) {
        while (!input.isEmpty() && !input.getFirst().isReadable()) {
          input.removeFirst().release();
        }
      }
    } catch (RuntimeException | Error failure) {
      discardInput();
      context.fireExceptionCaught(failure);
    }
  }

  /** Consumes some input or ends a part of the frame; returns false if it can do neither. */
  private boolean advance(ChannelHandlerContext context) {
    if (state == State.CLOSED) {
      discardInput();
      return false;
    }
    if (state == State.AWAITING_BUDGET) {
      return false;
    }
    byte[] destination = state == State.HEADER ? header.array() : message;
    int missingLength = (payload == null ? destination.length : payload.getLength()) - filledLength;
    if (missingLength == 0) {
      filledLength = 0;
      switch (state) {
        case HEADER -> beginMessage();
        case MESSAGE -> requestPayloadBuffer(context);
        default -> emitFrame(context);
      }
      return true;
    }
    ByteBuf bytes = input.peekFirst();
    if (bytes == null) {
      return false;
    }
    int count = Math.min(missingLength, bytes.readableBytes());
    if (payload == null) {
      bytes.readBytes(destination, filledLength, count);
    } else {
      payload.setBytes(filledLength, bytes, count);
    }
    filledLength += count;
    return true;
  }

  private void beginMessage() {
    int type = header.get(0);
    long messageLength = Integer.toUnsignedLong(header.getInt(8));
    long payloadLength = Integer.toUnsignedLong(header.getInt(12));
    if (type < Frame.REQUEST || type > Frame.CANCEL) {
      throw new CorruptedFrameException("unknown frame type " + type);
    }
    if (messageLength > maxMessageLength || payloadLength > maxPayloadLength) {
      throw new CorruptedFrameException(
          "message length %d or payload length %d exceeds the limits of %d and %d bytes"
              .formatted(messageLength, payloadLength, maxMessageLength, maxPayloadLength));
    }
    message = new byte[(int) messageLength];
    state = State.MESSAGE;
  }

  private void requestPayloadBuffer(ChannelHandlerContext context) {
    int length = header.getInt(12);
    if (length == 0) {
      emitFrame(context);
      return;
    }
    CompletableFuture<Void> grant = budget.acquire(length);
    if (grant.isDone()) {
      beginPayload(length);
      return;
    }
    state = State.AWAITING_BUDGET;
    context.channel().config().setAutoRead(false);
    grant.thenRunAsync(() -> resume(context, length), context.executor());
  }

  private void resume(ChannelHandlerContext context, int length) {
    if (state == State.CLOSED) {
      budget.release(length);
      return;
    }
    try {
      beginPayload(length);
    } catch (OutOfMemoryError failure) {
      context.fireExceptionCaught(failure);
      return;
    }
    context.channel().config().setAutoRead(true);
    decode(context);
  }

  private void beginPayload(int length) {
    payload = pool.allocate(length, () -> budget.release(length));
    state = State.PAYLOAD;
  }

  private void emitFrame(ChannelHandlerContext context) {
    Payload contents = payload == null ? Payload.EMPTY : payload;
    CRC32C checksum = new CRC32C();
    checksum.update(header.array(), 0, Frame.CHECKSUM_OFFSET);
    checksum.update(message);
    if ((header.get(1) & Frame.PAYLOAD_CHECKSUM_FLAG) != 0) {
      checksum.update(contents.getBuffer());
    }
    if ((int) checksum.getValue() != header.getInt(Frame.CHECKSUM_OFFSET)) {
      throw new CorruptedFrameException("frame checksum mismatch");
    }
    Frame frame = new Frame(header.get(0), header.getChar(2), header.getInt(4), message, contents);
    payload = null;
    directTarget = null;
    message = NO_BYTES;
    state = State.HEADER;
    frameCount++;
    isFrameSlow = false;
    progressListener.accept(frame.methodId());
    context.fireChannelRead(frame);
  }

  private void discardInput() {
    state = State.CLOSED;
    input.forEach(ByteBuf::release);
    input.clear();
    if (payload != null) {
      payload.close();
      payload = null;
    }
  }
}
