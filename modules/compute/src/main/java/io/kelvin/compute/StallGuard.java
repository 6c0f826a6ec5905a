package io.kelvin.compute;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.ByteBudget;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Payload;
import io.kelvin.transport.PayloadSource;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An upload's body that fails if its client is silent while other uploads wait for the budget. */
final class StallGuard implements PayloadSource {
  /** A read that is pending at two checks in a row has stalled. */
  private static final long CHECK_INTERVAL_MILLIS = 3000;

  private final PayloadSource body;
  private final ByteBudget budget;
  private final EventLoop loop;
  private volatile @Nullable CompletableFuture<Payload> latestRead;
  private volatile boolean isClosed;

  StallGuard(PayloadSource body, ByteBudget budget, EventLoop loop) {
    this.body = body;
    this.budget = budget;
    this.loop = loop;
  }

  @Override
  public CompletableFuture<Payload> read() {
    if (latestRead == null) {
      loop.execute(this::scheduleCheck);
    }
    CompletableFuture<Payload> read = new CompletableFuture<>();
    latestRead = read;
    body.read()
        .whenComplete(
            (piece, failure) -> {
              if (failure != null) {
                read.completeExceptionally(failure);
              } else if (!read.complete(piece)) {
                piece.close();
              }
            });
    return read;
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void scheduleCheck() {
    CompletableFuture<Payload> read = latestRead;
    loop.schedule(
        CHECK_INTERVAL_MILLIS,
        () -> {
          if (read != null && !read.isDone() && budget.getWaiterCount() > 0) {
            read.completeExceptionally(
                new KelvinException(
                    ErrorCode.UNAVAILABLE,
                    "no byte of the body arrived for %d ms, while other uploads waited"
                        .formatted(CHECK_INTERVAL_MILLIS)));
          } else if (!isClosed) {
            scheduleCheck();
          }
        });
  }
}
