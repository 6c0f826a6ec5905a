package io.kelvin.coordinator.replication;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.placement.NodeSet;
import io.kelvin.coordinator.placement.ReplicaClassifier;
import io.kelvin.coordinator.placement.ReplicaHealth;

/** The retained tiles by class at one instant. */
public final class ReplicaCensus {
  private final ReplicaClassifier classifier;
  private final long[] tileCountsByHealth;
  private final long setCount;

  /** A deleted or replaced tile without a replica has no remedy, so it raises no alert. */
  private final long lostEndedCount;

  private long unavailableCount;
  private long underReplicatedCount;
  private long misplacedCount;

  /** Classifies every replica set. */
  ReplicaCensus(Catalog catalog, ReplicaClassifier classifier) {
    this(catalog, classifier, new long[ReplicaHealth.values().length]);
    catalog.visitReplicaSets((replicas, tileCount) -> addTiles(classifier, replicas, tileCount));
  }

  private ReplicaCensus(Catalog catalog, ReplicaClassifier classifier, long[] tileCountsByHealth) {
    this.classifier = classifier;
    this.tileCountsByHealth = tileCountsByHealth;
    setCount = catalog.getReplicaSetCount();
    lostEndedCount = catalog.countLostEndedTiles();
  }

  /**
   * Returns the present census, and classifies only the sets whose tiles or nodes have changed.
   *
   * @param watcher was last called at the instant of this census
   */
  ReplicaCensus takeNextCensus(
      Catalog catalog, ReplicaClassifier nextClassifier, Catalog.ReplicaSetWatcher watcher) {
    ReplicaCensus next = new ReplicaCensus(catalog, nextClassifier, tileCountsByHealth.clone());
    next.unavailableCount = unavailableCount;
    next.underReplicatedCount = underReplicatedCount;
    next.misplacedCount = misplacedCount;
    boolean hasAllChanges =
        watcher.visitChanges((replicas, delta) -> next.addTiles(classifier, replicas, delta));
    NodeSet changedNodes = nextClassifier.findChangedNodes(classifier).orElse(null);
    if (!hasAllChanges || changedNodes == null) {
      return new ReplicaCensus(catalog, nextClassifier);
    }
    if (changedNodes.size() > 0) {
      catalog.visitReplicaSets(
          (replicas, tileCount) -> {
            if (changedNodes.countReplicas(replicas) > 0) {
              next.addTiles(classifier, replicas, -tileCount);
              next.addTiles(nextClassifier, replicas, tileCount);
            }
          });
    }
    return next;
  }

  /**
   * Returns the number of tiles with fewer than the replica count on live nodes without a disk or
   * certificate fault or unverified replicas. The replicas of a draining node count, although
   * repair replaces them.
   */
  public long getUnderReplicatedCount() {
    return underReplicatedCount - lostEndedCount;
  }

  /** Returns the number of tiles that have no live replica without a certificate fault. */
  public long getUnavailableCount() {
    return unavailableCount - lostEndedCount;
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

  private void addTiles(ReplicaClassifier classifier, int[] replicas, int tileCount) {
    ReplicaHealth health = classifier.classify(replicas);

    tileCountsByHealth[health.ordinal()] += tileCount;

    if (!classifier.hasFullCount(replicas)) {
      underReplicatedCount += tileCount;
      unavailableCount += classifier.isAvailable(replicas) ? 0 : tileCount;
    } else if (health != ReplicaHealth.HEALTHY && !classifier.hasFullSpread(replicas)) {
      misplacedCount += tileCount;
    }
  }
}
