package io.kelvin.catalog;

/**
 * Bounds one step of a scan to a few milliseconds of the event loop. The unit of work is the test
 * of one row. A scan checks the budget between blocks, so a step can exceed it by one block.
 */
final class WorkBudget {
  static final int STEP_ROW_COUNT = 1 << 15;

  /** Visiting a segment misses the CPU's cache. */
  static final int ROWS_PER_SEGMENT = 2;

  private long remainingRowCount;

  WorkBudget(int rowCount) {
    remainingRowCount = rowCount;
  }

  void chargeRows(long rowCount) {
    remainingRowCount -= rowCount;
  }

  boolean isExhausted() {
    return remainingRowCount <= 0;
  }
}
