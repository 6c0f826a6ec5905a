package io.kelvin.coordinator.membership;

import java.util.List;
import java.util.function.Predicate;

/**
 * The table of what each {@link NodeStatus} permits. Every row needs a live node, and lists the
 * conditions that it tolerates.
 */
public enum Permission implements Predicate<Node> {
  /** Readers try the node, and a query's driver stays on it. */
  READ(Condition.values()),

  /** Other nodes can open connections to it, so its tiles count as available. */
  CONNECT(Condition.DRAINING, Condition.MAINTENANCE, Condition.DISK_FAULT, Condition.UNVERIFIED),

  /** Repair counts its tiles as copies that exist now. */
  COUNT_COPY(
      Condition.DRAINING, Condition.MAINTENANCE, Condition.CERTIFICATE_FAULT, Condition.UNVERIFIED),

  /** Its tiles count as replicas in the cluster's status, and for the removal of another node. */
  COUNT_REPLICA(Condition.DRAINING, Condition.MAINTENANCE),

  /** It takes new blobs or queries, if no better node does. */
  SCHEDULE(Condition.MAINTENANCE, Condition.CERTIFICATE_FAULT, Condition.UNVERIFIED),

  /** Its tiles count toward a healthy blob's replicas, and it takes backups. */
  KEEP_REPLICA(Condition.MAINTENANCE, Condition.UNVERIFIED),

  /**
   * Another copy may be deleted, drained or taken out of service because this node has one. Only
   * such nodes take segments.
   */
  REPLACE_OTHER_COPY(Condition.UNVERIFIED);

  private enum Condition {
    /** A new leader has had no heartbeat of the node yet. */
    UNHEARD,
    DRAINING,
    MAINTENANCE,
    DISK_FAULT,
    CERTIFICATE_FAULT,
    /** Some replicas have yet to be read in full, as each is before a deletion relies on it. */
    UNVERIFIED
  }

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<Condition> tolerated;

  Permission(Condition... tolerated) {
    this.tolerated = List.of(tolerated);
  }

  @Override
  public boolean test(Node node) {
    NodeStatus status = node.getStatus();
    boolean isUnheard = status.liveness() == Node.State.PRESUMED_LIVE;
    return (status.liveness() == Node.State.LIVE || isUnheard)
        && toleratesIf(isUnheard, Condition.UNHEARD)
        && toleratesIf(status.isDraining(), Condition.DRAINING)
        && !(this == REPLACE_OTHER_COPY && node.hasPendingDrain())
        && toleratesIf(status.isInMaintenance(), Condition.MAINTENANCE)
        && toleratesIf(status.hasUnverifiedReplicas(), Condition.UNVERIFIED)
        && toleratesIf(status.hasDiskFault(), Condition.DISK_FAULT)
        && toleratesIf(status.hasCertificateFault(), Condition.CERTIFICATE_FAULT);
  }

  private boolean toleratesIf(boolean isPresent, Condition condition) {
    return !isPresent || tolerated.contains(condition);
  }
}
