package io.kelvin.planner;

/**
 * Consecutive blocks, which are held, merged and stored together.
 *
 * @param denseBytes the accumulator of the blocks that some task can touch
 * @param readingCount an estimate
 */
public record Slice(int firstBlock, int blockCount, long denseBytes, double readingCount) {
  /** Allocating, encoding and storing one byte of accumulator, in readings. */
  private static final double READINGS_PER_DENSE_BYTE = 0.1;

  /** Returns the work that does not depend on the readings, in units of one reading's scan. */
  double getFinishingWork() {
    return READINGS_PER_DENSE_BYTE * (double) denseBytes;
  }
}
