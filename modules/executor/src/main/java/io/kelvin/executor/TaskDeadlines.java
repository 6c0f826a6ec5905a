package io.kelvin.executor;

/**
 * Keeps a query's position in a node's queues through the loss of another node or of its driver.
 * Otherwise its redone tasks would wait behind all tasks of later queries; see
 * journal/recovery-time.md.
 */
final class TaskDeadlines {
  /** Covers a second attempt at each task of a window, and the node's share of the lost ones. */
  private static final int BACKDATED_WINDOW_COUNT = 2;

  private long lastDeadlineMillis;
  private int maxWindowTaskCount;
  private int remainingBackdatedCount;

  /** Gives the next tasks the deadline of the last one. */
  void recordLoss() {
    remainingBackdatedCount = BACKDATED_WINDOW_COUNT * maxWindowTaskCount;
  }

  /** Returns the deadline of an arriving task, which {@code unfinishedTaskCount} includes. */
  long assignDeadline(long regularDeadlineMillis, int unfinishedTaskCount) {
    maxWindowTaskCount = Math.max(maxWindowTaskCount, unfinishedTaskCount);
    if (remainingBackdatedCount > 0) {
      remainingBackdatedCount--;
    } else {
      lastDeadlineMillis = regularDeadlineMillis;
    }
    return lastDeadlineMillis;
  }
}
