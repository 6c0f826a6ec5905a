package io.kelvin.protocol;

import com.google.protobuf.MessageLite;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.PutBlobRequest;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Failures;
import io.kelvin.transport.Method;
import io.kelvin.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A transport that bounds the pieces of large tiles that are in flight to each node, so that they
 * wait here instead of timing out in a saturated connection. The timeout of a waiting piece
 * restarts whenever the node accepts another one. Thread-safe.
 */
public final class PieceLimiter implements Transport {
  /** This many pieces fill the inbound budget of a storage node. */
  private static final int MAX_IN_FLIGHT_COUNT = 8;

  /** The pieces in flight take this long on a link of about 13 Mbit/s. */
  private static final long SLOW_ROUND_TRIP_MILLIS = 5_000;

  /** With the timeout of a piece, this is less than the idle timeout of a draft. */
  private static final long MAX_STARTED_WAIT_MILLIS = 20_000;

  /** {@code permit} completes with the time that the piece has waited without any progress. */
  private record Waiter(PutBlobRequest piece, long startMillis, CompletableFuture<Long> permit) {
    long getRemainingLength() {
      return piece.getTotalLength() - piece.getOffset();
    }

    boolean isTileStarted() {
      return piece.getOffset() >= BlobWriter.WINDOW_LENGTH;
    }
  }

  private final Transport transport;
  private final EventLoop loop;
  private final Map<String, PieceQueue> queuesByAddress = new ConcurrentHashMap<>();

  public PieceLimiter(Transport transport, EventLoop loop) {
    this.transport = transport;
    this.loop = loop;
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<Envelope<R>> exchange(
      String address, Method<Q, R> method, Envelope<Q> request, long timeoutMillis) {
    if (!(request.message() instanceof PutBlobRequest piece)
        || piece.getTotalLength() <= BlobWriter.WINDOW_LENGTH) {
      return transport.exchange(address, method, request, timeoutMillis);
    }
    PieceQueue queue = getQueue(address);
    return queue
        .acquirePermit(piece)
        .whenComplete(
            (_, cancellation) -> {
              if (cancellation != null) {
                request.payload().close();
              }
            })
        .thenCompose(
            stalledMillis -> {
              long sendMillis = loop.getMillis();
              long remainingMillis = Math.max(1, timeoutMillis - stalledMillis);
              return Failures.capture(
                      () -> transport.exchange(address, method, request, remainingMillis))
                  .whenComplete((_, failure) -> queue.releasePermit(failure == null, sendMillis));
            });
  }

  /** Returns whether the last piece that {@code address} accepted took over 5 s in flight. */
  public boolean isSlow(String address) {
    return getQueue(address).lastRoundTripMillis > SLOW_ROUND_TRIP_MILLIS;
  }

  /** Fails the pieces of {@code blob} that wait for {@code address}, and closes their payloads. */
  public void cancelWaitingPieces(String address, BlobId blob) {
    getQueue(address).removeWaiters(blob).forEach(waiter -> waiter.permit().cancel(false));
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> void register(
      Method<Q, R> method, Handler<Q, R> handler) {
    transport.register(method, handler);
  }

  private PieceQueue getQueue(String address) {
    return queuesByAddress.computeIfAbsent(address, _ -> new PieceQueue());
  }

  /** The pieces for one node. */
  private final class PieceQueue {
    private final List<Waiter> waiters = new ArrayList<>();
    private volatile long lastRoundTripMillis;
    private int inFlightCount;
    private long progressMillis = Long.MIN_VALUE;

    synchronized CompletableFuture<Long> acquirePermit(PutBlobRequest piece) {
      if (inFlightCount < MAX_IN_FLIGHT_COUNT) {
        inFlightCount++;
        return CompletableFuture.completedFuture(0L);
      }
      waiters.add(new Waiter(piece, loop.getMillis(), new CompletableFuture<>()));
      return waiters.getLast().permit();
    }

    synchronized List<Waiter> removeWaiters(BlobId blob) {
      List<Waiter> removed =
          waiters.stream().filter(waiter -> waiter.piece().getBlob().equals(blob)).toList();
      waiters.removeAll(removed);
      return removed;
    }

    synchronized void releasePermit(boolean isAccepted, long sendMillis) {
      long nowMillis = loop.getMillis();
      if (isAccepted) {
        progressMillis = nowMillis;
        lastRoundTripMillis = nowMillis - sendMillis;
      }
      if (waiters.isEmpty()) {
        inFlightCount--;
        return;
      }
      Waiter next = waiters.remove(findNextIndex(nowMillis));
      long stalledMillis = nowMillis - Math.max(next.startMillis(), progressMillis);
      loop.execute(() -> next.permit().complete(stalledMillis));
    }

    /**
     * Started tiles precede a new one, because a storage node discards a draft that is idle. A new
     * tile that is shorter than the remainder of a started one keeps its position, unless a started
     * one has waited for over {@code MAX_STARTED_WAIT_MILLIS}.
     */
    private int findNextIndex(long nowMillis) {
      List<Waiter> started = waiters.stream().filter(Waiter::isTileStarted).toList();
      if (started.isEmpty() || waiters.getFirst().piece().getOffset() != 0) {
        return 0;
      }
      int startedIndex = waiters.indexOf(started.getFirst());
      if (nowMillis - started.getFirst().startMillis() <= MAX_STARTED_WAIT_MILLIS) {
        long maxRemainingLength =
            started.stream().mapToLong(Waiter::getRemainingLength).max().orElseThrow();
        for (int index = 0; index < startedIndex; index++) {
          if (waiters.get(index).piece().getTotalLength() < maxRemainingLength) {
            return index;
          }
        }
      }
      return startedIndex;
    }
  }
}
