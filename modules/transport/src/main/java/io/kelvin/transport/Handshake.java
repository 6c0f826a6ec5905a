package io.kelvin.transport;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Mutual challenge-response authentication, which removes itself from the pipeline on success.
 *
 * <pre>
 * client: hello = "KLVN", u8 version, u8 is_bulk, 16-byte nonce
 * server: 16-byte nonce, HMAC("server", hello, server nonce)
 * client: HMAC("client", hello, server nonce), then frames
 * </pre>
 */
abstract sealed class Handshake extends ByteToMessageDecoder {
  private static final int MAGIC = 0x4B4C564E;

  /** Raised whenever a release cannot run in one cluster with its predecessor. */
  private static final byte VERSION = 6;

  private static final int NONCE_LENGTH = 16;
  private static final int HELLO_LENGTH = 6 + NONCE_LENGTH;
  private static final int TIMEOUT_SECONDS = 30;
  private static final SecureRandom RANDOM = new SecureRandom();

  private @Nullable Future<?> timer;

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Channel channel = context.channel();
    // The timer is on the channel's first thread, and must survive a move to another.
    timer =
        channel
            .eventLoop()
            .schedule(
                () -> {
                  if (channel.pipeline().get(Handshake.class) != null) {
                    channel.close();
                  }
                },
                TIMEOUT_SECONDS,
                TimeUnit.SECONDS);
  }

  /** A pending timer would keep the memory of a closed connection. */
  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  private static byte[] createNonce() {
    byte[] nonce = new byte[NONCE_LENGTH];
    RANDOM.nextBytes(nonce);
    return nonce;
  }

  private static byte[] readBytes(ByteBuf input, int length) {
    byte[] bytes = new byte[length];
    input.readBytes(bytes);
    return bytes;
  }

  private static void verifyProof(ByteBuf input, byte[] expected) {
    if (!MessageDigest.isEqual(readBytes(input, Secret.SIGNATURE_LENGTH), expected)) {
      throw reject(input, "the peer has a different cluster secret");
    }
  }

  private static KelvinException reject(ByteBuf input, String reason) {
    input.skipBytes(input.readableBytes());
    return new KelvinException(ErrorCode.UNAUTHENTICATED, reason);
  }

  /** The connecting side. */
  static final class Client extends Handshake {
    private final Secret secret;
    private final byte[] hello;
    private final Runnable onAuthenticated;

    Client(Secret secret, boolean isBulk, Runnable onAuthenticated) {
      this.secret = secret;
      this.onAuthenticated = onAuthenticated;
      hello =
          ByteBuffer.allocate(HELLO_LENGTH)
              .putInt(MAGIC)
              .put(VERSION)
              .put((byte) (isBulk ? 1 : 0))
              .put(createNonce())
              .array();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.writeAndFlush(Unpooled.wrappedBuffer(hello));
      context.fireChannelActive();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      if (input.readableBytes() >= NONCE_LENGTH + Secret.SIGNATURE_LENGTH) {
        byte[] nonce = readBytes(input, NONCE_LENGTH);
        verifyProof(input, secret.sign("server", hello, nonce));
        context.writeAndFlush(Unpooled.wrappedBuffer(secret.sign("client", hello, nonce)));
        context.pipeline().remove(this);
        onAuthenticated.run();
      }
    }
  }

  /** The accepting side, which also moves a bulk connection to a bulk thread. */
  static final class Server extends Handshake {
    private final Secret secret;
    private final EventLoopGroup bulkGroup;
    private final Runnable onAuthenticated;
    private byte @Nullable [] expectedProof;

    Server(Secret secret, EventLoopGroup bulkGroup, Runnable onAuthenticated) {
      this.secret = secret;
      this.bulkGroup = bulkGroup;
      this.onAuthenticated = onAuthenticated;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      if (expectedProof == null) {
        if (input.readableBytes() >= HELLO_LENGTH) {
          answerHello(context.channel(), input);
        }
      } else if (input.readableBytes() >= Secret.SIGNATURE_LENGTH) {
        verifyProof(input, expectedProof);
        onAuthenticated.run();
        context.pipeline().remove(this);
      }
    }

    private void answerHello(Channel channel, ByteBuf input) {
      byte[] hello = readBytes(input, HELLO_LENGTH);
      if (ByteBuffer.wrap(hello).getInt() != MAGIC || hello[4] != VERSION) {
        throw reject(
            input,
            "the peer does not use version "
                + VERSION
                + " of the wire protocol; all nodes must run the same release");
      }
      byte[] nonce = createNonce();
      expectedProof = secret.sign("client", hello, nonce);
      byte[] proof = secret.sign("server", hello, nonce);
      Runnable reply = () -> channel.writeAndFlush(Unpooled.wrappedBuffer(nonce, proof));
      if (hello[5] == 0) {
        reply.run();
      } else {
        // The peer sends nothing until the reply, so no read races with the move.
        channel
            .deregister()
            .addListener(_ -> bulkGroup.register(channel).addListener(_ -> reply.run()));
      }
    }
  }
}
