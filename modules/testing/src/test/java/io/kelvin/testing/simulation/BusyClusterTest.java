package io.kelvin.testing.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.protocol.BlobMethods;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A large cluster without faults, whose storage links are saturated and whose messages are late.
 */
class BusyClusterTest {
  private static final Pattern SUSPICION =
      Pattern.compile("evicting|cannot use|moving the driver|to DEAD|no longer leads");
  private static final long MAX_READ_MILLIS = 5_000;
  private static final long MAX_LATENESS_MILLIS = 2_000;
  private static final double LATE_SHARE = 0.1;
  private static final int QUERY_COUNT = 4;
  private static final Configuration CONFIGURATION =
      new Configuration(
          Scenario.DIRECTED,
          /* storageCount= */ 40,
          /* computeCount= */ 200,
          /* replicaCount= */ 2,
          /* maxCoreCount= */ 1,
          /* memoryBudgetBytes= */ 4L << 20,
          /* hasUnequalBudgets= */ false,
          /* tileCount= */ 200,
          /* hotTileShare= */ 0,
          /* queryCount= */ 0,
          /* largeQueryShare= */ 0,
          /* sharesScans= */ false,
          /* writeCount= */ 0,
          /* maxLatencyMillis= */ 3,
          /* maxJobMillis= */ 300,
          /* loadMillis= */ 0);

  @TempDir Path directory;

  @Test
  void noNodeIsEvictedOrDeclaredDead() {
    List<String> messages = new ArrayList<>();
    ScopedValue.where(TraceLogProvider.LISTENER, (message, _) -> messages.add(message))
        .run(this::runQueries);
    assertEquals(List.of(), messages.stream().filter(SUSPICION.asPredicate()).toList());
  }

  private void runQueries() {
    SimulatedCluster cluster = new SimulatedCluster(1, _ -> CONFIGURATION, directory, false);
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
          if (call.method().equals(BlobMethods.READ_BLOBS)) {
            return cluster.random.nextLong(MAX_READ_MILLIS);
          }
          return cluster.random.nextDouble() < LATE_SHARE
              ? cluster.random.nextLong(MAX_LATENESS_MILLIS)
              : 0;
        };
    for (int index = 0; index < QUERY_COUNT; index++) {
      TestQuery query = index % 2 == 0 ? DirectedQueries.PARTITIONED : DirectedQueries.REPLICATED;
      QueryClient client = new QueryClient(cluster, writes, faults, query, "key-" + index);
      client.submit(true);
      cluster.clock.runUntil(client::hasEnded, 600_000);
      client.checkOutcome();
    }
  }
}
