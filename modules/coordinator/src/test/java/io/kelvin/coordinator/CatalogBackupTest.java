package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.catalog.Catalog;
import io.kelvin.catalog.CatalogState;
import io.kelvin.catalog.CommandFrames;
import io.kelvin.cluster.BackupFiles;
import io.kelvin.cluster.BackupService;
import io.kelvin.coordinator.backup.CatalogBackups;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.restore.BackupSource;
import io.kelvin.coordinator.restore.CatalogRebuilder;
import io.kelvin.coordinator.restore.RebuiltCatalog;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.fakes.KnownBugs;
import io.kelvin.protocol.BackupFileName;
import io.kelvin.protocol.BackupMethods;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandRecord;
import io.kelvin.protocol.proto.LayoutRecord;
import io.kelvin.protocol.proto.PutUser;
import io.kelvin.protocol.proto.RemoveUser;
import io.kelvin.protocol.proto.RequestReply;
import io.kelvin.protocol.proto.TileAcknowledgement;
import io.kelvin.protocol.proto.UserRecord;
import io.kelvin.protocol.proto.UserRole;
import io.kelvin.protocol.proto.WriteBackupRequest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The automatic backups, on the real files of fake storage nodes. */
class CatalogBackupTest {
  private static final long INTERVAL_MILLIS = 60_000;
  private static final long BUFFER_BYTES = 4 << 20;

  @TempDir Path directory;
  private TestCluster cluster;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void everyAcknowledgementSurvivesTheLossOfTheCoordinatorsAndAnyStorageNode(long seed)
      throws IOException {
    startCluster(5, seed, BUFFER_BYTES);
    cluster.network.requestDelayMillis = call -> isWrite(call) ? cluster.random.nextLong(200) : 1;
    for (int step = 0; step < 25; step++) {
      switch (cluster.random.nextInt(5)) {
        case 0 -> {
          // The deposed leader has committed this tile, and has not backed it up.
          cluster.uploadNewTile();
          cluster.loop.runFor(12);
          cluster.electLeader(step % 3);
          cluster.loop.runFor(1_000);
        }
        case 1 -> {
          startNode(cluster.storageNodes.get(cluster.random.nextInt(5)));
          cluster.loop.runFor(1_000);
        }
        case 2 -> cluster.loop.runFor(INTERVAL_MILLIS / 2);
        default -> {}
      }
      long version = cluster.ingestTiles(1).getFirst().getVersion();
      for (FakeNode lost : cluster.storageNodes) {
        RebuiltCatalog rebuilt = rebuildWithout(List.of(lost));
        assertEquals(version, rebuilt.catalog().getVersion(), "step " + step);
        assertTrue(rebuilt.findIncompleteness().isEmpty());
      }
    }
    cluster.loop.runUntil(() -> getStatus().lagSeconds() == 0, 10_000);
    assertArrayEquals(encode(cluster.catalog), encode(rebuildWithout(List.of()).catalog()));
  }

  @Test
  void newLeaderContinuesTheCommandsWhileItsSnapshotIsInFlight() throws IOException {
    startCluster(3, 1, BUFFER_BYTES);
    cluster.ingestTiles(2);
    cluster.network.requestDelayMillis = call -> isSnapshotWrite(call) ? 20_000 : 1;
    cluster.electLeader(1);
    cluster.loop.runFor(1_000);
    long startMillis = cluster.loop.getMillis();
    cluster.ingestTiles(2);
    assertTrue(cluster.loop.getMillis() - startMillis < 500);
    assertEquals(List.of(), getStatus().nodeIds());
    assertTrue(getStatus().ageSeconds() < 10);
    assertEquals(4, rebuildWithout(List.of()).catalog().getVersion());
  }

  @Test
  void inputsOfASwapAreKeptUntilTheBackupsHaveIt() throws IOException {
    startCluster(TestCluster.createWithSegments(3, 1), BUFFER_BYTES);
    cluster.ingestTiles(2);
    cluster.network.requestDelayMillis = call -> isWrite(call) ? -1 : 1;
    long segmentId = cluster.swapTiles();
    cluster.loop.runFor(30_000);
    assertEquals(3, cluster.getStoredBlobIds().size());

    cluster.network.requestDelayMillis = _ -> 1;
    cluster.loop.runUntil(() -> cluster.getStoredBlobIds().size() == 1, 120_000);
    assertTrue(rebuildWithout(List.of()).catalog().findSegment(segmentId).isPresent());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void damagedBackupIsWrittenAgainBeforeInputsAreDeleted(boolean isSnapshot) throws IOException {
    startCluster(TestCluster.createWithSegments(2, 1), BUFFER_BYTES);
    cluster.ingestTiles(2);
    damageFiles(isSnapshot);
    long segmentId = cluster.swapTiles();
    cluster.loop.runUntil(() -> cluster.getStoredBlobIds().size() == 1, 20_000);
    assertTrue(rebuildWithout(List.of()).catalog().findSegment(segmentId).isPresent());
  }

  @Test
  void drainWaitsForABackupAndSaysSo() {
    startCluster(3, 1, BUFFER_BYTES);
    cluster.ingestTiles(6);
    cluster.network.requestDelayMillis =
        call -> call.method().equals(BackupMethods.READ_BACKUP) || isWrite(call) ? -1 : 1;
    Node node = cluster.getMember(cluster.storageNodes.getFirst());
    cluster.await(cluster.getLeader().membership().setDraining(node, true));
    cluster.loop.runFor(90_000);
    assertTrue(
        cluster.getLeader().replication().findDrainObstacle(node).orElseThrow().contains("backup"));
    cluster.network.requestDelayMillis = _ -> 1;
    cluster.loop.runUntil(() -> cluster.getLeader().isDrained(node), 120_000);
  }

  @Test
  void twoSnapshotsAreKeptAndAFailedOneDeletesNothing() throws IOException {
    startCluster(3, 1, BUFFER_BYTES);
    for (int round = 0; round < 5; round++) {
      cluster.ingestTiles(1);
      cluster.loop.runFor(INTERVAL_MILLIS);
    }
    FakeNode node = cluster.storageNodes.getFirst();
    List<Path> snapshots = listFiles(node, true);
    assertEquals(2, snapshots.size());
    assertEquals(2, listFiles(node, false).size());
    assertTrue(getStatus().ageSeconds() <= INTERVAL_MILLIS / 1000.0);

    cluster.network.isRejected = CatalogBackupTest::isSnapshotWrite;
    cluster.loop.runFor(5 * INTERVAL_MILLIS);
    assertEquals(snapshots, listFiles(node, true));
    assertTrue(getStatus().ageSeconds() >= 5 * INTERVAL_MILLIS / 1000.0);
    cluster.ingestTiles(1);
    assertEquals(6, rebuildWithout(List.of()).catalog().getVersion());
  }

  @Test
  void damageInEveryCopyLosesNothingWhileEachFrameIsIntactSomewhere() throws IOException {
    startCluster(2, 1, BUFFER_BYTES);
    cluster.loop.runFor(INTERVAL_MILLIS);
    cluster.ingestTiles(20);
    for (int index = 0; index < 2; index++) {
      FakeNode node = cluster.storageNodes.get(index);
      flipByte(listFiles(node, true).getLast(), 0.5);
      flipByte(listFiles(node, false).getLast(), index * 0.7);
    }
    RebuiltCatalog rebuilt = rebuildWithout(List.of());
    assertArrayEquals(encode(cluster.catalog), encode(rebuilt.catalog()));
    assertEquals(4, rebuilt.damagedFiles().size(), rebuilt.damagedFiles()::toString);
    assertTrue(rebuilt.findIncompleteness().isEmpty());

    RebuiltCatalog partial = rebuildWithout(List.of(cluster.storageNodes.getFirst()));
    assertTrue(partial.catalog().getVersion() < 20);
    assertTrue(partial.findIncompleteness().orElseThrow().contains("up to version 20"));

    for (FakeNode node : cluster.storageNodes) {
      flipByte(listFiles(node, true).getFirst(), 0.5);
    }
    KelvinException error = assertThrows(KelvinException.class, () -> rebuildWithout(List.of()));
    assertTrue(error.getMessage().contains("no storage node has an intact snapshot"));
  }

  @Test
  void acknowledgementWithoutABackupIsLateAndTheRestoreReportsIt() throws IOException {
    startCluster(3, 1, BUFFER_BYTES);
    cluster.ingestTiles(1);
    cluster.network.requestDelayMillis = call -> isWrite(call) ? 20_000 : 1;
    CompletableFuture<TileAcknowledgement> upload = cluster.uploadNewTile();
    cluster.loop.runFor(1_500);
    assertFalse(upload.isDone());
    cluster.loop.runFor(5_000);
    assertTrue(getStatus().lagSeconds() > 5);
    String reason = rebuildWithout(List.of()).findIncompleteness().orElseThrow();
    assertTrue(reason.contains("end at version 1, and lack the changes after it up to version 2"));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void oneSlowBackupDelaysNoAcknowledgement(int replicaCount) {
    startCluster(new TestCluster(3, 1, replicaCount, 1), BUFFER_BYTES);
    String slowNodeId = getStatus().nodeIds().getFirst();
    cluster.network.requestDelayMillis =
        call -> isWrite(call) && call.to().startsWith(slowNodeId) ? 20_000 : 1;
    long startMillis = cluster.loop.getMillis();
    cluster.ingestTiles(1);
    long elapsedMillis = cluster.loop.getMillis() - startMillis;
    assertTrue(elapsedMillis < 500, elapsedMillis + " ms");
  }

  @Test
  void changeWithOneCopyIsNotSilentlyLost() throws IOException {
    startCluster(2, 1, BUFFER_BYTES);
    cluster.ingestTiles(1);
    cluster.storageNodes.getLast().kill();
    cluster.loop.runFor(60_000);
    LayoutRecord.Builder layout = LayoutRecord.newBuilder().setDataset("dataset").setName("layout");
    cluster.await(cluster.getLeader().term().submit(Command.newBuilder().setPutLayout(layout)));
    cluster.await(cluster.getLeader().backups().awaitBackup());
    RebuiltCatalog rebuilt = rebuildWithout(List.of(cluster.storageNodes.getFirst()));
    assertTrue(rebuilt.catalog().getCommandCount() < cluster.catalog.getCommandCount());
    assertTrue(rebuilt.findIncompleteness().orElseThrow().contains("[storage-0]"));
  }

  @ParameterizedTest
  @CsvSource({"2, 2", "3, 3", "3, 2"})
  void changeThatTooFewStorageNodesRecordIsNotAcknowledged(int storageCount, int stoppedCount)
      throws IOException {
    startClusterAtLatestLevel(storageCount);
    cluster.storageNodes.subList(0, stoppedCount).forEach(FakeNode::kill);
    cluster.loop.runFor(20_000);

    cluster.awaitFailure(ErrorCode.UNAVAILABLE, revokeUser());

    cluster.storageNodes.subList(0, stoppedCount).forEach(this::startNode);
    cluster.loop.runFor(2_000);
    cluster.await(cluster.getLeader().recordVersion(List.of()));
    assertEquals(1, rebuildWithout(List.of()).catalog().getPosition().getChangeCount());
  }

  @Test
  void backupThatLacksAnAcknowledgedRevocationIsIncomplete() throws IOException {
    startClusterAtLatestLevel(3);
    cluster.network.requestDelayMillis = call -> isWrite(call) ? -1 : 1;

    cluster.await(revokeUser());

    for (FakeNode lost : cluster.storageNodes) {
      String reason = rebuildWithout(List.of(lost)).findIncompleteness().orElseThrow();
      assertTrue(reason.contains("lack 1 later changes of users"), reason);
    }
  }

  @Test
  void rollbackThatLosesOnlyARevocationHaltsTheLeader() throws IOException {
    startClusterAtLatestLevel(3);
    byte[] copy = encode(cluster.catalog);
    cluster.await(revokeUser());
    cluster.raft.deposeLeader();
    cluster.loop.runFor(1_000);
    cluster.catalog.readSnapshot(new ByteArrayInputStream(copy)).run();
    restartCoordinators(BUFFER_BYTES);
    cluster.loop.runFor(5_000);

    String reason =
        cluster.awaitFailure(
            ErrorCode.CORRUPT_DATA,
            cluster.getLeader().rollbackCheck().awaitClearance(ErrorCode.CORRUPT_DATA));

    assertTrue(reason.contains("administrative change 1"), reason);
    assertEquals(1, rebuildWithout(List.of()).catalog().getPosition().getChangeCount());
  }

  @Test
  void leaderWhoseCatalogHasDivergedYieldsToOneThatHasEveryVersion() throws IOException {
    startClusterAtLatestLevel(3);
    byte[] copy = encode(cluster.catalog);
    long version = cluster.ingestTiles(1).getFirst().getVersion();
    cluster.loop.runFor(1_000);
    CatalogState diverged = (CatalogState) cluster.coordinators.get(1).getEnvironment().catalog();
    diverged.readSnapshot(new ByteArrayInputStream(copy)).run();

    cluster.electLeader(1);
    cluster.loop.runFor(3_000);

    assertEquals(version + 1, cluster.ingestTiles(1).getFirst().getVersion());
  }

  @Test
  void replyAboutAQueryWaitsForItsBackupUnlessThatIsSlow() throws IOException {
    startCluster(3, 1, BUFFER_BYTES);
    cluster.ingestTiles(1);
    long queryId = TestQuery.submit(cluster, "ada").id;
    cluster.await(cluster.getLeader().awaitQueryBackup());
    assertTrue(rebuildWithout(List.of()).catalog().findQuery(queryId).isPresent());

    cluster.network.requestDelayMillis = call -> isWrite(call) ? -1 : 1;
    TestQuery.submit(cluster, "ada");
    long startMillis = cluster.loop.getMillis();
    cluster.await(cluster.getLeader().awaitQueryBackup());
    assertTrue(cluster.loop.getMillis() - startMillis <= 510);
  }

  @Test
  void queryThatIsAcceptedDuringAStorageOutageIsInTheBackup() throws IOException {
    startCluster(3, 1, BUFFER_BYTES);
    cluster.ingestTiles(1);
    cluster.network.requestDelayMillis = call -> isWrite(call) ? -1 : 1;
    long queryId = TestQuery.submit(cluster, "ada").id;
    cluster.await(cluster.getLeader().awaitQueryBackup());

    Catalog restored = rebuildWithout(List.of()).catalog();

    assertEquals(cluster.catalog.getVersion(), restored.getVersion());
    KnownBugs.expectFailure(
        "K1245", restored.findQuery(queryId).isEmpty(), "the backup lacks an accepted query");
  }

  @Test
  void commandThatGivesAnotherVersionEndsAnIncompleteBackup() throws IOException {
    startCluster(2, 1, BUFFER_BYTES);
    cluster.ingestTiles(2);
    cluster.loop.runFor(1_500);
    long branchId = cluster.catalog.getLatestBranchId();
    CommandRecord record =
        CommandRecord.newBuilder()
            .setCommandCount(rebuildWithout(List.of()).catalog().getCommandCount() + 1)
            .setPreviousBranchId(branchId)
            .setBranchId(branchId)
            .setVersion(3)
            .build();
    Files.write(
        listFiles(cluster.storageNodes.getFirst(), false).getLast(),
        CommandFrames.encodeRecord(record).toByteArray(),
        StandardOpenOption.APPEND);

    RebuiltCatalog rebuilt = rebuildWithout(List.of());

    assertEquals(2, rebuilt.catalog().getVersion());
    assertTrue(rebuilt.findIncompleteness().orElseThrow().contains("gives version 2; expected 3"));
  }

  private void startClusterAtLatestLevel(int storageCount) {
    startCluster(
        new TestCluster(
            storageCount, 1, 2, 1, TestCluster.REPAIR_GRACE_MILLIS, FeatureLevels.LATEST),
        BUFFER_BYTES);
    cluster.ingestTiles(1);
  }

  /** Returns the acknowledgement of a change that takes no version. */
  private CompletableFuture<Void> revokeUser() {
    cluster.await(
        cluster
            .getLeader()
            .term()
            .submit(
                Command.newBuilder()
                    .setRequest(
                        RequestReply.newBuilder().setRequestHash(CatalogState.hashToken("request")))
                    .setRemoveUser(RemoveUser.newBuilder().setName("ada"))));
    return cluster.getLeader().recordVersion(List.of());
  }

  @Test
  void erasedNodesThatJoinedEmptyCoordinatorsAreAbsent() throws IOException {
    startCluster(3, 1, BUFFER_BYTES);
    cluster.ingestTiles(3);
    cluster.loop.runFor(INTERVAL_MILLIS);
    long generationId = cluster.catalog.getGenerationId();
    List<BackupSource> sources = openSourcesWithout(cluster.storageNodes.subList(0, 2));
    directory = directory.resolve("erased");
    startCluster(2, 2, BUFFER_BYTES);
    sources.addAll(openSourcesWithout(List.of()));

    RebuiltCatalog rebuilt =
        CatalogRebuilder.rebuildCatalog(sources, OptionalLong.of(generationId));
    assertEquals(List.of("storage-0", "storage-1"), rebuilt.absentNodeIds());
    KelvinException error =
        assertThrows(
            KelvinException.class,
            () -> CatalogRebuilder.rebuildCatalog(sources, OptionalLong.empty()));
    String expected = "%016x (version 3 or later, on [storage-2])".formatted(generationId);
    assertTrue(error.getMessage().contains(expected), error.getMessage());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void positionOfALaterGenerationWithoutASnapshotMakesTheBackupIncomplete(boolean isLineageSaved)
      throws IOException {
    startClusterAtLatestLevel(3);
    long generationId = cluster.catalog.getGenerationId();
    FakeNode node = cluster.storageNodes.getFirst();
    // After the restore of an older file, neither number need exceed the earlier generation's.
    node.position = node.position.toBuilder().setGenerationId(generationId + 1).build();
    if (isLineageSaved) {
      node.lineage =
          node.lineage.toBuilder()
              .setGenerationId(generationId + 1)
              .addEarlierGenerationIds(generationId)
              .build();
    }

    String reason = rebuildWithout(List.of()).findIncompleteness().orElseThrow();

    assertTrue(reason.contains("%016x".formatted(generationId + 1)), reason);
    RebuiltCatalog selected =
        CatalogRebuilder.rebuildCatalog(
            openSourcesWithout(List.of()), OptionalLong.of(generationId));
    assertTrue(selected.findIncompleteness().isEmpty());
  }

  @Test
  void positionOfAReplacedGenerationLeavesTheBackupComplete() throws IOException {
    startClusterAtLatestLevel(3);
    FakeNode node = cluster.storageNodes.getFirst();
    var replacedPosition = node.position;
    cluster.restoreBackup(encode(cluster.catalog), directory);
    cluster.loop.runFor(INTERVAL_MILLIS);
    node.position = replacedPosition;

    RebuiltCatalog rebuilt = rebuildWithout(List.of());

    assertEquals(cluster.catalog.getGenerationId(), rebuilt.catalog().getGenerationId());
    assertTrue(rebuilt.findIncompleteness().isEmpty());
  }

  @Test
  void twoAbsentNodesMakeARestoreUncertain() throws IOException {
    startCluster(4, 1, BUFFER_BYTES);
    cluster.ingestTiles(1);
    RebuiltCatalog rebuilt = rebuildWithout(cluster.storageNodes.subList(0, 2));
    assertTrue(rebuilt.findIncompleteness().orElseThrow().contains("[storage-0, storage-1]"));
  }

  @Test
  void backupIsKnownToBeCompleteWhileOneOfThreeRacksIsDown() throws IOException {
    startClusterWithRacks();
    long version = cluster.ingestTiles(1).getFirst().getVersion();

    RebuiltCatalog rebuilt = rebuildWithout(cluster.storageNodes.subList(0, 2));

    assertEquals(version, rebuilt.catalog().getVersion());
    KnownBugs.expectFailure(
        "K1262", rebuilt.findIncompleteness().isPresent(), "a complete backup is not known as one");
  }

  @Test
  void backupWithoutTheRackThatAloneTookAChangeIsNotComplete() throws IOException {
    startClusterWithRacks();
    cluster.storageNodes.subList(2, 6).forEach(FakeNode::kill);
    cluster.loop.runFor(20_000);
    long version = cluster.ingestTiles(1).getFirst().getVersion();

    RebuiltCatalog rebuilt = rebuildWithout(cluster.storageNodes.subList(0, 2));

    assertEquals(version - 1, rebuilt.catalog().getVersion());
    assertEquals(version - 1, rebuilt.latestKnownVersion());
    assertTrue(rebuilt.findIncompleteness().isPresent());
  }

  /** Starts three racks of two consecutive storage nodes. */
  private void startClusterWithRacks() {
    startCluster(
        new TestCluster(0, 1, 2, 1, TestCluster.REPAIR_GRACE_MILLIS, FeatureLevels.LATEST),
        BUFFER_BYTES);
    for (int index = 0; index < 6; index++) {
      startNode(cluster.addStorageNode("host-" + index, "rack-" + index / 2));
    }
    cluster.loop.runFor(INTERVAL_MILLIS);
  }

  @Test
  void tokenStaysRevokedAfterTheRestoreOfAnEarlierBackup() throws IOException {
    startClusterAtLatestLevel(3);
    UserRecord.Builder user =
        UserRecord.newBuilder()
            .setName("ada")
            .setRole(UserRole.USER_ROLE_QUERY)
            .setTokenHash(CatalogState.hashToken("token"));
    cluster.await(
        cluster
            .getLeader()
            .term()
            .submit(Command.newBuilder().setPutUser(PutUser.newBuilder().setUser(user))));
    byte[] backup = encode(cluster.catalog);
    cluster.await(revokeUser());
    assertTrue(rebuildWithout(List.of()).catalog().findUserByToken("token").isEmpty());

    cluster.restoreBackup(backup, directory);
    cluster.loop.runFor(INTERVAL_MILLIS);

    KnownBugs.expectFailure(
        "K1263", cluster.catalog.findUserByToken("token").isPresent(), "a revoked token is valid");
  }

  @Test
  void backupsMoveToAnotherHostAndOffDrainingAndDeadNodes() throws IOException {
    startCluster(0, 1, BUFFER_BYTES);
    IntStream.range(0, 5).forEach(_ -> startNode(cluster.addStorageNode("host-a")));
    cluster.loop.runFor(3_000);
    FakeNode remote = cluster.addStorageNode("host-b");
    startNode(remote);
    cluster.loop.runFor(3_000);
    assertTrue(getStatus().nodeIds().contains(remote.id));

    cluster.network.requestDelayMillis =
        call -> isWrite(call) && call.to().startsWith(remote.id) ? 500 : 1;
    cluster.ingestTiles(1);
    assertEquals(1, rebuildWithout(cluster.storageNodes.subList(0, 5)).catalog().getVersion());

    FakeNode drained = cluster.getNode(getStatus().nodeIds().get(0));
    FakeNode dead = cluster.getNode(getStatus().nodeIds().get(1));
    cluster.await(cluster.getLeader().membership().setDraining(cluster.getMember(drained), true));
    assertTrue(cluster.getLeader().backups().dependsOn(cluster.getMember(drained)));
    dead.kill();
    cluster.loop.runFor(10_000);
    assertTrue(cluster.getLeader().isDrained(cluster.getMember(drained)));
    assertEquals(3, getStatus().nodeIds().size());
    assertEquals(1, rebuildWithout(List.of(drained, dead, remote)).catalog().getVersion());
  }

  @Test
  void snapshotReplacesTheCommandsThatOverflowTheBuffer() throws IOException {
    startCluster(2, 1, 10_000);
    for (int index = 0; index < 120; index++) {
      LayoutRecord.Builder layout =
          LayoutRecord.newBuilder()
              .setDataset("dataset-" + index)
              .setName("layout")
              .setJson("x".repeat(8_000));
      cluster.getLeader().term().submit(Command.newBuilder().setPutLayout(layout));
    }
    cluster.ingestTiles(1);
    assertEquals(1, rebuildWithout(List.of()).catalog().getVersion());
    Path snapshot = listFiles(cluster.storageNodes.getFirst(), true).getLast();
    assertTrue(Files.size(snapshot) > BackupMethods.PART_BYTES);
  }

  @Test
  void rolledBackCoordinatorsKeepTheBackupsThatRecoverThem() throws IOException {
    startCluster(3, 1, BUFFER_BYTES);
    byte[] copy = encode(cluster.catalog);
    cluster.ingestTiles(3);
    cluster.raft.deposeLeader();
    cluster.loop.runFor(1_000);
    cluster.catalog.readSnapshot(new ByteArrayInputStream(copy)).run();
    restartCoordinators(BUFFER_BYTES);
    cluster.loop.runFor(5 * INTERVAL_MILLIS);
    cluster.awaitFailure(
        ErrorCode.CORRUPT_DATA,
        cluster.getLeader().rollbackCheck().awaitClearance(ErrorCode.CORRUPT_DATA));
    assertEquals(3, rebuildWithout(List.of()).catalog().getVersion());
  }

  @Test
  void fileNameIsNoPath() {
    WriteBackupRequest request = WriteBackupRequest.newBuilder().setName("../identity").build();
    BackupFiles files = new BackupFiles(directory, 0);
    assertEquals(
        ErrorCode.INVALID_INPUT,
        assertThrows(KelvinException.class, () -> files.writePart(request)).getCode());
  }

  private void startCluster(int storageCount, long seed, long bufferBytes) {
    startCluster(new TestCluster(storageCount, 1, 2, seed), bufferBytes);
  }

  private void startCluster(TestCluster created, long bufferBytes) {
    cluster = created;
    cluster.storageNodes.forEach(this::startNode);
    cluster.loop.runFor(1_000);
    restartCoordinators(bufferBytes);
    cluster.loop.runFor(3_000);
  }

  private void restartCoordinators(long bufferBytes) {
    cluster.restartWithBackups(bufferBytes, INTERVAL_MILLIS);
  }

  private void startNode(FakeNode node) {
    BackupService.start(new BackupFiles(directory.resolve(node.id), 0), node.start(), cluster.loop);
  }

  private CatalogBackups.Status getStatus() {
    return cluster.getLeader().backups().getStatus();
  }

  private RebuiltCatalog rebuildWithout(List<FakeNode> lostNodes) throws IOException {
    return CatalogRebuilder.rebuildCatalog(openSourcesWithout(lostNodes), OptionalLong.empty());
  }

  private List<BackupSource> openSourcesWithout(List<FakeNode> lostNodes) throws IOException {
    List<BackupSource> sources = new ArrayList<>();
    for (FakeNode node : cluster.storageNodes) {
      if (!lostNodes.contains(node)) {
        BackupSource files = BackupSource.openDirectory(node.id, directory.resolve(node.id));
        var listing =
            files.listing().toBuilder().setLineage(node.lineage).setPosition(node.position);
        sources.add(new BackupSource(node.id, listing.build(), files.reader()));
      }
    }
    return sources;
  }

  /** Returns the files in the order of their command counts. */
  private List<Path> listFiles(FakeNode node, boolean isSnapshot) throws IOException {
    Path dataDirectory = directory.resolve(node.id);
    return new BackupFiles(dataDirectory, 0)
        .listFiles().getNamesList().stream()
            .map(BackupFileName::parse)
            .filter(file -> file.isSnapshot() == isSnapshot)
            .sorted(Comparator.comparingLong(BackupFileName::commandCount))
            .map(file -> dataDirectory.resolve("catalog-backups").resolve(file.toString()))
            .toList();
  }

  private void damageFiles(boolean isSnapshot) throws IOException {
    for (FakeNode node : cluster.storageNodes) {
      for (Path file : listFiles(node, isSnapshot)) {
        flipByte(file, 0.5);
      }
    }
  }

  private static void flipByte(Path file, double fraction) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[(int) (bytes.length * fraction)] ^= 1;
    Files.write(file, bytes);
  }

  private static byte[] encode(CatalogState catalog) throws IOException {
    return catalog.captureSnapshot().openStream().readAllBytes();
  }

  private static boolean isWrite(FakeNetwork.Call call) {
    return call.request() instanceof WriteBackupRequest;
  }

  private static boolean isSnapshotWrite(FakeNetwork.Call call) {
    return call.request() instanceof WriteBackupRequest request
        && BackupFileName.parse(request.getName()).isSnapshot();
  }
}
