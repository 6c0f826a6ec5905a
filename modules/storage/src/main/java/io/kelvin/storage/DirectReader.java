package io.kelvin.storage;

import io.kelvin.transport.PageCache;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Reads extents with {@code O_DIRECT} into a huge page, so that each is one request to the device
 * and evicts nothing from the page cache. Only the threads of a {@link DiskQueue} use it, which
 * bounds the number of huge pages. Not thread-safe.
 */
final class DirectReader implements AutoCloseable {
  /** The page cache reads a shorter extent in one request too, and keeps it for other readers. */
  static final int MIN_LENGTH = 512 << 10;

  private static final @Nullable OpenOption DIRECT = findDirectOption();
  private static final Queue<ByteBuffer> FREE_BUFFERS = new ConcurrentLinkedQueue<>();

  private @Nullable ByteBuffer buffer;
  private @Nullable Path openPath;
  private @Nullable FileChannel channel;

  /**
   * Returns the bytes of an extent that starts at a page boundary, valid until the next call. After
   * any failure it returns null, and a read through the page cache tells whether the file is at
   * fault.
   */
  @Nullable ByteBuffer tryRead(Path path, Extent extent) {
    if (buffer == null) {
      buffer = FREE_BUFFERS.poll();
      buffer = buffer == null ? PageCache.allocateHugePage() : buffer;
    }
    if (DIRECT == null || buffer == null) {
      return null;
    }
    try {
      if (!path.equals(openPath)) {
        closeChannel();
        openPath = path;
        channel = FileChannel.open(path, DIRECT);
      }
      int length = Math.ceilDiv(extent.getLength(), BlobFile.PAGE_LENGTH) * BlobFile.PAGE_LENGTH;
      return channel != null
              && channel.read(buffer.slice(0, length), extent.start()) >= extent.getLength()
          ? buffer.slice(0, extent.getLength())
          : null;
    } catch (IOException | UnsupportedOperationException _) {
      return null;
    }
  }

  @Override
  public void close() {
    closeChannel();
    if (buffer != null) {
      FREE_BUFFERS.add(buffer);
    }
  }

  private void closeChannel() {
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException _) {
      // Nothing was written through it.
    }
    channel = null;
  }

  /** Naming the class in code is a compiler warning that cannot be suppressed. */
  private static @Nullable OpenOption findDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException _) {
      return null;
    }
  }
}
