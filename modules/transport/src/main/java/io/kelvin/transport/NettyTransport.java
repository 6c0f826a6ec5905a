package io.kelvin.transport;

import com.google.protobuf.MessageLite;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.stream.ChunkedWriteHandler;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The transport over TCP. A peer has at most a control and a bulk connection, each opened by its
 * first call and closed when idle. A connection holds no thread, and no buffer between frames.
 */
public final class NettyTransport implements Transport, AutoCloseable {
  /**
   * Settings of a transport.
   *
   * @param bindAddress port 0 selects a free port
   * @param tls null for unencrypted connections
   * @param isClearTextAllowed whether unencrypted connections may go to non-loopback addresses
   * @param inboundBytes the budget for unclosed request payloads, beyond which senders wait
   * @param maxRequestBytes the limit on a request's message, and on its payload
   */
  public record Options(
      HostPort bindAddress,
      String advertisedHost,
      Secret secret,
      @Nullable TlsFiles tls,
      boolean isClearTextAllowed,
      long inboundBytes,
      int maxRequestBytes) {

    public static Options forLoopback(Secret secret) {
      return new Options(
          new HostPort("127.0.0.1", 0), "127.0.0.1", secret, null, false, 64 << 20, 64 << 20);
    }
  }

  private record BulkSource(String address, int methodId) {}

  private record Peer(String address, boolean isBulk) {}

  private static final int IDLE_SECONDS = 30;

  /** Covers TCP's retransmission pauses on a saturated link. */
  private static final long SLOW_STATE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final IoThreads threads;
  private final Options options;
  private final PayloadPool pool;
  private final @Nullable SslContext serverTls;
  private final @Nullable SslContext clientTls;
  private final ByteBudget requestBudget;
  private final UnauthenticatedConnections unauthenticatedConnections;
  private final HandlerTable handlers = new HandlerTable();
  private final Map<Peer, ClientConnection> connections = new ConcurrentHashMap<>();
  private final Map<BulkSource, LongAdder> bulkReadCounts = new ConcurrentHashMap<>();
  private final Map<EventExecutor, SendQueue> sendQueues = new ConcurrentHashMap<>();
  private final ChannelGroup channels;
  private final String ownAddress;
  private volatile long slowUntilNanos = System.nanoTime();

  /** Starts listening. The caller closes {@code threads} after the transport. */
  public NettyTransport(IoThreads threads, Options options) {
    this(threads, options, UnauthenticatedConnections.getDefaultCapacityBytes());
  }

  public NettyTransport(IoThreads threads, Options options, long maxUnauthenticatedBytes) {
    this.threads = threads;
    this.options = options;
    pool = threads.getPayloadPool();
    TlsFiles tls = options.tls();
    serverTls = tls == null ? null : tls.createServerContext();
    clientTls = tls == null ? null : tls.createClientContext();
    requestBudget = new ByteBudget(options.inboundBytes());
    unauthenticatedConnections =
        new UnauthenticatedConnections(maxUnauthenticatedBytes, tls != null);
    channels = new DefaultChannelGroup(threads.getGroup(false).next(), true);
    Channel listener = threads.listen(options.bindAddress(), false, this::initializeInbound);
    channels.add(listener);
    int port = ((InetSocketAddress) listener.localAddress()).getPort();
    ownAddress = new HostPort(options.advertisedHost(), port).toString();
  }

  /** Returns the host:port at which other nodes reach this one. */
  public String getAddress() {
    return ownAddress;
  }

  @Override
  public boolean isReceivingSlowly() {
    return System.nanoTime() - slowUntilNanos < 0;
  }

  @Override
  public long getBulkReadCount(String address, Method<?, ?> method) {
    return getBulkReadCounter(address, method.id()).sum();
  }

  private LongAdder getBulkReadCounter(String address, int methodId) {
    return bulkReadCounts.computeIfAbsent(new BulkSource(address, methodId), _ -> new LongAdder());
  }

  @Override
  public SendQueue.Load getSendLoad() {
    for (var entry : sendQueues.entrySet()) {
      if (entry.getKey().inEventLoop()) {
        return entry.getValue().getLoad();
      }
    }
    return Transport.super.getSendLoad();
  }

  @Override
  public Payload allocate(int length) {
    return pool.allocate(length);
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> void register(
      Method<Q, R> method, Handler<Q, R> handler) {
    handlers.register(method, handler);
  }

  @Override
  public Map<String, Long> getReceivedCallCounts() {
    return handlers.getReceivedCallCounts();
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<Envelope<R>> exchange(
      String address, Method<Q, R> method, Envelope<Q> request, long timeoutMillis) {
    CompletableFuture<Envelope<R>> result = new CompletableFuture<>();
    Payload payload = request.payload();
    boolean isBulk = method.isBulk() || payload.getLength() > 0;
    if (address.equals(ownAddress)) {
      EventExecutor loop = threads.getGroup(isBulk).next();
      execute(loop, payload, result, () -> callSelf(loop, method, request, timeoutMillis, result));
      return result;
    }
    Frame frame = new Frame(Frame.REQUEST, 0, 0, request.message().toByteArray(), payload);
    if (frame.isWithinLimits()) {
      submit(
          new Peer(address, isBulk),
          new ClientConnection.Call<>(method, frame.message(), payload, timeoutMillis, result));
    } else {
      payload.close();
      result.completeExceptionally(
          new KelvinException(ErrorCode.TOO_LARGE, frame.describeExcess()));
    }
    return result;
  }

  @Override
  public void resetConnections(Collection<String> controlAddresses) {
    connections.forEach(
        (peer, connection) -> {
          if (peer.isBulk() || controlAddresses.contains(peer.address())) {
            connection.getLoop().execute(connection::reset);
          }
        });
  }

  /** Stops listening and closes every connection. */
  @Override
  public void close() {
    channels.close().awaitUninterruptibly();
  }

  static KelvinException createTimeout(Method<?, ?> method, String address, long timeoutMillis) {
    return new KelvinException(
        ErrorCode.TIMEOUT,
        method.name() + " at " + address + " timed out after " + timeoutMillis + " ms");
  }

  private <Q extends MessageLite, R extends MessageLite> void callSelf(
      EventExecutor loop,
      Method<Q, R> method,
      Envelope<Q> request,
      long timeoutMillis,
      CompletableFuture<Envelope<R>> result) {
    Future<?> timer =
        loop.schedule(
            () -> result.completeExceptionally(createTimeout(method, ownAddress, timeoutMillis)),
            timeoutMillis,
            TimeUnit.MILLISECONDS);
    handlers
        .invoke(method, request)
        .whenComplete(
            (response, failure) -> {
              timer.cancel(false);
              if (failure != null) {
                result.completeExceptionally(KelvinException.from(failure));
              } else if (!result.complete(response)) {
                response.payload().close();
              }
            });
  }

  private void submit(Peer peer, ClientConnection.Call<?> call) {
    ClientConnection connection;
    try {
      connection = connections.computeIfAbsent(peer, this::openConnection);
    } catch (KelvinException | RejectedExecutionException failure) {
      failCall(call.payload(), call.result(), failure);
      return;
    }
    execute(
        connection.getLoop(),
        call.payload(),
        call.result(),
        () -> {
          if (connection.isReplaceable()) {
            submit(peer, call);
          } else {
            connection.send(call);
          }
        });
  }

  private static void execute(
      EventExecutor loop, Payload payload, CompletableFuture<?> result, Runnable action) {
    try {
      loop.execute(action);
    } catch (RejectedExecutionException failure) {
      failCall(payload, result, failure);
    }
  }

  private static void failCall(Payload payload, CompletableFuture<?> result, Exception cause) {
    payload.close();
    result.completeExceptionally(
        new KelvinException(ErrorCode.UNAVAILABLE, "cannot connect: " + cause.getMessage(), cause));
  }

  private ClientConnection openConnection(Peer peer) {
    HostPort address = HostPort.parse(peer.address());
    var loop = threads.getGroup(peer.isBulk()).next();
    // Callers bound the responses that they ask for.
    FrameDecoder decoder =
        new FrameDecoder(
            pool,
            new ByteBudget(Long.MAX_VALUE),
            Frame.MAX_MESSAGE_LENGTH,
            Frame.MAX_PAYLOAD_LENGTH);
    if (peer.isBulk()) {
      decoder.setSlowReadListener(() -> slowUntilNanos = System.nanoTime() + SLOW_STATE_NANOS);
      decoder.setProgressListener(
          methodId -> getBulkReadCounter(peer.address(), methodId).increment());
    }
    ClientConnection connection =
        new ClientConnection(
            peer.address(), loop, pool, decoder, retired -> connections.remove(peer, retired));
    Handshake handshake =
        new Handshake.Client(
            options.secret(), WireVersions.SUPPORTED, peer.isBulk(), connection::markAuthenticated);
    // Deferred, because a failure removes the connection from the map that is being updated.
    loop.execute(
        () ->
            threads
                .connect(
                    address,
                    loop,
                    channel -> {
                      SslHandler tls =
                          clientTls == null
                              ? null
                              : clientTls.newHandler(
                                  channel.alloc(), address.host(), address.port());
                      initialize(channel, tls, handshake, decoder, connection);
                      if (tls == null && !options.isClearTextAllowed()) {
                        channel.pipeline().addLast(new LoopbackGuard());
                      }
                    })
                .addListener(
                    connecting -> {
                      if (!connecting.isSuccess()) {
                        connection.close(String.valueOf(connecting.cause().getMessage()));
                      }
                    }));
    return connection;
  }

  private void initializeInbound(Channel channel) {
    unauthenticatedConnections.addConnection(channel);
    int limit = options.maxRequestBytes();
    FrameDecoder decoder =
        new FrameDecoder(pool, requestBudget, Math.min(limit, Frame.MAX_MESSAGE_LENGTH), limit);
    initialize(
        channel,
        serverTls == null ? null : serverTls.newHandler(channel.alloc()),
        new Handshake.Server(
            options.secret(),
            WireVersions.SUPPORTED,
            threads.getGroup(true),
            () -> unauthenticatedConnections.removeConnection(channel)),
        decoder,
        new ServerConnection(handlers, pool, decoder, this::getSendQueue));
  }

  private SendQueue getSendQueue(EventExecutor thread) {
    return sendQueues.computeIfAbsent(thread, _ -> new SendQueue(new IoEventLoop(thread)));
  }

  private void initialize(
      Channel channel,
      @Nullable SslHandler tls,
      Handshake handshake,
      FrameDecoder decoder,
      ChannelHandler connection) {
    channels.add(channel);
    if (tls == null) {
      channel.config().setRecvByteBufAllocator(decoder.createReceiveAllocator());
    } else {
      channel.pipeline().addLast(tls, new ChunkedWriteHandler());
    }
    channel
        .pipeline()
        .addLast(handshake, new IdleStateHandler(IDLE_SECONDS, 0, 0), decoder, connection);
  }
}
