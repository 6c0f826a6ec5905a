package io.kelvin.coordinator.query;

import io.kelvin.coordinator.admission.Admission;
import io.kelvin.coordinator.replication.ResultCollector;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.CoordinatorMemory.Share;
import io.kelvin.protocol.QueryIds;
import io.kelvin.protocol.proto.QueryPhase;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.transport.EventLoop;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/** The queries' soft state, and the reads and long polls that clients make of it. */
public final class QueryTable {
  /** The slice log outlives its query by this long, so that clients' cursors stay valid. */
  private static final long ENDED_RETENTION_MILLIS = 10_000;

  /** The catalog forgets the slices of a released result, so those of recent ones are kept here. */
  private static final int MAX_RECENT_RESULT_COUNT = 100;

  /** Every waiting query is polled, so the polls of a longer queue share one order for a while. */
  private static final int MAX_EXACTLY_ORDERED_COUNT = 64;

  private static final long MAX_QUEUE_ORDER_AGE_MILLIS = 250;

  /**
   * Slices that a client has not seen.
   *
   * @param cursor names the state that the client has after this page
   */
  public record SlicePage(QueryStatus status, String cursor, List<SliceResult> slices) {}

  private final LeaderTerm term;
  private final Admission admission;
  private final Map<Long, ActiveQuery> activeQueries = new LinkedHashMap<>();
  private final Map<Long, SliceLog> endedSliceLogs = new HashMap<>();
  private final SequencedMap<Long, List<SliceResult>> recentResults = new LinkedHashMap<>();
  private final QueryTotals totals = new QueryTotals();
  private LongFunction<String> recomputationWaitReasons = _ -> "";
  private QueueOrder queueOrder = new QueueOrder(List.of(), _ -> null);
  private long queueOrderMillis;

  QueryTable(LeaderTerm term, Admission admission) {
    this.term = term;
    this.admission = admission;
  }

  void setRecomputationWaitReasons(LongFunction<String> reasonsByQueryId) {
    recomputationWaitReasons = reasonsByQueryId;
  }

  /** Returns the query's record, or fails with NOT_FOUND. */
  public QueryRecord getRecord(long queryId) {
    return term.getCatalog()
        .findQuery(queryId)
        .orElseThrow(() -> QueryIds.createNotFoundError(QueryIds.format(queryId)));
  }

  public QueryStatus getStatus(QueryRecord record) {
    return getStatus(record, this::getQueuePosition);
  }

  /**
   * Returns a function like {@link #getStatus} whose queue positions are of the present instant.
   */
  public Function<QueryRecord, QueryStatus> createStatusReader() {
    QueueOrder order = updateQueueOrder();
    return record -> getStatus(record, order::getPosition);
  }

  private int getQueuePosition(long queryId) {
    boolean isUsable =
        activeQueries.size() > MAX_EXACTLY_ORDERED_COUNT
            && term.getMillis() < queueOrderMillis + MAX_QUEUE_ORDER_AGE_MILLIS
            && queueOrder.containsQuery(queryId);
    return (isUsable ? queueOrder : updateQueueOrder()).getPosition(queryId);
  }

  private QueueOrder updateQueueOrder() {
    queueOrder = new QueueOrder(activeQueries.values(), admission::getQueueStatus);
    queueOrderMillis = term.getMillis();
    return queueOrder;
  }

  private QueryStatus getStatus(QueryRecord record, LongToIntFunction queuePositions) {
    long queryId = record.getSpec().getQueryId();
    ActiveQuery query = activeQueries.get(queryId);
    if (record.getPhase() != QueryPhase.QUERY_PHASE_ACTIVE) {
      return QueryStatus.fromEndedQuery(
          record,
          query != null && query.isRecomputing(),
          ResultCollector.isRetained(record) ? recomputationWaitReasons.apply(queryId) : "");
    }
    Admission.QueueStatus queueStatus = query == null ? null : findMemoryWait(query);
    if (query != null && query.awaitsIdenticalQuery) {
      queueStatus =
          new Admission.QueueStatus(
              1, "waiting for the identical query " + QueryIds.format(query.identicalQueryId));
    }
    if (query != null && query.crashes.isSuspended()) {
      queueStatus =
          new Admission.QueueStatus(
              1, "suspended, because compute nodes keep crashing while they run it");
    }
    if (queueStatus != null) {
      queueStatus =
          new Admission.QueueStatus(queuePositions.applyAsInt(queryId), queueStatus.reason());
    }
    return QueryStatus.fromActiveQuery(
        record, query == null ? new ActiveQuery(record, 0) : query, queueStatus);
  }

  /** Completes with the status when the query has ended, or after {@code waitMillis}. */
  public CompletableFuture<QueryStatus> awaitEnd(long queryId, long waitMillis) {
    return awaitChange(queryId, false, waitMillis).thenApply(_ -> getStatus(getRecord(queryId)));
  }

  /**
   * Completes when there is a slice or a shape past {@code cursor}, when the query has ended, or
   * after {@code waitMillis}. An empty cursor, or one of another leader, precedes every slice.
   */
  public CompletableFuture<SlicePage> awaitSlices(long queryId, String cursor, long waitMillis) {
    ActiveQuery query = activeQueries.get(queryId);
    long sequence = parseCursor(cursor);
    boolean hasNews = query != null && query.slices.getLastSequence() > sequence;
    return awaitChange(queryId, true, hasNews ? 0 : waitMillis)
        .thenApply(_ -> listSlices(queryId, sequence));
  }

  /** Returns all slices of a query that succeeded, or none if they are no longer known. */
  public List<SliceResult> getResultSlices(QueryRecord record) {
    return recentResults.getOrDefault(record.getSpec().getQueryId(), record.getSlicesList());
  }

  public QueryTotals getTotals() {
    return totals;
  }

  /** Returns whether the node runs the driver of a query. */
  public boolean hasDriver(String nodeId) {
    return getActiveQueries().stream().anyMatch(query -> query.driver.getNodeId().equals(nodeId));
  }

  /** Returns a live view, in order of acceptance. */
  Collection<ActiveQuery> getActiveQueries() {
    return activeQueries.values();
  }

  @Nullable ActiveQuery findActiveQuery(long queryId) {
    return activeQueries.get(queryId);
  }

  /** Returns why the query waits for memory, for its plan, records or accumulators, or null. */
  Admission.@Nullable QueueStatus findMemoryWait(ActiveQuery query) {
    if (query.planQueuePosition > 0) {
      return new Admission.QueueStatus(
          query.planQueuePosition,
          "waiting for memory for its plan on node " + query.driver.getNodeId());
    }
    return query.sliceQueueStatus != null
        ? query.sliceQueueStatus
        : admission.getQueueStatus(query.getId());
  }

  void addQuery(ActiveQuery query) {
    activeQueries.put(query.getId(), query);
  }

  void endQuery(ActiveQuery query, QueryRecord record) {
    query.hasEnded = true;
    if (query.layoutPin != null) {
      query.layoutPin.close();
    }
    activeQueries.remove(query.getId());
    if (query.isRecomputation) {
      endedSliceLogs.remove(query.getId());
    } else {
      retainEndedQuery(query, record);
    }
    query.wakeAllWatchers();
  }

  /**
   * Completes at the query's end, at the timeout, or with {@code includesSlices} at a new slice.
   */
  CompletableFuture<?> awaitChange(ActiveQuery query, boolean includesSlices, long waitMillis) {
    CompletableFuture<@Nullable Void> change = query.watch(includesSlices);
    EventLoop.Timer timer = term.getLoop().schedule(waitMillis, () -> change.complete(null));
    return change.thenRun(
        () -> {
          timer.cancel();
          term.checkNotEnded();
        });
  }

  private void retainEndedQuery(ActiveQuery query, QueryRecord record) {
    totals.addQuery(record);
    recentResults.putLast(query.getId(), record.getSlicesList());
    long maxSliceCount =
        term.getOptions().getMemory().getBytes(Share.RECENT_SLICES)
            / SliceBudget.HEAP_BYTES_PER_SLICE;
    while (recentResults.size() > MAX_RECENT_RESULT_COUNT
        || (recentResults.size() > 1
            && recentResults.values().stream().mapToLong(List::size).sum() > maxSliceCount)) {
      recentResults.pollFirstEntry();
    }

    // The timer must not capture query, whose text is outside every budget from now on.
    long queryId = query.getId();
    endedSliceLogs.put(queryId, query.slices);
    term.getLoop().schedule(ENDED_RETENTION_MILLIS, () -> endedSliceLogs.remove(queryId));
  }

  private CompletableFuture<?> awaitChange(long queryId, boolean includesSlices, long waitMillis) {
    ActiveQuery query = activeQueries.get(queryId);
    return query == null || query.isRecomputation || waitMillis == 0
        ? CompletableFuture.completedFuture(null)
        : awaitChange(query, includesSlices, waitMillis);
  }

  private SlicePage listSlices(long queryId, long sequence) {
    QueryStatus status = getStatus(getRecord(queryId));
    ActiveQuery query = activeQueries.get(queryId);
    SliceLog log = query == null ? endedSliceLogs.get(queryId) : query.slices;
    boolean hasEnded = status.record().getPhase() != QueryPhase.QUERY_PHASE_ACTIVE;
    // The record of an ended query has the copies that repair has made since.
    if (log == null || (hasEnded && (query != null || sequence == 0))) {
      return new SlicePage(status, "", status.record().getSlicesList());
    }
    return new SlicePage(
        status, getCursorPrefix() + log.getLastSequence(), log.getSlicesAfter(sequence));
  }

  private long parseCursor(String cursor) {
    return cursor.matches(getCursorPrefix() + "[0-9]{1,18}")
        ? Long.parseLong(cursor.substring(getCursorPrefix().length()))
        : 0;
  }

  private String getCursorPrefix() {
    return term.getNumber() + "-";
  }
}
