package io.kelvin.coordinator.placement;

/** The class of a blob's replicas: the first that applies. Each has one handler. */
public enum ReplicaHealth {
  /** No replica is on a live node. Nothing is copied or deleted until one is. */
  UNRECOVERABLE,

  /** Fewer than the replica count are on live nodes without a fault or drain. Repair adds one. */
  UNDER_REPLICATED,

  /** A replica can be removed without a loss of a required host or rack. Trimming removes it. */
  OVER_REPLICATED,

  /** Replicas share a host or rack although another exists. Relocation adds one there. */
  MISPLACED,

  /** Only rebalancing moves a replica. */
  HEALTHY
}
