package io.kelvin.executor.task;

import io.kelvin.executor.partial.AccumulatorPool;
import java.util.function.LongSupplier;

/**
 * Charges what one scan's contributions take beyond their estimate, which has no bound for the rows
 * of footprints and for wide sums. It borrows free accumulator memory. If there is none, the scan
 * only measures its contributions, and is repeated with that size as its estimate.
 *
 * <p>Used by one thread at a time.
 */
final class ContributionBudget {
  /** This much is part of the heap that each core has for a scan. It is also the least loan. */
  private static final long UNCHARGED_BYTES = 64 << 10;

  /** The contributions were dropped. The scan has updated its local partials. */
  static final class ExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;
    final long neededBytes;

    private ExceededException(long neededBytes) {
      super(null, null, false, false);
      this.neededBytes = neededBytes;
    }
  }

  private final AccumulatorPool.Account account;
  private final LongSupplier estimatedBytes;
  private long coveredBytes;
  private long borrowedBytes;
  private long neededBytes;
  private boolean isExceeded;

  /** {@code estimatedBytes} returns what the task has been charged so far. */
  ContributionBudget(AccumulatorPool.Account account, LongSupplier estimatedBytes) {
    this.account = account;
    this.estimatedBytes = estimatedBytes;
  }

  /** Returns whether the contributions may take {@code totalBytes}. Once false, it stays so. */
  boolean tryCoverBytes(long totalBytes) {
    neededBytes = Math.max(neededBytes, totalBytes);
    if (!isExceeded && totalBytes > coveredBytes) {
      coveredBytes = estimatedBytes.getAsLong() + UNCHARGED_BYTES + borrowedBytes;
      if (totalBytes > coveredBytes) {
        long loanBytes = Math.max(UNCHARGED_BYTES, totalBytes - coveredBytes);
        isExceeded = !account.tryReserveAnyFree(loanBytes);
        borrowedBytes += isExceeded ? 0 : loanBytes;
        coveredBytes += loanBytes;
      }
    }
    return !isExceeded;
  }

  boolean isExceeded() {
    return isExceeded;
  }

  ExceededException createExceededError() {
    return new ExceededException(neededBytes);
  }

  /** Is called once the contributions have been delivered or dropped. */
  void releaseBytes() {
    if (borrowedBytes > 0) {
      account.release(borrowedBytes);
      borrowedBytes = 0;
    }
  }
}
