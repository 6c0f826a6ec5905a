package io.kelvin.coordinator.term;

/**
 * How long the leader waits for a node that is not live. See journal/outages.md.
 *
 * @param repairGraceMillis until a dead node's replicas are restored elsewhere
 * @param outageMillis until queries that need the node fail; also the repair grace of a node that
 *     was absent together with half of the storage nodes
 */
public record AbsenceTimeouts(long repairGraceMillis, long outageMillis) {
  /** For how long clients are told to retry a request that needs a dead node. */
  public static final long RESTART_MILLIS = 15_000;

  /** For how much longer repair waits for a starting node whose inventory has not failed. */
  public static final long INVENTORY_MILLIS = 600_000;
}
