package io.kelvin.testing.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.MessageLite;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.HeartbeatResponse;
import io.kelvin.protocol.proto.ReadBlobsRequest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A burst that overloads the compute nodes while the first queries' reads are pending. */
class QueryBurstTest {
  private static final int QUERY_COUNT = 48;
  private static final long MAX_READ_MILLIS = 3_000;

  /** Only the overload offset of a small query gives a read a deadline this early. */
  private static final int OVERLOAD_REMAINING_MILLIS = -60_000;

  private static final Configuration CONFIGURATION =
      new Configuration(
          Scenario.DIRECTED,
          /* storageCount= */ 3,
          /* computeCount= */ 2,
          /* replicaCount= */ 2,
          /* maxCoreCount= */ 1,
          /* memoryBudgetBytes= */ 256L << 20,
          /* hasUnequalBudgets= */ false,
          /* tileCount= */ 12,
          /* hotTileShare= */ 0,
          /* queryCount= */ 0,
          /* largeQueryShare= */ 0,
          /* sharesScans= */ true,
          /* writeCount= */ 0,
          /* maxLatencyMillis= */ 3,
          /* maxJobMillis= */ 30,
          /* loadMillis= */ 0);

  @TempDir Path directory;

  private int overloadReadCount;
  private int maxReportedQueryCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everyQueryIsExactThroughAChangeOfTheOrder(long seed) {
    runQueries(new SimulatedCluster(seed, _ -> CONFIGURATION, directory, false), QUERY_COUNT);
    assertTrue(overloadReadCount > 0);
    assertTrue(maxReportedQueryCount > QUERY_COUNT / 2);
  }

  @Test
  void nodeWithOneQueryFollowsTheLeadersCount() {
    SimulatedCluster cluster = new SimulatedCluster(1, _ -> CONFIGURATION, directory, false);
    HeartbeatResponse overload =
        HeartbeatResponse.newBuilder().setRunningQueryCount(QUERY_COUNT).build();
    cluster.network.addObserver(
        new FakeNetwork.Observer() {
          @Override
          public void onRequest(FakeNetwork.Call call) {
            if (isIndexRead(call)) {
              cluster.clock.schedule(
                  50,
                  () ->
                      cluster.computeNodes.forEach(
                          node -> node.executor.acceptHeartbeatResponse(overload)));
            }
          }
        });
    runQueries(cluster, 1);
    assertTrue(overloadReadCount > 0);
  }

  private void runQueries(SimulatedCluster cluster, int queryCount) {
    Faults faults = new Faults(cluster);
    WriteLoad writes = new WriteLoad(cluster, faults);
    cluster.start();
    cluster.clock.runFor(1_500);
    for (int index = 0; index < CONFIGURATION.tileCount(); index++) {
      writes.ingestNewTile();
    }
    cluster.clock.runUntil(writes::isIdle, 60_000);
    cluster.conditions.transferMillis =
        call -> {
          if (!call.method().equals(BlobMethods.READ_BLOBS)) {
            return 0;
          }
          return isIndexRead(call) ? 0 : cluster.random.nextLong(MAX_READ_MILLIS);
        };
    cluster.network.addObserver(
        new FakeNetwork.Observer() {
          @Override
          public void onRequest(FakeNetwork.Call call) {
            if (call.request() instanceof ReadBlobsRequest request
                && !isIndexRead(call)
                && request.getRemainingMillis() < OVERLOAD_REMAINING_MILLIS) {
              overloadReadCount++;
            }
          }

          @Override
          public void onResponse(FakeNetwork.Call call, MessageLite response) {
            if (response instanceof HeartbeatResponse heartbeat) {
              maxReportedQueryCount =
                  Math.max(maxReportedQueryCount, heartbeat.getRunningQueryCount());
            }
          }
        });

    List<QueryClient> clients = new ArrayList<>();
    for (int index = 0; index < queryCount; index++) {
      TestQuery query = index % 2 == 0 ? DirectedQueries.PARTITIONED : DirectedQueries.REPLICATED;
      clients.add(new QueryClient(cluster, writes, faults, query, "key-" + index));
      clients.getLast().submit(true);
      cluster.clock.runFor(10);
    }
    cluster.clock.runUntil(() -> clients.stream().allMatch(QueryClient::hasEnded), 600_000);
    clients.forEach(QueryClient::checkOutcome);
  }

  private static boolean isIndexRead(FakeNetwork.Call call) {
    return call.request() instanceof ReadBlobsRequest request
        && request.getRemainingMillis() == Integer.MIN_VALUE;
  }
}
