package io.kelvin.coordinator.query;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.QueryIncidents;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.RecordQueryIncidents;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fails a query that gets its executors killed without a report, as by the kernel. One such exit
 * looks like any crash, so a query that keeps losing nodes without progress is suspended. If nodes
 * also crash meanwhile, it is cleared. It fails once the crashes have stopped during several
 * suspensions, and returned after each. See journal/bugs/bug-K310-query-makes-nodes-exit.md.
 *
 * <p>The same trial decides whether a query causes the pauses of its drivers' nodes. The query's
 * record has its incidents, so that an election does not restart the count.
 */
final class CrashSuspects {
  private static final Logger LOG = LoggerFactory.getLogger(CrashSuspects.class);

  /** The crashes of this period are one incident, and may still be a suspended query's doing. */
  private static final long INCIDENT_MILLIS = 2_000;

  private static final int SUSPENDING_INCIDENT_COUNT = 4;
  private static final int FAILING_INCIDENT_COUNT = 7;

  /** A suspension lasts this many mean intervals between incidents, within the bounds below. */
  private static final int INTERVALS_PER_SUSPENSION = 3;

  private static final long MIN_SUSPENSION_MILLIS = 15_000;
  private static final long MAX_SUSPENSION_MILLIS = 600_000;

  /** One query's incidents since its greatest progress, or its last finished slice. */
  static final class History {
    private final Set<String> nodeIds = new TreeSet<>();
    private int incidentCount;
    private long lastIncidentMillis;
    private long resumeMillis = Long.MIN_VALUE;

    /** The time between its incidents in which it was not suspended. */
    private long runningMillis;

    private boolean isSuspended;

    /** Whether its drivers' nodes were silent, so that any node's silence can clear it. */
    private boolean hasStalls;

    private boolean hasFailedQuery;

    /** What the query's record has, or gets from a command in flight. */
    private QueryIncidents recorded = QueryIncidents.getDefaultInstance();

    boolean hasFailedQuery() {
      return hasFailedQuery;
    }

    boolean isSuspended() {
      return isSuspended;
    }

    /** Reports sample the progress, so one can be slightly higher before the same crash. */
    void recordProgress(long nowMillis) {
      if (!isInTrialPeriod(nowMillis)) {
        recordFinishedSlice();
      }
    }

    /** Reports that were in flight do not end a suspension. */
    void recordFinishedSlice() {
      if (!isSuspended) {
        clear();
      }
    }

    private void clear() {
      nodeIds.clear();
      incidentCount = 0;
      resumeMillis = Long.MIN_VALUE;
      runningMillis = 0;
      isSuspended = false;
      hasStalls = false;
    }

    private boolean isOnTrial() {
      return !isSuspended && incidentCount >= SUSPENDING_INCIDENT_COUNT;
    }

    private boolean isInTrialPeriod(long nowMillis) {
      return isOnTrial() && nowMillis < resumeMillis + getSuspensionMillis();
    }

    private long getSuspensionMillis() {
      return Math.clamp(
          INTERVALS_PER_SUSPENSION * runningMillis / (incidentCount - 1),
          MIN_SUSPENSION_MILLIS,
          MAX_SUSPENSION_MILLIS);
    }
  }

  /**
   * @param hasHeartbeat whether this leader has had a heartbeat of the node
   */
  private record NodeProcess(
      long incarnation,
      long heartbeatMillis,
      boolean hasHeartbeat,
      boolean isLate,
      boolean hasStopped) {}

  private final LeaderTerm term;
  private final Membership membership;
  private final Collection<ActiveQuery> queries;
  private final BiConsumer<ActiveQuery, KelvinException> failureHandler;
  private final Predicate<ActiveQuery> isQueued;
  private final Map<String, NodeProcess> processesByNode = new HashMap<>();
  private final long termStartMillis;
  private final long runningTimeOffsetMillis;

  /** The queries that were active when the term began. */
  private final Set<Long> inheritedQueryIds = new HashSet<>();

  /**
   * @param queries a live view of the queries that have not ended
   * @param isQueued whether a query waits for memory
   */
  CrashSuspects(
      LeaderTerm term,
      Membership membership,
      Collection<ActiveQuery> queries,
      Predicate<ActiveQuery> isQueued,
      BiConsumer<ActiveQuery, KelvinException> failureHandler) {
    this.term = term;
    this.membership = membership;
    this.queries = queries;
    this.isQueued = isQueued;
    this.failureHandler = failureHandler;
    termStartMillis = term.getMillis();
    runningTimeOffsetMillis = term.getRunningTimeMillis() - termStartMillis;
    for (Node node : membership.getNodes(node -> !node.isStorage())) {
      processesByNode.put(node.getId(), describeProcess(node));
    }
  }

  /** Continues with the incidents of a query that was active when the term began. */
  void restoreIncidents(ActiveQuery query, QueryRecord record) {
    inheritedQueryIds.add(query.getId());
    QueryIncidents incidents = record.getIncidents();
    History history = query.crashes;
    history.recorded = incidents;
    history.nodeIds.addAll(incidents.getNodeIdsList());
    history.incidentCount = incidents.getIncidentCount();
    history.lastIncidentMillis = incidents.getLastIncidentMillis() - runningTimeOffsetMillis;
    if (incidents.hasResumeMillis()) {
      history.resumeMillis = incidents.getResumeMillis() - runningTimeOffsetMillis;
    }
    history.runningMillis = incidents.getRunningMillis();
    history.isSuspended = incidents.getIsSuspended();
    history.hasStalls = incidents.getHasStalls();
    query.greatestProgress = incidents.getGreatestProgress();
    query.exhaustedNodeIds.addAll(incidents.getExhaustedNodeIdsList());
  }

  /** A crash shows when its node has a new incarnation. Call it periodically. */
  void checkNodes() {
    for (Node node : membership.getNodes(node -> !node.isStorage())) {
      NodeProcess process = describeProcess(node);
      NodeProcess earlier = processesByNode.put(node.getId(), process);
      if (earlier == null || earlier.hasStopped()) {
        continue;
      }
      if (earlier.incarnation() != process.incarnation()) {
        recordCrash(node.getId(), earlier);
      } else if (earlier.hasHeartbeat() && !earlier.isLate() && process.isLate()) {
        clearSuspects(history -> history.hasStalls, process.heartbeatMillis());
      }
    }
    resumeNextQuery();
    if (term.getCatalog().getFeatureLevel() >= FeatureLevels.QUERY_INCIDENTS) {
      queries.forEach(this::commitIncidents);
    }
  }

  /**
   * Puts a query on trial whose drivers have stalled too often, the last one with its whole node.
   */
  void recordStall(ActiveQuery query) {
    History history = query.crashes;
    long nowMillis = term.getMillis();
    if (!history.isOnTrial()) {
      long meanIntervalMillis =
          (nowMillis - query.failedDrivers.getFirst().millis()) / query.failedDrivers.size();
      history.incidentCount = SUSPENDING_INCIDENT_COUNT - 1;
      history.runningMillis = meanIntervalMillis * (history.incidentCount - 1);
      history.lastIncidentMillis = nowMillis - Math.max(meanIntervalMillis, INCIDENT_MILLIS + 1);
    }
    history.hasStalls = true;
    recordIncident(query, query.driver.getNodeId(), nowMillis);
  }

  private NodeProcess describeProcess(Node node) {
    return new NodeProcess(
        node.getIncarnation(),
        node.getHeartbeatMillis(),
        node.getHeartbeat().hasInfo(),
        membership.isLate(node),
        node.hasStopped());
  }

  /** Any query of the previous term may have been on a process that ended with that term. */
  private boolean wasOnProcess(ActiveQuery query, String nodeId, NodeProcess process) {
    return process.hasHeartbeat()
        ? MemoryFailures.wasOnNode(query.presenceByNode, nodeId, process.heartbeatMillis())
        : inheritedQueryIds.contains(query.getId());
  }

  private void recordCrash(String nodeId, NodeProcess process) {
    long crashMillis = process.hasHeartbeat() ? process.heartbeatMillis() : termStartMillis;
    List<ActiveQuery> present =
        queries.stream()
            .filter(query -> !query.crashes.isSuspended && wasOnProcess(query, nodeId, process))
            .filter(query -> query.hasBeenGranted || !isQueued.test(query))
            .toList();
    ActiveQuery lastResumed =
        present.stream()
            .filter(query -> query.crashes.isOnTrial())
            .max(Comparator.comparingLong(query -> query.crashes.resumeMillis))
            .orElse(null);
    if (lastResumed != null) {
      recordIncident(lastResumed, nodeId, crashMillis);
      return;
    }
    if (clearSuspects(_ -> true, crashMillis)) {
      present.forEach(query -> recordIncident(query, nodeId, crashMillis));
    }
  }

  /**
   * Clears the suspended queries that {@code filter} accepts. Returns false, and clears none, if
   * the fault began before the latest suspension, since it then proves nothing.
   */
  private boolean clearSuspects(Predicate<History> filter, long faultMillis) {
    List<ActiveQuery> suspended =
        queries.stream().filter(query -> query.crashes.isSuspended).toList();
    if (suspended.stream()
        .anyMatch(query -> faultMillis <= query.crashes.lastIncidentMillis + INCIDENT_MILLIS)) {
      return false;
    }
    for (ActiveQuery query : suspended) {
      if (filter.test(query.crashes)) {
        query.crashes.clear();
        query.clearFailedDrivers();
      }
    }
    return true;
  }

  private void recordIncident(ActiveQuery query, String nodeId, long crashMillis) {
    History history = query.crashes;
    history.nodeIds.add(nodeId);
    if (history.incidentCount > 0) {
      if (crashMillis <= history.lastIncidentMillis + INCIDENT_MILLIS) {
        return;
      }
      history.runningMillis +=
          Math.max(0, crashMillis - Math.max(history.lastIncidentMillis, history.resumeMillis));
    }
    history.lastIncidentMillis = crashMillis;
    if (++history.incidentCount >= FAILING_INCIDENT_COUNT) {
      KelvinException error =
          new KelvinException(
              ErrorCode.INSUFFICIENT_NODES,
              "compute nodes %s %s whenever they ran this query, and never while it was suspended; if the kernel ran out of memory, lower the compute memory budget, or use a coarser grid or fewer aggregates"
                  .formatted(history.nodeIds, history.hasStalls ? "stalled" : "were killed"));
      listHistories().forEach(History::clear);
      history.hasFailedQuery = true;
      failureHandler.accept(query, error);
    } else if (history.incidentCount >= SUSPENDING_INCIDENT_COUNT) {
      history.isSuspended = true;
      history.lastIncidentMillis = term.getMillis();
      LOG.warn(
          "query {}: suspended for {} ms, because nodes {} {} while it made no progress",
          query.getIdText(),
          history.getSuspensionMillis(),
          history.nodeIds,
          history.hasStalls ? "stalled" : "crashed");
    }
  }

  /** Queries resume one at a time, so that the next crash has one suspect. */
  private void resumeNextQuery() {
    long nowMillis = term.getMillis();
    List<History> histories = listHistories();
    if (histories.stream().noneMatch(history -> history.isInTrialPeriod(nowMillis))) {
      histories.stream()
          .filter(
              history ->
                  history.isSuspended
                      && nowMillis >= history.lastIncidentMillis + history.getSuspensionMillis())
          .min(Comparator.comparingLong(history -> history.lastIncidentMillis))
          .ifPresent(
              history -> {
                history.isSuspended = false;
                history.resumeMillis = nowMillis;
              });
    }
  }

  /** A recomputation has no record of its own, and a new leader starts one only on demand. */
  private void commitIncidents(ActiveQuery query) {
    History history = query.crashes;
    QueryIncidents incidents = describeIncidents(query);
    if (query.isRecomputation || history.hasFailedQuery || incidents.equals(history.recorded)) {
      return;
    }
    history.recorded = incidents;
    RecordQueryIncidents.Builder command =
        RecordQueryIncidents.newBuilder().setQueryId(query.getId()).setIncidents(incidents);
    term.logFailure(
        term.submit(Command.newBuilder().setRecordQueryIncidents(command)),
        "recording the incidents of query " + query.getIdText());
  }

  private QueryIncidents describeIncidents(ActiveQuery query) {
    History history = query.crashes;
    if (history.incidentCount == 0 && query.exhaustedNodeIds.isEmpty()) {
      return QueryIncidents.getDefaultInstance();
    }
    QueryIncidents.Builder incidents =
        QueryIncidents.newBuilder().addAllExhaustedNodeIds(query.exhaustedNodeIds);
    if (history.incidentCount > 0) {
      incidents
          .addAllNodeIds(history.nodeIds)
          .setIncidentCount(history.incidentCount)
          .setGreatestProgress(query.greatestProgress)
          .setLastIncidentMillis(history.lastIncidentMillis + runningTimeOffsetMillis)
          .setRunningMillis(history.runningMillis)
          .setIsSuspended(history.isSuspended)
          .setHasStalls(history.hasStalls);
    }
    if (history.resumeMillis != Long.MIN_VALUE) {
      incidents.setResumeMillis(history.resumeMillis + runningTimeOffsetMillis);
    }
    return incidents.build();
  }

  private List<History> listHistories() {
    return queries.stream().map(query -> query.crashes).toList();
  }
}
