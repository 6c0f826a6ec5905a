package io.kelvin.testing.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.coordinator.leader.LeaderServices;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.replication.BlockRepair;
import io.kelvin.core.KelvinException;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.LocateTilesRequest;
import io.kelvin.protocol.proto.ReadBlobFileRequest;
import io.kelvin.protocol.proto.SalvageBlobRequest;
import io.kelvin.protocol.proto.SetDatasetDeleted;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.storage.BlobKey;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A tile that is damaged on both its replicas, among four nodes. The scrub finds the damage. */
class BlockRepairTest {
  private static final long TIMEOUT_MILLIS = 200_000;

  @TempDir Path directory;
  private SimulatedCluster cluster;
  private TileRecord tile;
  private BlobKey key;
  private SimulatedDataNode first;
  private SimulatedDataNode second;

  @BeforeEach
  void ingestTile() {
    cluster = DiskFailureTest.createFourNodeCluster(directory);
    WriteLoad writes = new WriteLoad(cluster, new Faults(cluster));
    cluster.start();
    cluster.clock.runFor(1_500);
    writes.ingestNewTile();
    cluster.clock.runUntil(writes::isIdle, TIMEOUT_MILLIS);
    tile = cluster.getRetainedTiles().getFirst();
    key = SimulatedCluster.getKey(tile);
    first = cluster.getReplicas(tile).getFirst();
    second = cluster.getReplicas(tile).getLast();
  }

  @Test
  void filesThatAnEarlierProcessQuarantinedAreSalvaged() {
    BlockScenarios.corruptColumn(first, tile, "sst");
    BlockScenarios.corruptColumn(second, tile, "flux");
    for (SimulatedDataNode node : List.of(first, second)) {
      node.kill();
      node.disk.quarantine(key);
      node.start();
    }
    waitForCleanup();
  }

  @Test
  void otherNodeSalvagesTheFilesOfReadOnlyDisks() {
    BlockScenarios.corruptColumn(first, tile, "sst");
    BlockScenarios.corruptColumn(second, tile, "flux");
    List.of(first, second).forEach(node -> node.disk.setReadOnly(true));
    cluster.clock.runUntil(() -> countIntactCopies() == 2, TIMEOUT_MILLIS);
    List.of(first, second).forEach(node -> node.disk.setReadOnly(false));
    waitForCleanup();
  }

  @Test
  void lastCopyWithABadBlockIsReplicatedAndCompletedByAReturningNode() {
    BlockScenarios.corruptColumn(first, tile, "sst");
    BlockScenarios.corruptColumn(second, tile, "flux");
    second.kill();
    waitForPartialFiles();
    first.kill();
    second.start();
    cluster.clock.runUntil(() -> countIntactCopies() == 2, TIMEOUT_MILLIS);
    assertEquals(List.of(), listDamagedTiles());
    first.start();
    waitForCleanup();
  }

  @Test
  void lossIsNotConfirmedWhileADrainingNodeWithAReplicaRestarts() {
    second.kill();
    getLeader().membership().setDraining(getMember(second), true);
    BlockScenarios.corruptColumn(first, tile, "sst");
    first.kill();
    first.disk.quarantine(key);
    first.start();
    waitForPartialFiles();
    assertFalse(isLossConfirmed());
    cluster.clock.runUntil(this::isLossConfirmed, TIMEOUT_MILLIS);
  }

  @Test
  void partialFilesSurviveTheLossOfOneDiskAfterAnother() {
    loseBlock();
    long lostBytes = listDamagedTiles().getFirst().lostBytes();
    assertTrue(lostBytes < tile.getLength() - tile.getIndexLength());
    for (SimulatedDataNode node : cluster.storageNodes) {
      new Faults(cluster).replaceDisk(node, false).run();
      cluster.deposeLeader();
      cluster.clock.runFor(30_000);
      waitForPartialFiles();
    }
    assertEquals(lostBytes, listDamagedTiles().getFirst().lostBytes());
  }

  @Test
  void tileOfADeletedDatasetIsNoDefectUntilThatIsRestored() {
    loseBlock();
    for (boolean isDeleted : List.of(true, false)) {
      SetDatasetDeleted.Builder command =
          SetDatasetDeleted.newBuilder().setDataset(tile.getDataset()).setIsDeleted(isDeleted);
      var change = getLeader().term().submit(Command.newBuilder().setSetDatasetDeleted(command));
      cluster.clock.runUntil(change::isDone, TIMEOUT_MILLIS);
      change.join();
      var defects = getLeader().replication().countDefectiveTiles();
      cluster.clock.runUntil(defects::isDone, TIMEOUT_MILLIS);
      int expectedCount = isDeleted ? 0 : 1;
      assertEquals(expectedCount, listDamagedTiles().size());
      assertEquals(expectedCount, getLeader().replication().getBlockRepair().countDamagedTiles());
      assertEquals(expectedCount, defects.resultNow().unavailableCount());
    }
  }

  @Test
  void drainEndsOnlyOnceOtherNodesHaveTheRemainingBlocks() {
    loseBlock();
    List<SimulatedDataNode> others =
        cluster.storageNodes.stream().filter(node -> !node.disk.hasPartialFile(key)).toList();
    others.forEach(node -> node.disk.setFull(true));
    cluster.clock.runFor(5_000);
    getLeader().membership().setDraining(getMember(first), true);
    for (int step = 0; step < 600; step++) {
      cluster.clock.runFor(100);
      assertFalse(getLeader().isDrained(getMember(first)));
    }
    String obstacle = getLeader().replication().findDrainObstacle(getMember(first)).orElseThrow();
    assertTrue(obstacle.startsWith("1 of its damaged files"), obstacle);
    others.forEach(node -> node.disk.setFull(false));
    cluster.clock.runUntil(() -> getLeader().isDrained(getMember(first)), TIMEOUT_MILLIS);
    assertEquals(1, others.stream().filter(node -> node.disk.hasPartialFile(key)).count());
  }

  @Test
  void deadNodeWithTheLastBlocksIsRemovedOnlyByForce() {
    loseBlock();
    List.of(first, second).forEach(SimulatedDataNode::kill);
    cluster.clock.runFor(60_000);
    KelvinException error =
        assertThrows(
            KelvinException.class,
            () -> getLeader().replication().removeNode(getMember(first), false));
    assertTrue(error.getMessage().contains("last copy of a block"), error.getMessage());
  }

  @Test
  void newLeaderKeepsADeadNodeWhoseDamagedFilesItCannotList() {
    BlockScenarios.corruptColumn(first, tile, "sst");
    BlockScenarios.corruptColumn(second, tile, "flux");
    cluster.conditions.rejectedMethodIds.add(BlobMethods.SALVAGE_BLOB.id());
    cluster.clock.runUntil(
        () -> cluster.getReplicas(cluster.getRetainedTiles().getFirst()).isEmpty(), TIMEOUT_MILLIS);
    second.kill();
    cluster.conditions.rejectedMethodIds.clear();
    cluster.deposeLeader();
    cluster.clock.runFor(60_000);
    KelvinException error =
        assertThrows(
            KelvinException.class,
            () -> getLeader().replication().removeNode(getMember(second), false));
    assertTrue(error.getMessage().contains("last copy of a block"), error.getMessage());
    second.start();
    waitForCleanup();
  }

  @Test
  void fileWithALostIndexIsReplicatedUntilTheIndexReturns() {
    first.disk.flipBit(key, 200);
    second.disk.changeFile(key, file -> Arrays.copyOf(file, file.length - 1));
    second.kill();
    waitForPartialFiles();
    assertEquals(tile.getLength(), listDamagedTiles().getFirst().lostBytes());
    first.kill();
    second.start();
    cluster.clock.runUntil(() -> countIntactCopies() == 2, TIMEOUT_MILLIS);
  }

  @Test
  void lastCopyWithATransientReadErrorIsNotReplacedByAPartialFile() {
    new Faults(cluster).replaceDisk(second, false).run();
    int lastOffset = (int) tile.getLength();
    first.disk.addReadError(key, lastOffset, lastOffset + 1);
    waitForPartialFiles();
    first.disk.removeReadError(key);
    waitForCleanup();
  }

  @Test
  void diskThatFailsBrieflyDuringTheSalvageLosesNoBlock() {
    BlockScenarios.corruptColumn(first, tile, "sst");
    BlockScenarios.corruptColumn(second, tile, "flux");
    first.blobs.verify(key);
    second.blobs.verify(key);
    cluster.clock.runUntil(() -> !second.disk.listQuarantinedTiles().isEmpty(), TIMEOUT_MILLIS);
    second.disk.setFailed(true);
    waitForPartialFiles();
    LocateTilesRequest request = LocateTilesRequest.newBuilder().addBlobIds(key.id()).build();
    assertFalse(getLeader().replication().locateTiles(request).getTiles(0).getIsLossConfirmed());
    second.disk.setFailed(false);
    cluster.clock.runUntil(() -> countIntactCopies() == 2, 10_000);
  }

  @Test
  void nodeThatIsDeadOnlyDuringARoundLosesNoBlock() {
    BlockScenarios.corruptColumn(first, tile, "sst");
    BlockScenarios.corruptColumn(second, tile, "flux");
    SimulatedNode target = cluster.getNode(dropNextRequest(SalvageBlobRequest.class).to());
    target.process.pause();
    cluster.clock.runUntil(
        () -> cluster.storageNodes.stream().anyMatch(node -> node.disk.hasPartialFile(key)),
        TIMEOUT_MILLIS);
    target.process.resume();
    cluster.clock.runUntil(() -> countIntactCopies() == 2, 20_000);
  }

  @Test
  void lostReadDelaysTheSalvageForLessThanAQueryWaits() {
    BlockScenarios.corruptColumn(first, tile, "sst");
    BlockScenarios.corruptColumn(second, tile, "flux");
    dropNextRequest(ReadBlobFileRequest.class);
    cluster.clock.runUntil(() -> countIntactCopies() == 2, 20_000);
  }

  /** Returns the next request of a type, other than the read of a header, and drops it. */
  private FakeNetwork.Call dropNextRequest(Class<?> type) {
    var delayMillis = cluster.network.requestDelayMillis;
    List<FakeNetwork.Call> calls = new ArrayList<>();
    cluster.network.requestDelayMillis =
        call -> {
          boolean isHeaderRead =
              call.request() instanceof ReadBlobFileRequest read && read.getOffset() < 0;
          if (calls.isEmpty() && type.isInstance(call.request()) && !isHeaderRead) {
            calls.add(call);
            return -1;
          }
          return delayMillis.applyAsLong(call);
        };
    cluster.clock.runUntil(() -> !calls.isEmpty(), TIMEOUT_MILLIS);
    cluster.network.requestDelayMillis = delayMillis;
    return calls.getFirst();
  }

  private void loseBlock() {
    List.of(first, second).forEach(node -> BlockScenarios.corruptColumn(node, tile, "sst"));
    waitForPartialFiles();
  }

  private void waitForPartialFiles() {
    cluster.clock.runUntil(
        () -> listDamagedTiles().stream().anyMatch(damaged -> damaged.holders().size() == 2),
        TIMEOUT_MILLIS);
    for (Node holder : listDamagedTiles().getFirst().holders()) {
      assertTrue(((SimulatedDataNode) cluster.getNode(holder.getId())).disk.hasPartialFile(key));
    }
  }

  private boolean isLossConfirmed() {
    var request = LocateTilesRequest.newBuilder().addBlobIds(tile.getBlobId()).build();
    return getLeader().replication().locateTiles(request).getTiles(0).getIsLossConfirmed();
  }

  private long countIntactCopies() {
    return cluster.getReplicas(cluster.getRetainedTiles().getFirst()).stream()
        .filter(node -> node.isAlive() && node.hasBlob(key))
        .count();
  }

  private List<BlockRepair.DamagedTile> listDamagedTiles() {
    return getLeader().replication().getBlockRepair().listDamagedTiles(Integer.MAX_VALUE);
  }

  private Node getMember(SimulatedDataNode node) {
    return getLeader().membership().getNode(node.id);
  }

  private LeaderServices getLeader() {
    return cluster.getLeader().coordinator.getServices();
  }

  private void waitForCleanup() {
    cluster.clock.runFor(300_000);
    assertEquals("", new CleanupChecker(cluster, false).findProblem().orElse(""));
  }
}
