package io.kelvin.coordinator.compaction;

import com.google.protobuf.CodedOutputStream;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.CompactionInput;
import io.kelvin.protocol.proto.CompactionPlan;
import io.kelvin.protocol.proto.SegmentGroup;
import io.kelvin.protocol.proto.SegmentPlan;
import java.util.List;

/**
 * Bounds the encoded length of a swap from its plan, before any segment is built.
 *
 * @param readingCount of all inputs
 * @param maxVersion at least the version of every member
 * @param copyBytes bounds the encoded copies of one segment
 */
record SwapSize(List<CompactionInput> inputs, long readingCount, long maxVersion, long copyBytes) {
  /** The log's limit for a command, less the other fields of one. */
  private static final long MAX_SWAP_BYTES = (6 << 20) - 4096;

  /** A segment has up to this many sections, or one for each READINGS_PER_SECTION. */
  private static final int BASE_SECTION_COUNT = 16;

  private static final int READINGS_PER_SECTION = 1 << 20;
  private static final int SECTION_BYTES = 44;
  private static final int SEGMENT_BYTES = 40;
  private static final int MEMBER_READING_COUNT_BYTES = 5;

  /** Throws TOO_LARGE unless the swap of {@code plan} is certain to fit in a command. */
  void checkPlan(CompactionPlan plan) {
    long swapBytes =
        (long) Long.BYTES * inputs.size() + SECTION_BYTES * (readingCount / READINGS_PER_SECTION);
    for (SegmentGroup group : plan.getGroupsList()) {
      swapBytes += group.getSegmentsList().stream().mapToLong(this::estimateOutputBytes).sum();
    }
    if (swapBytes > MAX_SWAP_BYTES) {
      throw new KelvinException(
          ErrorCode.TOO_LARGE,
          "the swap of %d files can have %d bytes, and the limit is %d; raise segment_bytes"
              .formatted(inputs.size(), swapBytes, MAX_SWAP_BYTES));
    }
  }

  private long estimateOutputBytes(SegmentPlan segment) {
    long chunkCount = 0;
    long memberCount = 0;
    for (int range = 0; range < segment.getInputIndicesCount(); range++) {
      int inputIndex = segment.getInputIndices(range);
      chunkCount += segment.getChunkCounts(range);
      if (inputs.get(inputIndex).getVersion() == 0) {
        // Each chunk of a segment can be of another member.
        memberCount += segment.getChunkCounts(range);
      } else if (range == 0 || segment.getInputIndices(range - 1) != inputIndex) {
        memberCount++;
      }
    }
    return SEGMENT_BYTES
        + copyBytes
        + SECTION_BYTES * Math.min(chunkCount, BASE_SECTION_COUNT)
        + memberCount
            * (CodedOutputStream.computeUInt64SizeNoTag(maxVersion) + MEMBER_READING_COUNT_BYTES);
  }
}
