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
import io.kelvin.protocol.proto.CommitUploadRequest;
import io.kelvin.protocol.proto.Lineage;
import io.kelvin.protocol.proto.QueryPhase;
import io.kelvin.protocol.proto.RecoverSliceRequest;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.TileUpload;
import java.io.IOException;
import java.util.List;
import java.util.Set;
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
