package io.kelvin.planner;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.proto.PlanShape;

/**
 * Bounds the part of a query that its driver plans at a time, and thereby the driver's heap and the
 * time until the first read; see journal/plan-windows.md.
 */
public final class WindowSize {
  private static final int MAX_PAGE_COUNT = 8;
  private static final long MAX_BYTES = 48 << 20;

  /** One node can drive this many queries, each of which keeps its first window. */
  private static final int DRIVERS_PER_NODE = 12;

  // The heap that planning takes, and what a compute node has for it beyond its budget.
  private static final long BYTES_PER_SECTION = 160;
  private static final long BYTES_PER_TASK = 350;
  private static final long BASE_BYTES = 20 << 20;

  private WindowSize() {}

  /** Returns the number of pages per window for the query whose first page is given. */
  public static int choosePageCount(
      QueryModel model, SectionTable firstPage, ClusterProfile cluster) {
    PlanShape shape =
        ShapeChooser.chooseShape(
            model, firstPage.extrapolateCount(firstPage.getReadingCount()), cluster);
    long maxBytes = Math.min(MAX_BYTES, cluster.budget.getAccumulatorBytes() / DRIVERS_PER_NODE);
    return Math.clamp(maxBytes / Math.max(1, estimateBytes(firstPage, shape)), 1, MAX_PAGE_COUNT);
  }

  /**
   * Throws REFUSED if the window would exhaust its driver's heap, and after that the heap of each
   * replacement driver.
   */
  static void checkWindow(SectionTable window, PlanShape shape, MemoryBudget budget) {
    long neededBytes = estimateBytes(window, shape);
    if (neededBytes > getAvailableBytes(budget)) {
      throw new KelvinException(
          ErrorCode.REFUSED,
          "the plan for %d tiles needs at least %d bytes, and a compute node has %d; use a larger compute memory budget"
              .formatted(window.getTileCount(), neededBytes, getAvailableBytes(budget)));
    }
  }

  private static long estimateBytes(SectionTable sections, PlanShape shape) {
    return sections.getSectionCount() * BYTES_PER_SECTION
        + sections.getReadingCount() / shape.getTaskReadingCount() * BYTES_PER_TASK;
  }

  private static long getAvailableBytes(MemoryBudget budget) {
    return BASE_BYTES + budget.getAccumulatorBytes();
  }
}
