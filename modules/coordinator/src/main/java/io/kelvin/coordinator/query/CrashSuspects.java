package io.kelvin.coordinator.query;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fails a query that gets its executors killed without a report, as by the kernel. One such exit
 * looks like any crash, so a query that keeps losing nodes without progress is suspended. If nodes
 * also crash meanwhile, it is cleared. It fails once the crashes have stopped during several
 * suspensions, and returned after each. See journal/bugs/bug-K310-query-makes-nodes-exit.md.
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

    private boolean hasFailedQuery;

    boolean hasFailedQuery() {
      return hasFailedQuery;
    }

    boolean isSuspended() {
      return isSuspended;
    }

    /** Reports that were in flight do not end a suspension. */
    void recordProgress() {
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
    }

    private boolean isOnTrial() {
      return !isSuspended && incidentCount >= SUSPENDING_INCIDENT_COUNT;
    }

    private long getSuspensionMillis() {
      return Math.clamp(
          INTERVALS_PER_SUSPENSION * runningMillis / (incidentCount - 1),
          MIN_SUSPENSION_MILLIS,
          MAX_SUSPENSION_MILLIS);
    }
  }

  private record NodeProcess(long incarnation, long heartbeatMillis, boolean hasStopped) {}

  private final LeaderTerm term;
  private final Membership membership;
  private final Collection<ActiveQuery> queries;
  private final BiConsumer<ActiveQuery, KelvinException> failureHandler;
  private final Map<String, NodeProcess> processesByNode = new HashMap<>();

  /**
   * @param queries a live view of the queries that have not ended
   */
  CrashSuspects(
      LeaderTerm term,
      Membership membership,
      Collection<ActiveQuery> queries,
      BiConsumer<ActiveQuery, KelvinException> failureHandler) {
    this.term = term;
    this.membership = membership;
    this.queries = queries;
    this.failureHandler = failureHandler;
  }

  /** A crash shows when its node has a new incarnation. Call it periodically. */
  void checkNodes() {
    for (Node node : membership.getNodes(node -> !node.isStorage())) {
      NodeProcess earlier =
          processesByNode.put(
              node.getId(),
              new NodeProcess(node.getIncarnation(), node.getHeartbeatMillis(), node.hasStopped()));
      if (earlier != null
          && earlier.incarnation() != node.getIncarnation()
          && !earlier.hasStopped()) {
        recordCrash(node.getId(), earlier.heartbeatMillis());
      }
    }
    resumeNextQuery();
  }

  private void recordCrash(String nodeId, long crashMillis) {
    List<ActiveQuery> present =
        queries.stream()
            .filter(query -> query.hasBeenGranted && !query.crashes.isSuspended)
            .filter(query -> MemoryFailures.wasOnNode(query.presenceByNode, nodeId, crashMillis))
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
    // Crashes that began before the latest suspension prove nothing about any suspended query.
    List<History> suspended = listHistories().stream().filter(History::isSuspended).toList();
    if (suspended.stream()
        .allMatch(history -> crashMillis > history.lastIncidentMillis + INCIDENT_MILLIS)) {
      suspended.forEach(History::clear);
      present.forEach(query -> recordIncident(query, nodeId, crashMillis));
    }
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
              "compute nodes %s were killed whenever they ran this query, and never while it was suspended; if the kernel ran out of memory, lower the compute memory budget, or use a coarser grid or fewer aggregates"
                  .formatted(history.nodeIds));
      listHistories().forEach(History::clear);
      history.hasFailedQuery = true;
      failureHandler.accept(query, error);
    } else if (history.incidentCount >= SUSPENDING_INCIDENT_COUNT) {
      history.isSuspended = true;
      history.lastIncidentMillis = term.getMillis();
      LOG.warn(
          "query {}: suspended for {} ms, because nodes {} crashed while it made no progress",
          query.getIdText(),
          history.getSuspensionMillis(),
          history.nodeIds);
    }
  }

  /** Queries resume one at a time, so that the next crash has one suspect. */
  private void resumeNextQuery() {
    long nowMillis = term.getMillis();
    List<History> histories = listHistories();
    if (histories.stream()
        .noneMatch(
            history ->
                history.isOnTrial()
                    && nowMillis < history.resumeMillis + history.getSuspensionMillis())) {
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

  private List<History> listHistories() {
    return queries.stream().map(query -> query.crashes).toList();
  }
}
