package io.kelvin.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;

/** Linux socket options that save packets and wake-ups. They do nothing on an NIO channel. */
final class Sockets {
  private static final int SOL_SOCKET = 1;
  private static final ChannelOption<Integer> SO_RCVLOWAT =
      new IntegerUnixChannelOption("SO_RCVLOWAT", SOL_SOCKET, 18);

  private Sockets() {}

  /** While corked, the kernel sends only full packets. */
  static void setCork(Channel channel, boolean isCorked) {
    if (channel instanceof EpollSocketChannel && channel.isActive()) {
      channel.config().setOption(EpollChannelOption.TCP_CORK, isCorked);
    }
  }

  /** Makes the socket readable only once {@code byteCount} bytes have arrived. */
  static void setReceiveLowWatermark(Channel channel, int byteCount) {
    if (channel instanceof EpollSocketChannel && channel.isActive()) {
      channel.config().setOption(SO_RCVLOWAT, byteCount);
    }
  }
}
