package io.kelvin.transport;

import io.kelvin.core.KelvinException;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.DefaultFileRegion;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.stream.ChunkedNioFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Writes payloads to a channel with as few copies as the channel allows. */
public final class PayloadWriter {
  private static final int TLS_CHUNK_LENGTH = 64 * 1024;

  /** Below this mean range length, reading into one buffer is cheaper; see journal/transport.md. */
  private static final int MIN_SENDFILE_LENGTH = 8 * 1024;

  private PayloadWriter() {}

  /** Writes and flushes {@code payload}, and closes it when the write has ended. */
  public static ChannelFuture writeAndFlush(Channel channel, Payload payload, PayloadPool pool) {
    ChannelFuture completion =
        payload instanceof FilePayload files
            ? writeFiles(channel, files, pool)
            : writeBuffer(channel, payload.getBuffer(), pool);
    channel.flush();
    return completion.addListener(_ -> payload.close());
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

  private static ChannelFuture writeFiles(Channel channel, FilePayload payload, PayloadPool pool) {
    int length = payload.getLength();
    ByteBudget budget = pool.getGatherBudget();
    if (length / MIN_SENDFILE_LENGTH < payload.getRanges().size() && budget.tryAcquire(length)) {
      ChannelFuture completion;
      try {
        completion = writeBuffer(channel, payload.getBuffer(), pool);
      } catch (KelvinException failure) {
        completion = abort(channel, failure);
      }
      return completion.addListener(_ -> budget.release(length));
    }
    boolean isEncrypted = channel.pipeline().get(SslHandler.class) != null;
    boolean isCorked = !isEncrypted && payload.getRanges().size() > 1;
    if (isCorked) {
      Sockets.setCork(channel, true);
    }
    try {
      for (FilePayload.Range range : payload.getRanges()) {
        if (range.length() > 0) {
          channel.write(
              isEncrypted ? new BorrowedChunks(range) : new BorrowedRegion(range),
              channel.voidPromise());
        }
      }
    } catch (IOException failure) {
      return abort(channel, failure);
    }
    ChannelFuture completion = channel.write(Unpooled.EMPTY_BUFFER);
    return isCorked ? completion.addListener(_ -> Sockets.setCork(channel, false)) : completion;
  }

  /** The header of the payload has been written, so the connection cannot go on without it. */
  private static ChannelFuture abort(Channel channel, Exception failure) {
    channel.close();
    return channel.newFailedFuture(failure);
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
