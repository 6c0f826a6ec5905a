package io.kelvin.driver;

import static io.kelvin.driver.StubCluster.createSpec;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.core.Json;
import io.kelvin.protocol.DriverMethods;
import io.kelvin.protocol.proto.StartDriverRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Queries on nodes that the leader finds slow. */
class SlowNodesTest {
  private static final String PARTITIONED = ", \"strategy\": \"partitioned\"";

  private final StubCluster cluster = new StubCluster(3, 200);

  @Test
  void newQueryOpensNoSessionOnASlowNode() {
    cluster.slowNodeIds.add("node-2");
    cluster.taskDelayMillisByNode.put("node-2", 600_000L);
    cluster.startDriver(createSpec(1, "ada", 1, PARTITIONED));
    assertEquals(0, waitForLostNodeCount());
    assertEquals(2, Json.getList(Json.parseObject(getStatsJson()), "nodes").size());
  }

  @Test
  void queryLeavesItsOnlyNodeOnceThatIsSlow() {
    cluster.busyNodeIds.addAll(List.of("node-0", "node-1"));
    cluster.taskDelayMillisByNode.put("node-2", 600_000L);
    cluster.startDriver(createSpec(1, "ada", 1, PARTITIONED));
    cluster.loop.runFor(1_000);
    cluster.busyNodeIds.clear();
    cluster.slowNodeIds.add("node-2");
    assertEquals(1, waitForLostNodeCount());
  }

  @Test
  void queryStaysOnASlowNodeThatTheLeaderGrantsAsTheLastResort() {
    cluster.slowNodeIds.addAll(List.of("node-0", "node-1", "node-2"));
    cluster.startDriver(createSpec(1, "ada", 1, PARTITIONED));
    assertEquals(0, waitForLostNodeCount());
  }

  @Test
  void replacementDriverHasEachParticipantAbandonItsCallsToASlowNode() {
    cluster.slowNodeIds.add("node-2");
    var _ =
        cluster.callDriverNode(
            DriverMethods.START_DRIVER,
            StartDriverRequest.newBuilder()
                .setSpec(createSpec(1, "ada", 1, PARTITIONED))
                .setEpoch(2)
                .build());
    assertEquals(0, waitForLostNodeCount());
    assertEquals(List.of("node-2", "node-2"), cluster.abandonedAddresses);
  }

  private long waitForLostNodeCount() {
    cluster.loop.runUntil(() -> cluster.endsByQuery.containsKey(1L), 60_000);
    assertEquals("", cluster.endsByQuery.get(1L).getErrorCode());
    return Json.getLong(Json.parseObject(getStatsJson()), "lost_node_count");
  }

  private String getStatsJson() {
    return cluster.endsByQuery.get(1L).getStatsJson();
  }
}
