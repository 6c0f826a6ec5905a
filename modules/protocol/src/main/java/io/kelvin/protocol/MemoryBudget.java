package io.kelvin.protocol;

/** The division of a compute node's memory budget. */
public record MemoryBudget(long totalBytes) {
  /** Returns what queries can reserve for accumulators, which are on the heap. */
  public long getAccumulatorBytes() {
    return totalBytes - getBufferBytes();
  }

  /** Returns what all queries share for tile bytes, contributions and slice packs. */
  public long getBufferBytes() {
    return totalBytes / 4;
  }
}
