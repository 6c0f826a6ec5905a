package io.kelvin.executor.cache;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The environment of a node's tile cache, or of its kept states.
 *
 * @param threads runs the blocking calls of {@code file}
 * @param maxBytes the limit on the data that is kept for later queries, in memory and on disk
 */
public record CacheDisk(CacheFile file, Executor threads, long maxBytes) {
  /** Blocking calls of the file. */
  public interface Call<T> {
    T call() throws IOException;
  }

  /** Runs {@code call} on one of the threads, where the future completes. */
  public <T> CompletableFuture<T> submitCall(Call<T> call) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return call.call();
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          }
        },
        threads);
  }

  /**
   * Returns the file's limit if it may take the available space over {@code spaceDivisor}. Blocks.
   */
  public long computeCapacityBytes(int spaceDivisor) throws IOException {
    long shareBytes = Math.max(0, file.getMaxLength() / spaceDivisor);
    // Rounding keeps small changes of the free space from causing evictions.
    long stepBytes = Math.max(1, Long.highestOneBit(shareBytes) / 16);
    return Math.min(maxBytes, shareBytes - shareBytes % stepBytes);
  }
}
