package io.kelvin.executor.partial;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.Expression;
import io.kelvin.core.Query;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.TaskKind;
import io.kelvin.scan.ChunkScanner;
import io.kelvin.scan.ScanPlan;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;

/**
 * The scan plan of one kind of a query's tasks, and its idle scanners. They are kept between tasks,
 * because a scanner has 200 KB of buffers or more. The references are weak, so they need no budget.
 * Thread-safe.
 */
public final class ScannerPool {
  private final ScanPlan plan;
  private final Queue<WeakReference<ChunkScanner>> idleScanners = new ConcurrentLinkedQueue<>();

  private ScannerPool(ScanPlan plan) {
    this.plan = plan;
  }

  /** Returns a pool for each kind of task that a plan of {@code shape} has. */
  static Map<TaskKind, ScannerPool> createPools(Query query, BlockLayout blocks, PlanShape shape) {
    ScannerPool unfiltered = new ScannerPool(new ScanPlan(query, blocks));
    if (!shape.hasBase()) {
      return Map.of(TaskKind.TASK_KIND_NEW_TILES, unfiltered);
    }
    // The variable is milliseconds over 1000 too, and that division keeps the order of any two
    // dates.
    String isKept =
        shape.getBase().getStartMillis() / 1000.0
            + " <= time < "
            + shape.getBase().getEndMillis() / 1000.0;
    Function<String, ScannerPool> createPool =
        condition -> new ScannerPool(unfiltered.plan.addCondition(Expression.parse(condition)));
    return Map.of(
        TaskKind.TASK_KIND_NEW_TILES, unfiltered,
        TaskKind.TASK_KIND_NEW_TIMES, createPool.apply("not " + isKept),
        TaskKind.TASK_KIND_KEPT, createPool.apply(isKept));
  }

  public ScanPlan getPlan() {
    return plan;
  }

  public ChunkScanner takeScanner() {
    for (WeakReference<ChunkScanner> idle; (idle = idleScanners.poll()) != null; ) {
      ChunkScanner scanner = idle.get();
      if (scanner != null) {
        return scanner;
      }
    }
    return plan.newScanner();
  }

  public void releaseScanner(ChunkScanner scanner) {
    idleScanners.add(new WeakReference<>(scanner));
  }
}
