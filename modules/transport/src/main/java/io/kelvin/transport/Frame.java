package io.kelvin.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * One request or response on the wire: a big-endian header, the message, then the payload.
 *
 * <pre>
 *  0  u8   type
 *  1  u8   flags; bit 0: the checksum covers the payload
 *  2  u16  method id
 *  4  u32  call id
 *  8  u32  message length
 * 12  u32  payload length
 * 16  u32  CRC32C of bytes 0 to 15, the message and, if flagged, the payload
 * </pre>
 *
 * <p>File ranges never pass through the sender's memory, so the checksum omits them; their readers
 * verify the checksums that are stored with them.
 *
 * @param message a Protocol Buffers message; for an error, UTF-8 {@code code:text}
 */
record Frame(int type, int methodId, int callId, byte[] message, Payload payload) {
  static final int REQUEST = 1;
  static final int RESPONSE = 2;
  static final int ERROR = 3;

  /** The sender no longer awaits the response to the request with this call id. */
  static final int CANCEL = 4;

  static final int HEADER_LENGTH = 20;
  static final int CHECKSUM_OFFSET = 16;
  static final int PAYLOAD_CHECKSUM_FLAG = 1;
  static final int MAX_MESSAGE_LENGTH = 64 << 20;
  static final int MAX_PAYLOAD_LENGTH = 1 << 30;

  private static final ScratchBuffers HEAD_BUFFERS = new ScratchBuffers(16 << 10);

  boolean isWithinLimits() {
    return message.length <= MAX_MESSAGE_LENGTH && payload.getLength() <= MAX_PAYLOAD_LENGTH;
  }

  String describeExcess() {
    return "a message of %d bytes with a payload of %d bytes exceeds the limits of %d and %d bytes"
        .formatted(message.length, payload.getLength(), MAX_MESSAGE_LENGTH, MAX_PAYLOAD_LENGTH);
  }

  /** Sends the frame and closes its payload. Runs on the channel's thread. */
  ChannelFuture writeTo(Channel channel, PayloadPool pool) {
    boolean isPayloadChecked =
        !(payload instanceof FilePayload || payload instanceof PrefixedPayload);
    ByteBuffer header = ByteBuffer.allocate(HEADER_LENGTH);
    header.put((byte) type).put((byte) (isPayloadChecked ? PAYLOAD_CHECKSUM_FLAG : 0));
    header.putShort((short) methodId).putInt(callId);
    header.putInt(message.length).putInt(payload.getLength());
    CRC32C checksum = new CRC32C();
    checksum.update(header.array(), 0, CHECKSUM_OFFSET);
    checksum.update(message);
    if (isPayloadChecked && payload.getLength() > 0) {
      checksum.update(payload.getBuffer());
    }
    header.putInt((int) checksum.getValue());
    ByteBuf head =
        HEAD_BUFFERS
            .allocate(channel.alloc(), HEADER_LENGTH + message.length)
            .writeBytes(header.array())
            .writeBytes(message);
    if (payload.getLength() == 0) {
      payload.close();
      return channel.writeAndFlush(head).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }
    channel.write(head, channel.voidPromise());
    return PayloadWriter.writeAndFlush(channel, payload, pool)
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }
}
