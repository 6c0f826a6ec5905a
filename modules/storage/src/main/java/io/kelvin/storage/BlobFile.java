package io.kelvin.storage;

import io.kelvin.protocol.BlobHeader;
import io.kelvin.transport.FilePayload;
import io.kelvin.transport.Prefetcher;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** An open file with a {@link BlobHeader}, which closes when its last reference is released. */
final class BlobFile {
  static final int HEADER_LENGTH = BlobHeader.LENGTH;

  /** The unit in which the page cache reports I/O errors. */
  static final int PAGE_LENGTH = 4096;

  private static final int READ_AHEAD_LENGTH = 8 << 20;

  /** Linux truncates a longer request for read-ahead to the device's largest request. */
  private static final int READ_AHEAD_PIECE_LENGTH = 1 << 20;

  private static final long SIZE_CHECK_INTERVAL_NANOS = 2_000_000_000;

  private final FileChannel channel;
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private volatile long sizeCheckNanos = System.nanoTime();

  BlobFile(FileChannel channel) {
    this.channel = channel;
  }

  /** Returns null unless the header names {@code key} and agrees with the file's size. */
  BlobStore.@Nullable Info readHeader(BlobKey key) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(HEADER_LENGTH);
    new FilePayload.Range(channel, 0, HEADER_LENGTH).readInto(header);
    BlobHeader parsed = BlobHeader.parse(key.toMessage(), header.flip());
    return parsed != null && channel.size() == HEADER_LENGTH + parsed.contentLength()
        ? new BlobStore.Info(parsed.contentLength(), parsed.contentChecksum())
        : null;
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

  FilePayload.Range getRange(long contentOffset, int length) {
    return new FilePayload.Range(channel, HEADER_LENGTH + contentOffset, length);
  }

  /**
   * Returns the CRC32C of the first {@code length} content bytes, read through {@code buffer}.
   * Calls {@code onProgress} after each read.
   */
  int computeChecksum(long length, ByteBuffer buffer, Runnable onProgress) throws IOException {
    CRC32C checksum = new CRC32C();
    for (long offset = 0; offset < length; offset += buffer.capacity()) {
      if (length > buffer.capacity() && offset % (READ_AHEAD_LENGTH / 2) == 0) {
        prefetchContent(offset, Math.min(length, offset + READ_AHEAD_LENGTH));
      }
      getRange(offset, (int) Math.min(buffer.capacity(), length - offset)).readInto(buffer.clear());
      checksum.update(buffer.flip());
      onProgress.run();
    }
    return (int) checksum.getValue();
  }

  /** One small read at a time would get a tiny share of a disk that has a queue of queries. */
  private void prefetchContent(long start, long end) {
    List<FilePayload.Range> ranges = new ArrayList<>();
    for (long offset = start; offset < end; offset += READ_AHEAD_PIECE_LENGTH) {
      ranges.add(getRange(offset, (int) Math.min(READ_AHEAD_PIECE_LENGTH, end - offset)));
    }
    new Prefetcher().prefetchRanges(ranges, System.nanoTime());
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
      try {
        channel.close();
      } catch (IOException failure) {
        LoggerFactory.getLogger(BlobFile.class).warn("a blob file failed to close", failure);
      }
    }
  }
}
