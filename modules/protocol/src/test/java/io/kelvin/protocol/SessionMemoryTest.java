package io.kelvin.protocol;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.protocol.proto.PlanShape;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SessionMemoryTest {
  @Test
  void queryWithABaseIsChargedForThreeScanPlans() {
    PlanShape.Builder shape = PlanShape.newBuilder();
    long plainBytes = estimateBytesPerOperation(shape.build());
    shape.getBaseBuilder().setEndMillis(1);
    long baseBytes = estimateBytesPerOperation(shape.build());

    assertTrue(baseBytes > 2.8 * (double) plainBytes, baseBytes + " against " + plainBytes);
  }

  private static long estimateBytesPerOperation(PlanShape shape) {
    return (SessionMemory.estimateStateBytes(createQuery(41), shape, 1, 1)
            - SessionMemory.estimateStateBytes(createQuery(1), shape, 1, 1))
        / 40;
  }

  private static Query createQuery(int operationCount) {
    String sum =
        IntStream.rangeClosed(0, operationCount)
            .mapToObj(index -> "v" + index)
            .collect(Collectors.joining("+"));
    return QueryParser.parse(
        """
        {"dataset": "swath", "bbox": [0, 0, 1, 1], "grid": {"width": 1, "height": 1},
         "aggregates": {"total": {"op": "sum", "value": "%s"}}}
        """
            .formatted(sum));
  }
}
