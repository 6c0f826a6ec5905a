package io.kelvin.executor.session;

import com.google.protobuf.MessageLite;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.executor.partial.PartialTable;
import io.kelvin.executor.partial.QueryLayout;
import io.kelvin.executor.read.ChunkSource;
import io.kelvin.executor.schedule.QueryPriority;
import io.kelvin.executor.schedule.UserShares;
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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One driver's use of this node for one query. Confined to the event loop. */
public final class QuerySession {
  private record PeerCall(String address, CompletableFuture<?> response) {}

  public final ExecutorResources resources;
  public final OpenQueryRequest request;
  public final PartialTable partials;
  public final QueryLayout layout;
  public final QueryPriority priority;

  public final ChunkSource.CacheAccess cacheAccess;

  public final Set<String> variableNames;

  // The cost of the contributions from other nodes. Workers add to these.
  public final LongAdder receivedBytes = new LongAdder();
  public final LongAdder applyNanos = new LongAdder();

  // The progress of long scans, which shows a slow node before they end. Workers add to these.
  public final LongAdder longScanNanos = new LongAdder();
  public final LongAdder longScanReadingCount = new LongAdder();

  /** The {@code scan_key} of the task that started last. */
  public long scanKey;

  /** Whether the buckets that a job selected were far longer than its estimate. */
  public boolean hasDenseBuckets;

  private final Map<Long, PeerCall> peerCalls = new LinkedHashMap<>();
  private final Set<String> abandonedAddresses = new HashSet<>();
  private final Set<Runnable> closeActions = new LinkedHashSet<>();
  private final long startMillis;
  private long callCount;

  /** The actions that wait for the mask's index, in order of arrival. */
  private final List<Consumer<@Nullable Throwable>> maskWaiters = new ArrayList<>();

  /** Workers read this. */
  private volatile boolean isClosed;

  public QuerySession(
      ExecutorResources resources,
      OpenQueryRequest request,
      PartialTable partials,
      QueryPriority priority) {
    this.resources = resources;
    this.request = request;
    this.partials = partials;
    layout = partials.getLayout();
    this.priority = priority;
    startMillis = resources.context().loop().getMillis();
    variableNames = layout.query().getVariableNames();
    cacheAccess = resources.chunkSource().createCacheAccess(layout.query().cache());
  }

  public long getId() {
    return request.getSessionId();
  }

  /** Stops the session's work. The partials remain. */
  public void close() {
    isClosed = true;
    closeActions.forEach(resources.context().loop()::execute);
    closeActions.clear();
  }

  /** Runs {@code action} soon after {@link #close}, unless {@code work} has completed before. */
  public void runIfClosedDuring(CompletableFuture<?> work, Runnable action) {
    closeActions.add(action);
    work.whenComplete((_, _) -> closeActions.remove(action));
  }

  public boolean isOpen() {
    return !isClosed;
  }

  public void checkOpen() {
    if (isClosed) {
      throw new KelvinException(ErrorCode.FENCED, "session " + getId() + " is closed");
    }
  }

  /**
   * Calls {@code action} once the query's mask, if any, has its index, or with the failure to build
   * it. A worker builds it, because that can take seconds.
   */
  public void runWithMaskIndex(Consumer<@Nullable Throwable> action) {
    if (maskWaiters.isEmpty() && !layout.getUnfilteredPlan().needsMaskIndex()) {
      action.accept(null);
      return;
    }
    maskWaiters.add(action);
    if (maskWaiters.size() == 1) {
      resources
          .workers()
          .submitScan(priority, this::buildMaskIndex)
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
        .getUnfilteredPlan()
        .buildMaskIndex(
            () -> {
              checkOpen();
              resources.workers().recordStep();
            });
    return true;
  }

  /** Returns the deadline of work that arrives now. */
  public long createDeadlineMillis() {
    return addOverloadOffset(createRegularDeadlineMillis());
  }

  /** Like {@link #createDeadlineMillis}, but without the overload offset, which can change. */
  public long createRegularDeadlineMillis() {
    return priority.getDeadlineMillis(startMillis, resources.context().loop().getMillis());
  }

  public long addOverloadOffset(long regularDeadlineMillis) {
    return priority.addOverloadOffset(startMillis, regularDeadlineMillis);
  }

  /** Returns the deadline of a request for buffers that arrives now, with the user's share. */
  public long createBufferDeadlineMillis() {
    return createDeadlineMillis()
        - (resources.userShares().isBehind(priority.user()) ? UserShares.PROMOTION_MILLIS : 0);
  }

  public PartialKey createKey(PartialRef partial) {
    return PartialKey.newBuilder()
        .setQueryId(layout.queryId())
        .setPlanHash(layout.planHash())
        .setEpoch(getEpoch())
        .setSlice(partial.getSlice())
        .setPartialId(partial.getPartialId())
        .build();
  }

  /** Throws FENCED unless the sender of {@code key} has this session's plan and driver. */
  public void checkKey(PartialKey key) {
    if (key.getPlanHash() != layout.planHash() || key.getEpoch() != getEpoch()) {
      throw new KelvinException(
          ErrorCode.FENCED,
          "expected plan %x and epoch %d, got plan %x and epoch %d"
              .formatted(layout.planHash(), getEpoch(), key.getPlanHash(), key.getEpoch()));
    }
  }

  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<Envelope<R>> callPeer(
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
  public void abandonPeer(String address) {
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

  /** Lets {@link #abandonPeer} fail the pending calls of the session that this one replaces. */
  public void adoptPeerCalls(QuerySession earlier) {
    for (PeerCall call : earlier.peerCalls.values()) {
      long callId = callCount++;
      peerCalls.put(callId, call);
      call.response().whenComplete((_, _) -> peerCalls.remove(callId));
    }
  }

  /** Permits calls to the holders that a new command names, since they have rejoined. */
  public void restorePeers(List<PartialRef> partials) {
    partials.forEach(partial -> abandonedAddresses.remove(partial.getAddress()));
  }

  private static KelvinException createAbandonedError(String address) {
    return new KelvinException(ErrorCode.UNAVAILABLE, "the driver has evicted " + address);
  }

  private int getEpoch() {
    return (int) (getId() >>> 32);
  }
}
