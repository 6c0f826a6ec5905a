package io.kelvin.driver;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.NodeInfo;
import org.junit.jupiter.api.Test;

class FailureLimitsTest {
  @SuppressWarnings("NullAway") // recordEviction uses neither the scope nor the members.
  private final FailureLimits limits = new FailureLimits(null, null, 2);

  @Test
  void crashesOfTwelveExecutorsDoNotFailTheQuery() {
    for (int index = 0; index < 12; index++) {
      recordEviction("compute-" + index, 1);
    }
  }

  @Test
  void restartsOfOneExecutorDoNotFailTheQuery() {
    for (int incarnation = 1; incarnation <= 100; incarnation++) {
      recordEviction("compute-0", incarnation);
    }
  }

  @Test
  void repeatedEvictionsOfLiveProcessesFailTheQuery() {
    for (int index = 0; index < 12; index++) {
      recordEviction("compute-" + index % 2, 1);
    }
    KelvinException failure =
        assertThrows(KelvinException.class, () -> recordEviction("compute-0", 1));
    assertEquals(ErrorCode.INSUFFICIENT_NODES, failure.getCode());
  }

  private void recordEviction(String nodeId, int incarnation) {
    NodeInfo node = NodeInfo.newBuilder().setNodeId(nodeId).setIncarnation(incarnation).build();
    limits.recordEviction(node, "it does not respond");
  }
}
