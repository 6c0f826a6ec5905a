package io.kelvin.executor;

import com.google.protobuf.MessageLite;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.ExecutorMethods;
import io.kelvin.protocol.proto.OpenQueryRequest;
import io.kelvin.protocol.proto.PartialKey;
import io.kelvin.protocol.proto.PartialRef;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.Method;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One driver's use of this node for one query. Confined to the event loop. */
final class QuerySession {
  private record PeerCall(String address, CompletableFuture<?> response) {}

  final ExecutorResources resources;
  final OpenQueryRequest request;
  final PartialTable partials;
  final QueryLayout layout;
  final QueryFlow flow;

  /** Hides cached indexes from before the session, if the query asks for that. */
  final long minCacheSequence;

  // The cost of the contributions from other nodes. Workers add to these.
  final LongAdder receivedBytes = new LongAdder();
  final LongAdder applyNanos = new LongAdder();

  /** The tasks that wait for a slot, in order of arrival. */
  final SequencedSet<TaskRun> waitingRuns = new LinkedHashSet<>();

  private final Map<Long, PeerCall> peerCalls = new LinkedHashMap<>();
  private final Set<String> abandonedAddresses = new HashSet<>();
  private long callCount;

  /** The actions that wait for the mask's index, in order of arrival. */
  private final List<Consumer<@Nullable Throwable>> maskWaiters = new ArrayList<>();

  /** Workers read this. */
  private volatile boolean isClosed;

  QuerySession(ExecutorResources resources, OpenQueryRequest request, PartialTable partials) {
    this.resources = resources;
    this.request = request;
    this.partials = partials;
    layout = partials.getLayout();
    flow = new QueryFlow(request.getSpec().getUser(), request.getPredictedCoreSeconds());
    minCacheSequence = layout.query().cache() ? 0 : resources.indexCache().getNextSequence();
  }

  long getId() {
    return request.getSessionId();
  }

  /** Stops the session's work. The partials remain. */
  void close() {
    isClosed = true;
    resources.scheduler().cancel(flow);
  }

  boolean isOpen() {
    return !isClosed;
  }

  void checkOpen() {
    if (isClosed) {
      throw new KelvinException(ErrorCode.FENCED, "session " + getId() + " is closed");
    }
  }

  /**
   * Calls {@code action} once the query's mask, if any, has its index, or with the failure to build
   * it. A worker builds it, because that can take seconds.
   */
  void runWithMaskIndex(Consumer<@Nullable Throwable> action) {
    if (maskWaiters.isEmpty() && !layout.scanPlan().needsMaskIndex()) {
      action.accept(null);
      return;
    }
    maskWaiters.add(action);
    if (maskWaiters.size() == 1) {
      resources
          .workers()
          .submitScan(flow, this::buildMaskIndex)
          .whenComplete(
              (_, failure) -> {
                List<Consumer<@Nullable Throwable>> waiters = List.copyOf(maskWaiters);
                maskWaiters.clear();
                waiters.forEach(waiter -> waiter.accept(failure));
              });
    }
  }

  private boolean buildMaskIndex() {
    checkOpen();
    layout
        .scanPlan()
        .buildMaskIndex(
            () -> {
              checkOpen();
              resources.workers().recordStep();
            });
    return true;
  }

  ReplicaReader.Reads createReads() {
    return resources.replicaReader().new Reads(flow, request.getPeerTimeoutMillis());
  }

  PartialKey createKey(PartialRef partial) {
    return PartialKey.newBuilder()
        .setQueryId(layout.queryId())
        .setPlanHash(layout.planHash())
        .setEpoch(getEpoch())
        .setSlice(partial.getSlice())
        .setPartialId(partial.getPartialId())
        .build();
  }

  /** Throws FENCED unless the sender of {@code key} has this session's plan and driver. */
  void checkKey(PartialKey key) {
    if (key.getPlanHash() != layout.planHash() || key.getEpoch() != getEpoch()) {
      throw new KelvinException(
          ErrorCode.FENCED,
          "expected plan %x and epoch %d, got plan %x and epoch %d"
              .formatted(layout.planHash(), getEpoch(), key.getPlanHash(), key.getEpoch()));
    }
  }

  <Q extends MessageLite, R extends MessageLite> CompletableFuture<Envelope<R>> callPeer(
      String address, Method<Q, R> method, Envelope<Q> message) {
    // A node that sends a contribution has rejoined, even if no command has named it since.
    if (abandonedAddresses.contains(address)
        && !method.equals(ExecutorMethods.FETCH_CONTRIBUTION)) {
      message.payload().close();
      return CompletableFuture.failedFuture(createAbandonedError(address));
    }
    CompletableFuture<Envelope<R>> call =
        resources.peers().exchange(address, method, message, request.getPeerTimeoutMillis(), false);
    long callId = callCount++;
    peerCalls.put(callId, new PeerCall(address, call));
    return call.whenComplete((_, _) -> peerCalls.remove(callId));
  }

  /** Fails the calls to an evicted node, each of which would hold its buffers until a timeout. */
  void abandonPeer(String address) {
    // This node has rejoined if it gets the command, and a MultipartScan calls it.
    if (address.equals(resources.context().node().getAddress())) {
      return;
    }
    abandonedAddresses.add(address);
    for (PeerCall call : List.copyOf(peerCalls.values())) {
      if (call.address().equals(address)) {
        call.response().completeExceptionally(createAbandonedError(address));
      }
    }
  }

  /** Permits calls to the holders that a new command names, since they have rejoined. */
  void restorePeers(List<PartialRef> partials) {
    partials.forEach(partial -> abandonedAddresses.remove(partial.getAddress()));
  }

  private static KelvinException createAbandonedError(String address) {
    return new KelvinException(ErrorCode.UNAVAILABLE, "the driver has evicted " + address);
  }

  private int getEpoch() {
    return (int) (getId() >>> 32);
  }
}
