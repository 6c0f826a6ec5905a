package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.catalog.CatalogState;
import io.kelvin.coordinator.leader.LeaderServices;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.fakes.KnownBugs;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.AcceptQuery;
import io.kelvin.protocol.proto.CatalogPosition;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.DeleteTile;
import io.kelvin.protocol.proto.HeartbeatRequest;
import io.kelvin.protocol.proto.Lineage;
import io.kelvin.protocol.proto.TileAcknowledgement;
import io.kelvin.protocol.proto.TileRecord;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Catalogs that meet the nodes of another cluster, or of another side of a restore. */
class LineageTest {
  /** Longer than the upload timeout and a round of inventories. */
  private static final long COLLECTION_MILLIS = 200_000;

  private static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();

  private TestCluster cluster = new TestCluster(2, 1);
  private final FakeNode node = cluster.storageNodes.getFirst();
  @TempDir Path directory;

  @Test
  void nodeOfAnotherClusterIsRefusedAndKeepsItsTiles() {
    TestCluster other = new TestCluster(2, 0, 2, 7);
    other.ingestTiles(5);
    cluster.loop.runFor(COLLECTION_MILLIS);
    node.lineage = other.storageNodes.getFirst().lineage;
    node.tiles.addAll(other.storageNodes.getFirst().tiles);
    node.start();
    cluster.loop.runFor(COLLECTION_MILLIS);
    assertEquals(Node.State.DEAD, cluster.getState(node));
    assertEquals(5, node.tiles.size());
    assertRefused(node, "belongs to cluster");
  }

  @Test
  void directoryOfAnEarlierReleaseIsRecognizedByItsTiles() {
    cluster.ingestTiles(1);
    HeartbeatRequest.Builder heartbeat =
        HeartbeatRequest.newBuilder().setInfo(node.getInfo()).addSampleBlobIds(42);
    String message =
        cluster.awaitFailure(
            ErrorCode.UNAVAILABLE, cluster.callLeader(LeaderMethods.HEARTBEAT, heartbeat.build()));
    assertTrue(message.contains("knows none of 1 tiles"), message);
    heartbeat.addAllSampleBlobIds(node.tiles);
    assertEquals(
        cluster.catalog.getLineage(),
        cluster.await(cluster.callLeader(LeaderMethods.HEARTBEAT, heartbeat.build())).getLineage());
  }

  @Test
  void emptyCatalogCollectsNothingWhateverItsClock() throws IOException {
    cluster.ingestTiles(5);
    byte[] realCatalog = captureCatalog(cluster.catalog);
    for (long offsetMillis : List.of(-YEAR_MILLIS, 0L, YEAR_MILLIS)) {
      cluster.loop.setWallClockOffsetMillis(offsetMillis);
      replaceCatalog(captureCatalog(new CatalogState()));
      cluster.loop.setWallClockOffsetMillis(0);
      cluster.electLeader(1);
      cluster.loop.runFor(COLLECTION_MILLIS);
      assertEquals(List.of(), cluster.catalog.getNodes());
      assertEquals(5, node.tiles.size());
    }
    replaceCatalog(realCatalog);
    assertEquals(Node.State.LIVE, cluster.getState(node));
    cluster.assertReplication(2);
  }

  @Test
  void catalogFromBeforeARestoreGetsNoNode() throws IOException {
    cluster.ingestTiles(2);
    byte[] backup = captureCatalog(cluster.catalog);
    restoreBackup(backup);
    byte[] firstRestore = captureCatalog(cluster.catalog);
    restoreBackup(backup);
    cluster.ingestTiles(3);
    byte[] secondRestore = captureCatalog(cluster.catalog);
    for (byte[] oldCatalog : List.of(backup, firstRestore)) {
      replaceCatalog(oldCatalog);
      node.start();
      cluster.loop.runFor(COLLECTION_MILLIS);
      assertRefused(node, "a restore has replaced");
      assertEquals(List.of(), cluster.getLeader().membership().getNodes(Node::isLive));
      assertEquals(5, node.tiles.size());
    }
    replaceCatalog(secondRestore);
    assertEquals(Node.State.LIVE, cluster.getState(node));
  }

  @Test
  void copyOfAStoppedCatalogNeitherReusesNorCollectsLaterBlobIds() throws IOException {
    cluster.await(enableCollection(0));
    byte[] copy = captureCatalog(cluster.catalog);
    for (int round = 1; round <= 4; round++) {
      // Otherwise the nodes would halt the copy.
      cluster.storageNodes.forEach(other -> other.position = CatalogPosition.getDefaultInstance());
      replaceCatalog(copy);
      cluster.ingestTiles(3);
      cluster.loop.runFor(COLLECTION_MILLIS);
      cluster.electLeader(1);
      cluster.loop.runFor(COLLECTION_MILLIS);
      assertEquals(3 * round, node.tiles.size());
    }
  }

  @Test
  void copyOfARunningCatalogIsHaltedUntilItIsRestored() throws IOException {
    cluster.ingestTiles(2);
    byte[] copy = captureCatalog(cluster.catalog);
    long lostVersion = cluster.ingestTiles(3).getLast().getVersion();
    replaceCatalog(copy);
    cluster.loop.runFor(COLLECTION_MILLIS);
    assertEquals(5, node.tiles.size());
    assertRefused(node, "has gone back in time");
    cluster.awaitFailure(ErrorCode.UNAVAILABLE, cluster.uploadNewTile());

    restoreBackup(captureCatalog(cluster.catalog));
    assertTrue(cluster.ingestTiles(1).getFirst().getVersion() > lostVersion);
    assertThrows(KelvinException.class, () -> checkVersion(lostVersion));
    String message = cluster.awaitFailure(ErrorCode.CONFLICT, enableCollection(0));
    assertTrue(message.contains("--delete-tiles 3"), message);
  }

  @Test
  void rollbackIsDetectedBeforeTheFirstHeartbeat() throws IOException {
    byte[] copy = captureCatalog(cluster.catalog);
    cluster.ingestTiles(1);
    byte[] latest = captureCatalog(cluster.catalog);
    cluster.storageNodes.forEach(other -> other.heartbeatDelayMillis = 10_000);
    cluster.loop.runFor(500);
    replaceCatalog(copy);
    String message =
        cluster.awaitFailure(
            ErrorCode.CORRUPT_DATA,
            cluster.getLeader().rollbackCheck().awaitClearance(ErrorCode.CORRUPT_DATA));
    assertTrue(message.contains("version 1, which the coordinators lack"), message);

    cluster.storageNodes.forEach(other -> other.heartbeatDelayMillis = 0);
    replaceCatalog(latest);
    cluster.loop.runFor(10_000);
    assertEquals(2, cluster.ingestTiles(1).getFirst().getVersion());
  }

  @Test
  void rollbackIsDetectedAfterTheLostVersionsWereAssignedAgain() throws IOException {
    byte[] copy = captureCatalog(cluster.catalog);
    cluster.ingestTiles(2);
    cluster.storageNodes.forEach(FakeNode::kill);
    replaceCatalog(copy);
    cluster.addStorageNode("host-a");
    cluster.addStorageNode("host-b");
    cluster.loop.runFor(5_000);
    cluster.ingestTiles(3);
    node.start();
    cluster.loop.runFor(COLLECTION_MILLIS);
    assertRefused(node, "has gone back in time");
    assertEquals(2, node.tiles.size());
  }

  @Test
  void deposedLeaderTakesNoLaterPositionForARollback() {
    LeaderServices deposed = cluster.getLeader();
    CatalogPosition later = cluster.catalog.getPosition().toBuilder().setVersion(1).build();
    cluster.raft.deposeLeader(1_000);
    cluster.awaitFailure(
        ErrorCode.NOT_LEADER, deposed.rollbackCheck().checkPosition(node.id, later));
  }

  @Test
  void restoresReuseNoBlobIdOrVersionAfterAClockWasAhead() throws IOException {
    cluster.loop.setWallClockOffsetMillis(YEAR_MILLIS);
    cluster.electLeader(1);
    cluster.loop.runFor(1_000);
    cluster.loop.setWallClockOffsetMillis(0);
    long backupVersion = cluster.ingestTiles(1).getFirst().getVersion();
    byte[] backup = captureCatalog(cluster.catalog);
    cluster.electLeader(2);
    cluster.loop.runFor(1_000);
    Set<Long> blobIds = new HashSet<>();
    Set<Long> lostVersions = new HashSet<>();
    for (int round = 0; round < 4; round++) {
      List<TileAcknowledgement> acknowledgements = cluster.ingestTiles(3);
      for (TileRecord tile : cluster.getLiveTiles().subList(1, 4)) {
        assertTrue(blobIds.add(tile.getBlobId()), "reused: " + tile);
        checkVersion(tile.getVersion());
      }
      checkVersion(backupVersion);
      for (long version : lostVersions) {
        KelvinException error = assertThrows(KelvinException.class, () -> checkVersion(version));
        assertEquals(ErrorCode.INVALID_QUERY, error.getCode());
      }
      acknowledgements.forEach(tile -> lostVersions.add(tile.getVersion()));
      restoreBackup(backup);
    }
  }

  @Test
  void tilesFromAfterTheBackupAreDeletedOnlyOnceTheirNumberIsConfirmed() throws IOException {
    cluster.ingestTiles(2);
    byte[] backup = captureCatalog(cluster.catalog);
    cluster.ingestTiles(3);
    restoreBackup(backup);
    cluster.ingestTiles(1);
    for (long count : List.of(0L, 2L, 4L)) {
      String message = cluster.awaitFailure(ErrorCode.CONFLICT, enableCollection(count));
      assertTrue(message.contains("--delete-tiles 3"), message);
    }
    cluster.loop.runFor(COLLECTION_MILLIS);
    assertFalse(cluster.catalog.isCollectionEnabled());
    assertEquals(6, node.tiles.size());
    cluster.await(enableCollection(3));
    cluster.loop.runFor(COLLECTION_MILLIS);
    assertEquals(3, node.tiles.size());
    cluster.await(enableCollection(3));
    cluster.assertReplication(2);
  }

  @Test
  void filesFromLongBeforeTheBackupAreKeptForTheUploadTimeoutAfterTheirPurge() throws IOException {
    cluster.ingestTiles(3);
    cluster.loop.runFor(COLLECTION_MILLIS);
    cluster.getLiveTiles().forEach(tile -> deleteTile(tile.getTileId()));
    byte[] backup = captureCatalog(cluster.catalog);
    restoreBackup(backup);
    cluster.loop.runFor(2 * TestCluster.RETENTION_MILLIS);
    cluster.await(enableCollection(0));
    cluster.loop.runFor(TestCluster.UPLOAD_TIMEOUT_MILLIS - 1_000);
    assertEquals(0, cluster.catalog.getReplicaCount(cluster.getMember(node).getNumber()));
    assertEquals(3, node.tiles.size());
    cluster.loop.runUntil(node.tiles::isEmpty, COLLECTION_MILLIS);
  }

  @Test
  void confirmedTilesAreKeptForTheUploadTimeout() throws IOException {
    byte[] backup = captureCatalog(cluster.catalog);
    cluster.ingestTiles(3);
    restoreBackup(backup);
    cluster.loop.runFor(COLLECTION_MILLIS);
    cluster.await(enableCollection(3));
    cluster.electLeader(1);
    cluster.loop.runFor(TestCluster.UPLOAD_TIMEOUT_MILLIS - 5_000);
    // A restart triggers an inventory.
    node.start();
    cluster.loop.runFor(4_000);
    assertEquals(3, node.tiles.size());
    cluster.loop.runFor(COLLECTION_MILLIS);
    assertEquals(Set.of(), node.tiles);
  }

  @Test
  void deletedTileWithoutReplicasIsNotCountedInTheStatus() throws IOException {
    cluster.ingestTiles(2);
    deleteTile("tile-0");
    byte[] backup = captureCatalog(cluster.catalog);
    Set<Long> blobIds = Set.copyOf(node.tiles);
    cluster.storageNodes.forEach(other -> other.tiles.clear());
    restoreBackup(backup);
    assertTileCounts(1, 1);
    deleteTile("tile-1");
    assertTileCounts(0, 0);
    replaceCatalog(captureCatalog(cluster.catalog));
    assertTileCounts(0, 0);

    cluster.await(enableCollection(0));
    cluster.storageNodes.getLast().kill();
    node.tiles.add(blobIds.iterator().next());
    node.start();
    cluster.loop.runFor(4_000);
    assertTileCounts(1, 0);
    cluster.loop.runFor(COLLECTION_MILLIS);
    assertEquals(0, cluster.catalog.countTiles(_ -> true));
    assertTileCounts(0, 0);
  }

  @Test
  void refusedRemovalStatesThatOnlyDeletedTilesNeedTheNode() throws IOException {
    cluster.ingestTiles(1);
    FakeNode retired =
        cluster.storageNodes.stream()
            .filter(other -> !other.tiles.isEmpty())
            .findFirst()
            .orElseThrow();
    byte[] backup = captureCatalog(cluster.catalog);
    retired.kill();
    cluster.storageNodes.forEach(other -> other.tiles.clear());
    restoreBackup(backup);
    cluster.loop.runFor(30_000);
    assertTrue(getRemovalError(retired).contains("wait for repair"));
    deleteTile("tile-0");
    assertTrue(getRemovalError(retired).contains("all are deleted or replaced"));
  }

  private String getRemovalError(FakeNode removed) {
    Node member = cluster.getLeader().membership().getNode(removed.id);
    return cluster.awaitFailure(
        ErrorCode.CONFLICT, cluster.getLeader().replication().removeNode(member, false));
  }

  @Test
  void confirmationDoesNotCoverANodeThatWasDown() throws IOException {
    byte[] backup = captureCatalog(cluster.catalog);
    FakeNode added = cluster.addStorageNode("new-host");
    cluster.loop.runFor(1_000);
    cluster.ingestTiles(10);
    added.kill();
    Set<Long> tiles = Set.copyOf(added.tiles);
    assertNotEquals(Set.of(), tiles);
    restoreBackup(backup);
    cluster.await(enableCollection(10));
    added.start();
    assertRefused(added, "was completed without it");

    added.lineage = Lineage.getDefaultInstance();
    cluster.loop.runFor(COLLECTION_MILLIS);
    assertEquals(Node.State.LIVE, cluster.getState(added));
    assertEquals(tiles, added.tiles);
    cluster.await(enableCollection(tiles.size()));
    cluster.loop.runFor(COLLECTION_MILLIS);
    assertEquals(Set.of(), added.tiles);
  }

  @Test
  void confirmationDoesNotCoverADiskThatItsNodeLacked() throws IOException {
    cluster = new TestCluster(4, 1, 2, 1, TestCluster.REPAIR_GRACE_MILLIS, FeatureLevels.LATEST);
    FakeNode late = cluster.storageNodes.getFirst();
    Set<Long> unknownIds = new HashSet<>();
    cluster.await(cluster.callLeader(LeaderMethods.HEARTBEAT, returnDisk(late, unknownIds)));
    late.start();
    cluster.loop.runFor(COLLECTION_MILLIS);
    assertEquals(Node.State.LIVE, cluster.getState(late));
    assertTrue(late.tiles.containsAll(unknownIds));
    cluster.await(enableCollection(unknownIds.size()));
    cluster.loop.runFor(COLLECTION_MILLIS);
    assertTrue(Collections.disjoint(late.tiles, unknownIds));
  }

  @ParameterizedTest
  @CsvSource({"2, false, true", "1, false, false", "2, true, false"})
  void onlyAnotherUsedDiskOfThisGenerationEndsAConfirmation(
      long diskId, boolean isNew, boolean isKeptExpected) throws IOException {
    cluster = new TestCluster(4, 1, 2, 1, TestCluster.REPAIR_GRACE_MILLIS, FeatureLevels.LATEST);
    FakeNode late = cluster.storageNodes.getFirst();
    Set<Long> unknownIds = new HashSet<>();
    returnDisk(late, unknownIds);
    late.startWithDisk(diskId, isNew);
    cluster.loop.runFor(COLLECTION_MILLIS);
    assertEquals(Node.State.LIVE, cluster.getState(late));
    assertEquals(isKeptExpected, late.tiles.containsAll(unknownIds));
  }

  /** K1223. */
  @Test
  void confirmationCoversTheRenewedDiskIdOfANodeThatRanThroughTheRestore() throws IOException {
    cluster = new TestCluster(2, 1, 2, 1, TestCluster.REPAIR_GRACE_MILLIS, FeatureLevels.LATEST);
    cluster.storageNodes.forEach(storage -> storage.startWithDisk(1, false));
    cluster.loop.runFor(3_000);
    cluster.ingestTiles(1);
    byte[] backup = captureCatalog(cluster.catalog);
    cluster.ingestTiles(1);
    cluster.restoreBackup(backup, directory);
    cluster.storageNodes.forEach(storage -> storage.renewDiskId(2));
    cluster.loop.runFor(3_000);
    cluster.await(enableCollection(1));
    cluster.loop.runFor(COLLECTION_MILLIS);
    cluster.storageNodes.forEach(storage -> assertEquals(1, storage.tiles.size()));
  }

  @Test
  void confirmedDiskReturnsAfterAStartWithoutItBeforeAnUpgrade() throws IOException {
    cluster = new TestCluster(4, 1);
    FakeNode storage = cluster.storageNodes.getFirst();
    storage.startWithDisk(1, false);
    cluster.loop.runFor(3_000);
    restoreBackup(captureCatalog(cluster.catalog));
    cluster.await(enableCollection(0));
    storage.startWithDisk(2, true);
    cluster.loop.runFor(COLLECTION_MILLIS);
    assertEquals(Node.State.LIVE, cluster.getState(storage));

    storage.startWithDisk(1, false);
    cluster.loop.runFor(COLLECTION_MILLIS);
    boolean isRefused = cluster.getState(storage) != Node.State.LIVE;
    if (isRefused) {
      assertRefused(storage, "remove-node");
    }
    KnownBugs.expectFailure("K1230", isRefused, "the disk that was confirmed is refused");
  }

  @Test
  void diskThatItsNodeLackedAtAConfirmationIsRefusedBeforeAnUpgrade() throws IOException {
    cluster = new TestCluster(4, 1);
    HeartbeatRequest heartbeat = returnDisk(cluster.storageNodes.getFirst(), new HashSet<>());
    String message =
        cluster.awaitFailure(
            ErrorCode.UNAVAILABLE, cluster.callLeader(LeaderMethods.HEARTBEAT, heartbeat));
    assertTrue(message.contains("remove-node"), message);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmationFailsIfANodeRestartsOrJoinsDuringItsAudit(boolean isNewNode) throws IOException {
    byte[] backup = captureCatalog(cluster.catalog);
    cluster.ingestTiles(1);
    restoreBackup(backup);
    String slowAddress = cluster.storageNodes.getLast().getInfo().getAddress();
    cluster.network.requestDelayMillis = call -> call.to().equals(slowAddress) ? 2_000 : 1;
    CompletableFuture<?> confirmation = enableCollection(1);
    cluster.loop.runFor(100);
    if (isNewNode) {
      cluster.addStorageNode("new-host");
    } else {
      node.start();
    }
    cluster.awaitFailure(ErrorCode.UNAVAILABLE, confirmation);
    assertFalse(cluster.catalog.isCollectionEnabled());
  }

  /**
   * Confirms a restore while {@code late} has an empty disk, stops it, and gives it its own. Adds
   * its files that the backup lacks to {@code unknownIds}, and returns its first heartbeat.
   */
  private HeartbeatRequest returnDisk(FakeNode late, Set<Long> unknownIds) throws IOException {
    cluster.ingestTiles(8);
    Set<Long> knownIds = Set.copyOf(late.tiles);
    byte[] backup = captureCatalog(cluster.catalog);
    cluster.ingestTiles(8);
    late.tiles.stream().filter(blobId -> !knownIds.contains(blobId)).forEach(unknownIds::add);
    assertNotEquals(Set.of(), unknownIds);
    late.tiles.clear();
    late.startWithDisk(1, true);
    restoreBackup(backup);
    cluster.await(enableCollection(8));
    cluster.loop.runFor(COLLECTION_MILLIS);
    late.kill();
    late.tiles.addAll(unknownIds);
    return HeartbeatRequest.newBuilder()
        .setInfo(late.getInfo())
        .addAllSampleBlobIds(knownIds)
        .addAllSampleBlobIds(unknownIds)
        .build();
  }

  @Test
  void restoresReuseNoDriverEpoch() throws IOException {
    cluster.ingestTiles(1);
    long queryId = TestQuery.submit(cluster, "ada").id;
    byte[] backup = captureCatalog(cluster.catalog);
    FakeNode computeNode = cluster.computeNodes.getFirst();
    List<Integer> epochs = new ArrayList<>();
    for (long offsetMillis : List.of(0L, 0L, 0L, -50 * YEAR_MILLIS, -50 * YEAR_MILLIS)) {
      cluster.loop.setWallClockOffsetMillis(offsetMillis);
      if (!epochs.isEmpty()) {
        restoreBackup(backup);
      }
      computeNode.start();
      cluster.loop.runUntil(() -> computeNode.drivers.containsKey(queryId), 10_000);
      epochs.add(computeNode.drivers.get(queryId).getEpoch());
    }
    assertEquals(epochs.size(), Set.copyOf(epochs).size(), epochs::toString);
    assertTrue(epochs.get(0) < epochs.get(1) && epochs.get(1) < epochs.get(2), epochs::toString);
  }

  private void deleteTile(String tileId) {
    DeleteTile.Builder command =
        DeleteTile.newBuilder()
            .setDataset(TestCluster.DATASET)
            .setTileId(tileId)
            .setRequestId("delete-" + tileId)
            .setBaseVersion(cluster.catalog.getVersion());
    cluster.await(cluster.getLeader().term().submit(Command.newBuilder().setDeleteTile(command)));
  }

  private void assertTileCounts(long underReplicatedCount, long unavailableCount) {
    assertEquals(underReplicatedCount, cluster.countUnderReplicatedTiles());
    assertEquals(
        unavailableCount,
        cluster.getLeader().replication().getReplicaSets().takeCensus().getUnavailableCount());
  }

  private void checkVersion(long version) {
    AcceptQuery query =
        AcceptQuery.newBuilder()
            .setDataset(TestCluster.DATASET)
            .setSnapshotVersion(version)
            .build();
    assertEquals(version, cluster.catalog.createSpec(query).getSnapshotVersion());
  }

  private CompletableFuture<?> enableCollection(long confirmedTileCount) {
    return cluster.getLeader().replication().enableCollection(confirmedTileCount);
  }

  private void assertRefused(FakeNode sender, String expectedText) {
    HeartbeatRequest heartbeat =
        HeartbeatRequest.newBuilder().setInfo(sender.getInfo()).setLineage(sender.lineage).build();
    String message =
        cluster.awaitFailure(
            ErrorCode.UNAVAILABLE, cluster.callLeader(LeaderMethods.HEARTBEAT, heartbeat));
    assertTrue(message.contains(expectedText), message);
  }

  private static byte[] captureCatalog(CatalogState catalog) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    catalog.captureSnapshot().writeTo(bytes);
    return bytes.toByteArray();
  }

  private void restoreBackup(byte[] backup) throws IOException {
    cluster.restoreBackup(backup, directory);
    cluster.loop.runFor(3_000);
  }

  private void replaceCatalog(byte[] snapshot) throws IOException {
    cluster.replaceCatalog(snapshot);
    cluster.loop.runFor(3_000);
  }
}
