package io.kelvin.transport;

import com.google.protobuf.MessageLite;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the requests of one inbound connection. */
final class ServerConnection extends SimpleChannelInboundHandler<Frame> {
  private static final Logger LOG = LoggerFactory.getLogger(ServerConnection.class);
  private static final int MAX_ACTIVE_REQUESTS = 32_768;

  /** Clients close idle connections first; these limits, in idle periods, cover silent ones. */
  private static final int MAX_IDLE_PERIODS = 3;

  private static final int MAX_IDLE_PERIODS_WHILE_ACTIVE = 20;

  private final HandlerTable handlers;
  private final PayloadPool pool;
  private final FrameDecoder decoder;
  private final Function<EventExecutor, SendQueue> sendQueues;
  private final Map<Integer, Call> cancellableCalls = new HashMap<>();
  private SendQueue.@Nullable Receiver receiver;

  /** The payload bytes that the socket has accepted. */
  private long writtenBytes;

  private int activeRequestCount;
  private int idlePeriodCount;

  ServerConnection(
      HandlerTable handlers,
      PayloadPool pool,
      FrameDecoder decoder,
      Function<EventExecutor, SendQueue> sendQueues) {
    this.sendQueues = sendQueues;
    this.handlers = handlers;
    this.pool = pool;
    this.decoder = decoder;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame request) {
    Channel channel = context.channel();
    if (request.type() == Frame.CANCEL) {
      request.payload().close();
      cancelCall(request.callId());
      return;
    }
    if (request.type() != Frame.REQUEST || ++activeRequestCount > MAX_ACTIVE_REQUESTS) {
      request.payload().close();
      channel.close();
      return;
    }
    int methodId = request.methodId();
    int callId = request.callId();
    Call call = new Call(channel, callId);
    handlers
        .dispatch(methodId, request.message(), request.payload(), call)
        .whenComplete(
            (response, failure) -> {
              Frame frame = createResponse(methodId, callId, response, failure);
              if (channel.eventLoop().inEventLoop()) {
                call.respond(frame);
              } else {
                channel.eventLoop().execute(() -> call.respond(frame));
              }
            });
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    List.copyOf(cancellableCalls.keySet()).forEach(this::cancelCall);
    if (receiver != null) {
      sendQueues.apply(context.channel().eventLoop()).removeReceiver(receiver);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent idle) {
      idlePeriodCount = idle.isFirst() ? 1 : idlePeriodCount + 1;
      int limit = activeRequestCount == 0 ? MAX_IDLE_PERIODS : MAX_IDLE_PERIODS_WHILE_ACTIVE;
      // A stalled sender must not keep its share of the payload budget.
      if (decoder.isInsideFrame() || idlePeriodCount >= limit) {
        context.close();
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    Failures.escalateError(failure);
    // An executor rejects work only while the transport shuts down.
    if (!(failure instanceof IOException || failure instanceof RejectedExecutionException)) {
      LOG.warn(
          "closing the connection from {}: {}",
          context.channel().remoteAddress(),
          failure.getMessage());
    }
    context.close();
  }

  private SendQueue.Receiver createReceiver(Channel channel) {
    return new SendQueue.Receiver(() -> Sockets.getAcknowledgedBytes(channel, writtenBytes));
  }

  private void cancelCall(int callId) {
    Call call = cancellableCalls.remove(callId);
    if (call != null) {
      call.dequeueAction.run();
      call.cancelAction.run();
    }
  }

  /** One request, from its arrival to its response. */
  private final class Call implements InboundCall {
    private final Channel channel;
    private final int callId;
    private Runnable dequeueAction = () -> {};
    private Runnable cancelAction = () -> {};
    private int responseLength;

    Call(Channel channel, int callId) {
      this.channel = channel;
      this.callId = callId;
    }

    @Override
    public SendQueue.Receiver getClient() {
      if (receiver == null) {
        receiver = createReceiver(channel);
      }
      return receiver;
    }

    @Override
    public void setCancelAction(Runnable action) {
      cancelAction = action;
      cancellableCalls.put(callId, this);
    }

    @Override
    public void enqueueResponse(SendQueue.Demand demand, Consumer<Boolean> action) {
      dequeueAction =
          sendQueues
              .apply(channel.eventLoop())
              .submitRequest(
                  getClient(),
                  demand,
                  isAdmitted -> {
                    action.accept(isAdmitted);
                    return responseLength;
                  });
    }

    @Override
    public void execute(Runnable action) {
      channel.eventLoop().execute(action);
    }

    void respond(Frame response) {
      cancellableCalls.remove(callId, this);
      responseLength = response.payload().getLength();
      try {
        response
            .writeTo(channel, pool)
            .addListener(
                _ -> {
                  activeRequestCount--;
                  writtenBytes += responseLength;
                });
      } catch (RuntimeException | Error failure) {
        Failures.report("the response of method " + response.methodId(), failure);
        channel.close();
      }
    }
  }

  private static Frame createResponse(
      int methodId,
      int callId,
      @Nullable Envelope<? extends MessageLite> response,
      Throwable failure) {
    if (response == null) {
      return createError(methodId, callId, KelvinException.from(failure));
    }
    byte[] message = response.message().toByteArray();
    Frame frame = new Frame(Frame.RESPONSE, methodId, callId, message, response.payload());
    if (frame.isWithinLimits()) {
      return frame;
    }
    frame.payload().close();
    return createError(
        methodId, callId, new KelvinException(ErrorCode.TOO_LARGE, frame.describeExcess()));
  }

  private static Frame createError(int methodId, int callId, KelvinException error) {
    String text = error.getCode().getWireName() + ":" + error.getMessage();
    return new Frame(
        Frame.ERROR, methodId, callId, text.getBytes(StandardCharsets.UTF_8), Payload.EMPTY);
  }
}
