package io.kelvin.coordinator;

import static io.kelvin.coordinator.TestCluster.DATASET;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.coordinator.term.AbsenceTimeouts;
import io.kelvin.coordinator.term.LayoutPins;
import io.kelvin.core.ErrorCode;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommitUploadRequest;
import io.kelvin.protocol.proto.DeleteTile;
import io.kelvin.protocol.proto.HeartbeatRequest;
import io.kelvin.protocol.proto.HeartbeatResponse;
import io.kelvin.protocol.proto.Lineage;
import io.kelvin.protocol.proto.QueryPhase;
import io.kelvin.protocol.proto.RecoverSliceRequest;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.TileUpload;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Runs the restores again with the command move_tiles, and adds the recoveries that need it. */
final class TileMoveTest extends SegmentAdoptionTest {
  @Override
  int getFeatureLevel() {
    return FeatureLevels.TILE_MOVES;
  }

  @Test
  void segmentsOfNodesThatJoinAfterTheConfirmationAreAdopted() throws IOException {
    byte[] backup = captureCatalog();
    ingestTile("later");
    long segmentId = writeSegment(tiles, 0, 1, 2, 3);
    swapFiles(getTileIds(), segmentId);
    cluster.storageNodes.forEach(node -> node.tiles.remove(segmentId));
    restoreBackup(backup);
    enableCollection(0);

    for (String host : List.of("host-2", "host-3")) {
      FakeNode node = cluster.addStorageNode(host);
      node.lineage = Lineage.getDefaultInstance();
      addFile(node, segmentId);
      startNode(node);
    }
    cluster.loop.runFor(5_000);
    tiles.subList(0, 2).forEach(tile -> assertEquals(Set.of(segmentId), getFileIds(tile)));
    assertTrue(cluster.catalog.hasUnconfirmedTiles(segmentId));
    String message = awaitRefusal(0);
    assertTrue(message.contains("--delete-tiles 1 "), message);
    enableCollection(1);
    assertFalse(cluster.catalog.hasUnconfirmedTiles(segmentId));
  }

  @Test
  void unconfirmedSegmentKeepsThatStateAfterADrainAndAReload() throws IOException {
    long segmentId = adoptSegmentOfDrainedNodes();
    cluster.replaceCatalog(captureCatalog());
    cluster.loop.runFor(3_000);
    assertTrue(cluster.catalog.hasUnconfirmedTiles(segmentId));
    assertStoredUntilConfirmation(segmentId, false);
  }

  @Test
  void unconfirmedSegmentOutlivesThePurgeOfItsKnownTiles() throws IOException {
    long segmentId = adoptSegmentOfDrainedNodes();
    tiles.subList(0, 2).forEach(this::deleteTile);
    assertStoredUntilConfirmation(segmentId, true);
  }

  @Test
  void unconfirmedSegmentOutlivesItsRelease() throws IOException {
    long segmentId = adoptSegmentOfDrainedNodes();
    submitSwap(List.of(segmentId), writeSegment(tiles.subList(0, 2), 0, 1, 2, 3));
    assertStoredUntilConfirmation(segmentId, true);
  }

  @Test
  void tilesOfARetiredSegmentAreInTheConfirmedNumber() throws IOException {
    long segmentId = adoptSegmentOfDrainedNodes();
    try (LayoutPins.Pin _ = cluster.getLeader().term().getLayoutPins().pinLayout(DATASET)) {
      submitSwap(List.of(segmentId), writeSegment(tiles.subList(0, 2), 0, 1, 2, 3));
      assertStoredUntilConfirmation(segmentId, false);
    }
  }

  @Test
  void lateNodeIsRecognizedByTheMembersOfItsSegments() throws IOException {
    byte[] backup = captureCatalog();
    ingestTile("later");
    long knownId = writeSegment(tiles.subList(0, 2), 0, 1, 2, 3);
    long laterId = writeSegment(tiles.subList(2, 3), 0, 1, 2, 3);
    swapFiles(getTileIds(), knownId, laterId);
    cluster.storageNodes.forEach(node -> node.tiles.clear());
    restoreBackup(backup);
    enableCollection(0);

    FakeNode node = cluster.addStorageNode("host-2");
    // The leader refuses the fake's own heartbeats, which have no sample.
    node.lineage = Lineage.newBuilder().setClusterId(1).build();
    List.of(knownId, laterId).forEach(blobId -> addFile(node, blobId));
    startNode(node);
    String message = cluster.awaitFailure(ErrorCode.UNAVAILABLE, sendSample(node, laterId));
    assertTrue(message.contains("Keep the directory"), message);
    startNode(node);
    assertEquals(
        cluster.catalog.getLineage(),
        cluster.await(sendSample(node, laterId, knownId)).getLineage());
  }

  @Test
  void purgeKeepsASegmentThatALiveTileHasLeft() {
    TileRecord live = tiles.getFirst();
    long leftoverId = writeSegment(List.of(live), 0, 1, 2, 3);
    swapFiles(List.of(live.getBlobId()), leftoverId);
    long segmentId = writeSegment(tiles, 0, 1, 2, 3);
    swapFiles(List.of(leftoverId, tiles.getLast().getBlobId()), segmentId);
    deleteTile(tiles.getLast());
    List<FakeNode> holders = List.copyOf(cluster.storageNodes);
    holders.forEach(FakeNode::kill);
    FakeNode staleNode = cluster.addStorageNode("host-2");
    staleNode.kill();
    cluster.loop.runFor(AbsenceTimeouts.RESTART_MILLIS + 5_000);
    addFile(staleNode, leftoverId);
    startNode(staleNode);
    cluster.loop.runFor(COLLECTION_MILLIS);
    assertEquals(Set.of(leftoverId), getFileIds(live));
    assertTrue(cluster.catalog.findTileByBlobId(tiles.getLast().getBlobId()).isEmpty());

    holders.forEach(this::startNode);
    cluster.loop.runFor(COLLECTION_MILLIS);
    loseFile(leftoverId);
    assertEquals(Set.of(segmentId), getFileIds(live));
    holders.forEach(node -> assertTrue(node.tiles.contains(segmentId)));
  }

  @Test
  void damagedSegmentStaysUntilTheFilesOfItsMovedTilesAreVerified() {
    long leftoverId = writeSegment(tiles, 0, 1, 2, 3);
    swapFiles(getTileIds(), leftoverId);
    long segmentId = writeSegment(tiles, 0, 1, 2, 3);
    swapFiles(List.of(leftoverId), segmentId);
    isSalvagePossible = false;
    List<FakeNode> holders = List.copyOf(cluster.storageNodes);
    holders.forEach(node -> node.quarantinedTiles.add(segmentId));
    loseFile(segmentId);
    FakeNode staleNode = cluster.addStorageNode("host-2");
    addFile(staleNode, leftoverId);
    startNode(staleNode);

    cluster.loop.runFor(COLLECTION_MILLIS);
    tiles.forEach(tile -> assertEquals(Set.of(leftoverId), getFileIds(tile)));
    holders.forEach(node -> assertEquals(Set.of(segmentId), node.quarantinedTiles));
    addFile(holders.getFirst(), leftoverId);
    cluster.loop.runFor(COLLECTION_MILLIS);
    holders.forEach(node -> assertEquals(Set.of(), node.quarantinedTiles));
  }

  @Test
  void confirmedSegmentReplacesFilesThatTurnOutToBeDamaged() throws IOException {
    byte[] backup = captureCatalog();
    long segmentId = writeSegment(tiles, 0, 1, 2, 3);
    swapFiles(getTileIds(), segmentId);
    for (FakeNode node : cluster.storageNodes) {
      node.tiles.addAll(getTileIds());
      node.corruptTiles.addAll(getTileIds());
    }

    restoreBackup(backup);
    enableCollection(0);
    tiles.forEach(tile -> assertEquals(Set.of(segmentId), getFileIds(tile)));
    assertEquals(Set.of(segmentId), cluster.getStoredBlobIds());
  }

  @Test
  void segmentWithLostBlocksIsAdoptedIfNothingElseIsLeft() throws IOException {
    byte[] backup = captureCatalog();
    long segmentId = writeSegment(tiles, 0, 1, 2, 3);
    swapFiles(getTileIds(), segmentId);
    isSalvagePossible = false;
    for (FakeNode node : cluster.storageNodes) {
      node.tiles.remove(segmentId);
      node.quarantinedTiles.add(segmentId);
    }

    restoreBackup(backup);
    tiles.forEach(tile -> assertEquals(Set.of(segmentId), getFileIds(tile)));
    enableCollection(0);
    cluster.storageNodes.forEach(node -> assertEquals(Set.of(segmentId), node.quarantinedTiles));
  }

  @Test
  void tilesOfALostSegmentReturnToItsInputsWithoutAComputeNode() {
    cluster.computeNodes.forEach(FakeNode::kill);
    long west = writeSegment(tiles, 0, 1);
    long east = writeSegment(tiles, 2, 3);
    swapFiles(getTileIds(), west, east);
    long northEast = writeSegment(tiles, 2);
    try (LayoutPins.Pin _ = cluster.getLeader().term().getLayoutPins().pinLayout(DATASET)) {
      submitSwap(List.of(east), northEast, writeSegment(tiles, 3));
      loseFile(northEast);
      tiles.forEach(tile -> assertEquals(Set.of(west, east), getFileIds(tile)));
    }
    cluster.loop.runFor(COLLECTION_MILLIS);
    assertEquals(Set.of(west, east), cluster.getStoredBlobIds());
    assertEquals(List.of(), cluster.unsafeDeletions);
  }

  @Test
  void tileReturnsToItsInputAlthoughAnotherInputIsLostToo() {
    long segmentId = writeSegment(tiles, 0, 1, 2, 3);
    try (LayoutPins.Pin _ = cluster.getLeader().term().getLayoutPins().pinLayout(DATASET)) {
      submitSwap(getTileIds(), segmentId);
      cluster.storageNodes.forEach(node -> node.tiles.remove(getTileIds().getFirst()));
      loseFile(segmentId);
    }
    assertEquals(Set.of(segmentId), getFileIds(tiles.getFirst()));
    assertEquals(Set.of(getTileIds().getLast()), getFileIds(tiles.getLast()));
  }

  @Test
  void tileOfALostSegmentMovesToItsFileOnAReturningNode() {
    long segmentId = writeSegment(tiles, 0, 1, 2, 3);
    swapFiles(getTileIds(), segmentId);
    loseFile(segmentId);
    FakeNode staleNode = cluster.addStorageNode("host-2");
    staleNode.tiles.addAll(getTileIds());
    startNode(staleNode);

    cluster.loop.runFor(COLLECTION_MILLIS);
    assertEquals(Set.copyOf(getTileIds()), cluster.getStoredBlobIds());
    cluster.assertReplication(2);
  }

  @Test
  void tilesOfALostSegmentMoveToARewrittenSegmentOnAReturningNode() {
    long rewrittenId = writeSegment(tiles, 0, 1, 2, 3);
    swapFiles(getTileIds(), rewrittenId);
    long segmentId = writeSegment(tiles, 0, 1, 2, 3);
    swapFiles(List.of(rewrittenId), segmentId);
    loseFile(segmentId);
    FakeNode staleNode = cluster.addStorageNode("host-2");
    addFile(staleNode, rewrittenId);
    startNode(staleNode);

    cluster.loop.runFor(5_000);
    tiles.forEach(tile -> assertEquals(Set.of(rewrittenId), getFileIds(tile)));
    assertTrue(staleNode.tiles.contains(rewrittenId));
  }

  @Test
  void ingestRestoresTheTilesOfALostSegmentUnderTheirVersions() {
    long west = writeSegment(tiles, 0, 1);
    swapFiles(getTileIds(), west, writeSegment(tiles, 2, 3));
    loseFile(west);
    tiles.forEach(this::assertRestored);
    cluster.loop.runFor(COLLECTION_MILLIS);
    assertEquals(Set.copyOf(getTileIds()), cluster.getStoredBlobIds());
    assertEquals(0, cluster.countUnderReplicatedTiles());
  }

  @Test
  void ingestRestoresATileWhoseSegmentIsOnlyOnDeadNodes() {
    swapFiles(getTileIds(), writeSegment(tiles, 0, 1, 2, 3));
    cluster.storageNodes.forEach(FakeNode::kill);
    List.of("host-2", "host-3").forEach(host -> startNode(cluster.addStorageNode(host)));
    cluster.loop.runFor(AbsenceTimeouts.RESTART_MILLIS + 5_000);
    tiles.forEach(this::assertRestored);
  }

  @Test
  void uploadWhoseCopiesWereCollectedIsRepeated() {
    long segmentId = writeSegment(tiles, 0, 1, 2, 3);
    swapFiles(getTileIds(), segmentId);
    loseFile(segmentId);
    TileUpload upload = cluster.createUpload("a", "00");
    CommitUploadRequest commit =
        cluster.writeCopies(upload, cluster.await(cluster.placeTile(upload)));
    cluster.storageNodes.getFirst().tiles.remove(commit.getBlobId());
    cluster.awaitFailure(ErrorCode.FENCED, cluster.callLeader(LeaderMethods.COMMIT_UPLOAD, commit));
    assertRestored(tiles.getFirst());
  }

  @Test
  void queryThatFailsInAnEndedLayoutContinuesInThePresentOne() {
    TestQuery query = submitQueryOfLostSegment();
    cluster.await(query.fail(ErrorCode.DATA_UNAVAILABLE));
    cluster.loop.runFor(100);
    assertEquals(QueryPhase.QUERY_PHASE_ACTIVE, query.getRecord().getPhase());
    assertDriverHasPresentLayout(query);

    cluster.await(query.fail(ErrorCode.DATA_UNAVAILABLE));
    assertEquals(QueryPhase.QUERY_PHASE_FAILED, query.getRecord().getPhase());
  }

  @Test
  void queryThatStallsInAnEndedLayoutContinuesInThePresentOne() {
    TestQuery query = submitQueryOfLostSegment();
    cluster.await(query.reserveMemory());
    cluster.loop.runFor(5_000);
    assertDriverHasPresentLayout(query);
  }

  @Test
  void recomputationThatFailsInAnEndedLayoutContinuesInThePresentOne() {
    long segmentId = writeSegment(tiles, 0, 1, 2, 3);
    swapFiles(getTileIds(), segmentId);
    FakeNode owner = cluster.computeNodes.getFirst();
    TestQuery query = TestQuery.submit(cluster, "ada");
    cluster.await(query.finish(1, query.writeSlice(0, owner)));
    RecoverSliceRequest poll =
        RecoverSliceRequest.newBuilder()
            .setBlob(owner.results.removeFirst())
            .addLackingAddresses(owner.getInfo().getAddress())
            .build();
    cluster.await(cluster.callLeader(LeaderMethods.RECOVER_SLICE, poll));
    loseFile(segmentId);
    tiles.forEach(this::assertRestored);

    cluster.await(query.fail(ErrorCode.DATA_UNAVAILABLE));
    assertTrue(
        cluster.await(cluster.callLeader(LeaderMethods.RECOVER_SLICE, poll)).hasLostResult());
    assertDriverHasPresentLayout(query);
  }

  /** Returns a segment with one tile that the backup lacks, on nodes of the first confirmation. */
  private long adoptSegmentOfDrainedNodes() throws IOException {
    byte[] backup = captureCatalog();
    ingestTile("later");
    long segmentId = writeSegment(tiles, 0, 1, 2, 3);
    swapFiles(getTileIds(), segmentId);
    cluster.storageNodes.forEach(node -> node.tiles.remove(segmentId));
    // Its confirmation reserves a range above the segment's id.
    writeSegment(tiles.subList(2, 3), 0);
    restoreBackup(backup);
    enableCollection(1);
    List<FakeNode> lateNodes =
        List.of(cluster.addStorageNode("host-2"), cluster.addStorageNode("host-3"));
    for (FakeNode node : lateNodes) {
      addFile(node, segmentId);
      startNode(node);
    }
    cluster.loop.runFor(5_000);
    for (FakeNode node : lateNodes) {
      cluster.await(cluster.getLeader().membership().setDraining(cluster.getMember(node), true));
    }
    // A fake node cannot copy a segment.
    for (FakeNode node : cluster.storageNodes.subList(0, 2)) {
      addFile(node, segmentId);
      startNode(node);
    }
    cluster.loop.runFor(COLLECTION_MILLIS);
    lateNodes.forEach(node -> assertEquals(Set.of(), node.tiles));
    return segmentId;
  }

  private void assertStoredUntilConfirmation(long segmentId, boolean isForgotten) {
    cluster.loop.runFor(COLLECTION_MILLIS);
    assertEquals(isForgotten, cluster.catalog.findSegment(segmentId).isEmpty());
    cluster.storageNodes.subList(0, 2).forEach(node -> assertTrue(node.tiles.contains(segmentId)));
    String message = awaitRefusal(0);
    assertTrue(message.contains("--delete-tiles 1 "), message);
    enableCollection(1);
    assertFalse(cluster.catalog.hasUnconfirmedTiles(segmentId));
    assertEquals(!isForgotten, cluster.getStoredBlobIds().contains(segmentId));
  }

  /** Returns the response to the second heartbeat, which follows the leader's reads. */
  private CompletableFuture<HeartbeatResponse> sendSample(FakeNode node, Long... blobIds) {
    HeartbeatRequest heartbeat =
        HeartbeatRequest.newBuilder()
            .setInfo(node.getInfo())
            .addAllSampleBlobIds(List.of(blobIds))
            .build();
    cluster.awaitFailure(
        ErrorCode.UNAVAILABLE, cluster.callLeader(LeaderMethods.HEARTBEAT, heartbeat));
    cluster.loop.runFor(1_000);
    return cluster.callLeader(LeaderMethods.HEARTBEAT, heartbeat);
  }

  private void deleteTile(TileRecord tile) {
    DeleteTile.Builder deletion =
        DeleteTile.newBuilder().setDataset(DATASET).setTileId(tile.getTileId());
    cluster.await(cluster.getLeader().term().submit(Command.newBuilder().setDeleteTile(deletion)));
  }

  /** The segment is lost before the release of its inputs, and after the query's acceptance. */
  private TestQuery submitQueryOfLostSegment() {
    long segmentId = writeSegment(tiles, 0, 1, 2, 3);
    try (LayoutPins.Pin _ = cluster.getLeader().term().getLayoutPins().pinLayout(DATASET)) {
      submitSwap(getTileIds(), segmentId);
      TestQuery query = TestQuery.submit(cluster, "ada");
      loseFile(segmentId);
      return query;
    }
  }

  private void assertDriverHasPresentLayout(TestQuery query) {
    assertTrue(
        query.getRecord().getSpec().getLayoutVersion()
            < cluster.catalog.getOldestLayoutVersion(DATASET));
    assertEquals(
        cluster.catalog.getFileLayout(DATASET).getVersion(),
        query.getDriverNode().drivers.get(query.id).getSpec().getLayoutVersion());
  }

  private void assertRestored(TileRecord tile) {
    assertEquals(
        tile.getVersion(),
        cluster
            .await(cluster.uploadTile(cluster.createUpload(tile.getTileId(), "00")))
            .getVersion());
    assertEquals(Set.of(tile.getBlobId()), getFileIds(tile));
  }

  /** The restarts make the leader compare the disks with the catalog. */
  private void loseFile(long blobId) {
    for (FakeNode node : cluster.storageNodes) {
      node.tiles.remove(blobId);
      startNode(node);
    }
    cluster.loop.runFor(4_000);
  }
}
