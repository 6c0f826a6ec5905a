package io.kelvin.planner;

import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.TilePage;

/**
 * Bounds the part of a query that its driver plans at a time, and thereby the driver's heap and the
 * time until the first read; see journal/plan-windows.md.
 */
public final class WindowSize {
  private static final int MAX_PAGE_COUNT = 8;
  private static final long MAX_BYTES = 24 << 20;

  /** A window is at most this part of a node's accumulator memory. */
  private static final int MEMORY_DIVISOR = 12;

  private WindowSize() {}

  /** Returns the number of pages per window for the query whose first page is given. */
  public static int choosePageCount(
      QueryModel model, SectionTable firstPage, ClusterProfile cluster, PlanningControl control) {
    PlanShape shape = ShapeChooser.chooseShape(model, firstPage, cluster);
    long taskCount =
        model.query().grid().hasFootprints()
            ? TaskSplitter.estimateTaskCount(
                Decomposition.measureFootprints(
                    model,
                    firstPage,
                    shape,
                    Decomposition.reserveWindow(model, firstPage, shape, control)),
                shape)
            : firstPage.getReadingCount() / shape.getTaskReadingCount();
    long pageBytes =
        firstPage.getSectionCount() * PlanSize.BYTES_PER_SECTION
            + taskCount * PlanSize.BYTES_PER_TASK;
    return countPages(pageBytes, cluster.budget);
  }

  /** Returns the heap in which the pages of the first window can be fetched. */
  public static long estimateFirstWindowBytes(
      QuerySpec spec, TilePage firstPage, MemoryBudget budget) {
    long pageBytes = firstPage.getBoxesCount() * PlanSize.BYTES_PER_SECTION;
    return PlanSize.estimateFixedBytes(spec)
        + PlanSize.estimateListingBytes(firstPage.getBase())
        + pageBytes * Math.clamp(firstPage.getPageCount(), 1, countPages(pageBytes, budget));
  }

  private static int countPages(long pageBytes, MemoryBudget budget) {
    long maxBytes = Math.min(MAX_BYTES, budget.getAccumulatorBytes() / MEMORY_DIVISOR);
    return Math.clamp(maxBytes / Math.max(1, pageBytes), 1, MAX_PAGE_COUNT);
  }
}
