package io.kelvin.driver;

import io.kelvin.protocol.MemoryBudget;

/**
 * What the drivers and explanations of one node share.
 *
 * @param firstPages limits the first pages of tiles, which arrive before a plan has memory
 * @param plannerJobs limits the planning threads of each holder
 */
record PlanningResources(
    Members members,
    PlanMemory memory,
    ConcurrencyLimiter firstPages,
    ConcurrencyLimiter plannerJobs) {
  private static final long BUDGET_BYTES_PER_FIRST_PAGE = 128 << 20;
  private static final int MIN_FIRST_PAGE_COUNT = 2;
  private static final int MAX_FIRST_PAGE_COUNT = 8;
  private static final int PLANNER_JOBS_PER_CORE = 2;

  static PlanningResources create(DriverContext context) {
    MemoryBudget budget = new MemoryBudget(context.node().getMemoryBudgetBytes());
    return new PlanningResources(
        new Members(context),
        new PlanMemory(context.loop(), budget, context.memoryLender()),
        new ConcurrencyLimiter(
            context.loop(),
            Math.clamp(
                budget.totalBytes() / BUDGET_BYTES_PER_FIRST_PAGE,
                MIN_FIRST_PAGE_COUNT,
                MAX_FIRST_PAGE_COUNT)),
        new ConcurrencyLimiter(
            context.loop(), PLANNER_JOBS_PER_CORE * Math.max(1, context.node().getCoreCount())));
  }
}
