package io.kelvin.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.FileRegion;
import io.netty.channel.unix.UnixChannel;
import io.netty.util.AbstractReferenceCounted;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.WritableByteChannel;
import java.util.List;

/** All ranges of a {@link FilePayload} as one write, which leaves their files open. */
final class RangeRegion extends AbstractReferenceCounted implements FileRegion {
  /** The offset argument of {@code sendfile}. */
  private static final FastThreadLocal<ByteBuf> OFFSET_ARGUMENT =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuf initialValue() {
          return Unpooled.directBuffer(Long.BYTES);
        }
      };

  private final List<FilePayload.Range> ranges;
  private final long length;

  /** The socket's descriptor, or -1 to send through the JDK. */
  private final int socket;

  private long sentLength;
  private int rangeIndex;
  private int rangeOffset;

  RangeRegion(FilePayload payload, Channel channel) {
    ranges = payload.getRanges();
    length = payload.getLength();
    socket =
        channel instanceof UnixChannel unix && NativeFiles.isAvailable()
            ? unix.fd().intValue()
            : -1;
  }

  /** Sends until the socket is full. */
  @Override
  public long transferTo(WritableByteChannel target, long position) throws IOException {
    ByteBuf offsetArgument = OFFSET_ARGUMENT.get();
    for (; rangeIndex < ranges.size(); rangeIndex++, rangeOffset = 0) {
      FilePayload.Range range = ranges.get(rangeIndex);
      while (rangeOffset < range.length()) {
        long offset = range.offset() + rangeOffset;
        int missingLength = range.length() - rangeOffset;
        long count = 0;
        if (socket >= 0) {
          long address = offsetArgument.setLongLE(0, offset).memoryAddress();
          count = NativeFiles.sendFile(socket, range.file(), address, missingLength);
        }
        if (count <= 0) {
          // The JDK tells a full socket from a failure, for which it throws.
          count = range.file().transferTo(offset, missingLength, target);
        }
        if (count == 0) {
          if (offset >= range.file().size()) {
            throw new EOFException("the file ends before offset " + offset);
          }
          return sentLength - position;
        }
        rangeOffset += (int) count;
        sentLength += count;
      }
    }
    return sentLength - position;
  }

  @Override
  public long position() {
    return 0;
  }

  @Override
  public long count() {
    return length;
  }

  @Override
  public long transferred() {
    return sentLength;
  }

  @Override
  @Deprecated
  @SuppressWarnings("InlineMeSuggester")
  public long transfered() {
    return sentLength;
  }

  @Override
  public FileRegion retain() {
    return retain(1);
  }

  @Override
  public FileRegion retain(int increment) {
    super.retain(increment);
    return this;
  }

  @Override
  public FileRegion touch() {
    return this;
  }

  @Override
  public FileRegion touch(Object hint) {
    return this;
  }

  @Override
  protected void deallocate() {}
}
