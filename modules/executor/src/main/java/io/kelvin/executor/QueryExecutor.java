package io.kelvin.executor;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.ExecutorMethods;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.MemoryLender;
import io.kelvin.protocol.QueryIds;
import io.kelvin.protocol.proto.CloseQueryRequest;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.NodeSpeed;
import io.kelvin.protocol.proto.OpenQueryRequest;
import io.kelvin.protocol.proto.OpenQueryResponse;
import io.kelvin.protocol.proto.PartialKey;
import io.kelvin.protocol.proto.Reservation;
import io.kelvin.protocol.proto.SyncRequest;
import io.kelvin.protocol.proto.SyncResponse;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Transport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Runs the tasks, holds the partials and finishes the slices that drivers send to this node. Its
 * methods are called on the event loop.
 */
public final class QueryExecutor {
  /** How long partials wait for a replacement driver. */
  private static final long SESSION_LEASE_MILLIS = 60_000;

  private static final int MAX_REMEMBERED_QUERY_COUNT = 10_000;

  private final ExecutorContext context;
  private final ExecutorResources resources;
  private final AccumulatorPool accumulatorPool;
  private final Contributions contributions;
  private final Map<Long, DriverChannel> channels = new LinkedHashMap<>();

  /** By query, the latest session that has ended. A delayed request must not open it again. */
  private final LinkedHashMap<Long, Long> endedSessionIds = new LinkedHashMap<>();

  /** Registers the {@link ExecutorMethods} with the context's transport. */
  public QueryExecutor(ExecutorContext context) {
    this.context = context;
    resources = ExecutorResources.create(context);
    accumulatorPool =
        new AccumulatorPool(
            new MemoryBudget(context.node().getMemoryBudgetBytes()).getAccumulatorBytes(),
            context.spillDirectory(),
            resources.workers()::recordStep);
    contributions = new Contributions(resources);
    registerMethods();
  }

  public List<Reservation> getReservations() {
    return channels.entrySet().stream()
        .map(
            entry ->
                Reservation.newBuilder()
                    .setQueryId(entry.getKey())
                    .setBytes(entry.getValue().session.partials.getAccount().getReservedBytes())
                    .build())
        .toList();
  }

  /** Returns the accumulator memory in use, including that of ended queries' last jobs. */
  public long getReservedBytes() {
    return accumulatorPool.getReservedBytes();
  }

  public MemoryLender getMemoryLender() {
    return accumulatorPool;
  }

  public NodeSpeed getSpeed() {
    return resources.speedMeter().getSpeed();
  }

  /** Frees everything that the query holds. */
  public void endQuery(long queryId) {
    DriverChannel channel = channels.remove(queryId);
    if (channel != null) {
      recordEndedSession(queryId, channel.session.getId());
      channel.close();
      channel.session.partials.close();
    }
  }

  private void recordEndedSession(long queryId, long sessionId) {
    endedSessionIds.merge(queryId, sessionId, Math::max);
    if (endedSessionIds.size() > MAX_REMEMBERED_QUERY_COUNT) {
      endedSessionIds.pollFirstEntry();
    }
  }

  private void registerMethods() {
    Transport transport = context.transport();
    EventLoop loop = context.loop();
    transport.register(ExecutorMethods.OPEN_QUERY, loop, this::openQuery);
    transport.register(ExecutorMethods.SYNC, loop, this::sync);
    transport.register(ExecutorMethods.CLOSE_QUERY, loop, this::closeQuery);
    transport.register(
        ExecutorMethods.CONTRIBUTE,
        request ->
            CompletableFuture.completedFuture(request)
                .thenComposeAsync(
                    envelope -> contributions.receive(envelope, this::getSession), loop));
    transport.register(
        ExecutorMethods.FETCH_CONTRIBUTION,
        request ->
            CompletableFuture.supplyAsync(() -> contributions.serve(request.message()), loop));
    transport.register(
        ExecutorMethods.FETCH_PARTIAL,
        request ->
            CompletableFuture.completedFuture(request.message())
                .thenComposeAsync(
                    message -> PartialExporter.export(getSession(message.getPartial()), message),
                    loop));
  }

  private CompletableFuture<OpenQueryResponse> openQuery(OpenQueryRequest request) {
    long queryId = request.getSpec().getQueryId();
    DriverChannel earlier = channels.get(queryId);
    if (earlier != null && earlier.session.getId() == request.getSessionId()) {
      return CompletableFuture.completedFuture(earlier.openResponse);
    }
    if (request.getIncarnation() != context.node().getIncarnation()
        || request.getSessionId() <= endedSessionIds.getOrDefault(queryId, 0L)
        || (earlier != null && earlier.session.getId() > request.getSessionId())) {
      throw new KelvinException(
          ErrorCode.FENCED, "session " + request.getSessionId() + " has been superseded");
    }
    long stalledMillis = resources.workers().getStalledMillis();
    if (request.getMaxStalledMillis() > 0 && stalledMillis > request.getMaxStalledMillis()) {
      throw new KelvinException(
          ErrorCode.UNAVAILABLE,
          "the node's workers have been stalled for " + stalledMillis + " ms");
    }
    PartialTable partials;
    if (earlier != null
        && request.getAdoptsPartials()
        && earlier.session.layout.planHash() == request.getShape().getPlanHash()) {
      earlier.close();
      partials = earlier.session.partials;
    } else {
      endQuery(queryId);
      partials = createPartials(request);
    }
    DriverChannel channel =
        new DriverChannel(new QuerySession(resources, request, partials), contributions);
    channels.put(queryId, channel);
    scheduleLeaseCheck(queryId, request.getSessionId());
    return CompletableFuture.completedFuture(channel.openResponse);
  }

  /** Reserves the query's memory before it parses the query. */
  private PartialTable createPartials(OpenQueryRequest request) {
    AccumulatorPool.Account account =
        accumulatorPool.openAccount(
            request.getReservationBytes(), request.getDenseBytes(), request.getSessionBytes());
    try {
      return new PartialTable(
          QueryLayout.create(request), account, request.getSliceDenseBytesList());
    } catch (RuntimeException failure) {
      account.close();
      throw failure;
    }
  }

  private void scheduleLeaseCheck(long queryId, long sessionId) {
    context
        .loop()
        .schedule(
            SESSION_LEASE_MILLIS / 2,
            () -> {
              DriverChannel channel = channels.get(queryId);
              if (channel == null || channel.session.getId() != sessionId) {
                return;
              }
              if (context.loop().getMillis() - channel.getLastSyncMillis() > SESSION_LEASE_MILLIS) {
                endQuery(queryId);
              } else {
                scheduleLeaseCheck(queryId, sessionId);
              }
            });
  }

  private CompletableFuture<SyncResponse> sync(SyncRequest request) {
    DriverChannel channel = getChannel(request.getQueryId());
    if (channel.session.getId() != request.getSessionId()) {
      throw new KelvinException(
          ErrorCode.FENCED,
          "expected session %d, got %d".formatted(channel.session.getId(), request.getSessionId()));
    }
    return channel.sync(request);
  }

  private CompletableFuture<Empty> closeQuery(CloseQueryRequest request) {
    recordEndedSession(request.getQueryId(), request.getSessionId());
    DriverChannel channel = channels.get(request.getQueryId());
    if (channel != null && channel.session.getId() <= request.getSessionId()) {
      endQuery(request.getQueryId());
    }
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }

  private QuerySession getSession(PartialKey key) {
    QuerySession session = getChannel(key.getQueryId()).session;
    session.checkKey(key);
    return session;
  }

  private DriverChannel getChannel(long queryId) {
    DriverChannel channel = channels.get(queryId);
    if (channel == null) {
      throw new KelvinException(
          ErrorCode.NOT_FOUND, "query " + QueryIds.format(queryId) + " is not open on this node");
    }
    return channel;
  }
}
