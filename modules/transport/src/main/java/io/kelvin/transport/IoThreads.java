package io.kelvin.transport;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The network threads and buffers of a process: one thread for control connections, and a few,
 * started on first use, for bulk and HTTP connections.
 */
public final class IoThreads implements AutoCloseable {
  private static final int PAGE_LENGTH = 8192;
  private static final int CHUNK_ORDER = 6;
  private static final int CONNECT_TIMEOUT_MILLIS = 5_000;
  private static final int TRIM_INTERVAL_SECONDS = 60;
  private static final int WRITES_PER_FLUSH = 256;

  private final boolean isEpoll = Epoll.isAvailable();
  private final ByteBufAllocator allocator =
      new PooledByteBufAllocator(true, 1, 1, PAGE_LENGTH, CHUNK_ORDER, 0, 0, false);
  private final EventLoopGroup controlGroup = createGroup("control-io", 1);
  private final BackgroundResolvers resolvers = new BackgroundResolvers(InetAddress::getAllByName);
  private final EventLoopGroup bulkGroup;
  private final PayloadArena arena;
  private final PayloadPool pool;

  /** Creates threads whose pool reuses up to {@code maxPoolBytes} of memory for large payloads. */
  public IoThreads(int bulkThreadCount, long maxPoolBytes) {
    bulkGroup = createGroup("bulk-io", bulkThreadCount);
    arena = new PayloadArena(maxPoolBytes);
    pool = new PayloadPool(allocator, arena);
    controlGroup.scheduleWithFixedDelay(
        arena::trimIfIdle, TRIM_INTERVAL_SECONDS, TRIM_INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  public PayloadPool getPayloadPool() {
    return pool;
  }

  /** Starts every thread, and runs {@code action} on it. */
  public void runOnEachThread(Runnable action) {
    controlGroup.execute(action);
    bulkGroup.forEach(thread -> thread.execute(action));
  }

  /** Binds {@code address}, and passes each accepted channel to {@code initializer}. */
  public Channel listen(HostPort address, boolean isBulk, Consumer<Channel> initializer) {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(controlGroup, getGroup(isBulk))
            .channelFactory(
                () ->
                    prepare(
                        isEpoll ? new EpollServerSocketChannel() : new NioServerSocketChannel(),
                        address))
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(createInitializer(initializer))
            .bind(address.host(), address.port())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new KelvinException(
          ErrorCode.UNAVAILABLE,
          "cannot listen on " + address + ": " + binding.cause(),
          binding.cause());
    }
    return binding.channel();
  }

  ChannelFuture connect(HostPort address, EventLoopGroup loop, Consumer<Channel> initializer) {
    return new Bootstrap()
        .group(loop)
        .resolver(resolvers)
        .channelFactory(
            () -> prepare(isEpoll ? new EpollSocketChannel() : new NioSocketChannel(), address))
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(createInitializer(initializer))
        .connect(address.host(), address.port());
  }

  EventLoopGroup getGroup(boolean isBulk) {
    return isBulk ? bulkGroup : controlGroup;
  }

  /** Closes every connection and stops the threads. */
  @Override
  public void close() {
    controlGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    bulkGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    arena.trimRegion();
  }

  private static <C extends Channel> C prepare(C channel, HostPort address) {
    Sockets.disableLoopbackPacing(channel, address);
    return channel;
  }

  private ChannelInitializer<Channel> createInitializer(Consumer<Channel> initializer) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setAllocator(allocator).setWriteSpinCount(WRITES_PER_FLUSH);
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        initializer.accept(channel);
      }
    };
  }

  private EventLoopGroup createGroup(String name, int threadCount) {
    IoHandlerFactory factory = isEpoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    return new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory(name, true), factory);
  }
}
