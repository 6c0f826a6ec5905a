package io.kelvin.storage;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.DiskPosition;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.InboundCall;
import io.kelvin.transport.SendQueue;
import io.kelvin.transport.Transport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;

/**
 * Serves AWAIT_DISK_POSITION, by which a disk that is ahead takes requests from the other replicas.
 * It answers one call at a time, the most urgent first: the requests that then move to this disk
 * hold back the other calls. See journal/moving-reads.md. Thread-safe.
 */
final class DiskPositionHandler implements Transport.Handler<DiskPosition, Empty> {
  /** About the time of one read from a hard disk, which takes less than that to fill. */
  static final long CHECK_INTERVAL_MILLIS = 10;

  private record Waiter(
      long deadlineMillis, long arrivalMillis, CompletableFuture<Envelope<Empty>> response) {}

  private final EventLoop loop;
  private final LongPredicate hasPassed;

  // Confined to the event loop. A check is scheduled unless it is empty.
  private final List<Waiter> waiters = new ArrayList<>();

  /** {@code hasPassed} is {@link DiskQueue#hasPassed}. */
  DiskPositionHandler(EventLoop loop, LongPredicate hasPassed) {
    this.loop = loop;
    this.hasPassed = hasPassed;
  }

  @Override
  public CompletableFuture<Envelope<Empty>> handle(Envelope<DiskPosition> request) {
    return handle(request, InboundCall.UNQUEUED);
  }

  @Override
  public CompletableFuture<Envelope<Empty>> handle(
      Envelope<DiskPosition> request, InboundCall call) {
    request.payload().close();
    long nowMillis = loop.getMillis();
    Waiter waiter =
        new Waiter(
            nowMillis + request.message().getRemainingMillis(),
            nowMillis,
            new CompletableFuture<>());
    call.setCancelAction(() -> failWaiter(waiter, ErrorCode.CANCELLED));
    loop.execute(() -> addWaiter(waiter));
    return waiter.response();
  }

  private void addWaiter(Waiter waiter) {
    if (waiters.isEmpty()) {
      loop.schedule(CHECK_INTERVAL_MILLIS, this::checkWaiters);
    }
    waiters.add(waiter);
  }

  private void checkWaiters() {
    for (Waiter waiter : waiters) {
      if (loop.getMillis() - waiter.arrivalMillis() >= SendQueue.MAX_WAIT_MILLIS) {
        failWaiter(waiter, ErrorCode.REFUSED);
      }
    }
    waiters.removeIf(waiter -> waiter.response().isDone());
    if (waiters.isEmpty()) {
      return;
    }
    loop.schedule(CHECK_INTERVAL_MILLIS, this::checkWaiters);
    Waiter first =
        waiters.stream().min(Comparator.comparingLong(Waiter::deadlineMillis)).orElseThrow();
    if (hasPassed.test(first.deadlineMillis())) {
      first.response().complete(Envelope.of(Empty.getDefaultInstance()));
    }
  }

  private static void failWaiter(Waiter waiter, ErrorCode code) {
    waiter
        .response()
        .completeExceptionally(new KelvinException(code, "the disk has not reached the position"));
  }
}
