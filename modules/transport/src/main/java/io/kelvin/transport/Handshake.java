package io.kelvin.transport;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.AttributeKey;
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
 * client: hello = "KLVN", u8 max_version, u8 is_bulk, u8 min_version, 16-byte nonce
 * server: offer = u8 min_version, u8 max_version, 16-byte nonce; HMAC("server", hello, offer)
 * client: HMAC("client", hello, offer), then frames of the highest common version
 * </pre>
 */
abstract sealed class Handshake extends ByteToMessageDecoder {
  private static final int MAGIC = 0x4B4C564E;

  /** The version of an authenticated channel's frames. */
  static final AttributeKey<Integer> WIRE_VERSION = AttributeKey.valueOf("kelvin.wire_version");

  private static final int NONCE_LENGTH = 16;
  private static final int PREFIX_LENGTH = 5;
  private static final int HELLO_LENGTH = 7 + NONCE_LENGTH;
  private static final int OFFER_LENGTH = 2 + NONCE_LENGTH;
  private static final int TIMEOUT_SECONDS = 30;
  private static final SecureRandom RANDOM = new SecureRandom();

  final WireVersions versions;
  private @Nullable Future<?> timer;

  private Handshake(WireVersions versions) {
    this.versions = versions;
  }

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

  void selectVersion(Channel channel, ByteBuf input, WireVersions peerVersions) {
    int version =
        versions
            .findCommonVersion(peerVersions)
            .orElseThrow(
                () ->
                    reject(
                        input,
                        "the peer supports versions %d to %d of the wire protocol, and this process %d to %d; upgrade one release at a time"
                            .formatted(
                                peerVersions.minVersion(),
                                peerVersions.maxVersion(),
                                versions.minVersion(),
                                versions.maxVersion())));
    channel.attr(WIRE_VERSION).set(version);
  }

  private static WireVersions decodeVersions(byte minVersion, byte maxVersion) {
    return new WireVersions(Byte.toUnsignedInt(minVersion), Byte.toUnsignedInt(maxVersion));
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

    Client(Secret secret, WireVersions versions, boolean isBulk, Runnable onAuthenticated) {
      super(versions);
      this.secret = secret;
      this.onAuthenticated = onAuthenticated;
      hello =
          ByteBuffer.allocate(HELLO_LENGTH)
              .putInt(MAGIC)
              .put((byte) versions.maxVersion())
              .put((byte) (isBulk ? 1 : 0))
              .put((byte) versions.minVersion())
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
      if (input.readableBytes() >= OFFER_LENGTH + Secret.SIGNATURE_LENGTH) {
        byte[] offer = readBytes(input, OFFER_LENGTH);
        verifyProof(input, secret.sign("server", hello, offer));
        selectVersion(context.channel(), input, decodeVersions(offer[0], offer[1]));
        context.writeAndFlush(Unpooled.wrappedBuffer(secret.sign("client", hello, offer)));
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
    private WireVersions clientVersions = new WireVersions(0, 0);

    Server(
        Secret secret, WireVersions versions, EventLoopGroup bulkGroup, Runnable onAuthenticated) {
      super(versions);
      this.secret = secret;
      this.bulkGroup = bulkGroup;
      this.onAuthenticated = onAuthenticated;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      if (expectedProof == null) {
        if (input.readableBytes() >= PREFIX_LENGTH) {
          checkPrefix(input);
        }
        if (input.readableBytes() >= HELLO_LENGTH) {
          answerHello(context.channel(), input);
        }
      } else if (input.readableBytes() >= Secret.SIGNATURE_LENGTH) {
        verifyProof(input, expectedProof);
        selectVersion(context.channel(), input, clientVersions);
        onAuthenticated.run();
        context.pipeline().remove(this);
      }
    }

    /** A peer of an earlier release never completes this hello, so its prefix is checked first. */
    private static void checkPrefix(ByteBuf input) {
      if (input.getInt(input.readerIndex()) != MAGIC
          || input.getUnsignedByte(input.readerIndex() + 4)
              < WireVersions.FIRST_NEGOTIATED_VERSION) {
        throw reject(
            input,
            "the peer does not use version %d or later of the wire protocol; a release before 0.6.0 cannot run with this one"
                .formatted(WireVersions.FIRST_NEGOTIATED_VERSION));
      }
    }

    /** Answers even without a common version, so that the client can report both ranges. */
    private void answerHello(Channel channel, ByteBuf input) {
      byte[] hello = readBytes(input, HELLO_LENGTH);
      clientVersions = decodeVersions(hello[6], hello[4]);
      byte[] offer =
          ByteBuffer.allocate(OFFER_LENGTH)
              .put((byte) versions.minVersion())
              .put((byte) versions.maxVersion())
              .put(createNonce())
              .array();
      expectedProof = secret.sign("client", hello, offer);
      byte[] proof = secret.sign("server", hello, offer);
      Runnable reply = () -> channel.writeAndFlush(Unpooled.wrappedBuffer(offer, proof));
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
