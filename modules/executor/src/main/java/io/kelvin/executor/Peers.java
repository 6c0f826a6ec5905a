package io.kelvin.executor;

import com.google.protobuf.MessageLite;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.PeerProber;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Method;
import io.kelvin.transport.Transport;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Bulk calls to other nodes. A busy peer can take many seconds to answer, so a short timeout cannot
 * detect a dead one. Instead a silent peer is probed, and an unanswered probe fails all calls to
 * it. A peer that answers probes and no call has a stalled disk, and fails the calls that another
 * node can serve. Confined to the event loop, on which its futures complete.
 */
final class Peers {
  static final long CALL_TIMEOUT_MILLIS = 30_000;
  private static final long PROBE_INTERVAL_MILLIS = 300;
  private static final long MIN_SUSPICION_MILLIS = 2_000;
  private static final int MAX_SUSPICION_DOUBLINGS = 3;

  /** A peer is stalled once it has answered no call for this many probe timeouts. */
  private static final int PROBE_TIMEOUTS_PER_STALL = 3;

  /** A link of 1 Mbit/s carries the initial read windows of 70 storage nodes in this time. */
  static final long SLOW_LINK_TIMEOUT_MILLIS = 300_000;

  /** Lets the transport's timeout, which also replaces a silent connection, come first. */
  static final long BACKUP_TIMEOUT_MILLIS = CALL_TIMEOUT_MILLIS + 1_000;

  /**
   * @param deadlineMillis applies if the transport's timeout does not, as when a hung disk blocks
   *     its bulk thread
   * @param isLastReplica null unless the call reads tiles
   */
  private record Call(
      CompletableFuture<?> result,
      boolean hasAlternative,
      long startMillis,
      long deadlineMillis,
      @Nullable BooleanSupplier isLastReplica) {
    boolean readsLastReplica() {
      return isLastReplica != null && isLastReplica.getAsBoolean();
    }
  }

  private static final class Peer {
    final Map<Long, Call> calls = new LinkedHashMap<>();
    long lastResponseMillis;
    long lastProgressMillis;
    long probeTimeoutMillis;
    long suspectedUntilMillis = Long.MIN_VALUE;
    int failureCount;
    boolean isWatched;

    /** Whether a call has taken the full timeout since the last one that succeeded. */
    boolean hasTimedOut;
  }

  private final Transport transport;
  private final EventLoop loop;
  private final PeerProber prober;
  private final Map<String, Peer> peers = new HashMap<>();
  private long callCount;

  Peers(Transport transport, EventLoop loop) {
    this.transport = transport;
    this.loop = loop;
    prober = new PeerProber(transport, loop);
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

  /** {@code hasAlternative} says that the caller can turn to another node if this one stalls. */
  <Q extends MessageLite, R extends MessageLite> CompletableFuture<Envelope<R>> exchange(
      String address,
      Method<Q, R> method,
      Envelope<Q> request,
      long probeTimeoutMillis,
      boolean hasAlternative) {
    return exchange(address, method, request, probeTimeoutMillis, hasAlternative, null, _ -> {});
  }

  /**
   * Also passes the response to {@code onArrival} on the transport's thread, before the future
   * completes, and even if the call has failed meanwhile. A read of tiles has {@code
   * isLastReplica}: while that holds and this node's link may be saturated, it outlasts stalls and
   * lost probes.
   */
  <Q extends MessageLite, R extends MessageLite> CompletableFuture<Envelope<R>> exchange(
      String address,
      Method<Q, R> method,
      Envelope<Q> request,
      long probeTimeoutMillis,
      boolean hasAlternative,
      @Nullable BooleanSupplier isLastReplica,
      Consumer<Envelope<R>> onArrival) {
    long timeoutMillis =
        isLastReplica != null && transport.isReceivingSlowly()
            ? SLOW_LINK_TIMEOUT_MILLIS
            : CALL_TIMEOUT_MILLIS;
    CompletableFuture<Envelope<R>> call =
        transport
            .exchange(address, method, request, timeoutMillis)
            .thenApply(
                response -> {
                  onArrival.accept(response);
                  return response;
                });
    return watchCall(
        address,
        call,
        probeTimeoutMillis,
        hasAlternative,
        loop.getMillis() + BACKUP_TIMEOUT_MILLIS,
        isLastReplica,
        response -> response.payload().close());
  }

  /**
   * Watches a call that has its own timeout, and fails it after {@code backupTimeoutMillis} if that
   * does not fire. {@code onLateResponse} gets what nobody awaits.
   */
  <T> CompletableFuture<T> watchCall(
      String address,
      CompletableFuture<T> call,
      long probeTimeoutMillis,
      boolean hasAlternative,
      long backupTimeoutMillis,
      Consumer<T> onLateResponse) {
    return watchCall(
        address,
        call,
        probeTimeoutMillis,
        hasAlternative,
        loop.getMillis() + backupTimeoutMillis,
        null,
        onLateResponse);
  }

  private <T> CompletableFuture<T> watchCall(
      String address,
      CompletableFuture<T> call,
      long probeTimeoutMillis,
      boolean hasAlternative,
      long deadlineMillis,
      @Nullable BooleanSupplier isLastReplica,
      Consumer<T> onLateResponse) {
    Peer peer = peers.computeIfAbsent(address, key -> new Peer());
    if (peer.calls.isEmpty()) {
      peer.lastResponseMillis = loop.getMillis();
      peer.lastProgressMillis = loop.getMillis();
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    long callId = callCount++;
    peer.calls.put(
        callId, new Call(result, hasAlternative, loop.getMillis(), deadlineMillis, isLastReplica));
    peer.probeTimeoutMillis = probeTimeoutMillis;
    if (!peer.isWatched) {
      peer.isWatched = true;
      scheduleCheck(address, peer);
    }
    call.whenCompleteAsync(
        (response, failure) -> {
          boolean isAwaited = peer.calls.remove(callId) != null;
          if (failure == null) {
            peer.lastResponseMillis = loop.getMillis();
            peer.lastProgressMillis = loop.getMillis();
            peer.hasTimedOut = false;
            peer.failureCount = 0;
            peer.suspectedUntilMillis = Long.MIN_VALUE;
            if (!result.complete(response)) {
              onLateResponse.accept(response);
            }
          } else if (isAwaited) {
            ErrorCode code = KelvinException.from(failure).getCode();
            if (code == ErrorCode.UNAVAILABLE || code == ErrorCode.TIMEOUT) {
              suspectPeer(peer);
            }
            peer.hasTimedOut |= code == ErrorCode.TIMEOUT;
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
    long stalledMillis = startMillis - peer.lastProgressMillis;
    if (stalledMillis > PROBE_TIMEOUTS_PER_STALL * peer.probeTimeoutMillis) {
      String message = address + " has answered no call for " + stalledMillis + " ms";
      // The older calls may have been lost in a partition, so a last resort gets time to answer.
      failCalls(
          peer,
          call ->
              call.hasAlternative()
                  || (peer.hasTimedOut
                      && startMillis - call.startMillis() > peer.probeTimeoutMillis),
          new KelvinException(ErrorCode.TIMEOUT, message));
    }
    Predicate<Call> isExpired = call -> startMillis > call.deadlineMillis();
    if (peer.calls.values().stream().anyMatch(isExpired)) {
      String message = address + " has not answered a call within " + CALL_TIMEOUT_MILLIS + " ms";
      peer.hasTimedOut |=
          failCalls(peer, isExpired, new KelvinException(ErrorCode.TIMEOUT, message));
    }
    if (peer.calls.isEmpty()) {
      peer.isWatched = false;
    } else if (startMillis - peer.lastResponseMillis < peer.probeTimeoutMillis / 4) {
      scheduleCheck(address, peer);
    } else {
      prober
          .probePeer(address, peer.probeTimeoutMillis)
          .whenComplete(
              (hasAnswered, failure) -> {
                if (failure == null && hasAnswered) {
                  peer.lastResponseMillis = loop.getMillis();
                } else if (failure != null && peer.lastResponseMillis <= startMillis) {
                  failCalls(peer, call -> true, failure);
                }
                scheduleCheck(address, peer);
              });
    }
  }

  /**
   * Returns whether a call failed. On a saturated link, a repeated read would only queue behind the
   * response that it replaces.
   */
  private boolean failCalls(Peer peer, Predicate<Call> isAffected, Throwable failure) {
    boolean keepsLastReplicaReads =
        transport.isReceivingSlowly()
            && loop.getMillis() - peer.lastResponseMillis < CALL_TIMEOUT_MILLIS;
    Predicate<Call> filter =
        isAffected.and(call -> !(keepsLastReplicaReads && call.readsLastReplica()));
    List<Call> failedCalls = peer.calls.values().stream().filter(filter).toList();
    if (!failedCalls.isEmpty()) {
      suspectPeer(peer);
      peer.calls.values().removeIf(filter);
      failedCalls.forEach(call -> call.result().completeExceptionally(failure));
    }
    return !failedCalls.isEmpty();
  }

  private void suspectPeer(Peer peer) {
    if (loop.getMillis() >= peer.suspectedUntilMillis) {
      int doublings = Math.min(peer.failureCount++, MAX_SUSPICION_DOUBLINGS);
      peer.suspectedUntilMillis = loop.getMillis() + (MIN_SUSPICION_MILLIS << doublings);
    }
  }
}
