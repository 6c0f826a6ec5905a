package io.kelvin.testing.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.coordinator.leader.LeaderServices;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.ListBlobsRequest;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.storage.BlobKey;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Directed faults of storage nodes' disks, on four nodes with two replicas. */
class DiskFailureTest {
  private static final int TILE_COUNT = 200;

  @TempDir Path directory;
  private SimulatedCluster cluster;
  private SimulatedDataNode node;

  static SimulatedCluster createFourNodeCluster(Path directory) {
    return LongStream.iterate(0, seed -> seed + 1)
        .mapToObj(seed -> new SimulatedCluster(seed, Configuration::draw, directory, false))
        .filter(drawn -> drawn.storageNodes.size() == 4 && drawn.configuration.replicaCount() == 2)
        .findFirst()
        .orElseThrow();
  }

  @BeforeEach
  void ingestTiles() {
    cluster = createFourNodeCluster(directory);
    node = cluster.storageNodes.getFirst();
    WriteLoad writes = new WriteLoad(cluster, new Faults(cluster));
    cluster.start();
    cluster.clock.runFor(1_500);
    for (int index = 0; index < TILE_COUNT; index++) {
      writes.ingestNewTile();
    }
    cluster.clock.runUntil(writes::isIdle, 60_000);
  }

  @Test
  void failedDiskIsRepairedAndRejoinsWhenItRecovers() {
    node.disk.setFailed(true);
    cluster.clock.runUntil(
        () -> getLeader().replication().getReplicaSets().takeCensus().getUnderReplicatedCount() > 0,
        15_000);
    cluster.clock.runUntil(this::haveOtherNodesTwoCopies, 60_000);
    assertFalse(isNodeLive());
    node.disk.setFailed(false);
    cluster.clock.runUntil(this::isNodeLive, 10_000);
    waitForCleanup();
  }

  @Test
  void corruptTilesOfAReadOnlyDiskAreRepaired() {
    node.listBlobs(BlobKind.BLOB_KIND_TILE).forEach(key -> node.disk.flipBit(key, 1));
    node.disk.setReadOnly(true);
    cluster.clock.runUntil(this::haveOtherNodesTwoCopies, 25_000);
    assertTrue(isNodeLive());
    node.disk.setReadOnly(false);
    waitForCleanup();
  }

  @Test
  void hungDiskIsRepaired() {
    node.isStalled = true;
    cluster.clock.runUntil(this::haveOtherNodesTwoCopies, 120_000);
    assertFalse(isNodeLive());
  }

  @Test
  void unreadableTilesOfAWorkingDiskAreRepairedAndThenDeleted() {
    node.listBlobs(BlobKind.BLOB_KIND_TILE).forEach(node.disk::addReadError);
    waitForCleanup();
    assertTrue(isNodeLive());
  }

  @Test
  void readErrorsDuringARepairLoseNoLastCopy() {
    new Faults(cluster).replaceDisk(cluster.storageNodes.getLast(), false).run();
    List<BlobKey> keys = node.listBlobs(BlobKind.BLOB_KIND_TILE);
    keys.forEach(node.disk::addReadError);
    cluster.clock.runFor(200_000);
    assertTrue(countUnavailableTiles() > 0);
    keys.forEach(node.disk::removeReadError);
    cluster.clock.runUntil(() -> countUnavailableTiles() == 0, 10_000);
    waitForCleanup();
  }

  @Test
  void unansweredListingDoesNotDelayRecoveredTiles() {
    rejectSalvages();
    new Faults(cluster).replaceDisk(cluster.storageNodes.getLast(), false).run();
    List<BlobKey> keys = node.listBlobs(BlobKind.BLOB_KIND_TILE);
    keys.forEach(node.disk::addReadError);
    cluster.clock.runFor(20_000);
    assertTrue(countUnavailableTiles() > 0);
    var delayMillis = cluster.network.responseDelayMillis;
    cluster.network.responseDelayMillis =
        call ->
            call.method().id() == BlobMethods.LIST_BLOBS.id() ? -1 : delayMillis.applyAsLong(call);
    // A recovered tile makes the leader request an inventory, whose response is lost.
    BlobKey firstKey =
        cluster.getRetainedTiles().stream()
            .filter(tile -> cluster.getReplicas(tile).isEmpty())
            .map(SimulatedCluster::getKey)
            .findFirst()
            .orElseThrow();
    node.disk.removeReadError(firstKey);
    cluster.clock.runFor(8_000);
    cluster.network.responseDelayMillis = delayMillis;
    keys.forEach(node.disk::removeReadError);
    cluster.clock.runUntil(() -> countUnavailableTiles() == 0, 10_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 12_000})
  void lostListingRequestDoesNotDelayARecoveredLastCopy(long lossMillis) {
    rejectSalvages();
    SimulatedDataNode wipedNode = cluster.storageNodes.getLast();
    BlobKey key =
        cluster.getRetainedTiles().stream()
            .filter(tile -> cluster.getReplicas(tile).containsAll(List.of(node, wipedNode)))
            .map(SimulatedCluster::getKey)
            .findFirst()
            .orElseThrow();
    new Faults(cluster).replaceDisk(wipedNode, false).run();
    node.disk.addReadError(key);
    cluster.clock.runFor(20_000);
    var delayMillis = cluster.network.requestDelayMillis;
    AtomicBoolean isRequestLost = new AtomicBoolean();
    cluster.network.requestDelayMillis =
        call -> {
          if (call.to().equals(node.id)
              && call.request() instanceof ListBlobsRequest request
              && request.getKind() == BlobKind.BLOB_KIND_TILE) {
            isRequestLost.set(true);
            return -1;
          }
          return delayMillis.applyAsLong(call);
        };
    node.disk.removeReadError(key);
    cluster.clock.runUntil(isRequestLost::get, 10_000);
    cluster.clock.runFor(lossMillis);
    assertEquals(1, countUnavailableTiles());
    cluster.network.requestDelayMillis = delayMillis;
    cluster.clock.runUntil(() -> countUnavailableTiles() == 0, 6_000);
    waitForCleanup();
  }

  @Test
  void quarantineKeepsOnlyTheTilesThatHaveNoIntactCopy() {
    TileRecord lostTile =
        cluster.getRetainedTiles().stream()
            .filter(tile -> !cluster.getReplicas(tile).contains(node))
            .findFirst()
            .orElseThrow();
    BlobKey lostKey = SimulatedCluster.getKey(lostTile);
    List<SimulatedDataNode> holders = cluster.getReplicas(lostTile);
    holders.forEach(holder -> holder.disk.flipBit(lostKey, 1));
    node.listBlobs(BlobKind.BLOB_KIND_TILE).forEach(key -> node.disk.flipBit(key, 1));
    cluster.clock.runFor(300_000);
    assertEquals(1, countUnavailableTiles());
    assertEquals(List.of(), node.disk.listQuarantinedTiles());
    holders.forEach(holder -> assertEquals(List.of(lostKey), holder.disk.listQuarantinedTiles()));
  }

  @Test
  void scrubCompletesAPassAcrossRestarts() {
    List<BlobKey> keys = node.listBlobs(BlobKind.BLOB_KIND_TILE);
    List<BlobKey> corruptKeys = List.of(keys.getFirst(), keys.get(keys.size() / 2), keys.getLast());
    corruptKeys.forEach(key -> node.disk.flipBit(key, 1));
    // The scrub starts after 30 s, and a pass takes more than 12 s.
    for (int restartCount = 0; restartCount < 12; restartCount++) {
      node.kill();
      node.start();
      cluster.clock.runFor(32_000);
    }
    assertTrue(node.listBlobs(BlobKind.BLOB_KIND_TILE).stream().allMatch(node::hasBlob));
  }

  /** A salvage would find a recovered file without the listing under test. */
  private void rejectSalvages() {
    cluster.conditions.rejectedMethodIds.add(BlobMethods.SALVAGE_BLOB.id());
  }

  private LeaderServices getLeader() {
    return cluster.getLeader().coordinator.getServices();
  }

  private long countUnavailableTiles() {
    return getLeader().replication().getReplicaSets().takeCensus().getUnavailableCount();
  }

  private boolean isNodeLive() {
    return getLeader().membership().getNode(node.id).isLive();
  }

  private boolean haveOtherNodesTwoCopies() {
    return cluster.getRetainedTiles().stream()
        .allMatch(
            tile ->
                cluster.getReplicas(tile).stream().filter(replica -> !replica.equals(node)).count()
                    >= 2);
  }

  private void waitForCleanup() {
    cluster.clock.runFor(300_000);
    assertEquals("", new CleanupChecker(cluster, false).findProblem().orElse(""));
  }
}
