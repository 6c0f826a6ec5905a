package io.kelvin.testing.simulation;

import io.kelvin.format.TileIndex;
import io.kelvin.protocol.BlobHeader;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.BlobFileKind;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.storage.BlobKey;
import io.kelvin.storage.BlobStore;
import java.util.Arrays;
import java.util.List;

/** Directed damage to every replica of a tile. */
final class BlockScenarios {
  static final List<DirectedScenario> ALL =
      List.of(
          new DirectedScenario(BlockScenarios::damageDifferentParts, RecoveryPath.TILE_SALVAGED),
          new DirectedScenario(
              BlockScenarios::restartNodesDuringSalvage,
              RecoveryPath.SALVAGE_FAILED,
              RecoveryPath.TILE_SALVAGED),
          new DirectedScenario(
              BlockScenarios::loseOneBlock,
              RecoveryPath.PARTIAL_TILE_STORED,
              RecoveryPath.FAILED_FOR_LOST_BLOCK));

  private BlockScenarios() {}

  /** Flips a bit in the first chunk of a column, in the stored file of {@code node}. */
  static void corruptColumn(SimulatedDataNode node, TileRecord tile, String columnName) {
    BlobKey key = SimulatedCluster.getKey(tile);
    BlobStore.Range range = new BlobStore.Range(key, 0, tile.getIndexLength());
    TileIndex index =
        TileIndex.parse(node.disk.readFile(BlobFileKind.BLOB_FILE_KIND_STORED, range).bytes());
    node.disk.flipBit(key, index.getOffset(0, index.getColumnIndex(columnName)) * Byte.SIZE);
  }

  private static void damageDifferentParts(ScenarioContext context) {
    damageTiles(context.cluster);
    context.submitQuery(DirectedQueries.PARTITIONED);
    waitForWholeCopies(context);
  }

  private static void restartNodesDuringSalvage(ScenarioContext context) {
    damageTiles(context.cluster);
    context.waitForRequest(BlobMethods.READ_BLOB_FILE);
    context.restartNodes(context.cluster.storageNodes);
    context.waitForRequest(BlobMethods.READ_BLOB_FILE);
    context.cluster.deposeLeader();
    context.submitQuery(DirectedQueries.PARTITIONED);
    waitForWholeCopies(context);
  }

  /** Only the scrub finds the damage of a column that no query reads. */
  private static void waitForWholeCopies(ScenarioContext context) {
    for (TileRecord tile : context.cluster.getRetainedTiles()) {
      BlobKey key = SimulatedCluster.getKey(tile);
      context.waitUntil(
          "a whole copy of " + tile.getTileId(),
          () -> context.cluster.storageNodes.stream().anyMatch(node -> node.hasBlob(key)));
    }
  }

  /** In a small tile, the lost {@code sst} lies in the range that a query of {@code flux} reads. */
  private static void loseOneBlock(ScenarioContext context) {
    SimulatedCluster cluster = context.cluster;
    List<TileRecord> tiles = cluster.getRetainedTiles();
    for (TileRecord tile : tiles) {
      cluster.getReplicas(tile).forEach(node -> corruptColumn(node, tile, "sst"));
    }
    QueryClient failingQuery = context.submitFailingQuery(DirectedQueries.REPLICATED);
    context.waitUntil("the end of the query of sst", failingQuery::hasEnded);
    QueryClient query = context.submitQuery(DirectedQueries.PARTITIONED);
    context.waitUntil("the end of the query of flux", query::hasEnded);
    tiles.forEach(tile -> context.writes.repeatUpload(tile.getTileId()));
    context.waitUntil("the restored tiles", context.writes::isIdle);
  }

  /** Damages the first part of each tile's file on one replica, and the rest on the others. */
  private static void damageTiles(SimulatedCluster cluster) {
    for (TileRecord tile : cluster.getRetainedTiles()) {
      BlobKey key = SimulatedCluster.getKey(tile);
      int fileLength = BlobHeader.LENGTH + (int) tile.getLength();
      int boundary = cluster.random.nextInt(1, fileLength - 1);
      List<SimulatedDataNode> replicas = cluster.getReplicas(tile);
      damageRange(cluster, replicas.getFirst(), key, 0, boundary);
      for (SimulatedDataNode node : replicas.subList(1, replicas.size())) {
        if (cluster.random.nextInt(3) == 0) {
          node.disk.changeFile(key, file -> Arrays.copyOf(file, boundary));
        } else {
          damageRange(cluster, node, key, boundary, fileLength);
        }
      }
    }
  }

  private static void damageRange(
      SimulatedCluster cluster, SimulatedDataNode node, BlobKey key, int start, int end) {
    if (cluster.random.nextBoolean()) {
      node.disk.addReadError(key, start, end);
    } else {
      int offset = cluster.random.nextInt(start, end);
      node.disk.changeFile(
          key,
          file -> {
            file[offset] ^= 1;
            return file;
          });
    }
  }
}
