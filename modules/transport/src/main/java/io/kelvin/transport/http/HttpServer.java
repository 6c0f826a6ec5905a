package io.kelvin.transport.http;

import io.kelvin.transport.HostPort;
import io.kelvin.transport.IoThreads;
import io.kelvin.transport.PayloadPool;
import io.kelvin.transport.TlsFiles;
import io.kelvin.transport.UnauthenticatedConnections;
import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.stream.ChunkedWriteHandler;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 server with keep-alive, on the process's bulk network threads. */
public final class HttpServer implements AutoCloseable {
  private static final int MAX_LINE_LENGTH = 16 * 1024;
  private static final int MAX_HEADER_LENGTH = 16 * 1024;
  private static final int MAX_CHUNK_LENGTH = 256 * 1024;
  private static final int MAX_CONNECTIONS = 4096;
  private static final int IDLE_SECONDS = 60;

  private final ChannelGroup channels =
      new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE, true);
  private final @Nullable SslContext tlsContext;
  private final HttpHandler handler;
  private final PayloadPool pool;
  private final UnauthenticatedConnections unauthenticatedConnections;
  private final int port;

  /** Starts listening; port 0 selects a free port, and {@code tls} is null for plain HTTP. */
  public HttpServer(
      IoThreads threads, HostPort bindAddress, @Nullable TlsFiles tls, HttpHandler handler) {
    this(threads, bindAddress, tls, handler, UnauthenticatedConnections.getDefaultCapacityBytes());
  }

  public HttpServer(
      IoThreads threads,
      HostPort bindAddress,
      @Nullable TlsFiles tls,
      HttpHandler handler,
      long maxUnauthenticatedBytes) {
    this.handler = handler;
    unauthenticatedConnections =
        new UnauthenticatedConnections(maxUnauthenticatedBytes, tls != null);
    pool = threads.getPayloadPool();
    tlsContext = tls == null ? null : tls.createServerContext();
    Channel listener = threads.listen(bindAddress, true, this::initialize);
    channels.add(listener);
    port = ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** Returns the base URL, without a trailing slash, for clients that know {@code host}. */
  public String getUrl(String host) {
    return (tlsContext == null ? "http://" : "https://") + new HostPort(host, port);
  }

  @Override
  public void close() {
    channels.close();
  }

  private void initialize(Channel channel) {
    if (channels.size() > MAX_CONNECTIONS && !unauthenticatedConnections.closeOldestConnection()) {
      channel.close();
      return;
    }
    channels.add(channel);
    unauthenticatedConnections.addConnection(channel);
    InputMeter meter = new InputMeter(channel, unauthenticatedConnections);
    HttpConnection connection = new HttpConnection(handler, pool, meter);
    channel
        .config()
        .setRecvByteBufAllocator(
            new RequestReadAllocator(MAX_CHUNK_LENGTH, connection::isReadingBody)
                .maxMessagesPerRead(16));
    channel.pipeline().addLast(new IdleStateHandler(true, 0, 0, IDLE_SECONDS, TimeUnit.SECONDS));
    if (tlsContext != null) {
      channel.pipeline().addLast(tlsContext.newHandler(channel.alloc()), new ChunkedWriteHandler());
    }
    HttpDecoderConfig limits =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_LINE_LENGTH)
            .setMaxHeaderSize(MAX_HEADER_LENGTH)
            .setMaxChunkSize(MAX_CHUNK_LENGTH);
    channel.pipeline().addLast(meter, new HttpRequestDecoder(limits), connection);
  }
}
