package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.coordinator.admission.Admission;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.PlanUsage;
import io.kelvin.protocol.proto.Reservation;
import io.kelvin.protocol.proto.ReserveMemoryRequest;
import io.kelvin.protocol.proto.ReserveMemoryResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private static final long CAPACITY =
      new MemoryBudget(FakeNode.MEMORY_BYTES).getAccumulatorBytes();

  private final FakeLoop loop = new FakeLoop();
  private final List<NodeInfo> nodes =
      IntStream.range(0, 4)
          .mapToObj(
              index ->
                  NodeInfo.newBuilder()
                      .setNodeId("n" + index)
                      .setCoreCount(1)
                      .setMemoryBudgetBytes(FakeNode.MEMORY_BYTES)
                      .build())
          .collect(Collectors.toCollection(ArrayList::new));
  private boolean isViewComplete = true;
  private int passCount;
  private final Admission admission =
      new Admission(
          loop,
          new Admission.ComputeNodes() {
            @Override
            public List<NodeInfo> getLiveComputeNodes() {
              return nodes;
            }

            @Override
            public List<NodeInfo> getSchedulableComputeNodes() {
              passCount++;
              return nodes;
            }

            @Override
            public boolean isComputeViewComplete() {
              return isViewComplete;
            }
          });
  private final Map<Long, ReserveMemoryResponse> grants = new HashMap<>();

  @Test
  void grantsGoToTheDriverNodeAndThenTheLeastLoaded() {
    reserve(createRequest(1, 2, 1_000, 1), "a");
    reserve(createRequest(2, 3, 1_000, 1), "a");
    assertEquals(List.of("n0", "n1"), getNodeIds(1));
    assertEquals(List.of("n0", "n2", "n3"), getNodeIds(2));
  }

  @Test
  void preferredNodesComeFirstWhileTheyHaveTheMemory() {
    reserve(createRequest(1, 1, CAPACITY, 1).addPreferredNodeIds("n3"), "a");
    reserve(createRequest(2, 2, 1_000, 1).addAllPreferredNodeIds(List.of("n2", "n3")), "a");
    assertEquals(List.of("n3"), getNodeIds(1));
    assertEquals(List.of("n2", "n0"), getNodeIds(2));
  }

  @Test
  void repeatedCallsOfALongQueueStartNoPass() {
    for (int queryId = 0; queryId <= 100; queryId++) {
      reserve(createRequest(queryId, 4, CAPACITY, 1), "a");
    }
    passCount = 0;
    loop.runFor(5_000);
    assertEquals(0, passCount);
    admission.releaseQuery(0);
    assertEquals(2, grants.size());
  }

  @Test
  void grantIsSpreadOverHosts() {
    for (int index = 0; index < nodes.size(); index++) {
      nodes.set(index, nodes.get(index).toBuilder().setHost("host" + index / 2).build());
    }
    reserve(createRequest(1, 2, 1_000, 1), "a");
    assertEquals(List.of("n0", "n2"), getNodeIds(1));
  }

  @Test
  void queuedQueryHasAReasonAndStartsOnRelease() {
    reserve(createRequest(1, 0, CAPACITY - 100, 1), "a");
    reserve(createRequest(2, 0, 1_000, 1), "a");
    assertEquals(
        new Admission.QueueStatus(
            1,
            "waiting for memory: needs 1000 bytes on each of 4 compute nodes, 100 bytes available"),
        admission.getQueueStatus(2));
    assertEquals(CAPACITY - 100, admission.getReservedBytes("n0"));
    admission.releaseQuery(1);
    assertEquals(4, grants.get(2L).getNodesCount());
    assertNull(admission.getQueueStatus(2));
  }

  @Test
  void requestThatCanNeverFitIsRefused() {
    CompletableFuture<ReserveMemoryResponse> response =
        admission.reserveMemory(createRequest(1, 0, CAPACITY + 1, 1).build(), "a", "n0", 0);
    assertEquals(ErrorCode.REFUSED, KelvinException.from(response.exceptionNow()).getCode());
  }

  @Test
  void requestPlannedForLargerNodesIsLoweredIfOneSliceFits() {
    reserve(createRequest(1, 0, CAPACITY + 1, 1).setFloorBytesPerNode(1_000), "a");
    assertEquals(4, grants.get(1L).getNodesCount());
    assertEquals(CAPACITY, grants.get(1L).getBytesPerNode());
  }

  @Test
  void requestAboveTheCapacityIsCappedIfItCanRunInPasses() {
    reserve(createRequest(1, 4, 10 * CAPACITY, 1).setMinBytesPerNode(1_000), "a");
    assertEquals(CAPACITY - CAPACITY / 8, grants.get(1L).getBytesPerNode());
  }

  @Test
  void smallQueryRunsBesideQueriesThatCouldUseAllMemory() {
    reserve(createRequest(1, 4, 10 * CAPACITY, 400).setMinBytesPerNode(CAPACITY / 4), "a");
    reserve(createRequest(2, 4, 10 * CAPACITY, 400).setMinBytesPerNode(CAPACITY / 4), "a");
    // Query 1 overruns its prediction, and query 2 is overdue.
    loop.runFor(500_000);
    reserve(createRequest(3, 4, CAPACITY / 16, 1), "b");
    assertEquals(Set.of(1L, 3L), grants.keySet());
    loop.runFor(110_000);
    reserve(createRequest(4, 4, CAPACITY / 64, 1), "b");
    assertEquals(Set.of(1L, 3L), grants.keySet(), "query 2 has waited for the maximum deferral");
  }

  @Test
  void shortQueryOvertakesALongOne() {
    reserve(createRequest(1, 0, CAPACITY, 1), "a");
    reserve(createRequest(2, 0, CAPACITY, 400), "b");
    loop.runFor(500);
    reserve(createRequest(3, 0, CAPACITY, 1), "c");
    assertEquals(2, admission.getQueueStatus(2).position());
    admission.releaseQuery(1);
    assertEquals(Set.of(1L, 3L), grants.keySet());
  }

  @Test
  void queriesBeyondTheirUsersLimitHaveDistinctPositions() {
    admission.setMaxRunningCounts(_ -> 1);
    LongStream.rangeClosed(1, 4)
        .forEach(id -> reserve(createRequest(id, 0, CAPACITY / 8, 40), "a"));
    assertEquals(
        List.of(1, 2, 3),
        LongStream.rangeClosed(2, 4)
            .mapToObj(id -> admission.getQueueStatus(id).position())
            .toList());
  }

  @Test
  void secondUserDoesNotWaitForTheBurstOfTheFirst() {
    LongStream.rangeClosed(1, 10).forEach(id -> reserve(createRequest(id, 0, CAPACITY, 40), "a"));
    loop.runFor(500);
    reserve(createRequest(11, 0, CAPACITY, 40), "b");
    assertEquals(1, admission.getQueueStatus(11).position());
  }

  @Test
  void streamOfSmallQueriesDoesNotStarveALargeOne() {
    long largeId = 1_000_000;
    long nextId = 1;
    reserve(createRequest(nextId++, 0, CAPACITY / 2, 8), "a");
    reserve(createRequest(largeId, 0, CAPACITY, 40), "b");
    // Each small query ends after the next one arrives, so memory is never free by itself.
    while (!grants.containsKey(largeId)) {
      assertTrue(loop.getMillis() < 25_000, "the large query waited past its deadline of 20 s");
      reserve(createRequest(nextId++, 0, CAPACITY / 2, 8), "a");
      loop.runFor(500);
      admission.releaseQuery(nextId - 2);
    }
    assertTrue(grants.size() > 30, "small queries passed the large one until its deadline");
  }

  @Test
  void queryAcceptedByAnEarlierLeaderKeepsItsDeadline() {
    reserve(createRequest(1, 0, CAPACITY / 2, 8), "a");
    CompletableFuture<ReserveMemoryResponse> overdue =
        admission.reserveMemory(createRequest(2, 0, CAPACITY, 40).build(), "b", "n0", 21_000);
    reserve(createRequest(3, 0, CAPACITY / 2, 8), "a");
    assertEquals(Set.of(1L), grants.keySet());
    admission.releaseQuery(1);
    assertEquals(4, overdue.resultNow().getNodesCount());
  }

  @Test
  void shortQueryBackfillsPreReservedMemory() {
    reserve(createRequest(1, 0, CAPACITY / 2, 4_000), "a");
    reserve(createRequest(2, 0, CAPACITY, 4), "b");
    loop.runFor(10_000);
    reserve(createRequest(3, 0, CAPACITY / 4, 8_000), "c");
    reserve(createRequest(4, 0, CAPACITY / 4, 1), "d");
    assertEquals(Set.of(1L, 4L), grants.keySet());
  }

  @Test
  void smallerGrantIsTakenOnlyIfItBeatsWaiting() {
    reserve(createRequest(1, 0, CAPACITY / 2, 40), "a");
    reserve(createRequest(2, 4, CAPACITY, 4_000).setMinBytesPerNode(1_000), "b");
    reserve(createRequest(3, 4, CAPACITY, 4).setMinBytesPerNode(1_000), "c");
    assertEquals(Set.of(1L, 3L), grants.keySet());
    assertEquals(CAPACITY / 2 - CAPACITY / 16, grants.get(3L).getBytesPerNode());
  }

  @Test
  void newLeaderGrantsNothingUntilHeartbeatsHaveRebuiltTheReservations() {
    isViewComplete = false;
    reserve(createRequest(2, 0, CAPACITY, 1), "a");
    reserve(createRequest(1, 4, 5_000, 1), "a");
    admission.applyHeartbeat(
        "n2", List.of(Reservation.newBuilder().setQueryId(1).setBytes(5_000).build()));
    assertEquals(Map.of(), grants);
    isViewComplete = true;
    admission.scheduleQueue();
    assertEquals(Set.of(1L), grants.keySet());
    assertEquals(List.of("n2"), getNodeIds(1));
  }

  @Test
  void grantThatHeartbeatsNeverShowLapses() {
    reserve(createRequest(1, 1, 1_000, 1), "a");
    admission.applyHeartbeat("n0", List.of());
    assertEquals(1_000, admission.getReservedBytes("n0"));
    loop.runFor(6_000);
    admission.applyHeartbeat("n0", List.of());
    assertEquals(0, admission.getReservedBytes("n0"));
  }

  @Test
  void memoryThatPlansHaveBorrowedIsNotGranted() {
    admission.setPlanUsage("n0", PlanUsage.newBuilder().setBorrowedBytes(CAPACITY / 2).build());
    reserve(createRequest(1, 0, CAPACITY / 3, 1), "a");
    reserve(createRequest(2, 0, CAPACITY / 3, 1), "a");
    assertEquals(Set.of(1L), grants.keySet());
  }

  @Test
  void requestThatCannotFitBesidePlansGetsLessAndKeepsItForItsNextDriver() {
    admission.setPlanUsage("n0", PlanUsage.newBuilder().setBorrowedBytes(CAPACITY / 2).build());
    reserve(createRequest(1, 0, CAPACITY, 1), "a");
    assertEquals(4, getNodeIds(1).size());
    assertEquals(CAPACITY / 2, grants.remove(1L).getBytesPerNode());

    admission.setPlanUsage("n0", PlanUsage.getDefaultInstance());
    reserve(createRequest(1, 0, CAPACITY, 1), "a");
    assertEquals(CAPACITY / 2, grants.get(1L).getBytesPerNode());
  }

  @Test
  void nodeWhosePlansLeaveNoRoomForOneSliceIsLeftOut() {
    PlanUsage usage = PlanUsage.newBuilder().setBorrowedBytes(CAPACITY / 8 * 7).build();
    nodes.forEach(node -> admission.setPlanUsage(node.getNodeId(), usage));
    reserve(createRequest(1, 0, CAPACITY / 2, 1).setFloorBytesPerNode(CAPACITY / 4), "a");
    assertEquals(Set.of(), grants.keySet());

    admission.setPlanUsage("n2", PlanUsage.getDefaultInstance());
    admission.scheduleQueue();
    assertEquals(List.of("n2"), getNodeIds(1));
  }

  @Test
  void memoryThatAPlanAwaitsGoesOnlyToSmallQueries() {
    admission.setPlanUsage("n0", PlanUsage.newBuilder().setAwaitedBytes(CAPACITY).build());
    reserve(createRequest(1, 0, CAPACITY / 2, 1_000), "a");
    reserve(createRequest(2, 0, 1_000, 1), "b");
    assertEquals(Set.of(2L), grants.keySet());
  }

  @Test
  void queryWaitsForBusyNodesInsteadOfTakingOneThatItExcludes() {
    reserve(createRequest(1, 3, CAPACITY, 1), "a");
    reserve(createRequest(2, 1, CAPACITY, 1), "a");
    assertEquals(List.of("n3"), getNodeIds(2));
    grants.remove(2L);

    reserve(createRequest(2, 1, CAPACITY, 1).addExcludedNodeIds("n3"), "a");
    loop.runFor(200_000);
    assertEquals(Set.of(1L), grants.keySet());
    admission.releaseQuery(1);
    assertEquals(List.of("n0"), getNodeIds(2));
  }

  @Test
  void excludedNodeIsGrantedIfNoOtherCouldHoldTheQuery() {
    nodes.set(3, nodes.get(3).toBuilder().setMemoryBudgetBytes(4 * FakeNode.MEMORY_BYTES).build());
    reserve(createRequest(1, 1, 2 * CAPACITY, 1).addExcludedNodeIds("n3"), "a");
    assertEquals(List.of("n3"), getNodeIds(1));
    reserve(createRequest(2, 1, 1, 1).addAllExcludedNodeIds(List.of("n0", "n1", "n2", "n3")), "a");
    assertEquals(List.of("n0"), getNodeIds(2));
  }

  @Test
  void latestQueriesOfAUserYieldToAnotherUsersQuery() {
    LongStream.rangeClosed(1, 200)
        .forEach(id -> reserve(createRequest(id, 0, CAPACITY / 4, 4_000), "a", 700_000));
    assertEquals(List.of(), listPreemptedIds());
    reserve(createRequest(201, 0, CAPACITY / 2, 0.1), "b");
    runScheduler(100);
    assertEquals(List.of(3L, 4L), listPreemptedIds());
    for (long queryId : List.of(4L, 3L)) {
      grants.remove(queryId);
      reserve(createRequest(queryId, 0, CAPACITY / 4, 4_000).setHasYielded(true), "a");
    }
    assertEquals(Set.of(1L, 2L, 201L), grants.keySet());
    runScheduler(100);
    assertEquals(List.of(), listPreemptedIds());
  }

  @Test
  void victimWithAnEarlierDeadlineDoesNotTakeItsMemoryBack() {
    ReserveMemoryRequest.Builder victim = createRequest(2, 0, CAPACITY * 3 / 8, 0.1);
    reserve(createRequest(1, 0, CAPACITY / 2, 0.1), "a");
    reserve(victim, "a");
    reserve(createRequest(3, 0, CAPACITY / 16, 0.1), "b");
    reserve(createRequest(4, 0, CAPACITY / 4, 0.1), "b");
    runScheduler(500);
    assertEquals(List.of(2L), listPreemptedIds());

    var regrant = admission.reserveMemory(victim.setHasYielded(true).build(), "a", "", 10_000);
    assertTrue(grants.containsKey(4L));
    assertFalse(regrant.isDone());
  }

  @Test
  void earliestQueryOfAUserIsNeverPreempted() {
    reserve(createRequest(1, 0, CAPACITY / 2, 4_000), "a");
    reserve(createRequest(2, 0, CAPACITY / 2, 4_000), "a");
    reserve(createRequest(3, 0, CAPACITY * 3 / 4, 0.1), "b");
    runScheduler(100);
    assertEquals(List.of(), listPreemptedIds());
  }

  @Test
  void userWithAnEqualShareDoesNotPreempt() {
    LongStream.rangeClosed(1, 5)
        .forEach(id -> reserve(createRequest(id, 0, CAPACITY / 4, 0.1), id <= 2 ? "a" : "b"));
    runScheduler(1_000);
    assertEquals(List.of(), listPreemptedIds());
  }

  @Test
  void longQueryPreemptsOnlyAtItsDeadline() {
    reserve(createRequest(1, 0, CAPACITY / 2, 4_000), "a");
    reserve(createRequest(2, 0, CAPACITY / 2, 4_000), "a");
    reserve(createRequest(3, 0, CAPACITY / 2, 40), "b");
    runScheduler(19_000);
    assertEquals(List.of(), listPreemptedIds());
    runScheduler(2_000);
    assertEquals(List.of(2L), listPreemptedIds());
  }

  @Test
  void queriesBeyondTheUsersRunningLimitStayQueued() {
    admission.setMaxRunningCounts(user -> user.equals("a") ? 1 : Integer.MAX_VALUE);
    reserve(createRequest(1, 0, 1_000, 1), "a");
    reserve(createRequest(2, 0, 1_000, 1), "a");
    reserve(createRequest(3, 0, 1_000, 1), "b");
    assertEquals(Set.of(1L, 3L), grants.keySet());
    admission.releaseQuery(1);
    assertEquals(Set.of(1L, 2L, 3L), grants.keySet());
  }

  @Test
  void largeQueryLeavesMemoryToTheSmallOnesOfABurst() {
    reserveSmallQueries(16);
    reserve(createRequest(100, 4, CAPACITY * 3 / 4, 1).setScannedReadingsPerCore(1e7), "a");
    runScheduler(60_000);
    assertFalse(grants.containsKey(100L));
    reserve(createRequest(101, 4, CAPACITY / 2, 1).setScannedReadingsPerCore(1e5), "a");
    assertTrue(grants.containsKey(101L));
    admission.releaseQuery(101);
    reserve(createRequest(102, 4, CAPACITY / 8, 1).setScannedReadingsPerCore(1e7), "a");
    assertTrue(grants.containsKey(102L));
    runScheduler(61_000);
    assertTrue(grants.containsKey(100L));
  }

  @Test
  void largeQueryTakesTheMemoryBesideFewSmallOnes() {
    reserveSmallQueries(15);
    reserve(createRequest(100, 4, CAPACITY * 3 / 4, 1).setScannedReadingsPerCore(1e7), "a");
    assertTrue(grants.containsKey(100L));
  }

  @Test
  void burstOfOneUserDoesNotHoldBackAnothersLargeQuery() {
    reserveSmallQueries(16);
    reserve(createRequest(100, 4, CAPACITY * 3 / 4, 1).setScannedReadingsPerCore(1e7), "b");
    assertTrue(grants.containsKey(100L));
  }

  private void reserveSmallQueries(int queryCount) {
    for (int queryId = 1; queryId <= queryCount; queryId++) {
      reserve(createRequest(queryId, 4, 1_000, 1).setScannedReadingsPerCore(1e5), "a");
    }
  }

  private void runScheduler(long millis) {
    loop.runFor(millis);
    admission.scheduleQueue();
  }

  private List<Long> listPreemptedIds() {
    return grants.keySet().stream().filter(admission::isPreempted).sorted().toList();
  }

  private static ReserveMemoryRequest.Builder createRequest(
      long queryId, int nodeCount, long bytes, double coreSeconds) {
    return ReserveMemoryRequest.newBuilder()
        .setQueryId(queryId)
        .setNodeCount(nodeCount)
        .setBytesPerNode(bytes)
        .setMinBytesPerNode(bytes)
        .setPredictedCoreSeconds(coreSeconds);
  }

  private void reserve(ReserveMemoryRequest.Builder request, String user) {
    reserve(request, user, 0);
  }

  /** Repeats the call while the query is queued, as a driver does. */
  private void reserve(ReserveMemoryRequest.Builder request, String user, long ageMillis) {
    admission
        .reserveMemory(request.build(), user, "n0", ageMillis)
        .thenAccept(
            response -> {
              if (response.getNodesCount() > 0) {
                grants.put(request.getQueryId(), response);
              } else {
                reserve(request, user, ageMillis);
              }
            });
  }

  private List<String> getNodeIds(long queryId) {
    return grants.get(queryId).getNodesList().stream().map(NodeInfo::getNodeId).toList();
  }
}
