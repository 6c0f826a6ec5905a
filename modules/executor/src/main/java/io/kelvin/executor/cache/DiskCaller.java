package io.kelvin.executor.cache;

import io.kelvin.transport.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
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
   * file to them. The listener is called again, in a later event, until it returns true.
   */
  public void resizeFilePeriodically(CacheDisk.Call<Long> capacity, LongPredicate listener) {
    callDisk(capacity)
        .thenCompose(
            capacityBytes -> {
              CompletableFuture<Long> resize = new CompletableFuture<>();
              runResizeStep(capacityBytes, listener, resize);
              return resize;
            })
        .thenCompose(
            capacityBytes ->
                callDisk(
                    () -> {
                      disk.file().truncate(capacityBytes);
                      return true;
                    }))
        .whenComplete(
            (_, _) ->
                loop.schedule(
                    RESIZE_INTERVAL_MILLIS, () -> resizeFilePeriodically(capacity, listener)));
  }

  private void runResizeStep(
      long capacityBytes, LongPredicate listener, CompletableFuture<Long> resize) {
    if (listener.test(capacityBytes)) {
      resize.complete(capacityBytes);
    } else {
      loop.schedule(1, () -> runResizeStep(capacityBytes, listener, resize));
    }
  }

  public void logFailure(String reason) {
    if (loop.getMillis() >= nextWarningMillis) {
      nextWarningMillis = loop.getMillis() + WARNING_INTERVAL_MILLIS;
      LOG.warn("{}: {}", failureMessage, reason);
    }
  }
}
