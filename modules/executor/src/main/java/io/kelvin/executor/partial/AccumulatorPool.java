package io.kelvin.executor.partial;

import io.kelvin.aggregate.PartialContext;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.MemoryLender;
import java.nio.file.Path;
import java.util.function.LongConsumer;

/** A node's memory for accumulators, shared by all queries. Thread-safe. */
public final class AccumulatorPool implements MemoryLender {
  private final long capacityBytes;
  private final Path spillDirectory;
  private final Runnable onStep;
  private long reservedBytes;

  /** The part of {@link #reservedBytes} that can be on the heap now. */
  private long usedBytes;

  private LongConsumer onUnusedBytes = _ -> {};

  public AccumulatorPool(long capacityBytes, Path spillDirectory) {
    this(capacityBytes, spillDirectory, () -> {});
  }

  /** Accumulators call {@code onStep}, on any thread, while they make progress. */
  public AccumulatorPool(long capacityBytes, Path spillDirectory, Runnable onStep) {
    this.onStep = onStep;
    this.capacityBytes = capacityBytes;
    this.spillDirectory = spillDirectory;
  }

  /**
   * Reserves {@code totalBytes}, of which slices may fill {@code denseBytes}, or throws REFUSED.
   */
  public Account openAccount(long totalBytes, long denseBytes) {
    return openAccount(totalBytes, denseBytes, 0);
  }

  /** {@code sessionBytes} of {@code totalBytes} are for what the query holds beside partials. */
  public synchronized Account openAccount(long totalBytes, long denseBytes, long sessionBytes) {
    if (reservedBytes + totalBytes > capacityBytes) {
      throw new KelvinException(
          ErrorCode.REFUSED,
          "the query needs %d bytes, and %d are available"
              .formatted(totalBytes, capacityBytes - reservedBytes));
    }
    reservedBytes += totalBytes;
    addUsedBytes(sessionBytes);
    return new Account(denseBytes, totalBytes - denseBytes - sessionBytes, sessionBytes);
  }

  @Override
  public synchronized boolean tryBorrowBytes(long bytes) {
    boolean fits = reservedBytes + bytes <= capacityBytes;
    reservedBytes += fits ? bytes : 0;
    addUsedBytes(fits ? bytes : 0);
    return fits;
  }

  @Override
  public synchronized void returnBytes(long bytes) {
    reservedBytes -= bytes;
    addUsedBytes(-bytes);
  }

  /**
   * Tells {@code listener} what it may take of the memory that is not in use, reserved or not: now,
   * and within each change. It must free any excess before it returns, and may not call the pool.
   */
  public synchronized void watchUnusedBytes(LongConsumer listener) {
    onUnusedBytes = listener;
    addUsedBytes(0);
  }

  private void addUsedBytes(long bytes) {
    usedBytes += bytes;
    // A heap that is full of live objects would be collected again and again.
    onUnusedBytes.accept(capacityBytes / 4 * 3 - usedBytes);
  }

  public synchronized long getReservedBytes() {
    return reservedBytes;
  }

  /** One query's share. State that outgrows it can borrow while half of the pool is free. */
  public final class Account implements PartialContext {
    private final long denseBytes;
    private final long growthBytes;
    private final long sessionBytes;
    private long usedDenseBytes;
    private long usedGrowthBytes;
    private long peakBytes;
    private volatile boolean isClosed;

    private Account(long denseBytes, long growthBytes, long sessionBytes) {
      this.sessionBytes = sessionBytes;
      this.denseBytes = denseBytes;
      this.growthBytes = growthBytes;
    }

    public long getDenseBytes() {
      return denseBytes;
    }

    /** Returns the bytes that the account holds in the pool. */
    public long getReservedBytes() {
      synchronized (AccumulatorPool.this) {
        return isClosed
            ? usedDenseBytes + usedGrowthBytes
            : Math.max(denseBytes, usedDenseBytes)
                + Math.max(growthBytes, usedGrowthBytes)
                + sessionBytes;
      }
    }

    /**
     * Returns the bytes of blocks that must be spilled. Blocks can borrow while a quarter of the
     * pool is free.
     */
    long getExcessBytes() {
      synchronized (AccumulatorPool.this) {
        return Math.min(
            usedDenseBytes - (isClosed ? 0 : denseBytes), reservedBytes - capacityBytes * 3 / 4);
      }
    }

    public long getPeakBytes() {
      synchronized (AccumulatorPool.this) {
        return peakBytes;
      }
    }

    /** Records the allocation or, if negative, the release of blocks. */
    void addDenseBytes(long bytes) {
      updateUsage(bytes, 0, false);
    }

    @Override
    public boolean tryReserve(long bytes) {
      return tryReserveWithin(bytes, growthBytes, capacityBytes / 2);
    }

    /** Leaves an eighth of the query's share and of the pool for wide sums and work space. */
    @Override
    public boolean tryReserveBulk(long bytes) {
      return tryReserveWithin(bytes, growthBytes - growthBytes / 8, capacityBytes * 3 / 8);
    }

    /** Like {@link #tryReserve}, for a buffer that cannot spill: it may fill the pool. */
    public boolean tryReserveAnyFree(long bytes) {
      synchronized (AccumulatorPool.this) {
        long unusedBytes = isClosed ? 0 : Math.max(0, growthBytes - usedGrowthBytes);
        return tryReserveWithin(bytes, growthBytes, capacityBytes + unusedBytes);
      }
    }

    /** Returns what {@link #tryReserveAnyFree} could give if no other query ran. */
    public long getMaxGrowthBytes() {
      return capacityBytes - denseBytes - sessionBytes;
    }

    /** Throws FENCED once the account is closed, so that an ended query's jobs stop. */
    @Override
    public void recordStep() {
      onStep.run();
      if (isClosed) {
        throw new KelvinException(ErrorCode.FENCED, "the query has ended on this node");
      }
    }

    @Override
    public void release(long bytes) {
      updateUsage(0, -bytes, false);
    }

    @Override
    public Path getSpillDirectory() {
      return spillDirectory;
    }

    /** Returns the unused bytes now, and the others as running jobs release them. */
    public void close() {
      updateUsage(0, 0, true);
    }

    private boolean tryReserveWithin(long bytes, long maxGrowthBytes, long maxPoolBytes) {
      synchronized (AccumulatorPool.this) {
        // The share of a closed account may belong to another query by now.
        boolean fits =
            (!isClosed && usedGrowthBytes + bytes <= maxGrowthBytes)
                || reservedBytes + bytes <= maxPoolBytes;
        if (fits) {
          updateUsage(0, bytes, false);
        }
        return fits;
      }
    }

    private void updateUsage(long denseDelta, long growthDelta, boolean closes) {
      synchronized (AccumulatorPool.this) {
        reservedBytes -= getReservedBytes();
        usedDenseBytes += denseDelta;
        usedGrowthBytes += growthDelta;
        addUsedBytes(denseDelta + growthDelta - (closes && !isClosed ? sessionBytes : 0));
        if (closes) {
          isClosed = true;
        }
        peakBytes = Math.max(peakBytes, usedDenseBytes + usedGrowthBytes);
        reservedBytes += getReservedBytes();
      }
    }
  }
}
