package io.kelvin.coordinator.admission;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.PlanUsage;
import io.kelvin.protocol.proto.Reservation;
import io.kelvin.protocol.proto.ReserveMemoryRequest;
import io.kelvin.protocol.proto.ReserveMemoryResponse;
import io.kelvin.transport.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleFunction;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Grants accumulator memory to queries, all of a grant at once, and queues those that do not fit.
 *
 * <p>Users take turns, and within a turn the queue is ordered by deadline: the time of acceptance,
 * plus a multiple of the predicted duration of the query and of its user's work ahead of it. Any
 * request that fits may pass one that does not, until that one's deadline; from then on its memory
 * is pre-reserved, and taken from users who hold more by {@link Preemption}. See
 * journal/admission.md.
 */
public final class Admission {
  static final long HOLD_MILLIS = 1_000;
  static final long MAX_DEFERRAL_MILLIS = 600_000;
  private static final double DEFERRAL_PER_DURATION = 2;

  /** A small query may use memory pre-reserved for one that is at least this many times as long. */
  private static final double OVERTAKING_RATIO = 10;

  /** Preemption aims at a grant with which the query takes at most twice its time. */
  private static final double MAX_SLOWDOWN_AFTER_PREEMPTION = 1;

  private static final int MAX_SHORT_QUEUE_LENGTH = 16;

  /** Beside this many smaller queries, a query pre-reserves no memory, and leaves headroom. */
  private static final int MIN_SMALLER_QUERY_COUNT = 16;

  private static final long MAX_YIELD_MILLIS = 120_000;

  /** Allows a fifth fewer nodes, since the nodes of popular regions fill first. */
  private static final double MAX_SLOWDOWN_WHILE_YIELDING = 0.35;

  /** A pass examines this many requests from the head of the queue. */
  private static final int MAX_EXAMINED_COUNT = 128;

  /** The compute nodes that memory can be granted on. */
  public interface ComputeNodes {
    /** Returns the live compute nodes, in a fixed order, including those that are draining. */
    List<NodeInfo> getLiveComputeNodes();

    /** Returns the live compute nodes that take new queries. */
    List<NodeInfo> getSchedulableComputeNodes();

    /** Returns the ids of the nodes that are to get only the queries that no others can hold. */
    default List<String> getDegradedNodeIds() {
      return List.of();
    }

    /** Returns whether nearly every compute node has sent a heartbeat or is counted dead. */
    boolean isComputeViewComplete();
  }

  /**
   * Why a query waits.
   *
   * @param position 1 for the head of the queue
   */
  public record QueueStatus(int position, String reason) {}

  record RunningQuery(
      String user, double coreSeconds, double scannedReadingsPerCore, long predictedEndMillis) {}

  private static final class Waiter {
    final String user;
    final long arrivalMillis;

    /** Unlike the arrival, this does not start again with a new leader or a recomputation. */
    final long acceptMillis;

    ReserveMemoryRequest request;
    String driverNodeId = "";
    CompletableFuture<ReserveMemoryResponse> response = new CompletableFuture<>();
    long deadlineMillis;

    /** The number of its user's queries that run or are ahead of it. */
    int turn;

    /** It takes any grant, since the victims would otherwise have yielded for nothing. */
    boolean hasPreempted;

    /**
     * Queries predicted to end before this time may use the pre-reserved memory; null until then.
     */
    @Nullable Long backfillHorizonMillis;

    QueueStatus status = new QueueStatus(1, "waiting for the compute nodes' heartbeats");

    Waiter(ReserveMemoryRequest request, String user, long arrivalMillis, long ageMillis) {
      this.request = request;
      this.user = user;
      this.arrivalMillis = arrivalMillis;
      acceptMillis = arrivalMillis - Math.max(0, ageMillis);
    }
  }

  private final EventLoop loop;
  private final ComputeNodes computeNodes;
  private final ReservationTable reservations = new ReservationTable();
  private final Map<Long, Waiter> waiters = new LinkedHashMap<>();
  private final Map<Long, RunningQuery> runningQueries = new LinkedHashMap<>();
  private List<Long> preemptedQueryIds = List.of();
  private boolean isQueryBlockedByLoans;
  private ToIntFunction<String> maxRunningCounts = _ -> Integer.MAX_VALUE;

  public Admission(EventLoop loop, ComputeNodes computeNodes) {
    this.loop = loop;
    this.computeNodes = computeNodes;
  }

  /** Sets the most queries of each user that hold memory at a time. */
  public void setMaxRunningCounts(ToIntFunction<String> countsByUser) {
    maxRunningCounts = countsByUser;
  }

  /** Returns whether the query is to release its memory and queue again. */
  public boolean isPreempted(long queryId) {
    return preemptedQueryIds.contains(queryId);
  }

  /** Records a query that holds memory under a grant of an earlier leader. */
  public void recordRunningQuery(long queryId, String user) {
    if (!waiters.containsKey(queryId)) {
      runningQueries.putIfAbsent(
          queryId, new RunningQuery(user, 0, Double.POSITIVE_INFINITY, loop.getMillis()));
    }
  }

  /**
   * Completes with a grant as soon as there is one, or with no nodes after a second.
   *
   * @param ageMillis the time since the query was accepted
   */
  public CompletableFuture<ReserveMemoryResponse> reserveMemory(
      ReserveMemoryRequest request, String user, String driverNodeId, long ageMillis) {
    boolean isRepeated = waiters.containsKey(request.getQueryId());
    Waiter waiter =
        waiters.computeIfAbsent(
            request.getQueryId(), _ -> new Waiter(request, user, loop.getMillis(), ageMillis));
    CompletableFuture<ReserveMemoryResponse> superseded = waiter.response;
    CompletableFuture<ReserveMemoryResponse> response = new CompletableFuture<>();
    waiter.request = request;
    waiter.driverNodeId = driverNodeId;
    waiter.response = response;
    superseded.complete(ReserveMemoryResponse.getDefaultInstance());
    // A pass sorts the nodes for each waiter, and each waiter repeats its call every second. The
    // periodic passes serve those calls; see journal/bugs/bug-K960-queue-saturates-leader.md.
    if (!isRepeated || waiters.size() <= MAX_SHORT_QUEUE_LENGTH) {
      scheduleQueue();
    }
    if (!response.isDone()) {
      loop.schedule(
          HOLD_MILLIS, () -> response.complete(ReserveMemoryResponse.getDefaultInstance()));
    }
    return response;
  }

  /** Frees the memory of a query whose driver has released it on the nodes. */
  public void releaseQuery(long queryId) {
    reservations.removeQuery(queryId);
    abortQuery(queryId);
  }

  /** Dequeues the query, and frees its memory as each node's heartbeat tells it of the end. */
  public void abortQuery(long queryId) {
    reservations.expireQuery(queryId);
    runningQueries.remove(queryId);
    Waiter waiter = waiters.remove(queryId);
    if (waiter != null) {
      waiter.response.completeExceptionally(
          new KelvinException(ErrorCode.FENCED, "the query has ended"));
    }
    scheduleQueue();
  }

  /** Takes a heartbeat's reservations, without those of queries that have ended. */
  public void applyHeartbeat(String nodeId, List<Reservation> activeReservations) {
    reservations.applyHeartbeat(nodeId, activeReservations, loop.getMillis());
  }

  /** Takes what a heartbeat says of the node's plans, whose memory is not granted to queries. */
  public void setPlanUsage(String nodeId, PlanUsage usage) {
    reservations.setPlanUsage(nodeId, usage);
  }

  public void removeNode(String nodeId) {
    reservations.removeNode(nodeId);
  }

  public boolean hasReservation(long queryId) {
    return reservations.hasQuery(queryId);
  }

  public long getReservedBytes(String nodeId) {
    return reservations.getReservedBytes(nodeId);
  }

  public int getQueryCount(String nodeId) {
    return reservations.getQueryCount(nodeId);
  }

  /** Returns the mean number of queries that hold memory on a live compute node. */
  public double getQueriesPerNode() {
    return computeNodes.getLiveComputeNodes().stream()
        .mapToInt(node -> getQueryCount(node.getNodeId()))
        .average()
        .orElse(0);
  }

  public int getRunningQueryCount() {
    return runningQueries.size();
  }

  public boolean hasWaitingQueries() {
    return !waiters.isEmpty();
  }

  /** Returns whether the loans to plans and compaction leave a query no room on any node. */
  public boolean isQueryBlockedByLoans() {
    return isQueryBlockedByLoans;
  }

  /** Returns null unless the query waits for memory. */
  public @Nullable QueueStatus getQueueStatus(long queryId) {
    Waiter waiter = waiters.get(queryId);
    return waiter == null ? null : waiter.status;
  }

  /** Makes every grant that is possible now. Call it periodically too, since deadlines pass. */
  public void scheduleQueue() {
    preemptedQueryIds = List.of();
    isQueryBlockedByLoans = false;
    if (waiters.isEmpty() || !computeNodes.isComputeViewComplete()) {
      return;
    }
    List<Runnable> replies = new ArrayList<>();
    List<NodeInfo> liveNodes = computeNodes.getLiveComputeNodes();
    for (Waiter waiter : List.copyOf(waiters.values())) {
      grantHeldMemory(waiter, liveNodes, replies);
    }
    List<NodeInfo> nodes = computeNodes.getSchedulableComputeNodes();
    if (!nodes.isEmpty()) {
      grantFreeMemory(new MemoryPool(nodes, reservations), replies);
    }
    // Replies run last, because their continuations can call back into this object.
    replies.forEach(Runnable::run);
  }

  private void grantHeldMemory(Waiter waiter, List<NodeInfo> liveNodes, List<Runnable> replies) {
    long queryId = waiter.request.getQueryId();
    ReserveMemoryResponse.Builder grant =
        ReserveMemoryResponse.newBuilder().setBytesPerNode(Long.MAX_VALUE);
    for (NodeInfo node : liveNodes) {
      if (waiter.request.getHasYielded()
          || waiter.request.getExcludedNodeIdsList().contains(node.getNodeId())) {
        continue;
      }
      long bytes = reservations.getHeldBytes(node.getNodeId(), queryId);
      // Beside plans, the earlier grant may have been as small as this.
      long leastCapacityBytes =
          Math.max(
              waiter.request.getFloorBytesPerNode(),
              new MemoryBudget(node.getMemoryBudgetBytes()).getUnlentBytes());
      if (bytes >= Math.min(MemoryPool.getMinBytes(waiter.request), leastCapacityBytes)) {
        grant.addNodes(node).setBytesPerNode(Math.min(grant.getBytesPerNode(), bytes));
      }
    }
    if (grant.getNodesCount() > 0) {
      completeGrant(waiter, grant.build(), replies);
    } else {
      // A query never holds memory while it waits for more.
      reservations.removeQuery(queryId);
      runningQueries.remove(queryId);
    }
  }

  private void grantFreeMemory(MemoryPool wholePool, List<Runnable> replies) {
    long nowMillis = loop.getMillis();
    int coreCount = wholePool.getCoreCount();
    List<String> degradedNodeIds = computeNodes.getDegradedNodeIds();
    long backfillHorizonMillis = Long.MAX_VALUE;
    double maxOvertakingCoreSeconds = Double.POSITIVE_INFINITY;
    Set<String> overdueUsers = new HashSet<>();
    int position = 0;
    int limitedCount = 0;
    for (Waiter waiter : sortWaiters(coreCount)) {
      ReserveMemoryRequest request = waiter.request;
      int maxRunningCount = maxRunningCounts.applyAsInt(waiter.user);
      if (waiter.turn >= maxRunningCount && countRunningQueries(waiter.user) >= maxRunningCount) {
        limitedCount++;
        waiter.status =
            new QueueStatus(
                ++position,
                "waiting for other queries of user %s, whose max_running_queries is %d"
                    .formatted(waiter.user, maxRunningCount));
        continue;
      }
      if (position - limitedCount >= MAX_EXAMINED_COUNT) {
        waiter.status = new QueueStatus(++position, "earlier queries are waiting for memory");
        continue;
      }
      MemoryPool pool =
          wholePool
              .excludeNodes(request.getExcludedNodeIdsList(), request)
              .excludeNodes(degradedNodeIds, request);
      if (!pool.canEverFit(request)) {
        refuseRequest(waiter, pool, replies);
        continue;
      }
      if (!pool.hasRoomBesidePlans(request)) {
        isQueryBlockedByLoans = true;
        waiter.status =
            new QueueStatus(++position, "waiting for memory that the plans of other queries hold");
        continue;
      }
      request = pool.fitBesidePlans(request);
      long durationMillis = toDurationMillis(request.getPredictedCoreSeconds(), coreCount);
      boolean mayBackfill =
          nowMillis + durationMillis < backfillHorizonMillis
              || (pool.isSmall(request)
                  && request.getPredictedCoreSeconds() < maxOvertakingCoreSeconds);
      MemoryPool.Offer offer = pool.findOffer(request, waiter.driverNodeId, mayBackfill);
      if (nowMillis >= waiter.deadlineMillis
          && preemptedQueryIds.isEmpty()
          && overdueUsers.add(waiter.user)) {
        preemptedQueryIds = chooseVictims(waiter, request, pool, mayBackfill, offer);
        if (!preemptedQueryIds.isEmpty()) {
          waiter.status =
              new QueueStatus(++position, "waiting for other users' queries to yield memory");
          waiter.hasPreempted = true;
          pool.preReserveMemory(request);
          // Otherwise the first victim could take its memory back before the last has yielded.
          backfillHorizonMillis = Long.MIN_VALUE;
          maxOvertakingCoreSeconds = 0;
          continue;
        }
      }
      if (yieldsToSmallerQueries(waiter)) {
        MemoryPool.Offer spareOffer =
            pool.findOfferWithinHeadroom(request, waiter.driverNodeId, mayBackfill);
        if (spareOffer != null && spareOffer.slowdown() <= MAX_SLOWDOWN_WHILE_YIELDING) {
          grantOffer(waiter, pool, spareOffer, replies);
        } else {
          waiter.status =
              new QueueStatus(++position, "waiting for smaller queries, which go first");
        }
        continue;
      }
      if (offer != null
          && (waiter.hasPreempted
              || offer.slowdown() * durationMillis <= estimateWaitMillis(waiter))) {
        grantOffer(waiter, pool, offer, replies);
        continue;
      }
      waiter.status = new QueueStatus(++position, describeShortage(request, pool));
      if (waiter.backfillHorizonMillis == null && nowMillis >= waiter.deadlineMillis) {
        waiter.backfillHorizonMillis =
            runningQueries.values().stream()
                .mapToLong(RunningQuery::predictedEndMillis)
                .max()
                .orElse(nowMillis);
      }
      if (waiter.backfillHorizonMillis != null) {
        backfillHorizonMillis = Math.min(backfillHorizonMillis, waiter.backfillHorizonMillis);
        pool.preReserveMemory(request);
        boolean mayBeOvertaken = nowMillis - waiter.arrivalMillis < MAX_DEFERRAL_MILLIS;
        maxOvertakingCoreSeconds =
            Math.min(
                maxOvertakingCoreSeconds,
                mayBeOvertaken ? request.getPredictedCoreSeconds() / OVERTAKING_RATIO : 0);
      }
    }
  }

  /**
   * Overloaded nodes run the smaller queries first, so this one would hold memory without
   * advancing, and later small ones would wait for its end. See journal/overload-order.md.
   */
  private boolean yieldsToSmallerQueries(Waiter waiter) {
    double size = waiter.request.getScannedReadingsPerCore();
    // A driver of release 0.6.0 states no size.
    List<String> users =
        runningQueries.values().stream()
            .filter(query -> query.scannedReadingsPerCore() > 0)
            .filter(query -> query.scannedReadingsPerCore() < size)
            .map(RunningQuery::user)
            .toList();
    // Every other user counts once, so that no user's burst holds back another's query.
    long smallerCount =
        users.stream().filter(waiter.user::equals).count()
            + users.stream().filter(user -> !user.equals(waiter.user)).distinct().count();
    return !waiter.hasPreempted
        && loop.getMillis() - waiter.acceptMillis < MAX_YIELD_MILLIS
        && smallerCount >= MIN_SMALLER_QUERY_COUNT;
  }

  /** Returns the queries to preempt if {@code offer} is null or far slower than a full grant. */
  private List<Long> chooseVictims(
      Waiter waiter,
      ReserveMemoryRequest request,
      MemoryPool pool,
      boolean mayBackfill,
      MemoryPool.@Nullable Offer offer) {
    if (offer != null && offer.slowdown() <= MAX_SLOWDOWN_AFTER_PREEMPTION) {
      return List.of();
    }
    DoubleFunction<List<Long>> chooseForSlowdown =
        maxSlowdown ->
            Preemption.chooseVictims(
                runningQueries,
                reservations,
                pool,
                waiter.user,
                pool.getFullBytes(request) * pool.getFullNodeCount(request),
                () -> {
                  MemoryPool.Offer later =
                      pool.findOffer(request, waiter.driverNodeId, mayBackfill);
                  return later != null && later.slowdown() <= maxSlowdown;
                });
    List<Long> victimIds = chooseForSlowdown.apply(MAX_SLOWDOWN_AFTER_PREEMPTION);
    return victimIds.isEmpty() && offer == null
        ? chooseForSlowdown.apply(Double.POSITIVE_INFINITY)
        : victimIds;
  }

  private long countRunningQueries(String user) {
    return runningQueries.values().stream().filter(query -> query.user().equals(user)).count();
  }

  private List<Waiter> sortWaiters(int coreCount) {
    List<Waiter> sorted = new ArrayList<>(waiters.values());
    sorted.sort(
        Comparator.comparingLong(
            waiter -> getDeadline(waiter, waiter.request.getPredictedCoreSeconds(), coreCount)));
    Map<String, Double> coreSecondsByUser = new HashMap<>();
    for (RunningQuery query : runningQueries.values()) {
      coreSecondsByUser.merge(query.user(), query.coreSeconds(), Double::sum);
    }
    for (Waiter waiter : sorted) {
      double coreSeconds =
          coreSecondsByUser.merge(
              waiter.user, waiter.request.getPredictedCoreSeconds(), Double::sum);
      // The deadline of an overdue query is fixed, so that no later query gets ahead of it.
      if (waiter.backfillHorizonMillis == null) {
        waiter.deadlineMillis = getDeadline(waiter, coreSeconds, coreCount);
      }
    }
    sorted.sort(Comparator.comparingLong(waiter -> waiter.deadlineMillis));
    Map<String, Integer> queryCounts = new HashMap<>();
    runningQueries.values().forEach(query -> queryCounts.merge(query.user(), 1, Integer::sum));
    sorted.forEach(waiter -> waiter.turn = queryCounts.merge(waiter.user, 1, Integer::sum) - 1);
    // A victim that came first would take back the memory that it has yielded.
    sorted.sort(
        Comparator.comparing((Waiter waiter) -> !waiter.hasPreempted)
            .thenComparingInt(waiter -> waiter.turn));
    return sorted;
  }

  private static long getDeadline(Waiter waiter, double coreSeconds, int coreCount) {
    return waiter.acceptMillis
        + Math.min(
            MAX_DEFERRAL_MILLIS, toDurationMillis(DEFERRAL_PER_DURATION * coreSeconds, coreCount));
  }

  private static long toDurationMillis(double coreSeconds, int coreCount) {
    return (long) Math.min(1e12, 1_000 * coreSeconds / coreCount);
  }

  /** Returns the time until a running query is predicted to end, or the wait so far if longer. */
  private long estimateWaitMillis(Waiter waiter) {
    long nowMillis = loop.getMillis();
    long nextEndMillis =
        runningQueries.values().stream()
            .mapToLong(RunningQuery::predictedEndMillis)
            .min()
            .orElse(nowMillis);
    return Math.max(nextEndMillis - nowMillis, nowMillis - waiter.arrivalMillis);
  }

  private void grantOffer(
      Waiter waiter, MemoryPool pool, MemoryPool.Offer offer, List<Runnable> replies) {
    pool.takeOffer(offer);
    ReserveMemoryResponse.Builder grant =
        ReserveMemoryResponse.newBuilder().setBytesPerNode(offer.bytesPerNode());
    for (MemoryPool.Node node : offer.nodes()) {
      grant.addNodes(node.info);
      reservations.addGrant(
          node.info.getNodeId(),
          waiter.request.getQueryId(),
          offer.bytesPerNode(),
          loop.getMillis());
    }
    completeGrant(waiter, grant.build(), replies);
  }

  private void completeGrant(Waiter waiter, ReserveMemoryResponse grant, List<Runnable> replies) {
    double coreSeconds = waiter.request.getPredictedCoreSeconds();
    int coreCount = grant.getNodesList().stream().mapToInt(NodeInfo::getCoreCount).sum();
    long endMillis = loop.getMillis() + toDurationMillis(coreSeconds, Math.max(1, coreCount));
    waiters.remove(waiter.request.getQueryId());
    runningQueries.putIfAbsent(
        waiter.request.getQueryId(),
        new RunningQuery(
            waiter.user, coreSeconds, waiter.request.getScannedReadingsPerCore(), endMillis));
    replies.add(() -> waiter.response.complete(grant));
  }

  private void refuseRequest(Waiter waiter, MemoryPool pool, List<Runnable> replies) {
    String message =
        "the query needs %d bytes on each compute node, and at most %d bytes are available on an idle node; use a coarser grid, fewer aggregates or compute nodes with more memory"
            .formatted(MemoryPool.getMinBytes(waiter.request), pool.getMaxBytes(waiter.request));
    waiters.remove(waiter.request.getQueryId());
    replies.add(
        () ->
            waiter.response.completeExceptionally(new KelvinException(ErrorCode.REFUSED, message)));
  }

  private static String describeShortage(ReserveMemoryRequest request, MemoryPool pool) {
    return "waiting for memory: needs %d bytes on each of %d compute nodes, %d bytes available"
        .formatted(
            pool.getFullBytes(request),
            pool.getFullNodeCount(request),
            pool.getAvailableBytes(request));
  }
}
