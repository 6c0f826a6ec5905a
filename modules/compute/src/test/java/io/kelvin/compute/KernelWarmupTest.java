package io.kelvin.compute;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class KernelWarmupTest {
  @Test
  void reportsUnoptimizedKernelsWhenTheTimeoutIsZero() {
    assertFalse(KernelWarmup.warmUpKernels(Duration.ZERO));
  }

  /** With assertions on, the accumulators check every value against the tiles' statistics. */
  @Test
  void everyQueryScansAndFinishesEveryTile() {
    var tiles = WarmupTiles.createTiles();
    for (WarmupQuery query : KernelWarmup.createQueries(tiles)) {
      tiles.forEach(query::addLocally);
      tiles.forEach(query::addAsRows);
      assertTrue(query.finishBlocks() > 0);
    }
  }
}
