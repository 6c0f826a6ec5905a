package io.kelvin.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.channel.unix.UnixChannel;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Linux socket options that save packets and wake-ups. They do nothing on an NIO channel. */
final class Sockets {
  private static final int SOL_SOCKET = 1;
  private static final int IPPROTO_TCP = 6;
  private static final ChannelOption<Integer> SO_RCVLOWAT =
      new IntegerUnixChannelOption("SO_RCVLOWAT", SOL_SOCKET, 18);

  private static final byte[] RENO = {'r', 'e', 'n', 'o'};
  private static final ChannelOption<ByteBuffer> TCP_CONGESTION =
      new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, 13, RENO.length);

  /** Linux's {@code struct tcp_info} up to {@code tcpi_bytes_acked}, which is at this offset. */
  private static final int BYTES_ACKED_OFFSET = 120;

  private static final ChannelOption<ByteBuffer> TCP_INFO =
      new RawUnixChannelOption("TCP_INFO", IPPROTO_TCP, 11, BYTES_ACKED_OFFSET + Long.BYTES);

  private Sockets() {}

  /**
   * Selects Reno, which any user may, if {@code address} is a loopback address. Loopback has no
   * congestion, and a system default of BBR paces each packet with a timer; see
   * journal/transport.md. It takes effect only before the socket connects or listens.
   */
  static void disableLoopbackPacing(Channel channel, HostPort address) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(address.host());
    boolean isLoopback =
        literal == null ? address.host().equals("localhost") : literal.isLoopbackAddress();
    if (isLoopback && channel instanceof UnixChannel) {
      try {
        channel.config().setOption(TCP_CONGESTION, ByteBuffer.wrap(RENO));
      } catch (ChannelException _) {
        // The system's default is slower, but correct.
      }
    }
  }

  /** Returns the bytes that the peer's kernel has acknowledged, or else {@code defaultBytes}. */
  static long getAcknowledgedBytes(Channel channel, long defaultBytes) {
    return channel instanceof EpollSocketChannel && channel.isActive()
        ? channel
            .config()
            .getOption(TCP_INFO)
            .order(ByteOrder.nativeOrder())
            .getLong(BYTES_ACKED_OFFSET)
        : defaultBytes;
  }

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
