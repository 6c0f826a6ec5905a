package io.kelvin.testing.simulation;

import io.kelvin.protocol.MemoryLender;
import io.kelvin.protocol.proto.PlanUsage;

/** Scales compaction's loans to simulated nodes, which have less memory than any real node. */
final class ScaledMemoryLender implements MemoryLender {
  static final int SCALE = 16;

  private final MemoryLender lender;
  private long borrowedBytes;

  ScaledMemoryLender(MemoryLender lender) {
    this.lender = lender;
  }

  @Override
  public boolean tryBorrowBytes(long bytes) {
    boolean isGranted = lender.tryBorrowBytes(bytes / SCALE);
    borrowedBytes += isGranted ? bytes / SCALE : 0;
    return isGranted;
  }

  @Override
  public void returnBytes(long bytes) {
    borrowedBytes -= bytes / SCALE;
    lender.returnBytes(bytes / SCALE);
  }

  long getBorrowedBytes() {
    return borrowedBytes;
  }

  PlanUsage addBorrowedBytes(PlanUsage usage) {
    return usage.toBuilder().setBorrowedBytes(usage.getBorrowedBytes() + borrowedBytes).build();
  }
}
