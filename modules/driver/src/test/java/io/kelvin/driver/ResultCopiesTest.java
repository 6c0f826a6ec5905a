package io.kelvin.driver;

import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class ResultCopiesTest {
  @Test
  void secondCopyOfARunningQueryGoesToAnotherRack() {
    StubCluster cluster = new StubCluster(4, 10);
    cluster.packLength = 100;
    cluster.startDriver(StubCluster.createSpec(1, "ada", 0.005, ""));
    cluster.loop.runUntil(() -> cluster.endsByQuery.containsKey(1L), 600_000);
    assertTrue(cluster.packCopies.size() >= 20, cluster.packCopies.size() + " copies");
    for (StubCluster.PackCopy copy : cluster.packCopies) {
      assertNotEquals(copy.source().getRack(), copy.target().getRack());
    }
  }
}
