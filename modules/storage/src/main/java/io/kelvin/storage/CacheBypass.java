package io.kelvin.storage;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Decides whether large reads bypass the page cache. They do once the kernel has evicted a loaded
 * page before a quarter of the stored bytes followed it: a scan then only costs CPU time in the
 * cache, and evicts the indexes. Neither the machine's memory nor a container's limit tells how
 * much of the cache one disk gets. A large read through the cache can take two disk requests, so a
 * node that starts with a backlog first measures with its small reads alone; see
 * journal/full-reads.md. Thread-safe.
 */
final class CacheBypass {
  /** After bypassing this many times what the cache held, reads fill and measure it again. */
  static final int BYPASS_FACTOR = 32;

  /** Delays the filling of an ample cache by at most about 10 s of a hard disk's time. */
  static final long INITIAL_BACKLOG_BYPASS_BYTES = 2L << 30;

  private static final int SAMPLE_COUNT = 16;
  private static final int SAMPLES_PER_STORE = 4 * SAMPLE_COUNT;
  private static final long MIN_SAMPLE_SPACING_BYTES = 4 << 20;

  /** A loaded byte, and the value of {@link #loadedBytes} before its read. */
  private record Sample(BlobStore.Range range, long loadedBytes) {}

  private final LongSupplier storedBytes;
  private final Predicate<BlobStore.Range> isEvicted;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private long loadedBytes;
  private long remainingBypassBytes;
  private long remainingBacklogBypassBytes = INITIAL_BACKLOG_BYPASS_BYTES;

  /** {@code isEvicted} must not block, and is false if the range's file is not open. */
  CacheBypass(LongSupplier storedBytes, Predicate<BlobStore.Range> isEvicted) {
    this.storedBytes = storedBytes;
    this.isEvicted = isEvicted;
  }

  synchronized boolean isActive(boolean hasBacklog) {
    return remainingBypassBytes > 0 || (hasBacklog && remainingBacklogBypassBytes > 0);
  }

  /** Records a read that bypassed the cache. */
  synchronized void recordDirectRead(int byteCount) {
    remainingBypassBytes -= byteCount;
    remainingBacklogBypassBytes -= byteCount;
  }

  /** Records a read of {@code byteCount} bytes into the cache, which covered {@code sample}. */
  synchronized void recordCachedRead(BlobStore.Range sample, int byteCount) {
    long spacingBytes =
        Math.max(MIN_SAMPLE_SPACING_BYTES, storedBytes.getAsLong() / SAMPLES_PER_STORE);
    if (samples.isEmpty() || loadedBytes - samples.getLast().loadedBytes() >= spacingBytes) {
      samples.add(new Sample(sample, loadedBytes));
    }
    if (samples.size() > SAMPLE_COUNT) {
      samples.remove();
    }
    long previousBytes = loadedBytes;
    loadedBytes += byteCount;
    if (loadedBytes / MIN_SAMPLE_SPACING_BYTES != previousBytes / MIN_SAMPLE_SPACING_BYTES) {
      checkSamples();
    }
  }

  private void checkSamples() {
    for (Sample sample : samples) {
      if (isEvicted.test(sample.range())) {
        remainingBypassBytes = BYPASS_FACTOR * (loadedBytes - sample.loadedBytes());
        samples.clear();
        return;
      }
    }
  }
}
