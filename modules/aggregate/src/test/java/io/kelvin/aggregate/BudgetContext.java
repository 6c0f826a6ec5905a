package io.kelvin.aggregate;

import java.nio.file.Path;

/** A memory budget that records its use. */
final class BudgetContext implements PartialContext {
  private final long budgetBytes;
  private final Path spillDirectory;
  long reservedBytes;
  long peakBytes;
  Runnable onStep = () -> {};

  BudgetContext(long budgetBytes, Path spillDirectory) {
    this.budgetBytes = budgetBytes;
    this.spillDirectory = spillDirectory;
  }

  @Override
  public synchronized boolean tryReserve(long bytes) {
    if (bytes > budgetBytes - reservedBytes) {
      return false;
    }
    reservedBytes += bytes;
    peakBytes = Math.max(peakBytes, reservedBytes);
    return true;
  }

  @Override
  public synchronized void release(long bytes) {
    if (bytes > reservedBytes) {
      throw new AssertionError("released " + bytes + " of " + reservedBytes + " reserved bytes");
    }
    reservedBytes -= bytes;
  }

  @Override
  public void recordStep() {
    onStep.run();
  }

  @Override
  public Path getSpillDirectory() {
    return spillDirectory;
  }
}
