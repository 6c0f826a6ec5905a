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
  private long reservedBytes;

  AccumulatorPool(long capacityBytes, Path spillDirectory) {
    this.capacityBytes = capacityBytes;
    this.spillDirectory = spillDirectory;
  }

  /**
   * Reserves {@code totalBytes}, of which slices may fill {@code denseBytes}, or throws REFUSED.
   */
  synchronized Account openAccount(long totalBytes, long denseBytes) {
    if (reservedBytes + totalBytes > capacityBytes) {
      throw new KelvinException(
          ErrorCode.REFUSED,
          "the query needs %d bytes, and %d are available"
              .formatted(totalBytes, capacityBytes - reservedBytes));
    }
    reservedBytes += totalBytes;
    return new Account(denseBytes, totalBytes - denseBytes);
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
    private long committedBytes;
    private long usedDenseBytes;
    private long usedGrowthBytes;
    private long peakBytes;
    private boolean isClosed;

    private Account(long denseBytes, long growthBytes) {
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
            : Math.max(denseBytes, usedDenseBytes) + Math.max(growthBytes, usedGrowthBytes);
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
        isClosed |= closes;
        peakBytes = Math.max(peakBytes, usedDenseBytes + usedGrowthBytes);
        reservedBytes += getReservedBytes();
      }
    }
  }
}
