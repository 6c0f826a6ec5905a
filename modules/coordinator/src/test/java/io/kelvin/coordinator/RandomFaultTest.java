package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.coordinator.membership.Node;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.TileRecord;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Replication under seeded crashes, disk losses, elections, and lost and delayed messages. */
class RandomFaultTest {
  private static final int SEED_COUNT = Integer.getInteger("kelvin.seed_count", 20);

  static LongStream getSeeds() {
    return LongStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void noAcknowledgedTileIsLostAndTheCatalogConverges(long seed) {
    int replicaCount = 2 + (int) (seed % 2);
    TestCluster cluster = new TestCluster(5, 0, replicaCount, seed);
    cluster.ingestTiles(40);
    cluster.network.requestDelayMillis =
        call -> {
          int draw = cluster.random.nextInt(100);
          boolean isRare = call.method().equals(BlobMethods.DELETE_BLOBS) ? draw < 50 : draw < 3;
          return draw == 0 ? -1 : cluster.random.nextLong(isRare ? 15_000 : 20);
        };
    cluster.network.responseDelayMillis =
        call -> cluster.random.nextLong(call.method().equals(BlobMethods.LIST_BLOBS) ? 3_000 : 20);
    for (int step = 0; step < 40; step++) {
      injectFault(cluster);
      IntStream.range(0, 3).forEach(index -> cluster.uploadNewTile());
      cluster.loop.runFor(cluster.random.nextLong(8_000));
      cluster.assertCurrentCensus();
      for (TileRecord tile : cluster.getLiveTiles()) {
        assertTrue(countCopies(cluster, tile.getBlobId()) > 0, tile.getTileId() + " is lost");
        for (FakeNode replica : cluster.getReplicas(tile)) {
          Node member = cluster.getMember(replica);
          if (member.isLive() && member.getIncarnation() == replica.getInfo().getIncarnation()) {
            assertTrue(
                replica.tiles.contains(tile.getBlobId()),
                replica.id + " is live and lacks " + tile.getTileId());
          }
        }
      }
    }
    cluster.network.requestDelayMillis = _ -> 1;
    cluster.network.responseDelayMillis = _ -> 0;
    for (FakeNode node : cluster.storageNodes) {
      node.heartbeatDelayMillis = 0;
      if (!node.isRunning()) {
        node.start();
      }
    }
    cluster.loop.runFor(240_000);
    cluster.assertReplication(replicaCount);
    assertEquals(
        replicaCount * cluster.getLiveTiles().size(),
        cluster.storageNodes.stream().mapToInt(node -> node.tiles.size()).sum());
  }

  private static void injectFault(TestCluster cluster) {
    FakeNode node = cluster.storageNodes.get(cluster.random.nextInt(cluster.storageNodes.size()));
    switch (cluster.random.nextInt(7)) {
      case 0 -> node.kill();
      case 1 -> node.heartbeatDelayMillis = node.heartbeatDelayMillis == 0 ? 9_000 : 0;
      case 2 -> cluster.electLeader(cluster.random.nextInt(3));
      case 3 -> loseTiles(cluster, node);
      default -> node.start();
    }
  }

  /** Restarts the node without about half of those of its tiles whose replicas are all intact. */
  private static void loseTiles(TestCluster cluster, FakeNode node) {
    if (cluster.countUnderReplicatedTiles() > 0) {
      return;
    }
    for (TileRecord tile : cluster.getLiveTiles()) {
      boolean isRedundant =
          cluster.getReplicas(tile).stream()
              .allMatch(other -> other.tiles.contains(tile.getBlobId()));
      if (isRedundant && cluster.random.nextBoolean()) {
        node.tiles.remove(tile.getBlobId());
      }
    }
    node.start();
  }

  private static long countCopies(TestCluster cluster, long blobId) {
    return cluster.storageNodes.stream().filter(node -> node.tiles.contains(blobId)).count();
  }
}
