package io.kelvin.transport;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.DefaultFileRegion;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.stream.ChunkedNioFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Writes payloads to a channel with as few copies as the channel allows. */
public final class PayloadWriter {
  private static final int TLS_CHUNK_LENGTH = 64 * 1024;

  private PayloadWriter() {}

  /** Writes and flushes {@code payload}, and closes it when the write has ended. */
  public static ChannelFuture writeAndFlush(Channel channel, Payload payload, PayloadPool pool) {
    if (payload instanceof PrefixedPayload(Payload prefix, Payload body)) {
      writeBuffer(channel, prefix.getBuffer(), pool)
          .addListener(_ -> prefix.close())
          .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
      return writeAndFlush(channel, body, pool);
    }
    ChannelFuture completion =
        payload instanceof FilePayload files
            ? writeFiles(channel, files)
            : writeBuffer(channel, payload.getBuffer(), pool);
    channel.flush();
    return completion.addListener(
        write -> {
          payload.close();
          if (!write.isSuccess() && payload instanceof FilePayload files) {
            files.reportSendFailure();
          }
        });
  }

  private static ChannelFuture writeBuffer(Channel channel, ByteBuffer buffer, PayloadPool pool) {
    if (buffer.isDirect() || !buffer.hasRemaining()) {
      return channel.write(Unpooled.wrappedBuffer(buffer));
    }
    Payload copy = pool.allocate(buffer.remaining());
    return channel
        .write(Unpooled.wrappedBuffer(copy.getBuffer().put(buffer).flip()))
        .addListener(_ -> copy.close());
  }

  private static ChannelFuture writeFiles(Channel channel, FilePayload payload) {
    if (channel.pipeline().get(SslHandler.class) != null) {
      return writeEncrypted(channel, payload);
    }
    // The frame's header shares a packet with the first range.
    Sockets.setCork(channel, true);
    return channel
        .write(
            payload.getRanges().size() == 1
                ? new BorrowedRegion(payload.getRanges().getFirst())
                : new RangeRegion(payload, channel))
        .addListener(_ -> Sockets.setCork(channel, false));
  }

  private static ChannelFuture writeEncrypted(Channel channel, FilePayload payload) {
    try {
      for (FilePayload.Range range : payload.getRanges()) {
        if (range.length() > 0) {
          channel.write(new BorrowedChunks(range), channel.voidPromise());
        }
      }
    } catch (IOException failure) {
      // The header of the payload has been written, so the connection cannot go on without it.
      channel.close();
      return channel.newFailedFuture(failure);
    }
    return channel.write(Unpooled.EMPTY_BUFFER);
  }

  /** A range for {@code sendfile} that leaves its file open. */
  private static final class BorrowedRegion extends DefaultFileRegion {
    BorrowedRegion(FilePayload.Range range) {
      super(range.file(), range.offset(), range.length());
    }

    @Override
    protected void deallocate() {}
  }

  /** A range that is read as the channel drains, and leaves its file open. */
  private static final class BorrowedChunks extends ChunkedNioFile {
    BorrowedChunks(FilePayload.Range range) throws IOException {
      super(range.file(), range.offset(), range.length(), TLS_CHUNK_LENGTH);
    }

    @Override
    public void close() {}
  }
}
