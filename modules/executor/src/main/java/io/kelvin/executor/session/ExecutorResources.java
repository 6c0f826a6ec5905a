package io.kelvin.executor.session;

import io.kelvin.executor.peer.Peers;
import io.kelvin.executor.read.ChunkSource;
import io.kelvin.executor.schedule.BufferPool;
import io.kelvin.executor.schedule.UserShares;
import io.kelvin.executor.schedule.Workers;
import io.kelvin.executor.state.StateStore;
import io.kelvin.protocol.MemoryBudget;

/** What all the queries on one node share. */
public record ExecutorResources(
    ExecutorContext context,
    UserShares userShares,
    Workers workers,
    Peers peers,
    ChunkSource chunkSource,
    StateStore stateStore,
    SpeedMeter speedMeter,
    SlowdownMeter slowdownMeter,
    BufferPool indexPool,
    BufferPool taskPool,
    BufferPool receivePool,
    BufferPool finishPool) {

  /** One task scans while others wait for their index and their columns. */
  private static final int TASK_SLOTS_PER_CORE = 3;

  private static final double USABLE_TASK_POOL_SHARE = 0.75;

  public static ExecutorResources create(ExecutorContext context) {
    MemoryBudget budget = new MemoryBudget(context.node().getMemoryBudgetBytes());
    Peers peers = new Peers(context.transport(), context.loop());
    BufferPool indexPool = new BufferPool(budget.getIndexPoolBytes(), USABLE_TASK_POOL_SHARE);
    UserShares userShares = new UserShares(context.loop()::getMillis);
    return new ExecutorResources(
        context,
        userShares,
        new Workers(context.threads(), context.promotedThreads(), context.loop(), userShares),
        peers,
        new ChunkSource(
            context.loop(),
            context.transport(),
            context.random(),
            peers,
            budget,
            indexPool::getFreeBytes,
            context.cacheDisk()),
        new StateStore(
            context.node(),
            context.loop(),
            context.transport(),
            context.random(),
            context.stateDisk()),
        new SpeedMeter(),
        new SlowdownMeter(context.node().getCoreCount()),
        indexPool,
        new BufferPool(budget.getTaskPoolBytes(), USABLE_TASK_POOL_SHARE),
        new BufferPool(budget.getReceivePoolBytes()),
        new BufferPool(budget.getFinishPoolBytes()));
  }

  public static int getTaskSlotCount(ExecutorContext context) {
    return TASK_SLOTS_PER_CORE * context.node().getCoreCount();
  }

  /**
   * Returns the input up to which jobs start without a slot, so that the disks' queues have the
   * requests of all queries. It is 0 while jobs wait for a scan, since idle nodes can take the
   * tasks that have not started.
   */
  public long getReadWindowBytes() {
    return taskPool.hasCapacity(0) && !chunkSource.getDiskLoad().isSaturated()
        ? chunkSource.getPrefetchBytes()
        : 0;
  }

  public long getNanos() {
    return context.loop().getNanos();
  }
}
