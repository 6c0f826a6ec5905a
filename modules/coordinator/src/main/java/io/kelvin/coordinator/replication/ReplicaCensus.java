package io.kelvin.coordinator.replication;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.placement.ReplicaClassifier;
import io.kelvin.coordinator.placement.ReplicaHealth;

/** The retained tiles by class at one instant, from one pass over the distinct replica sets. */
public final class ReplicaCensus {
  private final ReplicaClassifier classifier;
  private final long[] tileCountsByHealth = new long[ReplicaHealth.values().length];
  private long setCount;
  private long unavailableCount;
  private long underReplicatedCount;
  private long misplacedCount;

  ReplicaCensus(Catalog catalog, ReplicaClassifier classifier) {
    this.classifier = classifier;
    catalog.visitReplicaSets(this::addTiles);
    // A deleted or replaced tile without a replica has no remedy, so it raises no alert.
    unavailableCount -= catalog.countLostEndedTiles();
    underReplicatedCount -= catalog.countLostEndedTiles();
  }

  /**
   * Returns the number of tiles with fewer than the replica count on live nodes without a disk or
   * certificate fault. The replicas of a draining node count, although repair replaces them.
   */
  public long getUnderReplicatedCount() {
    return underReplicatedCount;
  }

  /** Returns the number of tiles that have no live replica without a certificate fault. */
  public long getUnavailableCount() {
    return unavailableCount;
  }

  /** Returns the number of tiles that have the full count, on too few hosts or racks. */
  public long getMisplacedCount() {
    return misplacedCount;
  }

  public long getTileCount(ReplicaHealth health) {
    return tileCountsByHealth[health.ordinal()];
  }

  ReplicaClassifier getClassifier() {
    return classifier;
  }

  long getSetCount() {
    return setCount;
  }

  private void addTiles(int[] replicas, int tileCount) {
    ReplicaHealth health = classifier.classify(replicas);
    setCount++;
    tileCountsByHealth[health.ordinal()] += tileCount;
    if (health == ReplicaHealth.HEALTHY) {
      return;
    }
    if (!classifier.hasFullCount(replicas)) {
      underReplicatedCount += tileCount;
      unavailableCount += classifier.isAvailable(replicas) ? 0 : tileCount;
    } else if (!classifier.hasFullSpread(replicas)) {
      misplacedCount += tileCount;
    }
  }
}
