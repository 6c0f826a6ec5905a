package io.kelvin.coordinator.compaction;

import io.kelvin.protocol.CoordinatorMemory;
import java.util.List;

/**
 * Limits the heap that the running batches of all datasets take on the leader. The plan, the tasks'
 * results, the recorded steps and the swap, both parsed and encoded, are all on the heap at once.
 * journal/bugs/bug-K1024 has the measurements.
 */
final class BatchMemory {
  private static final int HEAP_BYTES_PER_SWAP_BYTE = 10;
  private static final int SECTIONS_PER_SEGMENT = 16;

  // Encoded lengths. A segment includes its copies, and each chunk can add a member.
  private static final int INPUT_BYTES = 30;
  private static final int SEGMENT_BYTES = 100;
  private static final int SECTION_BYTES = 44;
  private static final int MEMBER_BYTES = 10;

  private final CoordinatorMemory memory;
  private final long segmentBytes;
  private long limitBytes;
  private long reservedBytes;

  BatchMemory(CoordinatorMemory memory, long segmentBytes) {
    this.memory = memory;
    this.segmentBytes = Math.max(1, segmentBytes);
    limitBytes = Math.max(1, memory.getCompactionBytes(0));
  }

  /** Applies to the batches that are chosen or started from now on. */
  void updateLimit(long usedCatalogBytes) {
    limitBytes = Math.max(1, memory.getCompactionBytes(usedCatalogBytes));
  }

  /** Returns the fraction of the limit that the compaction of {@code file} takes. */
  double getLoad(InputFile file) {
    return (double) estimateHeapBytes(file) / limitBytes;
  }

  /**
   * Returns whether a batch of {@code files} may start. A batch that would run alone always may.
   */
  boolean canStartBatch(List<InputFile> files) {
    return reservedBytes == 0 || reservedBytes + sumHeapBytes(files) <= limitBytes;
  }

  void reserveHeap(List<InputFile> files) {
    reservedBytes += sumHeapBytes(files);
  }

  void releaseHeap(List<InputFile> files) {
    reservedBytes -= sumHeapBytes(files);
  }

  private long sumHeapBytes(List<InputFile> files) {
    return files.stream().mapToLong(this::estimateHeapBytes).sum();
  }

  private long estimateHeapBytes(InputFile file) {
    double chunkCount = file.chunkCount();
    double segmentCount = Math.min(chunkCount, (double) file.length() / segmentBytes);
    double sectionCount = Math.min(chunkCount, SECTIONS_PER_SEGMENT * segmentCount);
    double swapBytes =
        INPUT_BYTES
            + SEGMENT_BYTES * segmentCount
            + SECTION_BYTES * sectionCount
            + MEMBER_BYTES * chunkCount;
    return (long) (HEAP_BYTES_PER_SWAP_BYTE * swapBytes);
  }
}
