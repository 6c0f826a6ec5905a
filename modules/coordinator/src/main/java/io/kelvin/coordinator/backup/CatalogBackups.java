package io.kelvin.coordinator.backup;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderOptions;
import io.kelvin.protocol.proto.CatalogPosition;
import io.kelvin.protocol.proto.NodeRole;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What the leader's other services know of the catalog's backups. Confined to the event loop. */
public interface CatalogBackups {
  /**
   * The state of the backups, in seconds of running time.
   *
   * @param ageSeconds of the latest snapshot; infinite if the leader knows of none
   * @param lagSeconds the age of the oldest command that a restore would lack, or 0
   * @param nodeIds the live holders of this term's latest snapshot
   */
  record Status(double ageSeconds, double lagSeconds, List<String> nodeIds) {}

  /**
   * Returns on how many storage nodes an acknowledged change is recorded. A restore is complete
   * only with fewer absent ones. One of two nodes records the changes alone whenever the other is
   * down.
   */
  static int getRequiredNodeCount(Catalog catalog) {
    long storageCount =
        catalog.getNodes().stream()
            .filter(node -> node.getInfo().getRole() == NodeRole.NODE_ROLE_STORAGE)
            .count();
    return storageCount > LeaderOptions.MIN_REPLICA_COUNT
        ? LeaderOptions.MIN_REPLICA_COUNT
        : (int) Math.min(1, storageCount);
  }

  /**
   * Returns the catalog's present position, once a restore would have every applied command. If the
   * storage nodes cannot take them, it returns after a timeout, and {@link Status} shows the lag.
   */
  CompletableFuture<CatalogPosition> awaitBackup();

  /**
   * Fails with UNAVAILABLE unless a restore would have the commands up to {@code commandCount} or
   * report their absence, even without the storage nodes that it may ignore.
   *
   * @param witnesses the nodes that have recorded the position after those commands
   */
  void checkRecorded(long commandCount, Set<Node> witnesses);

  /**
   * Returns whether the files from which a restore would have the commands up to {@code
   * commandCount} have been read back intact. Damaged ones are written again.
   */
  CompletableFuture<Boolean> verifyBackup(long commandCount);

  /** Returns a position for the storage nodes to record, as evidence of what a restore needs. */
  CatalogPosition getAcknowledgedPosition();

  /** Returns whether {@code node} has a copy of the latest snapshot that is about to move. */
  boolean dependsOn(Node node);

  Status getStatus();

  /** Called when the term has ended. */
  void stop();
}
