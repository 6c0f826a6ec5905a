package io.kelvin.transport;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Holds the requests for large responses until the {@link SendWindow} has room, and starts them by
 * earliest deadline. Background requests get a fixed share of the bytes. Confined to one thread.
 */
public final class SendQueue {
  /** A request that has waited this long is refused, well before its caller's timeout. */
  public static final long MAX_WAIT_MILLIS = 8_000;

  private static final long POLL_INTERVAL_MILLIS = 4;
  private static final int FOREGROUND_BYTES_PER_BACKGROUND_BYTE = 4;

  /**
   * What a request asks of the link.
   *
   * @param remainingMillis the time until its deadline, which can be negative
   */
  public record Demand(long byteCount, int remainingMillis, boolean isBackground) {}

  /** The foreground bytes in the queue, all bytes in the network, and the link's measured rate. */
  public record Load(long waitingBytes, long unacknowledgedBytes, long bytesPerMilli) {}

  /** One connection. */
  public static final class Receiver implements InboundCall.Client {
    long sentBytes;
    long acknowledgedBytes;
    long progressMillis;
    boolean isAwaitingFirstBytes;

    /** When its share of the window last had room. */
    long openMillis;

    volatile boolean isBlocked;

    private final LongSupplier counter;
    private long lastCount;

    /** {@code counter} gives the bytes that the peer has acknowledged, queued here or not. */
    public Receiver(LongSupplier counter) {
      this.counter = counter;
    }

    @Override
    public boolean isBlocked() {
      return isBlocked;
    }

    /** Returns by how much {@link #acknowledgedBytes} has grown. */
    long pollAcknowledgements() {
      long count = counter.getAsLong();
      long byteCount = Math.clamp(count - lastCount, 0, sentBytes - acknowledgedBytes);
      lastCount = count;
      acknowledgedBytes += byteCount;
      return byteCount;
    }
  }

  private final class Request {
    final Receiver receiver;
    final Demand demand;
    final ToLongFunction<Boolean> action;
    final long arrivalMillis = loop.getMillis();
    final long sequence = requestCount++;

    Request(Receiver receiver, Demand demand, ToLongFunction<Boolean> action) {
      this.receiver = receiver;
      this.demand = demand;
      this.action = action;
    }

    long getDeadlineMillis() {
      return arrivalMillis + demand.remainingMillis();
    }
  }

  private static final Comparator<Request> DEADLINE_ORDER =
      Comparator.comparingLong(Request::getDeadlineMillis)
          .thenComparingLong(request -> request.sequence);

  private final EventLoop loop;
  private final SendWindow window;
  private final SequencedSet<Request> byArrival = new LinkedHashSet<>();
  private final TreeSet<Request> foreground = new TreeSet<>(DEADLINE_ORDER);
  private final TreeSet<Request> background = new TreeSet<>(DEADLINE_ORDER);
  private long requestCount;
  private long foregroundBytes;

  /** The foreground bytes that go before the next background request, if any wait. */
  private long foregroundCreditBytes;

  private boolean isStartPending;
  private EventLoop.@Nullable Timer pollTimer;

  public SendQueue(EventLoop loop) {
    this.loop = loop;
    window = new SendWindow(loop.getMillis());
  }

  public Load getLoad() {
    if (window.isPollDue(loop.getMillis())) {
      window.pollReceivers(loop.getMillis());
    }
    return new Load(foregroundBytes, window.getUnacknowledgedBytes(), window.getBytesPerMilli());
  }

  /**
   * Later passes true to {@code action}, which then sends the response, or false if the request is
   * refused. The action returns the bytes that it sent, which can be far fewer than the demand. The
   * demand has at least one byte. Returns what removes the request, if it is still waiting.
   */
  public Runnable submitRequest(Receiver receiver, Demand demand, ToLongFunction<Boolean> action) {
    if (byArrival.isEmpty()) {
      window.markUnsaturated();
    }
    Request request = new Request(receiver, demand, action);
    byArrival.add(request);
    (demand.isBackground() ? background : foreground).add(request);
    foregroundBytes += demand.isBackground() ? 0 : demand.byteCount();
    if (!isStartPending && (pollTimer == null || (window.isOpen() && window.isOpen(receiver)))) {
      // The other requests that have arrived are queued first.
      isStartPending = true;
      loop.execute(this::startRequests);
    }
    return () -> {
      if (byArrival.contains(request)) {
        var _ = removeRequest(request);
      }
    };
  }

  /** Drops the requests and the unacknowledged bytes of a closed connection. */
  public void removeReceiver(Receiver receiver) {
    byArrival.stream()
        .filter(request -> request.receiver.equals(receiver))
        .toList()
        .forEach(this::removeRequest);
    window.removeReceiver(receiver);
  }

  private void startRequests() {
    long startMillis = loop.getMillis();
    if (pollTimer != null) {
      pollTimer.cancel();
      pollTimer = null;
    }
    while (!byArrival.isEmpty()
        && startMillis - byArrival.getFirst().arrivalMillis >= MAX_WAIT_MILLIS) {
      var _ = removeRequest(byArrival.getFirst()).applyAsLong(false);
    }
    for (Request request; (request = pollNextRequest()) != null; ) {
      startRequest(request);
      if (loop.getMillis() - startMillis >= POLL_INTERVAL_MILLIS) {
        // The disk or the CPU is the limit, and a more urgent request may wait in a socket.
        loop.schedule(0, this::startRequests);
        return;
      }
    }
    isStartPending = false;
    if (window.isOpen()) {
      window.markUnsaturated();
    }
    if (!byArrival.isEmpty()) {
      pollTimer = loop.schedule(POLL_INTERVAL_MILLIS, this::startRequests);
    }
  }

  /** Spends system calls on the acknowledgements only if no request can start without them. */
  private @Nullable Request pollNextRequest() {
    Request request = findNextRequest();
    if (request != null || byArrival.isEmpty()) {
      return request;
    }
    window.pollReceivers(loop.getMillis());
    return findNextRequest();
  }

  private @Nullable Request findNextRequest() {
    if (!window.isOpen()) {
      return null;
    }
    Request preferred = findStartable(foregroundCreditBytes > 0 ? foreground : background);
    return preferred != null
        ? preferred
        : findStartable(foregroundCreditBytes > 0 ? background : foreground);
  }

  private @Nullable Request findStartable(SequencedSet<Request> requests) {
    for (Request request : requests) {
      if (window.isOpen(request.receiver)) {
        return request;
      }
    }
    return null;
  }

  private void startRequest(Request request) {
    long byteCount = removeRequest(request).applyAsLong(true);
    foregroundCreditBytes =
        request.demand.isBackground()
            ? FOREGROUND_BYTES_PER_BACKGROUND_BYTE * byteCount
            : foregroundCreditBytes - byteCount;
    if (byteCount > 0) {
      window.addTransfer(request.receiver, byteCount, loop.getMillis());
    }
  }

  /** Returns the request's action. */
  private ToLongFunction<Boolean> removeRequest(Request request) {
    byArrival.remove(request);
    (request.demand.isBackground() ? background : foreground).remove(request);
    foregroundBytes -= request.demand.isBackground() ? 0 : request.demand.byteCount();
    return request.action;
  }
}
