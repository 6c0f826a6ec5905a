package io.kelvin.coordinator.query;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.NodeInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fails a query under which compute nodes keep running out of memory, which happens only if an
 * estimate is wrong, or keep exiting after uncaught errors. Recovery would otherwise carry the
 * cause to one node after another.
 */
final class MemoryFailures {
  private static final Logger LOG = LoggerFactory.getLogger(MemoryFailures.class);

  /** After one failure, nothing tells the cause from the node's other queries. */
  private static final int MAX_FAILURE_COUNT = 2;

  /** A query was on a node if it was seen there at most this long before the last heartbeat. */
  private static final long PRESENCE_MARGIN_MILLIS = 2_000;

  /** For this long, further failures of a failed query's nodes are attributed to it. */
  private static final long ATTRIBUTION_MILLIS = 15_000;

  /** When a query's driver or reservation was first and last seen on a node. */
  record Presence(long firstMillis, long lastMillis) {}

  private final LeaderTerm term;
  private final Membership membership;
  private final Collection<ActiveQuery> queries;
  private final BiConsumer<ActiveQuery, KelvinException> failureHandler;
  private final Map<String, NodeInfo> lastReportsByNode = new HashMap<>();

  /** The presence by node of each; the query itself would keep its text outside every budget. */
  private final List<Map<String, Presence>> recentlyFailedQueries = new ArrayList<>();

  MemoryFailures(
      LeaderTerm term,
      Membership membership,
      Collection<ActiveQuery> queries,
      BiConsumer<ActiveQuery, KelvinException> failureHandler) {
    this.term = term;
    this.membership = membership;
    this.queries = queries;
    this.failureHandler = failureHandler;
  }

  /** Takes the report of a process that is about to exit. A repeated one changes nothing. */
  void recordFailure(NodeInfo process, boolean isOutOfMemory) {
    String nodeId = process.getNodeId();
    Node node = membership.findNode(nodeId);
    if (node == null || process.equals(lastReportsByNode.put(nodeId, process))) {
      return;
    }
    LOG.warn("node {} {}", nodeId, isOutOfMemory ? "ran out of memory" : "had an uncaught error");
    if (recentlyFailedQueries.stream()
        .anyMatch(presenceByNode -> wasOnNode(presenceByNode, node))) {
      return;
    }
    // A node's repeated errors may be its own, so another node must confirm them if one can.
    boolean countsRepetition =
        isOutOfMemory
            || membership.getNodes(membership::acceptsQueries).stream().allMatch(node::equals);
    List<ActiveQuery> suspects =
        queries.stream()
            .filter(query -> wasOnNode(query.presenceByNode, node))
            .filter(query -> countsRepetition || !query.exhaustedNodeIds.contains(nodeId))
            .toList();
    suspects.forEach(query -> query.exhaustedNodeIds.add(nodeId));
    // Of equal suspects, those that the node had longer have shown that they fit.
    suspects.stream()
        .filter(MemoryFailures::hasReachedLimit)
        .max(
            Comparator.comparingInt((ActiveQuery query) -> query.exhaustedNodeIds.size())
                .thenComparingLong(query -> getPresence(query.presenceByNode, node).firstMillis()))
        .ifPresent(query -> failQuery(query, isOutOfMemory));
  }

  static boolean hasReachedLimit(ActiveQuery query) {
    return query.exhaustedNodeIds.size() >= MAX_FAILURE_COUNT;
  }

  private void failQuery(ActiveQuery query, boolean isOutOfMemory) {
    recentlyFailedQueries.add(query.presenceByNode);
    term.getLoop().schedule(ATTRIBUTION_MILLIS, recentlyFailedQueries::removeFirst);
    // The others keep their counts, in case this query was not the cause.
    failureHandler.accept(
        query,
        isOutOfMemory
            ? new KelvinException(
                ErrorCode.REFUSED,
                "compute nodes %s ran out of memory while they ran this query; use a coarser grid, fewer aggregates or a larger compute memory budget"
                    .formatted(query.exhaustedNodeIds))
            : new KelvinException(
                ErrorCode.INTERNAL,
                "compute nodes %s exited after uncaught errors while they ran this query; see their logs"
                    .formatted(query.exhaustedNodeIds)));
  }

  private static boolean wasOnNode(Map<String, Presence> presenceByNode, Node node) {
    return wasOnNode(presenceByNode, node.getId(), node.getHeartbeatMillis());
  }

  static boolean wasOnNode(
      Map<String, Presence> presenceByNode, String nodeId, long heartbeatMillis) {
    Presence presence = presenceByNode.get(nodeId);
    return presence != null && presence.lastMillis() >= heartbeatMillis - PRESENCE_MARGIN_MILLIS;
  }

  private static Presence getPresence(Map<String, Presence> presenceByNode, Node node) {
    return presenceByNode.getOrDefault(node.getId(), new Presence(Long.MIN_VALUE, Long.MIN_VALUE));
  }
}
