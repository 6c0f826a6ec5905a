package io.kelvin.storage;

import io.kelvin.protocol.BlobHeader;
import io.kelvin.transport.FilePayload;
import io.kelvin.transport.PageCache;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** An open file with a {@link BlobHeader}, which closes when its last reference is released. */
final class BlobFile {
  static final int HEADER_LENGTH = BlobHeader.LENGTH;

  /** The unit in which the page cache reports I/O errors. */
  static final int PAGE_LENGTH = 4096;

  private static final long SIZE_CHECK_INTERVAL_NANOS = 2_000_000_000;

  /** The last close of a deleted file frees its blocks, which waits for the disk. */
  private static final Executor CLOSER =
      new ThreadPoolExecutor(
          0,
          1,
          30,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("file-close").daemon().factory());

  private final Path path;
  private final FileChannel channel;
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private volatile long sizeCheckNanos = System.nanoTime();

  /** Set by {@link #readHeader}, before other threads get the file. */
  private @Nullable PageCache pageCache;

  private long fileLength;

  BlobFile(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  /** Returns the path that the file had when it was opened. */
  Path getPath() {
    return path;
  }

  /**
   * Returns null unless the header names {@code key} and agrees with the file's size. Called once.
   *
   * @param prefixLength how many of the file's first bytes to load in the same disk request
   */
  BlobStore.@Nullable Info readHeader(BlobKey key, int prefixLength, DiskMeter meter)
      throws IOException {
    fileLength = channel.size();
    pageCache = new PageCache(channel, fileLength);
    boolean isCached = isCached(0, HEADER_LENGTH);
    if (!isCached) {
      startLoading(new Extent(0, prefixLength));
    }
    ByteBuffer header = ByteBuffer.allocate(HEADER_LENGTH);
    readExtent(new Extent(0, HEADER_LENGTH), header);
    if (!isCached) {
      meter.recordRead(prefixLength, true);
    }
    BlobHeader parsed = BlobHeader.parse(key.toMessage(), header.flip());
    return parsed != null && fileLength == HEADER_LENGTH + parsed.contentLength()
        ? new BlobStore.Info(parsed.contentLength(), parsed.contentChecksum())
        : null;
  }

  /** Returns true only if the page cache has the bytes. Never blocks. */
  boolean isCached(long fileOffset, long length) {
    return pageCache != null && pageCache.containsRange(fileOffset, length);
  }

  /** Returns the start of the first page of {@code extent} that is not cached, or of its last. */
  long findUncachedOffset(Extent extent) {
    long start = extent.start();
    for (int step = Integer.highestOneBit(extent.getLength()); step >= PAGE_LENGTH; step /= 2) {
      start += start + step < extent.end() && isCached(start, step) ? step : 0;
    }
    return start;
  }

  long getFileLength() {
    return fileLength;
  }

  void evictPages() {
    PageCache.evictFile(channel);
  }

  void startLoading(Extent extent) {
    PageCache.startLoading(channel, extent.start(), extent.getLength());
  }

  /** Appends the bytes of {@code extent} to {@code destination}. */
  void readExtent(Extent extent, ByteBuffer destination) throws IOException {
    new FilePayload.Range(channel, extent.start(), extent.getLength()).readInto(destination);
  }

  /**
   * Returns whether the file has lost bytes since it was opened, which would break the connection
   * that sends it. To spare a system call per read, it looks only every few seconds.
   */
  boolean isTruncated(long contentLength, long nowNanos) {
    if (nowNanos - sizeCheckNanos < SIZE_CHECK_INTERVAL_NANOS) {
      return false;
    }
    sizeCheckNanos = nowNanos;
    try {
      return channel.size() < HEADER_LENGTH + contentLength;
    } catch (IOException _) {
      return true;
    }
  }

  void writeHeader(BlobKey key, BlobStore.Info info) throws IOException {
    write(
        BlobHeader.OFFSET,
        new BlobHeader(key.toMessage(), info.length(), info.checksum()).encode());
  }

  void write(long contentOffset, ByteBuffer bytes) throws IOException {
    ByteBuffer unwritten = bytes.slice();
    while (unwritten.hasRemaining()) {
      channel.write(unwritten, HEADER_LENGTH + contentOffset + unwritten.position());
    }
  }

  /** Maps the file's first {@code length} bytes. Such a file has no header. */
  ByteBuffer mapZeroedBytes(long length, Arena arena) throws IOException {
    // Allocating the blocks now turns a full disk into an exception, instead of a page fault.
    ByteBuffer zeros = ByteBuffer.allocate(16 * PAGE_LENGTH);
    for (long offset = 0; offset < length; ) {
      offset +=
          channel.write(
              zeros.clear().limit((int) Math.min(length - offset, zeros.capacity())), offset);
    }
    return channel.map(FileChannel.MapMode.READ_WRITE, 0, length, arena).asByteBuffer();
  }

  FilePayload.Range getRange(long contentOffset, int length) {
    return new FilePayload.Range(channel, HEADER_LENGTH + contentOffset, length);
  }

  /** Reads a range up to the end of the file. After an I/O error it reads page by page. */
  BlobStore.FileBytes readAroundErrors(long contentOffset, int length) throws IOException {
    long offset = HEADER_LENGTH + contentOffset;
    ByteBuffer bytes = ByteBuffer.allocate(Math.clamp(channel.size() - offset, 0, length));
    BitSet unreadableIndices = new BitSet();
    if (!tryRead(offset, bytes.slice())) {
      for (int start = 0, end; start < bytes.limit(); start = end) {
        end = Math.min(bytes.limit(), start + PAGE_LENGTH - (int) ((offset + start) % PAGE_LENGTH));
        if (!tryRead(offset + start, bytes.slice(start, end - start))) {
          unreadableIndices.set(start, end);
        }
      }
    }
    return new BlobStore.FileBytes(bytes, unreadableIndices);
  }

  private boolean tryRead(long offset, ByteBuffer destination) {
    try {
      new FilePayload.Range(channel, offset, destination.remaining()).readInto(destination);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Fills the rest of a content of {@code length} bytes with zeros. */
  void extendContent(long length) throws IOException {
    if (channel.size() < HEADER_LENGTH + length) {
      write(length - 1, ByteBuffer.allocate(1));
    }
  }

  void sync() throws IOException {
    channel.force(false);
  }

  void retain() {
    referenceCount.incrementAndGet();
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      closeFile();
    }
  }

  void releaseWithoutBlocking() {
    if (referenceCount.decrementAndGet() == 0) {
      CLOSER.execute(this::closeFile);
    }
  }

  private void closeFile() {
    if (pageCache != null) {
      pageCache.close();
    }
    try {
      channel.close();
    } catch (IOException failure) {
      LoggerFactory.getLogger(BlobFile.class).warn("a blob file failed to close", failure);
    }
  }
}
