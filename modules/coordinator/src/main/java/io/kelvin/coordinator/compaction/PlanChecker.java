package io.kelvin.coordinator.compaction;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.CompactionInput;
import io.kelvin.protocol.proto.CompactionPlan;
import io.kelvin.protocol.proto.SegmentGroup;
import io.kelvin.protocol.proto.SegmentPlan;
import java.util.BitSet;
import java.util.List;

/** Checks a compute node's plan against the catalog's chunk counts. */
final class PlanChecker {
  private PlanChecker() {}

  /**
   * Throws INTERNAL if {@code plan} uses a chunk twice, or omits one of an input without excluded
   * members. For the other inputs, the swap's comparison of reading counts finds an omission.
   */
  static void checkPlan(CompactionPlan plan, List<CompactionInput> inputs) {
    List<BitSet> usedChunks = inputs.stream().map(_ -> new BitSet()).toList();
    for (SegmentGroup group : plan.getGroupsList()) {
      for (SegmentPlan segment : group.getSegmentsList()) {
        for (int range = 0; range < segment.getInputIndicesCount(); range++) {
          CompactionInput input = inputs.get(segment.getInputIndices(range));
          BitSet used = usedChunks.get(segment.getInputIndices(range));
          int start = segment.getFirstChunks(range);
          int end = start + segment.getChunkCounts(range);
          if (end > input.getChunkCount() || !used.get(start, end).isEmpty()) {
            throw createError(
                input, "repeats or invents a chunk from %d to %d".formatted(start, end - 1));
          }
          used.set(start, end);
        }
      }
    }
    for (int index = 0; index < inputs.size(); index++) {
      CompactionInput input = inputs.get(index);
      int usedCount = usedChunks.get(index).cardinality();
      if (input.getExcludedVersionsCount() == 0 && usedCount != input.getChunkCount()) {
        throw createError(
            input, "has %d of the %d chunks".formatted(usedCount, input.getChunkCount()));
      }
    }
  }

  private static KelvinException createError(CompactionInput input, String problem) {
    return new KelvinException(
        ErrorCode.INTERNAL,
        "the compaction's plan %s of blob %x".formatted(problem, input.getBlobId()));
  }
}
