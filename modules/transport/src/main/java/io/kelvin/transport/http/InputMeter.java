package io.kelvin.transport.http;

import io.kelvin.transport.UnauthenticatedConnections;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Charges the input that a connection holds to {@link UnauthenticatedConnections}, until one of its
 * requests is authenticated. It precedes the HTTP decoder in the pipeline.
 */
final class InputMeter extends ChannelInboundHandlerAdapter {
  /** The heap per byte of the shortest headers or chunks, once they are decoded. */
  private static final int DECODED_BYTES_PER_BYTE = 32;

  /** The longest request line and headers, and one read or TLS record after them. */
  private static final int MAX_PENDING_BYTES = 96 << 10;

  private final Channel channel;
  private final UnauthenticatedConnections connections;
  private volatile boolean isAuthenticated;
  private long pendingBytes;
  private long lastReadBytes;

  InputMeter(Channel channel, UnauthenticatedConnections connections) {
    this.channel = channel;
    this.connections = connections;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    lastReadBytes = ((ByteBuf) message).readableBytes();
    pendingBytes += lastReadBytes;
    context.fireChannelRead(message);
    chargeInput();
  }

  boolean isAuthenticated() {
    return isAuthenticated;
  }

  /** May be called on any thread. */
  void markAuthenticated() {
    isAuthenticated = true;
    connections.removeConnection(channel);
  }

  /** Records that {@code byteCount} bytes of a body were passed on or discarded. */
  void releaseBytes(int byteCount) {
    pendingBytes = Math.max(0, pendingBytes - byteCount);
  }

  /** Records that all decoded requests are answered; the last read can hold part of the next. */
  void releaseRequests() {
    pendingBytes = Math.min(pendingBytes, lastReadBytes);
    chargeInput();
  }

  private void chargeInput() {
    if (isAuthenticated) {
      return;
    }
    if (pendingBytes > MAX_PENDING_BYTES) {
      UnauthenticatedConnections.abortConnection(channel);
    } else {
      connections.setInputBytes(channel, pendingBytes * DECODED_BYTES_PER_BYTE);
    }
  }
}
