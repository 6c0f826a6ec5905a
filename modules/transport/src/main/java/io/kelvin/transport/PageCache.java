package io.kelvin.transport;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/**
 * The kernel's cache of one open file. Without Linux's system calls it takes no advice, and no page
 * counts as cached. Thread-safe, if the owner closes it after its last use.
 *
 * <p>It asks {@code mincore} about a mapping that is never accessed. Unlike {@code RWF_NOWAIT} that
 * starts no disk request, and unlike {@code cachestat} it omits pages whose read is still pending
 * or has failed. See journal/disk-queue.md.
 */
public final class PageCache implements AutoCloseable {
  /** The length and alignment of {@link #allocateHugePage}. */
  public static final int HUGE_PAGE_LENGTH = 2 << 20;

  private static final int PAGES_PER_CALL = 1024;

  private record PageFlags(ByteBuffer bytes, long address) {}

  private static final ThreadLocal<PageFlags> PAGE_FLAGS =
      ThreadLocal.withInitial(
          () -> {
            ByteBuffer bytes = ByteBuffer.allocateDirect(PAGES_PER_CALL);
            return new PageFlags(bytes, MemorySegment.ofBuffer(bytes).address());
          });

  private final long fileLength;
  private final long address;

  /** Can block on the disk. */
  public PageCache(FileChannel file, long fileLength) {
    this.fileLength = fileLength;
    address =
        NativeFiles.isAvailable() ? NativeFiles.mapFile(file, fileLength) : NativeFiles.MAP_FAILED;
  }

  /** Stops the kernel's own read-ahead through {@code file}, which runs far past a range's end. */
  public static void disableReadAhead(FileChannel file) {
    if (NativeFiles.isAvailable()) {
      NativeFiles.adviseAccess(file, 0, 0, NativeFiles.POSIX_FADV_RANDOM);
    }
  }

  /** Starts reading a range. Linux truncates it to the device's largest request. */
  public static void startLoading(FileChannel file, long offset, int length) {
    if (NativeFiles.isAvailable() && length > 0) {
      NativeFiles.adviseAccess(file, offset, length, NativeFiles.POSIX_FADV_WILLNEED);
    }
  }

  /** Drops the file's clean pages, so that the next read comes from the disk. */
  public static void evictFile(FileChannel file) {
    if (NativeFiles.isAvailable()) {
      NativeFiles.adviseAccess(file, 0, 0, NativeFiles.POSIX_FADV_DONTNEED);
    }
  }

  /**
   * Returns memory that is never freed, and physically contiguous if the kernel grants a huge page;
   * or null on other systems. A direct read into scattered pages is split into several requests.
   */
  public static @Nullable ByteBuffer allocateHugePage() {
    return NativeFiles.isAvailable() ? NativeFiles.allocateHugePage(HUGE_PAGE_LENGTH) : null;
  }

  /** Returns true only if a read of the range needs no disk access now. Never blocks. */
  public boolean containsRange(long offset, long length) {
    if (length == 0) {
      return true;
    }
    if (address == NativeFiles.MAP_FAILED || offset + length > fileLength) {
      return false;
    }
    PageFlags flags = PAGE_FLAGS.get();
    long pageLength = NativeFiles.getPageLength();
    for (long start = offset & -pageLength; start < offset + length; ) {
      long byteCount = Math.min(offset + length - start, PAGES_PER_CALL * pageLength);
      if (!NativeFiles.tryGetResidency(address + start, byteCount, flags.address())
          || !isEveryFlagSet(flags.bytes(), (int) Math.ceilDiv(byteCount, pageLength))) {
        return false;
      }
      start += byteCount;
    }
    return true;
  }

  @Override
  public void close() {
    if (address != NativeFiles.MAP_FAILED) {
      NativeFiles.unmapRange(address, fileLength);
    }
  }

  /** Only the lowest bit of a page's byte is defined. */
  private static boolean isEveryFlagSet(ByteBuffer flags, int count) {
    long commonBits = 0x0101010101010101L;
    int index = 0;
    for (; index + Long.BYTES <= count; index += Long.BYTES) {
      commonBits &= flags.getLong(index);
    }
    for (; index < count; index++) {
      commonBits &= -(flags.get(index) & 1L);
    }
    return commonBits == 0x0101010101010101L;
  }
}
