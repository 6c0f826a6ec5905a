package io.kelvin.executor;

import com.google.protobuf.MessageLite;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Method;
import io.kelvin.transport.Transport;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Bulk calls to other nodes. A busy peer can take many seconds to answer, so a short timeout cannot
 * detect a dead one. Instead a silent peer is probed, and an unanswered probe fails all calls to
 * it. Confined to the event loop, on which its futures complete.
 */
final class Peers {
  private static final long CALL_TIMEOUT_MILLIS = 30_000;
  private static final long PROBE_INTERVAL_MILLIS = 300;
  private static final long MIN_SUSPICION_MILLIS = 2_000;
  private static final int MAX_SUSPICION_DOUBLINGS = 3;

  private static final class Peer {
    final Map<Long, CompletableFuture<?>> calls = new LinkedHashMap<>();
    long lastResponseMillis;
    long probeTimeoutMillis;
    long suspectedUntilMillis = Long.MIN_VALUE;
    int failureCount;
    boolean isWatched;
  }

  private final Transport transport;
  private final EventLoop loop;
  private final Map<String, Peer> peers = new HashMap<>();
  private long callCount;

  Peers(Transport transport, EventLoop loop) {
    this.transport = transport;
    this.loop = loop;
  }

  /** Returns whether another node may succeed where a call failed with {@code failure}. */
  static boolean isPeerFailure(Throwable failure) {
    return switch (KelvinException.from(failure).getCode()) {
      case UNAVAILABLE, TIMEOUT, FENCED, NOT_FOUND -> true;
      default -> false;
    };
  }

  /** Returns whether the peer was unreachable a moment ago. */
  boolean isSuspected(String address) {
    Peer peer = peers.get(address);
    return peer != null && loop.getMillis() < peer.suspectedUntilMillis;
  }

  <Q extends MessageLite, R extends MessageLite> CompletableFuture<Envelope<R>> exchange(
      String address, Method<Q, R> method, Envelope<Q> request, long probeTimeoutMillis) {
    Peer peer = peers.computeIfAbsent(address, key -> new Peer());
    if (peer.calls.isEmpty()) {
      peer.lastResponseMillis = loop.getMillis();
    }
    CompletableFuture<Envelope<R>> result = new CompletableFuture<>();
    long callId = callCount++;
    peer.calls.put(callId, result);
    peer.probeTimeoutMillis = probeTimeoutMillis;
    if (!peer.isWatched) {
      peer.isWatched = true;
      scheduleCheck(address, peer);
    }
    transport
        .exchange(address, method, request, CALL_TIMEOUT_MILLIS)
        .whenCompleteAsync(
            (response, failure) -> {
              boolean isAwaited = peer.calls.remove(callId) != null;
              if (failure == null) {
                peer.lastResponseMillis = loop.getMillis();
                peer.failureCount = 0;
                peer.suspectedUntilMillis = Long.MIN_VALUE;
                if (!result.complete(response)) {
                  response.payload().close();
                }
              } else if (isAwaited) {
                ErrorCode code = KelvinException.from(failure).getCode();
                if (code == ErrorCode.UNAVAILABLE || code == ErrorCode.TIMEOUT) {
                  suspectPeer(peer);
                }
                result.completeExceptionally(failure);
              }
            },
            loop);
    return result;
  }

  private void scheduleCheck(String address, Peer peer) {
    loop.schedule(PROBE_INTERVAL_MILLIS, () -> checkPeer(address, peer));
  }

  private void checkPeer(String address, Peer peer) {
    long startMillis = loop.getMillis();
    if (peer.calls.isEmpty()) {
      peer.isWatched = false;
    } else if (startMillis - peer.lastResponseMillis < peer.probeTimeoutMillis / 4) {
      scheduleCheck(address, peer);
    } else {
      long timeoutMillis = peer.probeTimeoutMillis;
      transport
          .call(address, BlobMethods.PING, Empty.getDefaultInstance(), timeoutMillis)
          .whenCompleteAsync(
              (response, failure) -> {
                // A timeout that is far overdue shows that this node was paused, not the peer.
                boolean wasPaused = loop.getMillis() - startMillis > timeoutMillis * 3 / 2;
                if (failure == null) {
                  peer.lastResponseMillis = loop.getMillis();
                } else if (peer.lastResponseMillis <= startMillis && !wasPaused) {
                  failCalls(peer, failure);
                }
                scheduleCheck(address, peer);
              },
              loop);
    }
  }

  private void failCalls(Peer peer, Throwable failure) {
    suspectPeer(peer);
    List<CompletableFuture<?>> calls = List.copyOf(peer.calls.values());
    peer.calls.clear();
    calls.forEach(call -> call.completeExceptionally(failure));
  }

  private void suspectPeer(Peer peer) {
    if (loop.getMillis() >= peer.suspectedUntilMillis) {
      int doublings = Math.min(peer.failureCount++, MAX_SUSPICION_DOUBLINGS);
      peer.suspectedUntilMillis = loop.getMillis() + (MIN_SUSPICION_MILLIS << doublings);
    }
  }
}
