package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.fakes.KnownBugs;
import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.PackReplacement;
import io.kelvin.protocol.proto.RecoverSliceRequest;
import io.kelvin.protocol.proto.RecoverSliceResponse;
import io.kelvin.protocol.proto.SliceResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A relay polls for a published slice, whose recomputed pack is on the node of the lost one. */
class SliceRecoveryTest {
  private static final int RECOMPUTATION_EPOCH = 2;

  private final TestCluster cluster = new TestCluster(3, 3);
  private final FakeNode owner = cluster.computeNodes.getLast();
  private TestQuery query;
  private RecoverSliceRequest firstPoll;
  private RecoverSliceRequest repeatedPoll;

  @BeforeEach
  void startRecomputation() {
    cluster.ingestTiles(3);
    query = TestQuery.submit(cluster, "ada");
    cluster.await(query.finish(1, query.writeSlice(0, owner)));
    firstPoll =
        RecoverSliceRequest.newBuilder()
            .setBlob(owner.results.iterator().next())
            .addLackingAddresses(owner.getInfo().getAddress())
            .build();
    RecoverSliceResponse response = pollLeader(firstPoll);
    assertEquals(List.of(), response.getAddressesList());
    repeatedPoll = firstPoll.toBuilder().setLostResult(response.getLostResult()).build();
  }

  @Test
  void sliceThatIsFinishedBetweenTwoPollsIsNotLostAgain() {
    SliceResult recomputed = query.writeSlice(0, owner).toBuilder().setAttemptId(2).build();
    cluster.await(query.reportSlices(RECOMPUTATION_EPOCH, recomputed));

    assertEquals(firstPoll.getLackingAddressesList(), pollLeader(repeatedPoll).getAddressesList());
    assertEquals(List.of(), fetchLostSlices());

    // This poll is of a relay that has failed to read the new pack too.
    pollLeader(firstPoll);
    assertEquals(List.of(recomputed), fetchLostSlices());
  }

  @Test
  void recomputationIsNoQueryOfItsUser() {
    int allowedCount = TestCluster.MAX_QUEUE_LENGTH - TestCluster.MAX_QUEUE_LENGTH / 10;
    for (int index = 0; index < allowedCount; index++) {
      TestQuery.submit(cluster, "ada");
    }
    assertEquals(allowedCount, cluster.catalog.getActiveQueries().size());
  }

  @Test
  void recomputationCanEndAlthoughNoNewPackIsReadable() {
    List<Integer> lostCounts = new ArrayList<>();
    for (int attemptId = 2; attemptId < 7; attemptId++) {
      SliceResult pack = query.writeSlice(0, owner).toBuilder().setAttemptId(attemptId).build();
      cluster.await(query.reportSlices(RECOMPUTATION_EPOCH, pack));
      pollLeader(firstPoll);
      lostCounts.add(fetchLostSlices().size());
    }
    assertEquals(List.of(1, 1, 1, 0, 0), lostCounts);
  }

  @Test
  void readersWaitForASliceHoweverOftenItsNodeCrashes() {
    for (int attemptId = 2; attemptId < 10; attemptId++) {
      SliceResult pack = query.writeSlice(0, owner).toBuilder().setAttemptId(attemptId).build();
      cluster.await(query.finish(query.getRecord().getEpoch(), pack));
      owner.start();
      cluster.loop.runFor(50);
      pollLeader(firstPoll);
      assertTrue(query.getStatus().isRecomputing(), "loss " + attemptId);
    }
  }

  @Test
  void readersWaitForASliceHoweverOftenItsIntactPackIsDamaged() {
    for (int attemptId = 2; attemptId < 10; attemptId++) {
      finishRecomputation(attemptId);
      owner.results.clear();
      pollLeader(firstPoll);
      assertTrue(query.getStatus().isRecomputing(), "loss " + attemptId);
    }
  }

  @Test
  void readersStopWaitingIfOnlyTheHolderCanReadTheNewPacks() {
    for (int attemptId = 2; attemptId < 5; attemptId++) {
      finishRecomputation(attemptId);
      pollLeader(firstPoll);
    }
    assertFalse(query.getStatus().isRecomputing());
  }

  @Test
  void readersStopWaitingIfNoNewPackIsEverIntact() {
    for (int attemptId = 2; attemptId < 5; attemptId++) {
      SliceResult pack = query.writeSlice(0, owner).toBuilder().setAttemptId(attemptId).build();
      owner.results.clear();
      cluster.await(query.finish(query.getRecord().getEpoch(), pack));
      pollLeader(firstPoll);
    }
    assertFalse(query.getStatus().isRecomputing());
  }

  @Test
  void readerOfAnEarlierPlanLosesNoSliceOfTheNewOne() {
    query.shape = query.shape.toBuilder().setPlanHash(7).build();
    SliceResult replanned = query.writeSlice(0, owner);
    cluster.await(query.reportSlices(RECOMPUTATION_EPOCH, replanned));

    assertEquals(List.of(), pollLeader(firstPoll).getAddressesList());
    assertEquals(List.of(), fetchLostSlices());

    cluster.await(query.finish(RECOMPUTATION_EPOCH, replanned));
    assertTrue(pollLeader(repeatedPoll).getIsUnknown());
    assertEquals(
        List.of(BlobMessages.createPackId(7, 0)),
        pollLeader(repeatedPoll).getReplacement().getPacksList().stream()
            .map(PackReplacement.Pack::getBlob)
            .toList());
  }

  @Test
  void readerKeepsWaitingForARecomputationInAnotherLayout() {
    query.shape = query.shape.toBuilder().setRecomputationHash(7).build();
    assertEquals(List.of(repeatedPoll.getLostResult()), fetchLostSlices());
    assertEquals(repeatedPoll.getLostResult(), pollLeader(firstPoll).getLostResult());
  }

  @Test
  void restoredTileEndsTheFailureOfARecomputationAtOnce() {
    cluster.await(cluster.uploadTile(cluster.createUpload("lost", "01")));
    for (FakeNode node : cluster.storageNodes) {
      node.kill();
      node.tiles.clear();
      node.start();
    }
    cluster.loop.runFor(1_500);
    cluster.await(query.fail(ErrorCode.DATA_UNAVAILABLE));
    cluster.awaitFailure(
        ErrorCode.DATA_UNAVAILABLE, cluster.callLeader(LeaderMethods.RECOVER_SLICE, firstPoll));

    cluster.await(cluster.uploadTile(cluster.createUpload("lost", "01")));
    assertTrue(pollLeader(firstPoll).hasLostResult());
    assertTrue(cluster.getLeader().queries().getRecovery().isRecomputing(query.id));
  }

  @Test
  void errorOfThePreviousLeadersDriverDoesNotEndTheNextRecomputation() {
    cluster.electLeader(1);
    cluster.loop.runFor(1_000);
    cluster.raft.commitDelayMillis = () -> 200;
    CompletableFuture<RecoverSliceResponse> poll =
        cluster.callLeader(LeaderMethods.RECOVER_SLICE, firstPoll);
    cluster.loop.runFor(50);
    assertEquals(RECOMPUTATION_EPOCH, query.getRecord().getEpoch());
    CompletableFuture<?> earlierEnd = query.fail(ErrorCode.CONFLICT);

    assertTrue(cluster.await(poll).hasLostResult());
    cluster.awaitFailure(ErrorCode.FENCED, earlierEnd);
    assertTrue(cluster.getLeader().queries().getRecovery().isRecomputing(query.id));
  }

  @Test
  void newLeaderKeepsTheDriverOfARecomputation() {
    cluster.await(query.reportProgress(RECOMPUTATION_EPOCH, 0.9));
    cluster.electLeader(1);
    CompletableFuture<?> report = query.reportProgress(RECOMPUTATION_EPOCH, 0.95);
    cluster.loop.runUntil(report::isDone, 5_000);
    KnownBugs.expectFailure(
        "K1249",
        report.isCompletedExceptionally()
            && KelvinException.from(report.exceptionNow()).getCode() == ErrorCode.FENCED,
        "an election ends a recomputation, which loses its unfinished slices");
  }

  private void finishRecomputation(int attemptId) {
    SliceResult pack = query.writeSlice(0, owner).toBuilder().setAttemptId(attemptId).build();
    cluster.await(query.finish(query.getRecord().getEpoch(), pack));
    cluster.loop.runFor(50);
  }

  private RecoverSliceResponse pollLeader(RecoverSliceRequest request) {
    return cluster.await(cluster.callLeader(LeaderMethods.RECOVER_SLICE, request));
  }

  private List<SliceResult> fetchLostSlices() {
    return cluster.await(query.reportSlices(RECOMPUTATION_EPOCH)).getLostSlicesList();
  }
}
