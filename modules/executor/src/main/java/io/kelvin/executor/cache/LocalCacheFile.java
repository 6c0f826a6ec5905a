package io.kelvin.executor.cache;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A cache file that replaces any earlier one on first use, and is deleted when it is closed. */
public final class LocalCacheFile implements CacheFile, AutoCloseable {
  private final Path path;
  private final long reservedBytes;

  /** Guards the channel's position, which a gathering write needs. */
  private final Object writeLock = new Object();

  private @Nullable FileChannel channel;
  private boolean isClosed;

  /** {@code reservedBytes} of the disk's free space do not count as available. */
  public LocalCacheFile(Path path, long reservedBytes) {
    this.path = path;
    this.reservedBytes = reservedBytes;
  }

  @Override
  public void read(long position, ByteBuffer destination) throws IOException {
    long end = position + destination.remaining();
    while (destination.hasRemaining()) {
      if (getChannel().read(destination, end - destination.remaining()) < 0) {
        throw new EOFException(path + " ends before offset " + end);
      }
    }
  }

  @Override
  public void write(long position, ByteBuffer[] sources) throws IOException {
    FileChannel file = getChannel();
    synchronized (writeLock) {
      file.position(position);
      while (sources[sources.length - 1].hasRemaining()) {
        file.write(sources);
      }
    }
  }

  @Override
  public void truncate(long length) throws IOException {
    FileChannel file = getChannel();
    synchronized (writeLock) {
      file.truncate(length);
    }
  }

  @Override
  public long getMaxLength() throws IOException {
    return getChannel().size() + path.resolveSibling("").toFile().getUsableSpace() - reservedBytes;
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    if (channel != null) {
      channel.close();
    }
    Files.deleteIfExists(path);
  }

  private synchronized FileChannel getChannel() throws IOException {
    if (isClosed) {
      throw new ClosedChannelException();
    }
    if (channel == null) {
      Files.deleteIfExists(path);
      channel = FileChannel.open(path, CREATE_NEW, READ, WRITE);
    }
    return channel;
  }
}
