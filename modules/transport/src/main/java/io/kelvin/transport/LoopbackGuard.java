package io.kelvin.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;

/** Fails a connection whose resolved address is not a loopback address, before its first packet. */
public final class LoopbackGuard extends ChannelOutboundHandlerAdapter {
  LoopbackGuard() {}

  /** Returns why clear text on {@code host} is refused, and the keys that permit the traffic. */
  public static String describeRefusal(String host) {
    return "calls between nodes on the non-loopback address "
        + host
        + " would be in clear text; set tls.certificate_file, tls.key_file and tls.trust_file, or"
        + " tls.between_nodes=false on a trusted network";
  }

  @Override
  public void connect(
      ChannelHandlerContext context,
      SocketAddress remoteAddress,
      SocketAddress localAddress,
      ChannelPromise promise) {
    InetSocketAddress peer = (InetSocketAddress) remoteAddress;
    if (peer.getAddress().isLoopbackAddress()) {
      context.pipeline().remove(this);
      context.connect(remoteAddress, localAddress, promise);
    } else {
      promise.setFailure(new ConnectException(describeRefusal(peer.getHostString())));
    }
  }
}
