package io.kelvin.executor.peer;

import com.google.protobuf.MessageLite;
import io.kelvin.core.Backoff;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.PeerProber;
import io.kelvin.protocol.proto.ReadBlobsRequest;
import io.kelvin.protocol.proto.ReadBlobsResponse;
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

/**
 * Bulk calls to other nodes. A busy peer can take many seconds to answer, so a short timeout cannot
 * detect a dead one. Instead a silent peer is probed, and an unanswered probe fails all calls to
 * it. A peer that answers probes and no call has a stalled disk, and fails the calls that another
 * node can serve. Confined to the event loop, on which its futures complete.
 */
public final class Peers {
  public static final long CALL_TIMEOUT_MILLIS = 30_000;
  private static final long PROBE_INTERVAL_MILLIS = 300;
  private static final Backoff SUSPICION_BACKOFF = new Backoff(2_000, 16_000);

  /** A healthy hard disk completes some read far more often, however deep its queue is. */
  private static final long MIN_DISK_STALL_MILLIS = 500;

  /** A peer is stalled once it has answered no call for this many probe timeouts. */
  public static final int PROBE_TIMEOUTS_PER_STALL = 3;

  /** A link of 1 Mbit/s carries the initial read windows of 70 storage nodes in this time. */
  static final long SLOW_LINK_TIMEOUT_MILLIS = 300_000;

  /** Lets the transport's timeout, which also replaces a silent connection, come first. */
  public static final long BACKUP_TIMEOUT_MILLIS = CALL_TIMEOUT_MILLIS + 1_000;

  /**
   * @param deadlineMillis applies if the transport's timeout does not, as when a hung disk blocks
   *     its bulk thread
   * @param isLastReplica whether the call reads a tile that no other node can serve
   */
  private record Call(
      CompletableFuture<?> result,
      boolean hasAlternative,
      long startMillis,
      long deadlineMillis,
      BooleanSupplier isLastReplica) {}

  private static final class Peer {
    final Map<Long, Call> calls = new LinkedHashMap<>();
    long lastResponseMillis;
    long lastProgressMillis;
    long lastSuccessMillis = Long.MIN_VALUE;
    long probeTimeoutMillis;
    long expectedSilenceMillis;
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

  public Peers(Transport transport, EventLoop loop) {
    this.transport = transport;
    this.loop = loop;
    prober = new PeerProber(transport, loop);
  }

  /** Returns whether another node may succeed where a call failed with {@code failure}. */
  public static boolean isPeerFailure(Throwable failure) {
    return switch (KelvinException.from(failure).getCode()) {
      case UNAVAILABLE, TIMEOUT, FENCED, NOT_FOUND -> true;
      default -> false;
    };
  }

  /** Returns whether the peer was unreachable a moment ago. */
  public boolean isSuspected(String address) {
    Peer peer = peers.get(address);
    return peer != null && loop.getMillis() < peer.suspectedUntilMillis;
  }

  /** Returns when a bulk call to the peer last succeeded, even if it had been given up. */
  public long getLastSuccessMillis(String address) {
    Peer peer = peers.get(address);
    return peer == null ? Long.MIN_VALUE : peer.lastSuccessMillis;
  }

  /** Delays the probes of a peer whose queue explains a silence of {@code millis}. */
  public void setExpectedSilence(String address, long millis) {
    peers.computeIfAbsent(address, _ -> new Peer()).expectedSilenceMillis = millis;
  }

  /** {@code hasAlternative} says that the caller can turn to another node if this one stalls. */
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<Envelope<R>> exchange(
      String address,
      Method<Q, R> method,
      Envelope<Q> request,
      long probeTimeoutMillis,
      boolean hasAlternative) {
    return watchCall(
        address,
        transport.exchange(address, method, request, CALL_TIMEOUT_MILLIS),
        probeTimeoutMillis,
        hasAlternative,
        BACKUP_TIMEOUT_MILLIS,
        response -> response.payload().close());
  }

  /** Returns whether the node that sent {@code response} has a disk that completes no reads. */
  public static boolean isDiskStalled(ReadBlobsResponse response) {
    return response.getDiskStallMillis() >= MIN_DISK_STALL_MILLIS;
  }

  /**
   * Like {@link #exchange}, but a response that reports a stalled disk is no progress. While {@code
   * isLastReplica} holds and this node's link may be saturated, the call outlasts stalls and lost
   * probes. {@code onArrival} gets the response on the transport's thread, before the future
   * completes, and even if the call has failed meanwhile. Cancelling the future withdraws the call.
   */
  public CompletableFuture<Envelope<ReadBlobsResponse>> readTiles(
      String address,
      ReadBlobsRequest request,
      long probeTimeoutMillis,
      boolean hasAlternative,
      BooleanSupplier isLastReplica,
      Consumer<Envelope<ReadBlobsResponse>> onArrival) {
    long timeoutMillis =
        transport.isReceivingSlowly() ? SLOW_LINK_TIMEOUT_MILLIS : CALL_TIMEOUT_MILLIS;
    CompletableFuture<Envelope<ReadBlobsResponse>> call =
        transport.exchange(address, BlobMethods.READ_BLOBS, Envelope.of(request), timeoutMillis);
    CompletableFuture<Envelope<ReadBlobsResponse>> result =
        addCall(
            address,
            call.thenApply(
                response -> {
                  onArrival.accept(response);
                  return response;
                }),
            probeTimeoutMillis,
            hasAlternative,
            BACKUP_TIMEOUT_MILLIS,
            isLastReplica,
            response -> !isDiskStalled(response.message()),
            response -> response.payload().close());
    result.whenComplete(
        (_, _) -> {
          if (result.isCancelled()) {
            call.cancel(false);
          }
        });
    return result;
  }

  /**
   * Watches a call that has its own timeout, and fails it after {@code backupTimeoutMillis} if that
   * does not fire. {@code onLateResponse} gets what nobody awaits.
   */
  public <T> CompletableFuture<T> watchCall(
      String address,
      CompletableFuture<T> call,
      long probeTimeoutMillis,
      boolean hasAlternative,
      long backupTimeoutMillis,
      Consumer<T> onLateResponse) {
    return addCall(
        address,
        call,
        probeTimeoutMillis,
        hasAlternative,
        backupTimeoutMillis,
        () -> false,
        _ -> true,
        onLateResponse);
  }

  private <T> CompletableFuture<T> addCall(
      String address,
      CompletableFuture<T> call,
      long probeTimeoutMillis,
      boolean hasAlternative,
      long backupTimeoutMillis,
      BooleanSupplier isLastReplica,
      Predicate<T> isProgress,
      Consumer<T> onLateResponse) {
    Peer peer = peers.computeIfAbsent(address, key -> new Peer());
    if (peer.calls.isEmpty()) {
      peer.lastResponseMillis = loop.getMillis();
      peer.lastProgressMillis = loop.getMillis();
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    long callId = callCount++;
    long deadlineMillis = loop.getMillis() + backupTimeoutMillis;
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
            if (isProgress.test(response)) {
              recordProgress(peer);
            }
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

  private void recordProgress(Peer peer) {
    peer.lastProgressMillis = loop.getMillis();
    peer.lastSuccessMillis = loop.getMillis();
    peer.hasTimedOut = false;
    peer.failureCount = 0;
    peer.suspectedUntilMillis = Long.MIN_VALUE;
  }

  private void scheduleCheck(String address, Peer peer) {
    loop.schedule(PROBE_INTERVAL_MILLIS, () -> checkPeer(address, peer));
  }

  private void checkPeer(String address, Peer peer) {
    long startMillis = loop.getMillis();
    long stalledMillis = startMillis - peer.lastProgressMillis;
    if (stalledMillis
        > PROBE_TIMEOUTS_PER_STALL * peer.probeTimeoutMillis + peer.expectedSilenceMillis) {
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
    } else if (startMillis - peer.lastResponseMillis
        < peer.probeTimeoutMillis / 4 + peer.expectedSilenceMillis) {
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
        isAffected.and(call -> !(keepsLastReplicaReads && call.isLastReplica().getAsBoolean()));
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
      peer.suspectedUntilMillis =
          loop.getMillis() + SUSPICION_BACKOFF.getDelayMillis(++peer.failureCount);
    }
  }
}
