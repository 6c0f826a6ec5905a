package io.kelvin.coordinator.query;

import io.kelvin.coordinator.membership.Node;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the text that a node's drivers hold until their plans have memory, which then covers it.
 * An instance has the totals of one instant. See journal/bugs/bug-K853-uncharged-compute-memory.md.
 */
final class DriverTextBudget {
  /** A shorter text takes about as much as the driver's other objects. */
  private static final int MIN_LIMITED_BYTES = 4 << 10;

  private static final long MIN_ALLOWANCE_BYTES = 2 << 20;
  private static final int NODE_BUDGET_DIVISOR = 128;

  private record NodeUser(String nodeId, String user) {}

  private final Map<String, Long> bytesByNode = new HashMap<>();
  private final Map<NodeUser, Long> bytesByNodeUser = new HashMap<>();

  /** Counts the started drivers of {@code queries}, except that of {@code excluded}. */
  DriverTextBudget(Collection<ActiveQuery> queries, @Nullable ActiveQuery excluded) {
    for (ActiveQuery query : queries) {
      if (!query.equals(excluded)
          && isLimited(query)
          && !query.isStartDeferred
          && !query.crashes.isSuspended()) {
        addQuery(query);
      }
    }
  }

  /** A query that has had a grant is exempt, because other plans may wait for its accumulators. */
  static boolean isLimited(ActiveQuery query) {
    return !query.hasBeenGranted && !query.hasPlan() && getTextBytes(query) >= MIN_LIMITED_BYTES;
  }

  /** A user's first text on {@code node} has a second allowance, so that no user blocks another. */
  boolean tryAddQuery(ActiveQuery query, Node node) {
    long allowanceBytes =
        Math.max(MIN_ALLOWANCE_BYTES, node.getInfo().getMemoryBudgetBytes() / NODE_BUDGET_DIVISOR);
    long maxBytes =
        bytesByNodeUser.containsKey(getNodeUser(query)) ? allowanceBytes : 2 * allowanceBytes;
    if (bytesByNode.getOrDefault(node.getId(), 0L) + getTextBytes(query) > maxBytes) {
      return false;
    }
    addQuery(query);
    return true;
  }

  private void addQuery(ActiveQuery query) {
    bytesByNode.merge(query.driver.getNodeId(), getTextBytes(query), Long::sum);
    bytesByNodeUser.merge(getNodeUser(query), getTextBytes(query), Long::sum);
  }

  private static NodeUser getNodeUser(ActiveQuery query) {
    return new NodeUser(query.driver.getNodeId(), query.spec.getUser());
  }

  private static long getTextBytes(ActiveQuery query) {
    return query.spec.getQueryJsonBytes().size();
  }
}
