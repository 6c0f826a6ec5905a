package io.kelvin.coordinator;

import static io.kelvin.coordinator.TestCluster.DATASET;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.coordinator.admission.Admission;
import io.kelvin.coordinator.compaction.CompactionStatus;
import io.kelvin.coordinator.term.CatalogCapacity;
import io.kelvin.coordinator.term.CompactionOptions;
import io.kelvin.coordinator.term.LayoutPins;
import io.kelvin.core.ErrorCode;
import io.kelvin.fakes.KnownBugs;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.CompactionMethods;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommitUploadRequest;
import io.kelvin.protocol.proto.CompactionTaskResult;
import io.kelvin.protocol.proto.DeleteTile;
import io.kelvin.protocol.proto.FileLayout;
import io.kelvin.protocol.proto.ReserveMemoryRequest;
import io.kelvin.protocol.proto.SegmentGroup;
import io.kelvin.protocol.proto.SegmentRecord;
import io.kelvin.protocol.proto.TileUpload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The leader's part of compaction, with fake tasks. */
final class CompactionTest {
  private static final long QUIET_MILLIS = 20_000;
  private static final long MAX_DELAY_MILLIS = 200_000;
  private static final long AMPLE_SPACE_BYTES = 1 << 20;

  private TestCluster cluster;
  private FakeCompactor compactor;
  private int featureLevel = FeatureLevels.SEGMENTS;
  private int tileCount;
  private int chunksPerTile = 1;

  @AfterEach
  void checkDeletions() {
    assertEquals(List.of(), cluster.unsafeDeletions);
  }

  @Test
  void swapsTilesForSegmentsAndDeletesThem() {
    startCluster(false, AMPLE_SPACE_BYTES, 10);
    cluster.loop.runFor(2 * MAX_DELAY_MILLIS);
    assertEquals(List.of(), compactor.requests);

    CompactionStatus status = compactDataset();

    assertEquals(new CompactionStatus(true, 0, 0, 5, null, null), status);
    assertEquals(0, getLayout().getRetiredFileCount());
    assertOnlyRecordedFilesAreStored();
    assertNull(compactDataset().error());
    assertEquals(5, compactor.countBuildRequests());
  }

  /** K1024. Each tile is estimated at 2 MB, so the limit of a heap of 32 MiB holds two. */
  @Test
  void limitsTheRunningBatchesToAFractionOfTheHeap() {
    chunksPerTile = 20_000;
    startCluster(false, AMPLE_SPACE_BYTES, 6);
    compactor.changeResult =
        (request, result) -> {
          CompactionTaskResult.Builder changed = result.toBuilder();
          if (request.hasPlan()) {
            for (SegmentGroup.Builder group : changed.getPlanBuilder().getGroupsBuilderList()) {
              for (int range = 0; range < group.getSegments(0).getChunkCountsCount(); range++) {
                group.getSegmentsBuilder(0).setChunkCounts(range, chunksPerTile);
              }
            }
          }
          return changed.build();
        };

    startSlowBuilds();
    assertEquals(List.of(2), listBatchFileCounts());

    assertEquals(new CompactionStatus(true, 0, 0, 3, null, null), compactDataset());
    assertEquals(List.of(2, 2, 2), listBatchFileCounts());
    assertOnlyRecordedFilesAreStored();
  }

  /** K1222. Each tile is estimated at 200 kB, and the share of compaction is 256 KiB. */
  @Test
  void fullCatalogLeavesBatchesOnlyTheirOwnShare() {
    chunksPerTile = 2_000;
    startCluster(false, AMPLE_SPACE_BYTES, 4);
    long maxVersion = cluster.catalog.getVersion();
    for (int index = 0; !isCatalogFull(); index++) {
      cluster.await(cluster.uploadTile(cluster.createUpload("x".repeat(1_000) + index, "00")));
    }
    cluster.await(requestCompaction(maxVersion, 1));
    cluster.loop.runUntil(() -> !compactor.requests.isEmpty(), 10_000);
    assertEquals(List.of(1), listBatchFileCounts());
  }

  /** Nothing refuses a swap, so the limit on ingest must see segments before and after it. */
  @Test
  void segmentsCountTowardsTheCatalogsCapacity() {
    startCluster(false, AMPLE_SPACE_BYTES, 200);
    long tileBytes = cluster.catalog.estimateHeapBytes(Long.MAX_VALUE);
    long segmentBytes = 2 * FakeNode.TILE_HEADER.getLength();
    assertTrue(cluster.catalog.estimateHeapBytes(segmentBytes) >= tileBytes + 100 * 200);
    try (LayoutPins.Pin _ = cluster.getLeader().term().getLayoutPins().pinLayout(DATASET)) {
      assertEquals(100, compactDataset().segmentCount());
      long usedBytes = CatalogCapacity.measure(cluster.getLeader().term()).usedBytes();
      assertTrue(usedBytes >= tileBytes + 100 * 200, "got " + (usedBytes - tileBytes));
    }
  }

  /** K1307. The released inputs stay on the disks for the upload timeout. */
  @Test
  void delayedInputsKeepTheirSpaceAfterARestore(@TempDir Path directory) throws IOException {
    startCluster(false, 0, 100);
    cluster.restoreBackup(cluster.catalog.captureSnapshot().openStream().readAllBytes(), directory);
    cluster.loop.runFor(10_000);
    cluster.await(cluster.getLeader().replication().enableCollection(0));

    CompactionStatus status =
        cluster.await(requestCompaction(cluster.catalog.getVersion(), 20_000));

    long compactedCount = 100 - status.uncompactedTileCount();
    assertTrue(compactedCount > 0 && compactedCount <= 10, "compacted " + compactedCount);
    assertEquals(0, compactDataset().uncompactedTileCount());
  }

  @Test
  void leavesOutTilesAboveMaxVersion() {
    startCluster(false, AMPLE_SPACE_BYTES, 4);
    long maxVersion = cluster.catalog.getVersion();
    ingestTiles(3);
    assertEquals(3, cluster.await(requestCompaction(maxVersion, 30_000)).uncompactedTileCount());
  }

  @Test
  void refusesBelowItsFeatureLevel() {
    cluster = new TestCluster(2, 1);
    cluster.ingestTiles(1);
    String message = cluster.awaitFailure(ErrorCode.REFUSED, requestCompaction(1, 0));
    assertTrue(message.contains("max_feature_level"), message);
  }

  @Test
  void storesAtMostATenthTwiceWhileALayoutIsPinned() {
    startCluster(false, 1, 100);
    try (LayoutPins.Pin _ = cluster.getLeader().term().getLayoutPins().pinLayout(DATASET)) {
      CompactionStatus status = cluster.await(requestCompaction(Long.MAX_VALUE, 30_000));
      assertFalse(status.isFinished());
      assertTrue(status.waitingReason().contains("running queries"), status.waitingReason());
      assertTrue(status.uncompactedTileCount() >= 92 && status.uncompactedTileCount() < 100);

      cluster.electLeader(1);
    }
    assertEquals(0, compactDataset().uncompactedTileCount());
    assertOnlyRecordedFilesAreStored();
  }

  @Test
  void keepsTheInputsUntilTheirSegmentsAreRepaired() {
    startCluster(false, AMPLE_SPACE_BYTES, 4);
    try (LayoutPins.Pin _ = cluster.getLeader().term().getLayoutPins().pinLayout(DATASET)) {
      compactDataset();
      cluster.storageNodes.forEach(node -> node.isCopyFailing = true);
      loseCopies(listSegmentIds().getFirst(), 1);
    }
    cluster.loop.runFor(30_000);
    assertEquals(4, getLayout().getRetiredFileCount());

    cluster.storageNodes.forEach(node -> node.isCopyFailing = false);
    cluster.loop.runUntil(() -> getLayout().getRetiredFileCount() == 0, 120_000);
    assertEquals(2, compactor.countBuildRequests());
    assertOnlyRecordedFilesAreStored();
  }

  @Test
  void keepsTheInputsOfASegmentWhoseLossIsUnreported() {
    startCluster(false, AMPLE_SPACE_BYTES, 4);
    try (LayoutPins.Pin _ = cluster.getLeader().term().getLayoutPins().pinLayout(DATASET)) {
      compactDataset();
      cluster.storageNodes.forEach(node -> node.tiles.remove(listSegmentIds().getFirst()));
    }
    cluster.loop.runFor(2_000);
    assertEquals(4, getLayout().getRetiredFileCount());
  }

  @Test
  void rebuildsALostSegmentFromItsInputs() {
    startCluster(false, AMPLE_SPACE_BYTES, 4);
    long lostId;
    try (LayoutPins.Pin _ = cluster.getLeader().term().getLayoutPins().pinLayout(DATASET)) {
      compactDataset();
      lostId = listSegmentIds().getFirst();
      compactor.buildMillis = 20_000;
      loseCopies(lostId, 2);
    }
    cluster.loop.runFor(5_000);
    assertEquals(4, getLayout().getRetiredFileCount());

    cluster.loop.runUntil(() -> getLayout().getRetiredFileCount() == 0, 60_000);
    assertFalse(listSegmentIds().contains(lostId));
    assertOnlyRecordedFilesAreStored();
  }

  @Test
  void compactsTheTilesOfALostSegmentAgainAfterTheirMove() {
    featureLevel = FeatureLevels.TILE_MOVES;
    startCluster(false, AMPLE_SPACE_BYTES, 4);
    long lostId;
    try (LayoutPins.Pin _ = cluster.getLeader().term().getLayoutPins().pinLayout(DATASET)) {
      compactDataset();
      lostId = listSegmentIds().getFirst();
      loseCopies(lostId, 2);
    }
    cluster.loop.runFor(20_000);
    assertEquals(0, getLayout().getUncompactedTileCount());
    assertFalse(listSegmentIds().contains(lostId));
    assertOnlyRecordedFilesAreStored();
  }

  @Test
  void rebuildsFromTheTilesIfARewriteAndItsInputAreLost() {
    startCluster(false, AMPLE_SPACE_BYTES, 2);
    try (LayoutPins.Pin _ = cluster.getLeader().term().getLayoutPins().pinLayout(DATASET)) {
      compactDataset();
      long rewrittenId = listSegmentIds().getFirst();
      ingestTiles(2);
      compactDataset();
      assertFalse(listSegmentIds().contains(rewrittenId));
      cluster.storageNodes.forEach(node -> node.tiles.remove(rewrittenId));
      loseCopies(listSegmentIds().getFirst(), 2);
    }
    cluster.loop.runUntil(() -> getLayout().getRetiredFileCount() == 0, 60_000);
    assertEquals(4 * 50, getLayout().getSegmentReadingCount());
    assertOnlyRecordedFilesAreStored();
  }

  @Test
  void keepsTheOtherInputsOfALostSegmentIfOneIsLostToo() {
    startCluster(false, AMPLE_SPACE_BYTES, 4);
    long tileId = cluster.getLiveTiles().getFirst().getBlobId();
    try (LayoutPins.Pin _ = cluster.getLeader().term().getLayoutPins().pinLayout(DATASET)) {
      compactDataset();
      cluster.storageNodes.forEach(node -> node.tiles.remove(tileId));
      loseCopies(listSegmentIds().getFirst(), 2);
    }
    cluster.loop.runFor(60_000);
    assertEquals(4, getLayout().getRetiredFileCount());
  }

  @Test
  void failsWhileAnUnrecoverableSegmentHoldsTheSpace() {
    startCluster(false, 1, 100);
    long tileId = cluster.getLiveTiles().getFirst().getBlobId();
    try (LayoutPins.Pin _ = cluster.getLeader().term().getLayoutPins().pinLayout(DATASET)) {
      cluster.await(requestCompaction(Long.MAX_VALUE, 30_000));
      cluster.storageNodes.forEach(node -> node.tiles.remove(tileId));
      loseCopies(listSegmentIds().getFirst(), 2);
    }
    assertEquals(ErrorCode.DATA_UNAVAILABLE, compactDataset().error().getCode());
  }

  /** K1229. */
  @Test
  void continuesOnceTheTileOfAnUnrecoverableSegmentIsDeleted() {
    loseFirstTileAndItsSegment();
    assertEquals(ErrorCode.DATA_UNAVAILABLE, compactDataset().error().getCode());
    deleteTile("tile-0");
    CompactionStatus status = compactDataset();
    assertNull(status.error());
    assertEquals(0, status.uncompactedTileCount());
  }

  @Test
  void keepsALostInputThatReturnsDuringItsRelease() {
    long tileId = loseFirstTileAndItsSegment();
    cluster.loop.runFor(10_000);
    AtomicBoolean isVerifying = new AtomicBoolean();
    cluster.network.responseDelayMillis =
        call -> {
          boolean isConfirmation = call.method().equals(BlobMethods.CONFIRM_BLOB);
          if (isConfirmation) {
            isVerifying.set(true);
          }
          return isConfirmation ? 3_000 : 1;
        };
    deleteTile("tile-0");
    cluster.loop.runUntil(isVerifying::get, 10_000);
    cluster.storageNodes.getFirst().tiles.add(tileId);
    cluster.loop.runFor(TestCluster.RETENTION_MILLIS - 20_000);
    assertTrue(cluster.storageNodes.getFirst().tiles.contains(tileId));
  }

  @Test
  void continuesOnTheNodeWithTheLoanWhileAQueryWaitsForMemory() {
    startCluster(false, AMPLE_SPACE_BYTES, 40);
    FakeNode lender = cluster.computeNodes.getLast();
    lender.borrowedBytes = 4096;
    cluster.loop.runFor(1_000);
    Admission admission = cluster.getLeader().admission();
    long capacityBytes = new MemoryBudget(FakeNode.MEMORY_BYTES).getAccumulatorBytes();
    CompletableFuture<CompactionStatus> status = new CompletableFuture<>();
    for (int step = 0; !status.isDone(); step++) {
      // The first of each pair takes all memory, so that the second waits.
      for (long queryId = 2L * step + 1; queryId <= 2L * step + 2; queryId++) {
        ReserveMemoryRequest request =
            ReserveMemoryRequest.newBuilder()
                .setQueryId(queryId)
                .setBytesPerNode(capacityBytes)
                .build();
        var _ = admission.reserveMemory(request, "user", "", 0);
      }
      assertTrue(admission.hasWaitingQueries());
      status = step == 0 ? requestCompaction(Long.MAX_VALUE, 5_000) : status;
      cluster.loop.runFor(100);
    }
    assertTrue(status.join().isFinished(), status.join().toString());
    compactor.requests.forEach(
        request -> assertEquals(lender.getInfo().getIncarnation(), request.getIncarnation()));
  }

  @Test
  void pausesForAQueryThatTheLoansLeaveNoRoom() {
    startCluster(false, AMPLE_SPACE_BYTES, 400);
    cluster.computeNodes.forEach(node -> node.borrowedBytes = 4096);
    cluster.await(requestCompaction(Long.MAX_VALUE, 1_000));
    long capacityBytes = new MemoryBudget(FakeNode.MEMORY_BYTES).getAccumulatorBytes();
    ReserveMemoryRequest request =
        ReserveMemoryRequest.newBuilder()
            .setQueryId(1)
            .setBytesPerNode(capacityBytes)
            .setFloorBytesPerNode(capacityBytes)
            .build();
    var _ = cluster.getLeader().admission().reserveMemory(request, "user", "", 0);
    cluster.loop.runFor(10);
    int requestCount = compactor.requests.size();
    cluster.loop.runFor(CompactionMethods.LOAN_RETENTION_MILLIS + 500);
    assertEquals(requestCount, compactor.requests.size());
    cluster.loop.runFor(1_000);
    assertTrue(compactor.requests.size() > requestCount);
  }

  @Test
  void waitsWhileDisksAreFull() {
    startCluster(false, AMPLE_SPACE_BYTES, 4);
    cluster.storageNodes.stream().skip(1).forEach(node -> node.freeDiskBytes = 500);
    cluster.loop.runFor(2_000);
    CompactionStatus status = cluster.await(requestCompaction(Long.MAX_VALUE, 50_000));
    assertEquals("too few live storage nodes have free space", status.waitingReason());
    assertEquals(List.of(), compactor.requests);

    cluster.storageNodes.forEach(node -> node.freeDiskBytes = 1 << 20);
    assertEquals(0, compactDataset().uncompactedTileCount());
  }

  @Test
  void purgedTilesLeaveFullDisksWithoutARequest() {
    startCluster(true, AMPLE_SPACE_BYTES, 60);
    compactDataset();
    cluster.loop.runFor(5_000);
    for (FakeNode node : cluster.storageNodes) {
      // Only the reserve, an eighth of the disk, is left.
      node.capacityBytes = node.tiles.size() * FakeNode.TILE_HEADER.getLength() * 8 / 7;
    }
    cluster.loop.runFor(5_000);
    cluster.awaitFailure(ErrorCode.DISK_FULL, cluster.placeTile(cluster.createUpload("new", "01")));
    DeleteTile.Builder deletion =
        DeleteTile.newBuilder().setDataset(DATASET).setTileId("tile-0").setRequestId("deletion");
    cluster.await(cluster.getLeader().term().submit(Command.newBuilder().setDeleteTile(deletion)));
    cluster.loop.runFor(TestCluster.RETENTION_MILLIS + 30_000);
    assertEquals(59 * 50, getLayout().getSegmentReadingCount());
    assertEquals(0, getLayout().getRetiredFileCount());
    assertTrue(compactor.requests.getLast().getBuild().getUsesRewriteReserve());
  }

  @Test
  void purgedTilesLeaveTheDisksWhileOneOfTwoRacksIsFull() {
    startCluster(true, AMPLE_SPACE_BYTES, 0);
    for (int index = 0; index < 4; index++) {
      cluster.storageNodes.get(index).startInRack("rack-" + index / 2);
    }
    cluster.loop.runFor(5_000);
    ingestTiles(60);
    compactDataset();
    cluster.loop.runFor(5_000);
    for (FakeNode node : cluster.storageNodes.subList(0, 2)) {
      node.capacityBytes = node.tiles.size() * FakeNode.TILE_HEADER.getLength() * 8 / 7;
    }
    cluster.loop.runFor(5_000);
    for (int index = 0; index < 60; index += 2) {
      DeleteTile.Builder deletion =
          DeleteTile.newBuilder()
              .setDataset(DATASET)
              .setTileId("tile-" + index)
              .setRequestId("deletion-" + index);
      cluster.await(
          cluster.getLeader().term().submit(Command.newBuilder().setDeleteTile(deletion)));
    }
    cluster.loop.runFor(TestCluster.RETENTION_MILLIS + 120_000);
    assertEquals(30 * 50, getLayout().getSegmentReadingCount());
  }

  @Test
  void segmentsAvoidNodesInMaintenance() {
    startCluster(false, AMPLE_SPACE_BYTES, 20);
    FakeNode node = cluster.storageNodes.getFirst();
    cluster.await(
        cluster.getLeader().membership().setMaintenance(cluster.getMember(node), 600_000));
    assertEquals(0, compactDataset().uncompactedTileCount());
    assertEquals(Set.of(), node.tiles);
  }

  @Test
  void commitsABatchThatOutlastsTheUploadTimeout() {
    startCluster(false, AMPLE_SPACE_BYTES, 2);
    compactor.buildMillis = 5 * TestCluster.UPLOAD_TIMEOUT_MILLIS;
    assertNull(compactDataset().error());
    assertEquals(1, compactor.countBuildRequests());
    cluster.loop.runFor(2 * TestCluster.UPLOAD_TIMEOUT_MILLIS);
    assertTrue(cluster.catalog.getCollectionWatermark() > listSegmentIds().getFirst());
    assertOnlyRecordedFilesAreStored();
  }

  @Test
  void repeatsTheTasksOfALostComputeNodeAndDeletesTheirFiles() {
    startCluster(false, AMPLE_SPACE_BYTES, 4);
    startSlowBuilds();
    cluster.computeNodes.getFirst().kill();
    assertNull(compactDataset().error());
    assertEquals(3, compactor.countBuildRequests());
    assertOnlyRecordedFilesAreStored();
  }

  @Test
  void repeatsATaskThatMakesNoProgress() {
    startCluster(false, AMPLE_SPACE_BYTES, 2);
    compactor.buildMillis = Integer.MAX_VALUE;
    cluster.await(requestCompaction(Long.MAX_VALUE, 1_000));
    compactor.buildMillis = 0;
    assertNull(compactDataset().error());
    assertEquals(2, compactor.countBuildRequests());
  }

  @Test
  void movesATaskFromANodeWhoseDiskStalls() {
    startCluster(false, AMPLE_SPACE_BYTES, 4);
    compactor.buildMillis = Integer.MAX_VALUE;
    cluster.await(requestCompaction(Long.MAX_VALUE, 1_000));
    cluster.computeNodes.forEach(node -> node.isDiskSlow = true);
    cluster.loop.runFor(30_000);
    assertEquals(2, compactor.countBuildRequests());
    compactor.buildMillis = 0;
    for (FakeNode stalled : cluster.computeNodes) {
      cluster.computeNodes.forEach(node -> node.isDiskSlow = node.id.equals(stalled.id));
      cluster.loop.runFor(20_000);
    }
    assertEquals(4, compactor.countBuildRequests());
    assertNull(compactDataset().error());
  }

  @Test
  void rebuildsSegmentsWhoseNodeHasRestarted() {
    startCluster(false, AMPLE_SPACE_BYTES, 2);
    startSlowBuilds();
    cluster.storageNodes.forEach(FakeNode::start);
    assertNull(compactDataset().error());
    assertEquals(
        List.of(false, true, true),
        compactor.requests.stream().map(request -> request.hasBuild()).toList());
    assertEquals(1, getLayout().getSegmentCount());
  }

  @Test
  void resumesUnderANewLeaderAndCollectsTheOrphans() {
    startCluster(false, AMPLE_SPACE_BYTES, 4);
    startSlowBuilds();
    cluster.electLeader(1);
    cluster.loop.runFor(1_000);
    assertEquals(2, compactDataset().segmentCount());
    cluster.loop.runFor(3 * TestCluster.UPLOAD_TIMEOUT_MILLIS);
    cluster.storageNodes.forEach(FakeNode::start);
    assertOnlyRecordedFilesAreStored();
  }

  @Test
  void rejectsAPlanThatRepeatsOrOmitsAChunk() {
    startCluster(false, AMPLE_SPACE_BYTES, 4);
    assertNothingIsSwapped(
        ErrorCode.INTERNAL,
        result ->
            result.setPlan(result.getPlan().toBuilder().addGroups(result.getPlan().getGroups(0))));
    assertNothingIsSwapped(
        ErrorCode.INTERNAL, result -> result.setPlan(result.getPlan().toBuilder().removeGroups(0)));
    assertEquals(0, compactor.countBuildRequests());
  }

  @Test
  void deletesTheSegmentsOfARejectedSwap() {
    startCluster(false, AMPLE_SPACE_BYTES, 4);
    assertNothingIsSwapped(
        ErrorCode.CONFLICT,
        result -> {
          result
              .getSegmentsBuilderList()
              .forEach(segment -> segment.getContentBuilder().setMemberReadingCounts(0, 49));
          return result;
        });
  }

  @Test
  void compactsAroundAnUnreadableTileAndNamesIt() {
    startCluster(false, AMPLE_SPACE_BYTES, 5);
    long blobId = cluster.getLiveTiles().get(2).getBlobId();
    compactor.changeResult =
        (request, result) ->
            request.getInputsList().stream().anyMatch(input -> input.getBlobId() == blobId)
                ? createFailure(ErrorCode.DATA_UNAVAILABLE).addUnreadableBlobIds(blobId).build()
                : result;
    CompactionStatus status = compactDataset();
    assertEquals(1, status.uncompactedTileCount());
    assertEquals(ErrorCode.DATA_UNAVAILABLE, status.error().getCode());
    assertTrue(status.error().getMessage().contains("tile-2"), status.error().getMessage());
  }

  @Test
  void shrinksBatchesThatAreTooLargeForTheNodes() {
    startCluster(false, AMPLE_SPACE_BYTES, 16);
    compactor.changeResult =
        (request, result) ->
            request.getInputsCount() > 4 ? createFailure(ErrorCode.TOO_LARGE).build() : result;
    CompactionStatus status = compactDataset();
    assertNull(status.error());
    assertEquals(0, status.uncompactedTileCount());
  }

  @Test
  void compactsAroundATileThatNoNodeCanHoldUntilALargerNodeJoins() {
    startCluster(false, AMPLE_SPACE_BYTES, 256);
    long blobId = cluster.getLiveTiles().get(2).getBlobId();
    FakeNode largeNode = cluster.computeNodes.getLast();
    compactor.changeResult =
        (request, result) ->
            request.getInputsList().stream().anyMatch(input -> input.getBlobId() == blobId)
                    && (request.getIncarnation() != largeNode.getInfo().getIncarnation()
                        || largeNode.getInfo().getMemoryBudgetBytes() == FakeNode.MEMORY_BYTES)
                ? createFailure(ErrorCode.TOO_LARGE).build()
                : result;
    CompactionStatus status = compactDataset();
    assertEquals(1, status.uncompactedTileCount());
    assertEquals(ErrorCode.TOO_LARGE, status.error().getCode());
    assertTrue(status.error().getMessage().contains("tile-2"), status.error().getMessage());
    int requestCount = compactor.requests.size();
    assertEquals(ErrorCode.TOO_LARGE, compactDataset().error().getCode());
    assertEquals(requestCount, compactor.requests.size());

    largeNode.setMemoryBudgetBytes(2 * FakeNode.MEMORY_BYTES);
    compactor.restartNode(largeNode);
    cluster.loop.runFor(1_000);
    assertNull(compactDataset().error());
    assertEquals(0, getLayout().getUncompactedTileCount());
    assertOnlyRecordedFilesAreStored();
  }

  @Test
  void runsTheOtherBatchesAfterOneThatNeverVerifies() {
    startCluster(false, 0, 100);
    long blobId = cluster.getLiveTiles().getFirst().getBlobId();
    compactor.changeResult =
        (request, result) ->
            request.getInputsList().stream().anyMatch(input -> input.getBlobId() == blobId)
                ? createFailure(ErrorCode.CORRUPT_DATA).build()
                : result;
    CompactionStatus status = compactDataset();
    assertEquals(ErrorCode.CORRUPT_DATA, status.error().getCode());
    assertTrue(status.uncompactedTileCount() <= 10, status.toString());
  }

  /** K1220. */
  @ParameterizedTest
  @EnumSource(names = {"CORRUPT_DATA", "INTERNAL"})
  void compactsAroundTilesThatNeverVerifyAndNamesOne(ErrorCode code) {
    startCluster(false, AMPLE_SPACE_BYTES, 64);
    failBuildsOf(code, 20, 21, 50);
    CompactionStatus status = compactDataset();
    assertEquals(3, status.uncompactedTileCount());
    assertEquals(code, status.error().getCode());
    assertTrue(status.error().getMessage().matches(".*tile-(20|21|50).*"), status.toString());

    compactor.changeResult = (_, result) -> result;
    assertNull(compactDataset().error());
    assertEquals(0, getLayout().getUncompactedTileCount());
  }

  @Test
  void keepsATileThatNeverVerifiesOutOfLaterBatches() {
    startCluster(true, AMPLE_SPACE_BYTES, 2);
    failBuildsOf(ErrorCode.CORRUPT_DATA, 0);
    cluster.loop.runUntil(() -> getLayout().getUncompactedTileCount() == 1, 120_000);
    ingestTiles(16);
    compactor.requests.clear();
    cluster.loop.runUntil(() -> getLayout().getUncompactedTileCount() == 1, 600_000);
    assertEquals(List.of(17), listBatchFileCounts().stream().filter(count -> count > 1).toList());
  }

  @Test
  void stopsBisectingIfEveryBatchFails() {
    startCluster(false, AMPLE_SPACE_BYTES, 400);
    compactor.changeResult = (_, _) -> createFailure(ErrorCode.INTERNAL).build();
    assertEquals(ErrorCode.INTERNAL, compactDataset().error().getCode());
    // Seven passes, and five attempts of each batch. A complete bisection has 799 batches.
    assertTrue(compactor.requests.size() <= 7 * 5 * 66, "got " + compactor.requests.size());
  }

  /** K1221. */
  @Test
  void lostSegmentFailsRequestsOnlyWhileItHasALiveTile() {
    featureLevel = FeatureLevels.LATEST;
    startCluster(false, AMPLE_SPACE_BYTES, 2);
    compactDataset();
    deleteTile("tile-0");
    cluster.loop.runFor(TestCluster.RETENTION_MILLIS + 30_000);
    loseCopies(listSegmentIds().getFirst(), 2);
    assertEquals(ErrorCode.DATA_UNAVAILABLE, compactDataset().error().getCode());

    deleteTile("tile-1");
    assertNull(compactDataset().error());
    assertEquals(1, getLayout().getStaleSegmentCount());
  }

  @Test
  void purgedReadingsOnStoppedNodesFailARequest() {
    featureLevel = FeatureLevels.LATEST;
    startCluster(false, AMPLE_SPACE_BYTES, 2);
    compactDataset();
    deleteTile("tile-0");
    cluster.loop.runFor(TestCluster.RETENTION_MILLIS + 30_000);
    cluster.storageNodes.stream().filter(node -> !node.tiles.isEmpty()).forEach(FakeNode::kill);
    cluster.loop.runFor(20_000);
    deleteTile("tile-1");
    assertEquals(ErrorCode.DATA_UNAVAILABLE, compactDataset().error().getCode());
  }

  @Test
  void makesNoTinySegmentsAfterTheComputeNodesDisksWereFull() {
    startCluster(true, AMPLE_SPACE_BYTES, 16);
    compactor.changeResult = (_, _) -> createFailure(ErrorCode.DISK_FULL).build();
    cluster.loop.runFor(5 * QUIET_MILLIS);
    compactor.changeResult = (_, result) -> result;
    assertEquals(8, compactDataset().segmentCount());
  }

  @Test
  void avoidsATargetThatHasFailed() {
    startCluster(false, AMPLE_SPACE_BYTES, 40);
    String address = cluster.storageNodes.getFirst().getInfo().getAddress();
    compactor.changeResult =
        (request, result) ->
            request.getBuild().getOutputsList().stream()
                    .anyMatch(output -> output.getTargetAddressesList().contains(address))
                ? createFailure(ErrorCode.UNAVAILABLE).addFailedTargetAddresses(address).build()
                : result;
    assertNull(compactDataset().error());
    assertTrue(compactor.countBuildRequests() <= 20 + cluster.computeNodes.size());
  }

  @Test
  void compactsInTheBackgroundOnceQuietAndRemovesPurgedMembers() {
    startCluster(true, AMPLE_SPACE_BYTES, 0);
    for (int index = 0; index < 6; index++) {
      ingestTiles(1);
      cluster.loop.runFor(QUIET_MILLIS / 2);
    }
    assertEquals(List.of(), compactor.requests);
    cluster.loop.runFor(QUIET_MILLIS);
    assertEquals(0, getLayout().getUncompactedTileCount());

    DeleteTile.Builder deletion =
        DeleteTile.newBuilder().setDataset(DATASET).setTileId("tile-0").setRequestId("deletion");
    cluster.await(cluster.getLeader().term().submit(Command.newBuilder().setDeleteTile(deletion)));
    cluster.loop.runFor(TestCluster.RETENTION_MILLIS + 30_000);
    assertEquals(1, getLayout().getStaleSegmentCount());
    cluster.loop.runFor(MAX_DELAY_MILLIS - TestCluster.RETENTION_MILLIS);
    assertEquals(0, getLayout().getStaleSegmentCount());
    assertEquals(4, compactor.countBuildRequests());
    assertOnlyRecordedFilesAreStored();
  }

  @Test
  void frequentElectionsDoNotStopBackgroundCompaction() {
    startCluster(true, AMPLE_SPACE_BYTES, 4);
    // The scans are QUIET_MILLIS / 4 apart.
    for (int election = 1; election <= 30; election++) {
      cluster.electLeader(election % 3);
      cluster.loop.runFor(QUIET_MILLIS / 5);
    }
    assertEquals(0, getLayout().getUncompactedTileCount());
  }

  @Test
  void batchContinuesAfterAnElection() {
    featureLevel = FeatureLevels.LATEST;
    startCluster(false, AMPLE_SPACE_BYTES, 4);
    assertNull(compactDataset().error());
    long expectedBuildCount = compactor.countBuildRequests();

    startCluster(false, AMPLE_SPACE_BYTES, 4);
    startSlowBuilds();
    cluster.electLeader(1);
    cluster.loop.runFor(2_000);
    assertNull(compactDataset().error());
    assertEquals(expectedBuildCount, compactor.countBuildRequests());
    assertOnlyRecordedFilesAreStored();
  }

  @Test
  void batchFinishesAlthoughEachTaskOutlastsManyTerms() {
    featureLevel = FeatureLevels.LATEST;
    startCluster(false, AMPLE_SPACE_BYTES, 12);
    compactor.buildMillis = 2 * TestCluster.UPLOAD_TIMEOUT_MILLIS;
    cluster.await(requestCompaction(Long.MAX_VALUE, 1_000));
    runElections(40, 11_000);
    assertEquals(0, getLayout().getUncompactedTileCount());
    assertEquals(1 + 6, compactor.requests.size());
    assertEquals(List.of(), cluster.catalog.listCompactionSteps());
    assertOnlyRecordedFilesAreStored();
  }

  @Test
  void newLeaderRepeatsOnlyTheTasksWhoseLeasesHaveEnded() {
    featureLevel = FeatureLevels.LATEST;
    startCluster(false, AMPLE_SPACE_BYTES, 6);
    startSlowBuilds();
    cluster.loop.runUntil(() -> compactor.countBuildRequests() == 3, 60_000);
    cluster.loop.runFor(1_000);
    cluster.electLeader(1);
    compactor.expireLeases();
    cluster.loop.runFor(1_000);
    assertNull(compactDataset().error());
    assertEquals(4, compactor.countBuildRequests());
    assertOnlyRecordedFilesAreStored();
  }

  @Test
  void electionsDoNotHideATaskThatMakesNoProgress() {
    featureLevel = FeatureLevels.LATEST;
    startCluster(false, AMPLE_SPACE_BYTES, 2);
    compactor.buildMillis = Integer.MAX_VALUE;
    cluster.await(requestCompaction(Long.MAX_VALUE, 1_000));
    compactor.buildMillis = 0;
    runElections(12, 30_000);
    assertEquals(0, getLayout().getUncompactedTileCount());
    assertEquals(2, compactor.countBuildRequests());
  }

  @Test
  void inputsAreReleasedAlthoughReadingTheSegmentsOutlastsATerm() {
    featureLevel = FeatureLevels.LATEST;
    startCluster(false, AMPLE_SPACE_BYTES, 40);
    cluster.network.responseDelayMillis =
        call -> call.method().equals(BlobMethods.CONFIRM_BLOB) ? 3_000 : 1;
    cluster.await(requestCompaction(Long.MAX_VALUE, 3_000));
    runElections(30, 5_000);
    assertEquals(0, getLayout().getUncompactedTileCount());
    long retiredCount = getLayout().getRetiredFileCount();
    cluster.loop.runUntil(() -> getLayout().getRetiredFileCount() == 0, 120_000);
    KnownBugs.expectFailure(
        "K1083", retiredCount > 0, retiredCount + " inputs were kept until the elections ended");
  }

  @Test
  void abandonedBatchIsNotResumed() {
    featureLevel = FeatureLevels.LATEST;
    startCluster(false, AMPLE_SPACE_BYTES, 4);
    assertNothingIsSwapped(
        ErrorCode.UNAVAILABLE,
        result -> result.hasPlan() ? result : createFailure(ErrorCode.UNAVAILABLE));
    int requestCount = compactor.requests.size();
    runElections(1, 10_000);
    assertEquals(requestCount, compactor.requests.size());
  }

  @Test
  void resumedBatchLeavesOutATileThatHasBeenPurged() {
    featureLevel = FeatureLevels.LATEST;
    startCluster(false, AMPLE_SPACE_BYTES, 4);
    compactor.buildMillis = 2 * TestCluster.RETENTION_MILLIS;
    cluster.await(requestCompaction(Long.MAX_VALUE, 1_000));
    DeleteTile.Builder deletion =
        DeleteTile.newBuilder().setDataset(DATASET).setTileId("tile-0").setRequestId("deletion");
    cluster.await(cluster.getLeader().term().submit(Command.newBuilder().setDeleteTile(deletion)));
    runElections(10, 30_000);
    assertEquals(0, getLayout().getUncompactedTileCount());
    assertEquals(1, getLayout().getStaleSegmentCount());
    assertEquals(2, compactor.countBuildRequests());
  }

  @Test
  void halvesABatchWhoseSwapWouldExceedACommandBeforeBuildingIt() {
    startCluster(false, AMPLE_SPACE_BYTES, 0);
    // Each chunk becomes a segment of its own, which takes over 100 bytes of the swap.
    int chunkCount = 40_000;
    for (int index = 0; index < 2; index++) {
      TileUpload upload =
          cluster.createUpload("tile-" + tileCount++, "00").toBuilder().setKeepBoth(true).build();
      CommitUploadRequest.Builder commit =
          cluster.writeCopies(upload, cluster.await(cluster.placeTile(upload))).toBuilder();
      commit.getSectionsBuilder(0).setChunkCount(chunkCount).setReadingCount(chunkCount);
      cluster.await(
          cluster.callLeader(
              LeaderMethods.COMMIT_UPLOAD, commit.setPositionHash(tileCount).build()));
    }
    compactor.buildMillis = Integer.MAX_VALUE;
    compactor.changeResult =
        (request, _) -> {
          CompactionTaskResult.Builder result = CompactionTaskResult.newBuilder();
          for (int input = 0; request.hasPlan() && input < request.getInputsCount(); input++) {
            SegmentGroup.Builder group = result.getPlanBuilder().addGroupsBuilder();
            for (int chunk = 0; chunk < chunkCount; chunk++) {
              group
                  .addSegmentsBuilder()
                  .addInputIndices(input)
                  .addFirstChunks(chunk)
                  .addChunkCounts(1);
            }
          }
          return result.build();
        };
    cluster.await(requestCompaction(Long.MAX_VALUE, 1_000));
    assertEquals(
        List.of(1),
        compactor.requests.stream()
            .filter(request -> request.hasBuild())
            .map(request -> request.getInputsCount())
            .distinct()
            .toList());
  }

  /** Returns the tile's blob id. The swap's other inputs take all the space of compaction. */
  private long loseFirstTileAndItsSegment() {
    featureLevel = FeatureLevels.LATEST;
    startCluster(false, 1, 100);
    long tileId = cluster.getLiveTiles().getFirst().getBlobId();
    try (LayoutPins.Pin _ = cluster.getLeader().term().getLayoutPins().pinLayout(DATASET)) {
      cluster.await(requestCompaction(Long.MAX_VALUE, 30_000));
      cluster.storageNodes.forEach(node -> node.tiles.remove(tileId));
      loseCopies(listSegmentIds().getFirst(), 2);
    }
    return tileId;
  }

  private boolean isCatalogFull() {
    CatalogCapacity capacity = CatalogCapacity.measure(cluster.getLeader().term());
    return capacity.usedBytes() >= capacity.maxBytes();
  }

  private void failBuildsOf(ErrorCode code, int... tileIndices) {
    List<Long> blobIds =
        Arrays.stream(tileIndices)
            .mapToObj(index -> cluster.getLiveTiles().get(index).getBlobId())
            .toList();
    compactor.changeResult =
        (request, result) ->
            request.hasBuild()
                    && request.getInputsList().stream()
                        .anyMatch(input -> blobIds.contains(input.getBlobId()))
                ? createFailure(code).build()
                : result;
  }

  private void deleteTile(String tileId) {
    DeleteTile.Builder deletion =
        DeleteTile.newBuilder().setDataset(DATASET).setTileId(tileId).setRequestId(tileId);
    cluster.await(cluster.getLeader().term().submit(Command.newBuilder().setDeleteTile(deletion)));
  }

  private List<Integer> listBatchFileCounts() {
    return compactor.requests.stream()
        .filter(request -> request.hasPlan())
        .map(request -> request.getInputsCount())
        .toList();
  }

  private void runElections(int electionCount, long termMillis) {
    for (int election = 1; election <= electionCount; election++) {
      cluster.electLeader(election % 3);
      cluster.loop.runFor(termMillis);
    }
  }

  private void startCluster(boolean isBackground, long spareBytes, int tileCount) {
    CompactionOptions options =
        new CompactionOptions(
            isBackground,
            CompactionOptions.DEFAULT.shape(),
            CompactionOptions.DEFAULT.periodMillis(),
            QUIET_MILLIS,
            MAX_DELAY_MILLIS,
            spareBytes);
    cluster = new TestCluster(4, 2, 2, 1, TestCluster.REPAIR_GRACE_MILLIS, featureLevel, options);
    compactor = new FakeCompactor(cluster);
    ingestTiles(tileCount);
  }

  /** Without a position hash, a tile would await classification. */
  private void ingestTiles(int count) {
    for (int index = 0; index < count; index++) {
      TileUpload upload =
          cluster.createUpload("tile-" + tileCount++, "00").toBuilder().setKeepBoth(true).build();
      CommitUploadRequest commit =
          cluster.writeCopies(upload, cluster.await(cluster.placeTile(upload)));
      CommitUploadRequest.Builder request = commit.toBuilder().setPositionHash(tileCount);
      request.getSectionsBuilder(0).setChunkCount(chunksPerTile);
      cluster.await(cluster.callLeader(LeaderMethods.COMMIT_UPLOAD, request.build()));
    }
  }

  /** The restarts make the leader compare the disks with the catalog. */
  private void loseCopies(long blobId, int copyCount) {
    cluster.storageNodes.stream()
        .filter(node -> node.tiles.contains(blobId))
        .limit(copyCount)
        .forEach(node -> node.tiles.remove(blobId));
    cluster.storageNodes.forEach(FakeNode::start);
    cluster.loop.runFor(1_000);
  }

  /** Returns while the first build tasks run, which have written their files. */
  private void startSlowBuilds() {
    compactor.buildMillis = 5_000;
    assertFalse(cluster.await(requestCompaction(Long.MAX_VALUE, 1_000)).isFinished());
    assertTrue(compactor.countBuildRequests() > 0);
  }

  private CompletableFuture<CompactionStatus> requestCompaction(long maxVersion, long waitMillis) {
    return cluster
        .getLeader()
        .compaction()
        .awaitCompaction(DATASET, Math.min(maxVersion, cluster.catalog.getVersion()), waitMillis);
  }

  private CompactionStatus compactDataset() {
    long maxVersion = cluster.catalog.getVersion();
    return Stream.generate(() -> cluster.await(requestCompaction(maxVersion, 30_000)))
        .limit(20)
        .filter(CompactionStatus::isFinished)
        .findFirst()
        .orElseThrow();
  }

  private void assertNothingIsSwapped(
      ErrorCode expectedCode, UnaryOperator<CompactionTaskResult.Builder> change) {
    compactor.changeResult = (_, result) -> change.apply(result.toBuilder()).build();
    assertEquals(expectedCode, compactDataset().error().getCode());
    assertEquals(0, getLayout().getVersion());
    assertOnlyRecordedFilesAreStored();
  }

  private void assertOnlyRecordedFilesAreStored() {
    cluster.loop.runFor(2_000);
    List<Long> fileIds = new ArrayList<>(listSegmentIds());
    cluster
        .catalog
        .listUncompactedTiles(DATASET, 0, 1_000)
        .forEach(tile -> fileIds.add(tile.getBlobId()));
    assertEquals(
        fileIds.stream().flatMap(id -> Stream.of(id, id)).sorted().toList(),
        cluster.storageNodes.stream().flatMap(node -> node.tiles.stream()).sorted().toList());
  }

  private List<Long> listSegmentIds() {
    return cluster.catalog.findSegments(DATASET, 0, _ -> true, 1_000).segments().stream()
        .map(SegmentRecord::getContent)
        .map(content -> content.getBlobId())
        .toList();
  }

  private FileLayout getLayout() {
    return cluster.catalog.getFileLayout(DATASET);
  }

  private static CompactionTaskResult.Builder createFailure(ErrorCode code) {
    return CompactionTaskResult.newBuilder()
        .setErrorCode(code.getWireName())
        .setErrorMessage("test");
  }
}
