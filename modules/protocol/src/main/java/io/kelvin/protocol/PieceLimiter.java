package io.kelvin.protocol;

import com.google.protobuf.MessageLite;
import io.kelvin.protocol.proto.PutBlobRequest;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.EventLoop;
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

  /** {@code permit} completes with the time that the piece has waited without any progress. */
  private record Waiter(long offset, long startMillis, CompletableFuture<Long> permit) {}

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
    PieceQueue queue = queuesByAddress.computeIfAbsent(address, _ -> new PieceQueue());
    return queue
        .acquirePermit(piece.getOffset())
        .thenCompose(
            stalledMillis ->
                transport.exchange(
                    address, method, request, Math.max(1, timeoutMillis - stalledMillis)))
        .whenComplete((_, failure) -> queue.releasePermit(failure == null));
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> void register(
      Method<Q, R> method, Handler<Q, R> handler) {
    transport.register(method, handler);
  }

  /** The pieces for one node. */
  private final class PieceQueue {
    private final List<Waiter> waiters = new ArrayList<>();
    private int inFlightCount;
    private long progressMillis = Long.MIN_VALUE;

    synchronized CompletableFuture<Long> acquirePermit(long offset) {
      if (inFlightCount < MAX_IN_FLIGHT_COUNT) {
        inFlightCount++;
        return CompletableFuture.completedFuture(0L);
      }
      waiters.add(new Waiter(offset, loop.getMillis(), new CompletableFuture<>()));
      return waiters.getLast().permit();
    }

    synchronized void releasePermit(boolean isAccepted) {
      long nowMillis = loop.getMillis();
      if (isAccepted) {
        progressMillis = nowMillis;
      }
      if (waiters.isEmpty()) {
        inFlightCount--;
        return;
      }
      Waiter next = waiters.remove(findNextIndex());
      long stalledMillis = nowMillis - Math.max(next.startMillis(), progressMillis);
      loop.execute(() -> next.permit().complete(stalledMillis));
    }

    /** Started tiles precede a new one, because a storage node discards a draft that is idle. */
    private int findNextIndex() {
      if (waiters.getFirst().offset() == 0) {
        for (int index = 1; index < waiters.size(); index++) {
          if (waiters.get(index).offset() >= BlobWriter.WINDOW_LENGTH) {
            return index;
          }
        }
      }
      return 0;
    }
  }
}
