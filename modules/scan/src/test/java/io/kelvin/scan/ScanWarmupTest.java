package io.kelvin.scan;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Query;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ScanWarmupTest {
  @Test
  void everyQueryReachesItsSinkAndAnInterruptEndsTheWarmup() {
    Set<Query> createdQueries = new HashSet<>();
    Set<Query> scannedQueries = new HashSet<>();
    boolean isCompiled =
        ScanWarmup.warmUpKernels(
            Duration.ofMinutes(1),
            (query, _, stats) -> {
              query.checkVariables(stats.variables().keySet());
              createdQueries.add(query);
              return (_, _) -> {
                scannedQueries.add(query);
                Thread.currentThread().interrupt();
              };
            });
    assertTrue(Thread.interrupted());
    assertFalse(isCompiled);
    assertEquals(createdQueries, scannedQueries);
  }
}
