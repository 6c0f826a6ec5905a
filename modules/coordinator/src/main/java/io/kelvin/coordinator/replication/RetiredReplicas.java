package io.kelvin.coordinator.replication;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.term.LeaderOptions;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.SegmentRecord;
import io.kelvin.protocol.proto.TileRecord;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Forgets a dead node's replicas of retired files that nothing needs. After a restore their release
 * waits for enable-collection, which waits for the node's removal.
 */
record RetiredReplicas(LeaderTerm term, ReplicaSets replicaSets) {
  /** Considers the files that pass {@code replicaFilter}. */
  CompletableFuture<Void> removeReplicas(Node node, Predicate<int[]> replicaFilter) {
    return replicaSets.scanTiles(
        term.getCatalog().scanTiles(replicaFilter),
        files ->
            replicaSets.removeReplicas(
                node.toCopy(),
                files.stream().filter(this::isReplaced).map(TileRecord::getBlobId).toList(),
                0));
  }

  /** Returns whether the file is retired, and each of its tiles has two replicas elsewhere. */
  private boolean isReplaced(TileRecord file) {
    Catalog catalog = term.getCatalog();
    SegmentRecord segment = catalog.findSegment(file.getBlobId()).orElse(null);
    boolean isRetired = segment == null ? file.getIsCompacted() : segment.getRetiredVersion() != 0;
    List<Long> versions =
        segment == null ? List.of(file.getVersion()) : segment.getContent().getMemberVersionsList();
    return isRetired
        && versions.stream()
            .flatMap(version -> catalog.findTileByVersion(file.getDataset(), version).stream())
            .flatMap(tile -> catalog.listFilesOf(tile).stream())
            .allMatch(
                successor ->
                    replicaSets.getReplicas(successor, Permission.COUNT_REPLICA).size()
                        >= LeaderOptions.MIN_REPLICA_COUNT);
  }
}
