package io.kelvin.transport.http;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.Failures;
import io.kelvin.transport.Payload;
import io.kelvin.transport.PayloadPool;
import io.kelvin.transport.UnauthenticatedConnections;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves the requests of one connection in order. The socket is read only while no decoded input
 * waits for a consumer, which passes backpressure to the client.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  /** Closing with unread input resets the connection, and the client can lose the response. */
  private static final int MAX_DRAIN_SECONDS = 10;

  /** One read can hold thousands of pipelined requests, whose decoded form is far larger. */
  private static final int MAX_QUEUED_REQUESTS = 64;

  private static final String MALFORMED_BODY = "the request body has malformed chunks";

  private final HttpHandler handler;
  private final PayloadPool pool;
  private final InputMeter meter;
  private final ArrayDeque<HttpObject> input = new ArrayDeque<>();
  private @Nullable Exchange exchange;
  private @Nullable Future<?> drainTimer;
  private int queuedRequestCount;
  private boolean isProcessing;

  HttpConnection(HttpHandler handler, PayloadPool pool, InputMeter meter) {
    this.handler = handler;
    this.pool = pool;
    this.meter = meter;
  }

  /** Returns whether a handler has started to read a body that has not ended. */
  boolean isReadingBody() {
    return exchange != null
        && exchange.isBodyRequested
        && !exchange.hasBodyEnded
        && !exchange.isResponding;
  }

  /**
   * Once a client hangs up, Netty reads all that it sent, even from a paused connection, and calls
   * {@link #channelInactive} only after it has done so for every other ready connection.
   */
  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context.channel().closeFuture().addListener(_ -> discardInput());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof io.netty.handler.codec.http.HttpRequest
        && ++queuedRequestCount > MAX_QUEUED_REQUESTS) {
      UnauthenticatedConnections.abortConnection(context.channel());
    }
    if (message instanceof HttpObject object && context.channel().isActive()) {
      input.add(object);
      processInput(context.channel());
    } else {
      ReferenceCountUtil.release(message);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    discardInput();
    cancelDrainTimer();
    if (exchange != null) {
      exchange.failRead(ErrorCode.UNAVAILABLE, "the client closed the connection");
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    // A long poll is idle by the server's choice; any other idleness is the client's.
    if (event instanceof IdleStateEvent idle
        && (exchange == null || exchange.isWaitingForClient())
        // Only the later events allow for the progress of an unfinished write.
        && !(idle.isFirst() && exchange != null && exchange.isResponding)) {
      context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    Failures.escalateError(failure);
    context.close();
  }

  private void discardInput() {
    input.forEach(ReferenceCountUtil::release);
    input.clear();
  }

  private void processInput(Channel channel) {
    if (isProcessing) {
      return;
    }
    isProcessing = true;
    try {
      while (channel.isActive() && processNext(channel)) {
        if (exchange != null && exchange.isFinished()) {
          exchange.close();
          exchange = null;
          cancelDrainTimer();
          if (input.isEmpty()) {
            meter.releaseRequests();
          }
        }
      }
    } finally {
      isProcessing = false;
    }
    channel.config().setAutoRead(input.isEmpty());
  }

  private void cancelDrainTimer() {
    if (drainTimer != null) {
      drainTimer.cancel(false);
      drainTimer = null;
    }
  }

  /** Advances the current exchange or starts the next; returns false if it has to wait. */
  private boolean processNext(Channel channel) {
    if (exchange != null) {
      return exchange.isFinished() || exchange.consumeBody();
    }
    HttpObject next = input.poll();
    if (next instanceof io.netty.handler.codec.http.HttpRequest head) {
      queuedRequestCount--;
      exchange = new Exchange(channel, head);
      exchange.start();
    }
    ReferenceCountUtil.release(next);
    return next != null;
  }

  /** One request and its response. */
  private final class Exchange {
    private final Channel channel;
    private final io.netty.handler.codec.http.HttpRequest head;
    private @Nullable CompletableFuture<Payload> pendingRead;
    private boolean isContinueExpected;
    private boolean isKeepAlive;
    private boolean isBodyRequested;
    private boolean hasBodyEnded;
    private boolean isMalformed;
    private boolean isResponding;
    private boolean isResponseSent;

    Exchange(Channel channel, io.netty.handler.codec.http.HttpRequest head) {
      this.channel = channel;
      this.head = head;
      isContinueExpected = HttpUtil.is100ContinueExpected(head);
      isKeepAlive = HttpUtil.isKeepAlive(head);
    }

    void start() {
      Failures.capture(this::invokeHandler)
          .thenApply(ResponseWriter::validate)
          .exceptionally(failure -> HttpResponse.error(Failures.report("an HTTP request", failure)))
          .thenAcceptAsync(this::respond, channel.eventLoop());
    }

    boolean isFinished() {
      return isResponseSent && hasBodyEnded;
    }

    boolean isWaitingForClient() {
      return pendingRead != null || isResponding;
    }

    /** Consumes one piece of the body if there is a consumer for it. */
    boolean consumeBody() {
      if (hasBodyEnded) {
        return completeRead(Payload.EMPTY);
      }
      if (!(input.peek() instanceof HttpContent content)) {
        return false;
      }
      ByteBuf bytes = content.content();
      if (bytes.isReadable() && pendingRead == null && !isResponding) {
        return false;
      }
      input.remove();
      meter.releaseBytes(bytes.readableBytes());
      if (content.decoderResult().isFailure()) {
        markMalformed();
        failRead(ErrorCode.INVALID_INPUT, MALFORMED_BODY);
      }
      hasBodyEnded |= content instanceof LastHttpContent;
      if (!bytes.isReadable() || !completeRead(new BodyPayload(bytes))) {
        bytes.release();
      }
      return true;
    }

    void failRead(ErrorCode code, String message) {
      CompletableFuture<Payload> read = pendingRead;
      pendingRead = null;
      if (read != null) {
        read.completeExceptionally(new KelvinException(code, message));
      }
    }

    void close() {
      if (!isKeepAlive) {
        channel.close();
      }
    }

    private CompletableFuture<HttpResponse> invokeHandler() {
      if (head.decoderResult().isFailure()) {
        markMalformed();
        throw new KelvinException(
            ErrorCode.INVALID_INPUT, "the request line or headers are malformed or too long");
      }
      return handler.handle(
          new HttpRequest(
              head.method().name(),
              head.uri(),
              head.headers(),
              this::readBody,
              meter::markAuthenticated,
              channel::isActive));
    }

    private void markMalformed() {
      isMalformed = true;
      hasBodyEnded = true;
      isKeepAlive = false;
    }

    private CompletableFuture<Payload> readBody() {
      CompletableFuture<Payload> read = new CompletableFuture<>();
      channel.eventLoop().execute(() -> beginRead(read));
      return read;
    }

    private void beginRead(CompletableFuture<Payload> read) {
      pendingRead = read;
      isBodyRequested = true;
      if (isMalformed) {
        failRead(ErrorCode.INVALID_INPUT, MALFORMED_BODY);
      } else if (isResponding || !channel.isActive()) {
        // Also for an empty body: a node that was paused must not serve an abandoned request.
        failRead(ErrorCode.UNAVAILABLE, "the request body is no longer available");
      } else if (hasBodyEnded) {
        completeRead(Payload.EMPTY);
      } else {
        if (isContinueExpected) {
          isContinueExpected = false;
          channel.writeAndFlush(
              ByteBufUtil.writeAscii(channel.alloc(), "HTTP/1.1 100 Continue\r\n\r\n"));
        }
        processInput(channel);
      }
    }

    private boolean completeRead(Payload payload) {
      CompletableFuture<Payload> read = pendingRead;
      pendingRead = null;
      return read != null && read.complete(payload);
    }

    private void respond(HttpResponse response) {
      isResponding = true;
      failRead(ErrorCode.CANCELLED, "the response has been sent");
      // Without the interim response, the client may or may not send the body.
      isKeepAlive &= !isContinueExpected;
      // A revoked or expired credential must not keep the limits of an authenticated connection.
      isKeepAlive &= response.status() != 401 || !meter.isAuthenticated();
      new ResponseWriter(channel, pool, response)
          .write(head.method().name().equals("HEAD"), isKeepAlive)
          .whenComplete((_, failure) -> finishResponse(failure));
      processInput(channel);
    }

    private void finishResponse(@Nullable Throwable failure) {
      if (failure != null) {
        channel.close();
        return;
      }
      isResponseSent = true;
      processInput(channel);
      if (!hasBodyEnded && channel.isActive()) {
        drainTimer =
            channel
                .eventLoop()
                .schedule(this::closeIfUnfinished, MAX_DRAIN_SECONDS, TimeUnit.SECONDS);
      }
    }

    private void closeIfUnfinished() {
      if (!hasBodyEnded) {
        channel.close();
      }
    }
  }

  /** A piece of a request body, in the buffer that received it. */
  private record BodyPayload(ByteBuf bytes) implements Payload {
    @Override
    public int getLength() {
      return bytes.readableBytes();
    }

    @Override
    public ByteBuffer getBuffer() {
      return bytes.nioBuffer().slice();
    }

    @Override
    public void close() {
      bytes.release();
    }
  }
}
