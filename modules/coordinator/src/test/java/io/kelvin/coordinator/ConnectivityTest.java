package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.protocol.proto.HeartbeatRequest;
import java.util.List;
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

  private long getTermNumber() {
    return cluster.getLeader().term().getNumber();
  }
}
