package io.kelvin.coordinator.replication;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.placement.NodeSet;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.SegmentRecord;
import io.kelvin.protocol.proto.TileRecord;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/** Finds the retained tiles with a file that has fewer than {@code minCount} readable replicas. */
record UnderReplicatedTiles(LeaderTerm term, ReplicaSets replicaSets, int minCount) {
  /** Includes the retired files. */
  long countFiles() {
    return term.getCatalog().countTiles(createFilter());
  }

  /** Passes each such file of the present layout to {@code visitor}, with each tile's version. */
  CompletableFuture<Void> visitTiles(ObjLongConsumer<TileRecord> visitor) {
    return replicaSets.scanTiles(
        term.getCatalog().scanTiles(createFilter()),
        ReplicaSets.DECODED_BATCH_SIZE,
        files -> {
          files.forEach(file -> visitFile(file, visitor));
          return CompletableFuture.completedFuture(null);
        });
  }

  private void visitFile(TileRecord file, ObjLongConsumer<TileRecord> visitor) {
    Catalog catalog = term.getCatalog();
    SegmentRecord segment = catalog.findSegment(file.getBlobId()).orElse(null);
    if (segment == null) {
      if (!file.getIsCompacted()) {
        visitor.accept(file, file.getVersion());
      }
      return;
    }
    for (int index = 0; index < segment.getMemberEndVersionsCount(); index++) {
      if (segment.getRetiredVersion() == 0 && segment.getMemberEndVersions(index) != 0) {
        visitor.accept(file, segment.getContent().getMemberVersions(index));
      }
    }
  }

  private Predicate<int[]> createFilter() {
    NodeSet readableNodes = replicaSets.selectNodes(Permission.READ);
    return replicas -> readableNodes.countReplicas(replicas) < minCount;
  }
}
