package io.kelvin.transport;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Multiplexes calls over one outbound connection. All methods run on {@link #getLoop}. */
final class ClientConnection extends SimpleChannelInboundHandler<Frame> {
  /** A call that is ready to be sent. */
  record Call<R extends MessageLite>(
      Method<?, R> method,
      byte[] message,
      Payload payload,
      long timeoutMillis,
      CompletableFuture<Envelope<R>> result) {}

  private record PendingCall(Call<?> call, Future<?> timer) {}

  private static final int MAX_PENDING_CALLS = 16_384;

  private final String address;
  private final EventExecutor loop;
  private final PayloadPool pool;
  private final FrameDecoder decoder;
  private final Consumer<ClientConnection> onRetired;
  private final Map<Integer, PendingCall> pendingCalls = new HashMap<>();

  /** Requests that wait for the handshake or for room in the socket, by call id. */
  private final LinkedHashMap<Integer, Frame> unsentRequests = new LinkedHashMap<>();

  private @Nullable Channel channel;
  private @Nullable KelvinException closeReason;
  private boolean isAuthenticated;
  private boolean isRetired;
  private int nextCallId;

  ClientConnection(
      String address,
      EventExecutor loop,
      PayloadPool pool,
      FrameDecoder decoder,
      Consumer<ClientConnection> onRetired) {
    this.address = address;
    this.loop = loop;
    this.pool = pool;
    this.decoder = decoder;
    this.onRetired = onRetired;
  }

  EventExecutor getLoop() {
    return loop;
  }

  /** Returns whether the connection has ended in a state in which another one may work. */
  boolean isReplaceable() {
    return isRetired && (isAuthenticated || closeReason == null);
  }

  void send(Call<?> call) {
    if (closeReason != null || pendingCalls.size() >= MAX_PENDING_CALLS) {
      call.payload().close();
      call.result()
          .completeExceptionally(
              closeReason != null ? closeReason : createUnavailable("too many pending calls"));
      return;
    }
    int callId = nextCallId++;
    long readCount = decoder.getReadCount();
    Future<?> timer =
        loop.schedule(() -> expire(callId, readCount), call.timeoutMillis(), TimeUnit.MILLISECONDS);
    pendingCalls.put(callId, new PendingCall(call, timer));
    unsentRequests.put(
        callId,
        new Frame(Frame.REQUEST, call.method().id(), callId, call.message(), call.payload()));
    writeRequests();
    if (call.method().isBulk()) {
      call.result()
          .whenComplete(
              (_, failure) -> {
                if (failure instanceof CancellationException) {
                  loop.execute(() -> sendCancel(callId));
                }
              });
    }
  }

  void markAuthenticated() {
    isAuthenticated = true;
    writeRequests();
  }

  /** Like {@link #close}, but the kernel also drops the socket's unsent bytes. */
  void reset() {
    if (channel != null && channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
    }
    close("this node reset the connection");
  }

  /** Closes the connection and fails its calls with UNAVAILABLE. */
  void close(String reason) {
    if (closeReason != null) {
      return;
    }
    KelvinException error = createUnavailable(reason);
    closeReason = error;
    retire();
    if (channel != null) {
      channel.close();
    }
    for (int callId : List.copyOf(pendingCalls.keySet())) {
      Call<?> call = removeCall(callId);
      if (call != null) {
        call.result().completeExceptionally(error);
      }
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame frame) {
    Call<?> call = removeCall(frame.callId());
    if (call == null || !complete(call, frame)) {
      frame.payload().close();
    }
    closeIfDrained();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (context.channel().isWritable()) {
      // This event can fire in the middle of a frame's writes.
      loop.execute(this::writeRequests);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent && pendingCalls.isEmpty()) {
      close("the connection was idle");
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close("the connection closed");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    Failures.escalateError(failure);
    Throwable cause = failure instanceof DecoderException ? failure.getCause() : null;
    close(String.valueOf((cause == null ? failure : cause).getMessage()));
  }

  private void writeRequests() {
    while (channel != null
        && isAuthenticated
        && channel.isWritable()
        && !unsentRequests.isEmpty()) {
      unsentRequests.pollFirstEntry().getValue().writeTo(channel, pool);
    }
  }

  /** Completes the call, and returns whether its caller took over the frame's payload. */
  private static <R extends MessageLite> boolean complete(Call<R> call, Frame frame) {
    if (frame.type() != Frame.RESPONSE) {
      String[] fields = new String(frame.message(), StandardCharsets.UTF_8).split(":", 2);
      call.result()
          .completeExceptionally(
              new KelvinException(ErrorCode.fromWireName(fields[0]), fields[fields.length - 1]));
      return false;
    }
    try {
      R message = call.method().responseParser().parseFrom(frame.message());
      return call.result().complete(new Envelope<>(message, frame.payload()));
    } catch (InvalidProtocolBufferException failure) {
      call.result()
          .completeExceptionally(
              new KelvinException(
                  ErrorCode.INTERNAL, "malformed response to " + call.method().name(), failure));
      return false;
    }
  }

  private void expire(int callId, long readCountAtSend) {
    sendCancel(callId);
    Call<?> call = removeCall(callId);
    if (call == null) {
      return;
    }
    if (decoder.getReadCount() == readCountAtSend) {
      // TCP's retransmission backoff can keep a connection silent long after a partition has
      // healed. Later calls get a new connection; the pending ones keep this one.
      retire();
    }
    call.result()
        .completeExceptionally(
            NettyTransport.createTimeout(call.method(), address, call.timeoutMillis()));
    closeIfDrained();
  }

  /** A cancelled call stays pending until the receiver responds, with an error or otherwise. */
  private void sendCancel(int callId) {
    PendingCall pending = pendingCalls.get(callId);
    if (pending == null || !pending.call().method().isBulk()) {
      return;
    }
    if (unsentRequests.containsKey(callId)) {
      if (pending.call().result().isDone()) {
        removeCall(callId);
        closeIfDrained();
      }
    } else if (channel != null) {
      new Frame(Frame.CANCEL, pending.call().method().id(), callId, new byte[0], Payload.EMPTY)
          .writeTo(channel, pool);
    }
  }

  private @Nullable Call<?> removeCall(int callId) {
    Frame unsent = unsentRequests.remove(callId);
    if (unsent != null) {
      unsent.payload().close();
    }
    PendingCall pending = pendingCalls.remove(callId);
    if (pending == null) {
      return null;
    }
    pending.timer().cancel(false);
    return pending.call();
  }

  private void retire() {
    isRetired = true;
    onRetired.accept(this);
  }

  private void closeIfDrained() {
    if (isRetired && pendingCalls.isEmpty()) {
      close("the connection was replaced");
    }
  }

  private KelvinException createUnavailable(String reason) {
    return new KelvinException(ErrorCode.UNAVAILABLE, address + " is unavailable: " + reason);
  }
}
