package io.kelvin.executor;

import io.kelvin.aggregate.PartialContext;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.MemoryLender;
import java.nio.file.Path;

/** A node's memory for accumulators, shared by all queries. Thread-safe. */
final class AccumulatorPool implements MemoryLender {
  private final long capacityBytes;
  private final Path spillDirectory;
  private final Runnable onStep;
  private long reservedBytes;

  AccumulatorPool(long capacityBytes, Path spillDirectory) {
    this(capacityBytes, spillDirectory, () -> {});
  }

  /** Accumulators call {@code onStep}, on any thread, while they make progress. */
  AccumulatorPool(long capacityBytes, Path spillDirectory, Runnable onStep) {
    this.onStep = onStep;
    this.capacityBytes = capacityBytes;
    this.spillDirectory = spillDirectory;
  }

  /**
   * Reserves {@code totalBytes}, of which slices may fill {@code denseBytes}, or throws REFUSED.
   */
  Account openAccount(long totalBytes, long denseBytes) {
    return openAccount(totalBytes, denseBytes, 0);
  }

  /** {@code sessionBytes} of {@code totalBytes} are for what the query holds beside partials. */
  synchronized Account openAccount(long totalBytes, long denseBytes, long sessionBytes) {
    if (reservedBytes + totalBytes > capacityBytes) {
      throw new KelvinException(
          ErrorCode.REFUSED,
          "the query needs %d bytes, and %d are available"
              .formatted(totalBytes, capacityBytes - reservedBytes));
    }
    reservedBytes += totalBytes;
    return new Account(denseBytes, totalBytes - denseBytes - sessionBytes, sessionBytes);
  }

  @Override
  public synchronized boolean tryBorrowBytes(long bytes) {
    boolean fits = reservedBytes + bytes <= capacityBytes;
    reservedBytes += fits ? bytes : 0;
    return fits;
  }

  @Override
  public synchronized void returnBytes(long bytes) {
    reservedBytes -= bytes;
  }

  synchronized long getReservedBytes() {
    return reservedBytes;
  }

  /** One query's share. State that outgrows it can borrow while half of the pool is free. */
  final class Account implements PartialContext {
    private final long denseBytes;
    private final long growthBytes;
    private final long sessionBytes;
    private long committedBytes;
    private long usedDenseBytes;
    private long usedGrowthBytes;
    private long peakBytes;
    private volatile boolean isClosed;

    private Account(long denseBytes, long growthBytes, long sessionBytes) {
      this.sessionBytes = sessionBytes;
      this.denseBytes = denseBytes;
      this.growthBytes = growthBytes;
    }

    long getDenseBytes() {
      return denseBytes;
    }

    /** Returns the bytes that the account holds in the pool. */
    long getReservedBytes() {
      synchronized (AccumulatorPool.this) {
        return isClosed
            ? Math.max(committedBytes, usedDenseBytes) + usedGrowthBytes
            : Math.max(denseBytes, usedDenseBytes)
                + Math.max(growthBytes, usedGrowthBytes)
                + sessionBytes;
      }
    }

    boolean canCommit(long bytes) {
      synchronized (AccumulatorPool.this) {
        return bytes == 0 || committedBytes + bytes <= denseBytes;
      }
    }

    /** Sets bytes aside for a partial's blocks, even past {@link #close}; negative ones return. */
    void commitBytes(long bytes) {
      synchronized (AccumulatorPool.this) {
        reservedBytes -= getReservedBytes();
        committedBytes += bytes;
        reservedBytes += getReservedBytes();
      }
    }

    long getPeakBytes() {
      synchronized (AccumulatorPool.this) {
        return peakBytes;
      }
    }

    /**
     * Records the allocation or, if negative, the release of blocks that the driver planned for.
     */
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
    boolean tryReserveAnyFree(long bytes) {
      synchronized (AccumulatorPool.this) {
        long unusedBytes = isClosed ? 0 : Math.max(0, growthBytes - usedGrowthBytes);
        return tryReserveWithin(bytes, growthBytes, capacityBytes + unusedBytes);
      }
    }

    /** Returns what {@link #tryReserveAnyFree} could give if no other query ran. */
    long getMaxGrowthBytes() {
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
    void close() {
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
        if (closes) {
          isClosed = true;
        }
        peakBytes = Math.max(peakBytes, usedDenseBytes + usedGrowthBytes);
        reservedBytes += getReservedBytes();
      }
    }
  }
}
