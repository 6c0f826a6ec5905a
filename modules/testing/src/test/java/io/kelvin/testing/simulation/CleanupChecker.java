package io.kelvin.testing.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.storage.BlobKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Finds what an idle cluster has yet to release or repair, once every result is released. */
record CleanupChecker(SimulatedCluster cluster, boolean areLostTilesExpected) {
  Optional<String> findProblem() {
    List<String> problems = new ArrayList<>();
    for (SimulatedComputeNode node : cluster.computeNodes) {
      checkZero(problems, node, "drivers", node.drivers.getDriverCount());
      checkZero(problems, node, "bytes for compaction", node.compactionLender.getBorrowedBytes());
      checkZero(problems, node, "sessions", node.executor.getReservations().size());
      checkZero(problems, node, "bytes of accumulator", node.executor.getReservedBytes());
      checkZero(
          problems,
          node,
          "bytes reserved by the leader",
          cluster.getLeader().coordinator.getServices().admission().getReservedBytes(node.id));
    }
    for (SimulatedDataNode node : cluster.dataNodes) {
      List<String> origins = node.transport.getPayloads().getOpenOrigins();
      checkZero(problems, node, "open payloads of " + new TreeSet<>(origins), origins.size());
      checkZero(problems, node, "slice packs", node.listBlobs(BlobKind.BLOB_KIND_RESULT).size());
    }
    if (problems.isEmpty()) {
      cluster.computeNodes.forEach(
          node -> checkZero(problems, node, "spill files", node.listSpillFiles().size()));
      checkTiles(problems);
    }
    return problems.stream().findFirst();
  }

  /** Each tile is intact on exactly its recorded replicas, and the disks hold nothing else. */
  private void checkTiles(List<String> problems) {
    Set<BlobKey> retainedKeys = new HashSet<>();
    for (TileRecord tile : cluster.getRetainedTiles()) {
      BlobKey key = SimulatedCluster.getKey(tile);
      retainedKeys.add(key);
      List<SimulatedDataNode> holders =
          cluster.storageNodes.stream().filter(node -> node.hasBlob(key)).toList();
      List<SimulatedDataNode> replicas = cluster.getReplicas(tile);
      assertTrue(
          areLostTilesExpected || !holders.isEmpty(), "P2: " + tile.getTileId() + " is lost");
      boolean isRepaired =
          holders.isEmpty() || holders.size() == cluster.configuration.replicaCount();
      if (!isRepaired || holders.size() != replicas.size() || !holders.containsAll(replicas)) {
        problems.add(
            "P2: %s is on %s, and recorded on %s".formatted(tile.getTileId(), holders, replicas));
      }
      if (!holders.isEmpty() && !new DomainChecker(cluster).isFullySpread(holders)) {
        problems.add("%s is on too few hosts or racks: %s".formatted(tile.getTileId(), holders));
      }
      if (tile.getEndVersion() != 0) {
        problems.add(tile.getTileId() + " has been replaced or deleted, and is not purged");
      }
    }
    for (SimulatedDataNode node : cluster.storageNodes) {
      checkZero(
          problems,
          node,
          "damaged tile files",
          node.listBlobs(BlobKind.BLOB_KIND_TILE).stream()
              .filter(key -> !node.hasBlob(key))
              .count());
      if (!areLostTilesExpected) {
        checkZero(problems, node, "quarantined tiles", node.disk.listQuarantinedTiles().size());
      }
      checkZero(
          problems,
          node,
          "uncollected tiles",
          node.listBlobs(BlobKind.BLOB_KIND_TILE).stream()
              .filter(key -> !retainedKeys.contains(key))
              .count());
    }
  }

  private static void checkZero(
      List<String> problems, SimulatedNode node, String resource, long count) {
    if (count != 0) {
      problems.add("%s still has %d %s".formatted(node, count, resource));
    }
  }
}
