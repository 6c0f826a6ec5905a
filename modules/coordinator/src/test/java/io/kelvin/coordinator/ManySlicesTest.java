package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.coordinator.query.SliceRecovery;
import io.kelvin.core.ErrorCode;
import io.kelvin.fakes.Allocations;
import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.ListFinishedSlicesRequest;
import io.kelvin.protocol.proto.RecoverSliceRequest;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.protocol.proto.StartDriverRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The slices of a query exceed one log entry. */
class ManySlicesTest {
  private static final int MAX_ENTRY_BYTES = 6 << 20;
  private static final int SLICE_COUNT = 150_000;

  private final TestCluster cluster = new TestCluster(3, 3);
  private final FakeNode owner = cluster.computeNodes.getLast();
  private TestQuery query;
  private SliceResult[] slices;
  private int maxEntryBytes;

  @BeforeEach
  void submitQuery() {
    cluster.raft.addCommitListener(
        (command, _) -> maxEntryBytes = Math.max(maxEntryBytes, command.getSerializedSize()));
    cluster.ingestTiles(1);
    query = TestQuery.submit(cluster, "ada");
    SliceResult first = query.writeSlice(0, owner, cluster.storageNodes.getFirst());
    slices =
        IntStream.range(0, SLICE_COUNT)
            .mapToObj(index -> first.toBuilder().setSlice(index).setFirstBlock(index).build())
            .toArray(SliceResult[]::new);
    assertTrue(SLICE_COUNT * slices[SLICE_COUNT / 2].getSerializedSize() > MAX_ENTRY_BYTES);
  }

  @AfterEach
  void checkEntrySizes() {
    assertTrue(maxEntryBytes <= MAX_ENTRY_BYTES, "an entry of " + maxEntryBytes + " bytes");
  }

  @Test
  void resultIsPublishedWholeAlthoughTheDriverRepeatsItsCall() {
    CompletableFuture<?> first = query.finish(1, slices);
    cluster.await(query.finish(1, slices));
    cluster.await(first);
    cluster.await(query.finish(1, slices));
    assertPublished();
  }

  @Test
  void newLeaderCompletesAnInterruptedPublication() {
    var _ = query.finish(1, slices);
    cluster.loop.runUntil(() -> query.getRecord().getStagedSlicesCount() > 0, 1_000);
    cluster.electLeader(1);
    cluster.await(query.finish(1, slices));
    assertPublished();
  }

  @Test
  void recomputationWithAnotherPlanReplacesAllSlices() {
    cluster.await(query.finish(1, query.writeSlice(0, owner)));
    cluster.await(cluster.callLeader(LeaderMethods.RECOVER_SLICE, createLossReport()));
    query.shape = query.shape.toBuilder().setPlanHash(7).build();
    cluster.await(query.finish(2, slices));
    assertPublished();
  }

  @Test
  void pollForALostSliceDoesNotCopyTheSliceList() {
    slices[0] = query.writeSlice(0, owner);
    cluster.await(query.finish(1, slices));
    cluster.await(cluster.callLeader(LeaderMethods.RECOVER_SLICE, createLossReport()));
    long bytesPerPoll = measureBytesPerPoll(createLossReport(), 100);
    assertTrue(bytesPerPoll < SLICE_COUNT, bytesPerPoll + " bytes allocated per poll");
  }

  @Test
  void firstReportOfAnotherSliceDoesNotScanThePlan() {
    slices[0] = query.writeSlice(0, owner);
    slices[1] = slices[0].toBuilder().setSlice(1).build();
    cluster.await(query.finish(1, slices));
    cluster.await(cluster.callLeader(LeaderMethods.RECOVER_SLICE, createLossReport()));
    RecoverSliceRequest report =
        createLossReport().toBuilder()
            .setBlob(BlobMessages.createPackId(query.shape.getPlanHash(), 1))
            .build();
    long bytesPerPoll = measureBytesPerPoll(report, 1);
    assertTrue(bytesPerPoll < SLICE_COUNT, bytesPerPoll + " bytes allocated by the report");
    assertTrue(
        cluster
            .getLeader()
            .queries()
            .getRecovery()
            .isSliceLost(query.id, query.shape.getPlanHash(), 1));
  }

  @Test
  void reportsOfOneUnreachableNodeScanThePlanOnce() {
    slices[0] = query.writeSlice(0, owner);
    slices[1] = slices[0].toBuilder().setSlice(1).build();
    cluster.await(query.finish(1, slices));
    RecoverSliceRequest report =
        createLossReport().toBuilder()
            .clearLackingAddresses()
            .addUnreachableAddresses(owner.getInfo().getAddress())
            .build();
    cluster.await(cluster.callLeader(LeaderMethods.RECOVER_SLICE, report));
    SliceRecovery recovery = cluster.getLeader().queries().getRecovery();
    assertTrue(recovery.isSliceLost(query.id, query.shape.getPlanHash(), 1));
    assertFalse(recovery.isSliceLost(query.id, query.shape.getPlanHash(), 2));
    long bytesPerPoll = measureBytesPerPoll(report, 1);
    assertTrue(bytesPerPoll < SLICE_COUNT, bytesPerPoll + " bytes allocated by the report");
  }

  @Test
  void pollIsHeldWhileNoRecomputationCanStart() {
    slices[0] = query.writeSlice(0, owner);
    cluster.await(query.finish(1, slices));
    cluster.await(cluster.callLeader(LeaderMethods.RECOVER_SLICE, createLossReport()));
    cluster.await(query.fail(ErrorCode.INSUFFICIENT_NODES));
    var poll = cluster.callLeader(LeaderMethods.RECOVER_SLICE, createLossReport());
    cluster.loop.runFor(500);
    assertFalse(poll.isDone());
    assertTrue(cluster.await(poll).hasLostResult());
  }

  private long measureBytesPerPoll(RecoverSliceRequest report, int pollCount) {
    Runnable polls =
        () -> {
          for (int index = 0; index < pollCount; index++) {
            var _ = cluster.getLeader().queries().getRecovery().recoverSlice(report);
          }
        };
    return Allocations.measureBytes(polls) / pollCount;
  }

  private RecoverSliceRequest createLossReport() {
    return RecoverSliceRequest.newBuilder()
        .setBlob(BlobMessages.createPackId(query.shape.getPlanHash(), 0))
        .addLackingAddresses(owner.getInfo().getAddress())
        .build();
  }

  @Test
  void checkpointsHaveAllSlicesAndANewDriverListsThoseOfItsPlan() {
    cluster.await(query.reserveMemory());
    cluster.await(query.reportSlices(1, slices));
    cluster.loop.runUntil(() -> query.getRecord().getSlicesCount() == SLICE_COUNT, 3_000);
    query.getDriverNode().kill();
    cluster.electLeader(2);
    cluster.loop.runUntil(() -> query.getDriverNode().drivers.containsKey(query.id), 4_000);

    StartDriverRequest start = query.getDriverNode().drivers.get(query.id);
    assertTrue(start.getMustListSlices());
    assertEquals(0, start.getFinishedSlicesCount());
    assertEquals(List.of(slices[SLICE_COUNT - 1]), listLastSlices(query.shape.getPlanHash()));
    assertEquals(List.of(), listLastSlices(7));
  }

  private List<SliceResult> listLastSlices(long planHash) {
    ListFinishedSlicesRequest request =
        ListFinishedSlicesRequest.newBuilder()
            .setQueryId(query.id)
            .setEpoch(query.getRecord().getEpoch())
            .setPlanHash(planHash)
            .setFirstSlice(SLICE_COUNT - 1)
            .setSliceCount(10)
            .build();
    return cluster
        .await(cluster.callLeader(LeaderMethods.LIST_FINISHED_SLICES, request))
        .getSlicesList();
  }

  private void assertPublished() {
    assertTrue(List.of(slices).equals(query.getRecord().getSlicesList()));
    assertEquals(0, query.getRecord().getStagedSlicesCount());
  }
}
