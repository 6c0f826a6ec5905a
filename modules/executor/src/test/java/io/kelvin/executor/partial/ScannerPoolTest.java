package io.kelvin.executor.partial;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.TaskKind;
import io.kelvin.scan.ChunkScanner;
import java.lang.ref.WeakReference;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ScannerPoolTest {
  private final Map<TaskKind, ScannerPool> pools = createPoolsWithBase();
  private final ScannerPool pool = pools.get(TaskKind.TASK_KIND_NEW_TILES);

  @Test
  void idleScannerIsReusedUntilItIsCollected() {
    ChunkScanner scanner = pool.takeScanner();
    pool.releaseScanner(scanner);
    assertSame(scanner, pool.takeScanner());

    WeakReference<ChunkScanner> idle = releaseNewScanner();
    System.gc();
    assertNull(idle.get());
    assertNotNull(pool.takeScanner());
  }

  @Test
  void plansOfAQueryWithABaseHaveOneMaskIndex() {
    pool.getPlan().buildMaskIndex(() -> {});

    assertEquals(3, pools.size());
    pools.values().forEach(other -> assertFalse(other.getPlan().needsMaskIndex()));
  }

  private WeakReference<ChunkScanner> releaseNewScanner() {
    ChunkScanner scanner = pool.takeScanner();
    pool.releaseScanner(scanner);
    return new WeakReference<>(scanner);
  }

  private static Map<TaskKind, ScannerPool> createPoolsWithBase() {
    Query query =
        QueryParser.parse(
            """
            {"dataset": "swath", "bbox": [0, 0, 9, 9], "grid": {"width": 1, "height": 1},
             "mask": {"type": "Polygon", "coordinates": [[[0, 0], [9, 0], [0, 9], [0, 0]]]},
             "aggregates": {"total": {"op": "sum", "value": "lat"}}}
            """);
    PlanShape.Builder shape = PlanShape.newBuilder();
    shape.getBaseBuilder().setEndMillis(1_000);
    return ScannerPool.createPools(query, new BlockLayout(query.grid(), 0, 0, 1), shape.build());
  }
}
