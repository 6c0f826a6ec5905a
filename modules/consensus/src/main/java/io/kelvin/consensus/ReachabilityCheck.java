package io.kelvin.consensus;

import com.google.protobuf.Empty;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.Transport;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Finds members that call this one but accept no calls themselves. Raft needs only the leader's own
 * calls, so such a leader would keep its term while no node or client can reach it. Thread-safe.
 */
final class ReachabilityCheck {
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long PROBE_TIMEOUT_MILLIS = 1_500;

  /** One failure can be due to a restart of the member, or to a pause of this process. */
  private static final int MAX_FAILURE_COUNT = 2;

  private final Transport transport;
  private final Map<String, Peer> peers = new ConcurrentHashMap<>();

  ReachabilityCheck(Transport transport) {
    this.transport = transport;
    transport.register(
        RaftMethods.PROBE,
        request -> {
          request.payload().close();
          return CompletableFuture.completedFuture(Envelope.of(Empty.getDefaultInstance()));
        });
  }

  /** Returns false if the latest probes of a caller's address failed, and starts one if due. */
  boolean isReachable(String address) {
    if (address.isEmpty()) {
      return true;
    }
    Peer peer = peers.computeIfAbsent(address, _ -> new Peer());
    if (peer.tryBeginProbe()) {
      transport
          .call(address, RaftMethods.PROBE, Empty.getDefaultInstance(), PROBE_TIMEOUT_MILLIS)
          .whenComplete((_, failure) -> peer.endProbe(failure == null));
    }
    return peer.isReachable();
  }

  private static final class Peer {
    private long nextProbeNanos = System.nanoTime();
    private boolean isProbing;
    private int failureCount;

    synchronized boolean tryBeginProbe() {
      if (isProbing || System.nanoTime() - nextProbeNanos < 0) {
        return false;
      }
      isProbing = true;
      nextProbeNanos = System.nanoTime() + PROBE_INTERVAL_NANOS;
      return true;
    }

    synchronized void endProbe(boolean hasSucceeded) {
      isProbing = false;
      failureCount = hasSucceeded ? 0 : Math.min(failureCount + 1, MAX_FAILURE_COUNT);
    }

    synchronized boolean isReachable() {
      return failureCount < MAX_FAILURE_COUNT;
    }
  }
}
