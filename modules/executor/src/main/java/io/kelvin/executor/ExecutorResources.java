package io.kelvin.executor;

import io.kelvin.protocol.MemoryBudget;

/** What all the queries on one node share. */
record ExecutorResources(
    ExecutorContext context,
    Workers workers,
    Peers peers,
    ReplicaReader replicaReader,
    IndexCache indexCache,
    TaskScheduler<TaskRun> scheduler,
    SpeedMeter speedMeter,
    BufferPool indexPool,
    BufferPool taskPool,
    BufferPool receivePool,
    BufferPool finishPool) {

  /** One task scans while others wait for their index and their columns. */
  private static final int TASK_SLOTS_PER_CORE = 3;

  private static final int EXPRESS_SLOTS_PER_CORE = 4;

  static ExecutorResources create(ExecutorContext context) {
    MemoryBudget budget = new MemoryBudget(context.node().getMemoryBudgetBytes());
    Peers peers = new Peers(context.transport(), context.loop());
    BufferPool indexPool = new BufferPool(budget.getIndexPoolBytes());
    return new ExecutorResources(
        context,
        new Workers(context),
        peers,
        new ReplicaReader(context, peers),
        new IndexCache(budget.getIndexCacheBytes(), indexPool),
        new TaskScheduler<>(
            getTaskSlotCount(context),
            EXPRESS_SLOTS_PER_CORE * context.node().getCoreCount(),
            MemoryBudget.TASKS_PER_CORE * context.node().getCoreCount(),
            runs -> new ScanJob(runs).run()),
        new SpeedMeter(),
        indexPool,
        new BufferPool(budget.getTaskPoolBytes()),
        new BufferPool(budget.getReceivePoolBytes()),
        new BufferPool(budget.getFinishPoolBytes()));
  }

  static int getTaskSlotCount(ExecutorContext context) {
    return TASK_SLOTS_PER_CORE * context.node().getCoreCount();
  }

  long getNanos() {
    return context.loop().getNanos();
  }
}
