package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.coordinator.membership.Node;
import io.kelvin.core.ErrorCode;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.fakes.KnownBugs;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.DriverMethods;
import io.kelvin.protocol.proto.HeartbeatRequest;
import io.kelvin.protocol.proto.ReadChunkRequest;
import io.kelvin.protocol.proto.ReadChunkResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that does not reach the nodes. */
class ConnectivityTest {
  private final TestCluster cluster = new TestCluster(3, 2);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void leaderThatIsCutOffFromARoleResignsBeforeItDeclaresADeath(boolean isStorage) {
    cutLinks(List.of("c0:1"), isStorage ? cluster.storageNodes : cluster.computeNodes);
    cluster.loop.runUntil(() -> getTermNumber() == 2, 2_200);
    cluster.catalog.getNodes().forEach(node -> assertEquals(false, node.getIsDropped()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void leaderThatARoleCannotCallResignsBeforeItDeclaresADeath(boolean isStorage) {
    blockCalls(call -> isBlockedInbound(call, "c0:1", isStorage ? "storage" : "compute"));
    cluster.loop.runUntil(() -> getTermNumber() == 2, 2_200);
    cluster.loop.runFor(60_000);
    assertEquals(2, getTermNumber());
    cluster.catalog.getNodes().forEach(node -> assertEquals(false, node.getIsDropped()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"storage", "compute"})
  void leaderThatCannotCallARoleResigns(String role) {
    blockCalls(call -> call.from().equals("c0:1") && call.to().startsWith(role));
    cluster.loop.runUntil(() -> getTermNumber() == 2, 6_500);
    cluster.loop.runFor(60_000);
    assertEquals(2, getTermNumber());
  }

  @Test
  void oneWayBlocksThatNoFollowerAvoidsCauseNoElection() {
    List<Predicate<FakeNetwork.Call>> blocks =
        List.of(
            call -> call.to().startsWith("compute"),
            call -> isBlockedInbound(call, call.to(), "compute"),
            call ->
                isBlockedInbound(call, call.to(), call.to().equals("c0:1") ? "compute" : "storage"),
            call ->
                call.to().startsWith("compute")
                    ? call.from().equals("c0:1")
                    : !call.to().equals("c0:1") && isBlockedInbound(call, call.to(), "compute"));
    for (Predicate<FakeNetwork.Call> block : blocks) {
      blockCalls(_ -> false);
      cluster.loop.runFor(10_000);
      blockCalls(block);
      cluster.loop.runFor(30_000);
      assertEquals(1, getTermNumber());
    }
  }

  @Test
  void nodeThatOnlyTheFollowersReachBecomesLiveAgain() {
    FakeNode node = cluster.storageNodes.getFirst();
    cutLinks(List.of("c0:1"), List.of(node));
    cluster.loop.runFor(60_000);
    assertEquals(Node.State.LIVE, cluster.getMember(node).getState());
    cluster.loop.runFor(120_000);
    assertEquals(2, getTermNumber());
  }

  @Test
  void leaderThatCannotCallOneNodeResigns() {
    FakeNode node = cluster.storageNodes.getFirst();
    blockCalls(call -> call.from().equals("c0:1") && call.to().equals(node.getInfo().getAddress()));
    cluster.loop.runFor(180_000);
    assertEquals(Node.State.LIVE, cluster.getMember(node).getState());
    KnownBugs.expectFailure(
        "K854", getTermNumber() == 1, "a leader stays that cannot call a node which followers can");
  }

  @Test
  void coordinatorsThatEachMissOneNodeCauseNoElection() {
    blockCalls(
        call ->
            IntStream.range(0, 3)
                .anyMatch(
                    index ->
                        isBlockedInbound(
                            call,
                            "c%d:1".formatted(index),
                            cluster.storageNodes.get(index).getInfo().getAddress())));
    cluster.loop.runFor(180_000);
    assertEquals(Node.State.DEAD, cluster.getMember(cluster.storageNodes.getFirst()).getState());
    assertEquals(1, getTermNumber());
  }

  @Test
  void shortOrPartialOutboundBlocksCauseNoElection() {
    for (int index = 0; index < 20; index++) {
      blockCalls(call -> call.from().equals("c0:1") && call.to().startsWith("compute"));
      cluster.loop.runFor(2_900);
      blockCalls(_ -> false);
      cluster.loop.runFor(2_000 + cluster.random.nextLong(1_000));
    }
    String address = cluster.storageNodes.getFirst().getInfo().getAddress();
    blockCalls(call -> call.from().equals("c0:1") && call.to().equals(address));
    cluster.loop.runFor(30_000);
    assertEquals(1, getTermNumber());
  }

  @Test
  void nodesThatPauseAfterAnsweringAFollowerCauseNoElection() {
    cluster.computeNodes.forEach(node -> node.heartbeatDelayMillis = 1_000_000);
    AtomicBoolean isPaused = new AtomicBoolean();
    blockCalls(
        call -> {
          if (call.from().equals("c0:1") && call.method().equals(BlobMethods.PING_BACK)) {
            isPaused.set(true);
          }
          return isPaused.get() && call.to().startsWith("compute");
        });
    cluster.loop.runFor(30_000);
    assertEquals(true, isPaused.get());
    assertEquals(1, getTermNumber());
  }

  @Test
  void leadershipMovesToTheOnlyCoordinatorThatReachesTheNodesAndStays() {
    cutLinks(List.of("c0:1", "c1:1"), cluster.computeNodes);
    cluster.loop.runFor(60_000);
    assertEquals(3, getTermNumber());
  }

  @Test
  void nodesThatAreDownOrSlowOrRestartCauseNoElection() {
    cluster.computeNodes.forEach(FakeNode::kill);
    cluster.loop.runFor(30_000);
    cluster.storageNodes.forEach(node -> node.heartbeatDelayMillis = 5_000);
    for (int index = 0; index < 100; index++) {
      cluster.computeNodes.forEach(index % 2 == 0 ? FakeNode::start : FakeNode::kill);
      cluster.loop.runFor(cluster.random.nextLong(3_000));
    }
    assertEquals(1, getTermNumber());
  }

  @Test
  void followersThatLackTheOtherRoleCauseNoElection() {
    cluster.network.requestDelayMillis =
        call -> {
          boolean isLeaderLink = call.from().equals("c0:1");
          return call.to().startsWith(isLeaderLink ? "compute" : "storage") ? -1 : 1;
        };
    cluster.computeNodes.forEach(node -> node.heartbeatDelayMillis = 1_000_000);
    cluster.loop.runFor(60_000);
    assertEquals(1, getTermNumber());
  }

  @Test
  void leaderThatCannotOpenBulkConnectionsResigns() {
    cluster.network.isRejected = call -> call.method().isBulk() && call.from().equals("c0:1");
    failRelayedRead();
    cluster.loop.runUntil(() -> getTermNumber() == 2, 3_000);
    cluster.loop.runFor(60_000);
    assertEquals(2, getTermNumber());
  }

  @Test
  void bulkConnectionsThatNoCoordinatorCanOpenCauseNoElection() {
    cluster.network.isRejected = call -> call.method().isBulk();
    failRelayedRead();
    cluster.loop.runFor(60_000);
    assertEquals(1, getTermNumber());
  }

  @Test
  void busyBulkConnectionsCauseNoElection() {
    cluster.network.isRejected = call -> call.method().equals(DriverMethods.READ_CHUNK);
    blockCalls(call -> call.method().equals(BlobMethods.ECHO) && call.from().equals("c0:1"));
    for (int index = 0; index < 60; index++) {
      failRelayedRead();
      cluster.loop.runFor(1_000);
    }
    assertEquals(1, getTermNumber());
  }

  @Test
  void leaderWhoseLargeMessagesAreDroppedResigns() {
    blockCalls(call -> exceedsMtu(call) && call.from().equals("c0:1"));
    delayHeartbeats();
    cluster.loop.runUntil(() -> getTermNumber() == 2, 25_000);
    cluster.loop.runFor(60_000);
    assertEquals(2, getTermNumber());
  }

  @Test
  void mtuBlackHolesAtNodesOrOfShortDurationCauseNoElection() {
    blockCalls(call -> exceedsMtu(call) && call.from().equals("c0:1"));
    delayHeartbeats();
    cluster.loop.runFor(10_000);
    for (String addressPrefix : List.of("compute-0", "compute")) {
      blockCalls(call -> exceedsMtu(call) && call.to().startsWith(addressPrefix));
      delayHeartbeats();
      cluster.loop.runFor(60_000);
      assertEquals(1, getTermNumber());
    }
  }

  /** Chunks of one node arrive; the connection to the other one gets no bandwidth. */
  @ParameterizedTest
  @ValueSource(longs = {500, 8_000, 19_000})
  void saturatedLinkWithLateHeartbeatsCausesNoElection(long chunkIntervalMillis) {
    cluster.computeNodes.getFirst().chunkResponse.complete(ReadChunkResponse.getDefaultInstance());
    blockCalls(call -> call.method().equals(BlobMethods.ECHO) && call.from().equals("c0:1"));
    cluster.getLeader().term().schedulePeriodic(chunkIntervalMillis, () -> relayRead(30_000));
    for (int index = 0; index < 18; index++) {
      delayHeartbeats();
      cluster.loop.runFor(6_000);
    }
    assertEquals(1, getTermNumber());
  }

  @Test
  void leaderWhoseRelayedReadsStallBehindAnMtuBlackHoleResigns() {
    blockCalls(call -> exceedsMtu(call) && call.from().equals("c0:1"));
    relayRead(120_000);
    cluster.loop.runUntil(() -> getTermNumber() == 2, 25_000);
    cluster.loop.runFor(60_000);
    assertEquals(2, getTermNumber());
  }

  @Test
  void relayedReadsThatStallAtTheNodeCauseNoElection() {
    relayRead(120_000);
    cluster.loop.runFor(120_000);
    assertEquals(1, getTermNumber());
  }

  @Test
  void mtuBlackHoleTowardsHalfOfTheNodesIsDetectedDuringReadsFromTheOthers() {
    cluster.computeNodes.getFirst().chunkResponse.complete(ReadChunkResponse.getDefaultInstance());
    String address = cluster.computeNodes.getLast().getInfo().getAddress();
    blockCalls(call -> exceedsMtu(call) && call.from().equals("c0:1") && call.to().equals(address));
    for (int index = 0; index < 15; index++) {
      relayRead(30_000);
      delayHeartbeats();
    }
    assertEquals(2, getTermNumber());
  }

  /** The chunks of one node fill the link's queue, and the other's connection gets no bandwidth. */
  @Test
  void connectionThatStarvesOnASaturatedLinkCausesNoElection() {
    cluster.computeNodes.getFirst().chunkResponse.complete(ReadChunkResponse.getDefaultInstance());
    String address = cluster.computeNodes.getLast().getInfo().getAddress();
    cluster.network.requestDelayMillis =
        call ->
            !call.method().isBulk() || !call.from().equals("c0:1")
                ? 1
                : call.to().equals(address) ? -1 : 200;
    for (int index = 0; index < 30; index++) {
      relayRead(30_000);
      delayHeartbeats();
    }
    assertEquals(1, getTermNumber());
  }

  private static boolean exceedsMtu(FakeNetwork.Call call) {
    return call.request().getSerializedSize() > 9_000;
  }

  /** A dropped message delays the heartbeats that follow it on its connection. */
  private void delayHeartbeats() {
    FakeNode node = cluster.computeNodes.getFirst();
    node.heartbeatDelayMillis = 1_500;
    cluster.loop.runFor(4_000);
    node.heartbeatDelayMillis = 0;
  }

  private void failRelayedRead() {
    cluster.awaitFailure(ErrorCode.UNAVAILABLE, relayRead(1_000));
  }

  private CompletableFuture<ReadChunkResponse> relayRead(long timeoutMillis) {
    String address = cluster.computeNodes.getFirst().getInfo().getAddress();
    return cluster
        .getLeader()
        .term()
        .callRelay(
            address,
            DriverMethods.READ_CHUNK,
            ReadChunkRequest.getDefaultInstance(),
            timeoutMillis);
  }

  private void cutLinks(List<String> coordinatorAddresses, List<FakeNode> nodes) {
    List<String> addresses = nodes.stream().map(node -> node.getInfo().getAddress()).toList();
    cluster.network.requestDelayMillis =
        call -> {
          boolean isCut =
              call.request() instanceof HeartbeatRequest heartbeat
                  ? coordinatorAddresses.contains(call.to())
                      && addresses.contains(heartbeat.getInfo().getAddress())
                  : coordinatorAddresses.contains(call.from()) && addresses.contains(call.to());
          return isCut ? -1 : 1;
        };
  }

  private void blockCalls(Predicate<FakeNetwork.Call> isBlocked) {
    cluster.network.requestDelayMillis = call -> isBlocked.test(call) ? -1 : 1;
  }

  /** The heartbeats of all fake nodes come from one endpoint, so they are matched by content. */
  private static boolean isBlockedInbound(FakeNetwork.Call call, String address, String role) {
    String sender =
        call.request() instanceof HeartbeatRequest heartbeat
            ? heartbeat.getInfo().getAddress()
            : call.from();
    return call.to().equals(address) && sender.startsWith(role);
  }

  private long getTermNumber() {
    return cluster.getLeader().term().getNumber();
  }
}
