package io.kelvin.executor;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.executor.finish.PartialExporter;
import io.kelvin.executor.finish.StateTransfer;
import io.kelvin.executor.partial.AccumulatorPool;
import io.kelvin.executor.partial.PartialTable;
import io.kelvin.executor.partial.QueryLayout;
import io.kelvin.executor.schedule.OverloadOrder;
import io.kelvin.executor.schedule.QueryPriority;
import io.kelvin.executor.schedule.TaskScheduler;
import io.kelvin.executor.session.ExecutorContext;
import io.kelvin.executor.session.ExecutorResources;
import io.kelvin.executor.session.QuerySession;
import io.kelvin.executor.session.SlowdownMeter;
import io.kelvin.executor.task.Contributions;
import io.kelvin.executor.task.ScanJob;
import io.kelvin.executor.task.TaskRun;
import io.kelvin.protocol.ExecutorMethods;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.MemoryLender;
import io.kelvin.protocol.QueryIds;
import io.kelvin.protocol.proto.CloseQueryRequest;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.HeartbeatResponse;
import io.kelvin.protocol.proto.NodeSpeed;
import io.kelvin.protocol.proto.OpenQueryRequest;
import io.kelvin.protocol.proto.OpenQueryResponse;
import io.kelvin.protocol.proto.PartialKey;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.Reservation;
import io.kelvin.protocol.proto.SyncRequest;
import io.kelvin.protocol.proto.SyncResponse;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Transport;
import java.util.Comparator;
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
  private final TaskScheduler<TaskRun> scheduler;
  private final OverloadOrder overloadOrder = new OverloadOrder();

  /** A node with few queries shares the disks with the others, so it must rank its reads alike. */
  private int clusterQueryCount;

  private final Map<Long, DriverChannel> channels = new LinkedHashMap<>();

  /** By query, the latest session that has ended. A delayed request must not open it again. */
  private final LinkedHashMap<Long, Long> endedSessionIds = new LinkedHashMap<>();

  private long generationId;
  private volatile boolean hasServedQuery;

  /** Registers the {@link ExecutorMethods} with the context's transport. */
  public QueryExecutor(ExecutorContext context) {
    this.context = context;
    resources = ExecutorResources.create(context);
    accumulatorPool =
        new AccumulatorPool(
            new MemoryBudget(context.node().getMemoryBudgetBytes()).getAccumulatorBytes(),
            context.spillDirectory(),
            resources.workers()::recordStep);
    accumulatorPool.watchUnusedBytes(resources.chunkSource().getPrefetchBuffer()::setCapacityBytes);
    contributions = new Contributions(resources);
    scheduler =
        new TaskScheduler<>(
            ExecutorResources.getTaskSlotCount(context),
            resources::getReadWindowBytes,
            resources.userShares(),
            ScanJob::new);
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

  /** Returns whether a session has ever been opened. Any thread can call it. */
  public boolean hasServedQuery() {
    return hasServedQuery;
  }

  public NodeSpeed getSpeed() {
    return resources.speedMeter().getSpeed().toBuilder()
        .setSecondsPerDiskRead(resources.chunkSource().getDiskLoad().getSecondsPerRead())
        .build();
  }

  public SlowdownMeter getSlowdownMeter() {
    return resources.slowdownMeter();
  }

  public void acceptHeartbeatResponse(HeartbeatResponse response) {
    response.getEndedQueryIdsList().forEach(this::endQuery);
    resources.chunkSource().setStorageLatenessMillis(response.getStorageLatenessMillis());
    clusterQueryCount = response.getRunningQueryCount();
    updateOverloadOrder();
  }

  /**
   * Drops what earlier queries have left. After a restore of the catalog, a blob id can name
   * another tile, and a plan hash another plan.
   */
  public void clearCaches() {
    resources.chunkSource().clear();
    resources.stateStore().clear();
  }

  /** Ends every session and forgets its id, since a restored catalog can assign a lower epoch. */
  public void joinGeneration(long generationId) {
    this.generationId = generationId;
    List.copyOf(channels.keySet()).forEach(this::endQuery);
    endedSessionIds.clear();
  }

  /** A driver of release 0.6.0 states no generation. */
  private boolean isOtherGeneration(long driverGenerationId) {
    return driverGenerationId != 0 && driverGenerationId != generationId;
  }

  /** Frees everything that the query holds. */
  public void endQuery(long queryId) {
    DriverChannel channel = channels.remove(queryId);
    if (channel != null) {
      recordEndedSession(queryId, channel.session.getId());
      channel.close();
      channel.session.partials.close();
      updateOverloadOrder();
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
        ExecutorMethods.LIST_STATES,
        loop,
        request -> CompletableFuture.completedFuture(resources.stateStore().listStates(request)));
    transport.register(
        ExecutorMethods.FETCH_STATE,
        request ->
            CompletableFuture.completedFuture(request.message())
                .thenComposeAsync(message -> StateTransfer.serveSegment(resources, message), loop));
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
    if (isOtherGeneration(request.getGenerationId())) {
      throw new KelvinException(
          ErrorCode.FENCED,
          "expected catalog generation %016x, got %016x"
              .formatted(generationId, request.getGenerationId()));
    }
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
    DriverChannel adopted =
        earlier != null
                && request.getAdoptsPartials()
                && hasSameTasks(earlier.session.request.getShape(), request.getShape())
            ? earlier
            : null;
    PartialTable partials;
    if (adopted != null) {
      adopted.close();
      adopted.deadlines.recordLoss();
      partials = adopted.session.partials;
    } else {
      endQuery(queryId);
      partials = createPartials(request);
    }
    DriverChannel channel =
        new DriverChannel(
            new QuerySession(
                resources,
                request,
                partials,
                adopted != null ? adopted.session.priority : choosePriority(request)),
            adopted != null ? adopted.deadlines : new TaskDeadlines(),
            scheduler,
            contributions,
            findScanKey(partials.getLayout()),
            () -> channels.size() - (channels.containsKey(queryId) ? 1 : 0));
    if (adopted != null) {
      channel.session.adoptPeerCalls(adopted.session);
    }
    channels.put(queryId, channel);
    updateOverloadOrder();
    hasServedQuery = true;
    scheduleLeaseCheck(queryId, request.getSessionId());
    return CompletableFuture.completedFuture(channel.openResponse);
  }

  private static boolean hasSameTasks(PlanShape first, PlanShape second) {
    return first.getPlanHash() == second.getPlanHash()
        && first.getRecomputationHash() == second.getRecomputationHash();
  }

  /** Reserves the query's memory before it parses the query. */
  private PartialTable createPartials(OpenQueryRequest request) {
    AccumulatorPool.Account account =
        accumulatorPool.openAccount(
            request.getReservationBytes(), request.getDenseBytes(), request.getSessionBytes());
    try {
      return new PartialTable(QueryLayout.create(request), account);
    } catch (RuntimeException failure) {
      account.close();
      throw failure;
    }
  }

  private QueryPriority choosePriority(OpenQueryRequest request) {
    String user = request.getSpec().getUser();
    double size = request.getReadingsPerCore();
    double[] otherSizes =
        channels.values().stream()
            .map(channel -> channel.session)
            .filter(other -> other.isOpen() && other.request.getSpec().getUser().equals(user))
            .mapToDouble(other -> other.request.getReadingsPerCore())
            .toArray();
    double scanSize =
        request.hasScannedReadingsPerCore() ? request.getScannedReadingsPerCore() : size;
    return QueryPriority.chooseBeside(user, size, otherSizes)
        .withOverloadOffset(() -> overloadOrder.getOffsetMillis(scanSize));
  }

  /**
   * The first queries of a burst have sent their reads before it shows. After an overload, reads
   * keep their deadlines, because the backlog is then short.
   */
  private void updateOverloadOrder() {
    if (overloadOrder.updateQueryCount(Math.max(channels.size(), clusterQueryCount))) {
      scheduler.submitBatch(
          () -> {
            List<TaskRun> runs = scheduler.streamWaitingTasks().toList().reversed();
            scheduler.removeWaitingTasks(_ -> true);
            if (overloadOrder.isOverloaded()) {
              scheduler.requeueReadingJobs();
            }
            runs.forEach(TaskRun::requeue);
          });
    }
  }

  /** Returns where the largest other query of the dataset is scanning, or 0. */
  private long findScanKey(QueryLayout layout) {
    return channels.values().stream()
        .map(channel -> channel.session)
        .filter(
            session ->
                session.isOpen()
                    && session.layout.query().dataset().equals(layout.query().dataset()))
        .max(Comparator.comparingDouble(session -> session.request.getReadingsPerCore()))
        .map(session -> session.scanKey)
        .orElse(0L);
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
    if (isOtherGeneration(request.getGenerationId())) {
      return CompletableFuture.completedFuture(Empty.getDefaultInstance());
    }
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
