package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.AwaitIdenticalQueryRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Queries with large masks, whose drivers wait for their plans' memory on one node. */
class DriverTextBudgetTest {
  private static final long ALLOWANCE_BYTES = 2 << 20;
  private static final int VERTEX_COUNT = 6_000;

  private final TestCluster cluster = new TestCluster(2, 1);
  private final FakeNode node = cluster.computeNodes.getFirst();
  private final List<TestQuery> queries = new ArrayList<>();

  @BeforeEach
  void submitQueries() {
    cluster.ingestTiles(1);
    for (int index = 0; index < 12; index++) {
      queries.add(submitMaskedQuery("ada"));
    }
  }

  @Test
  void driversStartInOrderAsEarlierOnesGetTheirPlans() {
    cluster.loop.runFor(200_000);
    assertTextIsBounded();
    assertTrue(queries.getLast().getStatus().waitReason().contains("for its text"));
    for (TestQuery query : queries) {
      assertEquals(1, query.getRecord().getEpoch());
      assertTrue(node.drivers.containsKey(query.id));
      node.areDriversStalled = true;
      cluster.await(query.reportProgress(1, 0));
      cluster.loop.runFor(100);
    }
  }

  @Test
  void otherUsersAndShortQueriesDoNotWait() {
    assertTextIsBounded();
    assertTrue(node.drivers.containsKey(submitMaskedQuery("bo").id));
    assertTrue(node.drivers.containsKey(TestQuery.submit(cluster, "ada").id));
  }

  @Test
  void textStaysBoundedAcrossAnElectionAndARestart() {
    cluster.electLeader(1);
    cluster.loop.runFor(10_000);
    assertTextIsBounded();
    node.start();
    cluster.loop.runFor(10_000);
    assertTextIsBounded();
    for (int index = 0; index < queries.size(); index++) {
      long queryId = node.drivers.keySet().iterator().next();
      cluster.await(cluster.getLeader().queries().cancelQuery(queryId));
      cluster.loop.runFor(1_000);
    }
    assertEquals(List.of(), cluster.catalog.getActiveQueries());
  }

  @Test
  void queryDoesNotWaitForAnIdenticalOneWithoutADriver() {
    TestQuery earlier = TestQuery.submit(cluster, "ada", createMaskedQuery(6));
    TestQuery later = TestQuery.submit(cluster, "bo", createMaskedQuery(6));
    assertFalse(node.drivers.containsKey(earlier.id));
    AwaitIdenticalQueryRequest request =
        AwaitIdenticalQueryRequest.newBuilder().setQueryId(later.id).build();
    assertFalse(
        cluster
            .await(cluster.callLeader(LeaderMethods.AWAIT_IDENTICAL_QUERY, request))
            .getIsWaiting());
  }

  private void assertTextIsBounded() {
    long textBytes =
        node.drivers.values().stream()
            .mapToLong(driver -> driver.getSpec().getQueryJsonBytes().size())
            .sum();
    assertTrue(
        textBytes > ALLOWANCE_BYTES / 2 && textBytes <= ALLOWANCE_BYTES,
        "the drivers hold " + textBytes + " bytes of text");
  }

  private TestQuery submitMaskedQuery(String user) {
    return TestQuery.submit(cluster, user, createMaskedQuery(7));
  }

  private static Query createMaskedQuery(double radius) {
    String ring =
        IntStream.rangeClosed(0, VERTEX_COUNT)
            .mapToDouble(vertex -> 2 * Math.PI * (vertex % VERTEX_COUNT) / VERTEX_COUNT)
            .mapToObj(
                angle ->
                    "[%s, %s]"
                        .formatted(8 + radius * Math.cos(angle), 4 + radius / 2 * Math.sin(angle)))
            .collect(Collectors.joining(","));
    return QueryParser.parse(
        TestCluster.QUERY_JSON.replace(
            "\"bbox\"",
            "\"mask\": {\"type\": \"Polygon\", \"coordinates\": [[%s]]}, \"bbox\""
                .formatted(ring)));
  }
}
