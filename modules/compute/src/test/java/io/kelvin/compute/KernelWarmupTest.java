package io.kelvin.compute;

import static org.junit.jupiter.api.Assertions.assertEquals;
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
    var tiles = WarmupTiles.loadTiles();
    var queries = WarmupQueries.createQueries(tiles);
    var segments = WarmupTiles.loadSegments();
    assertEquals(tiles.size(), segments.size());
    for (WarmupQuery query : queries) {
      segments.forEach(query::addLocally);
      tiles.forEach(query::addLocally);
      tiles.forEach(query::addAsRows);
      tiles.forEach(
          tile ->
              query.addShared(
                  tile, queries.getLast().equals(query) ? queries.getFirst() : queries.getLast()));
      assertTrue(query.finishBlocks() > 0);
    }
  }
}
