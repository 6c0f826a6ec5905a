package io.kelvin.executor.cache;

import io.kelvin.transport.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls a {@link CacheDisk} from the event loop, and logs at most one failure a minute. */
public final class DiskCaller {
  private static final Logger LOG = LoggerFactory.getLogger(DiskCaller.class);
  private static final long RESIZE_INTERVAL_MILLIS = 1_000;
  private static final long WARNING_INTERVAL_MILLIS = 60_000;

  private final EventLoop loop;
  private final CacheDisk disk;
  private final String failureMessage;
  private long nextWarningMillis = Long.MIN_VALUE;

  public DiskCaller(EventLoop loop, CacheDisk disk, String failureMessage) {
    this.loop = loop;
    this.disk = disk;
    this.failureMessage = failureMessage;
  }

  /** Runs {@code call} on a disk thread. The future completes on the event loop. */
  public <T> CompletableFuture<T> callDisk(CacheDisk.Call<T> call) {
    return disk.submitCall(call)
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure != null) {
                logFailure(String.valueOf(failure.getCause()));
              }
            },
            loop);
  }

  /**
   * Passes {@code capacity}'s bytes to {@code listener} on the event loop, and then truncates the
   * file to them.
   */
  public void resizeFilePeriodically(CacheDisk.Call<Long> capacity, LongConsumer listener) {
    callDisk(capacity)
        .thenCompose(
            capacityBytes -> {
              listener.accept(capacityBytes);
              return callDisk(
                  () -> {
                    disk.file().truncate(capacityBytes);
                    return true;
                  });
            })
        .whenComplete(
            (_, _) ->
                loop.schedule(
                    RESIZE_INTERVAL_MILLIS, () -> resizeFilePeriodically(capacity, listener)));
  }

  public void logFailure(String reason) {
    if (loop.getMillis() >= nextWarningMillis) {
      nextWarningMillis = loop.getMillis() + WARNING_INTERVAL_MILLIS;
      LOG.warn("{}: {}", failureMessage, reason);
    }
  }
}
