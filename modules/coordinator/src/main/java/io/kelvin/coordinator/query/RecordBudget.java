package io.kelvin.coordinator.query;

import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.CoordinatorMemory;
import io.kelvin.protocol.CoordinatorMemory.Share;
import io.kelvin.protocol.proto.AcceptQuery;
import java.util.Map;

/** The shares of a coordinator's heap that the records of queries may take. */
final class RecordBudget {

  private RecordBudget() {}

  /**
   * Sets the limit on the history in {@code command}, or fails with REFUSED if active queries and
   * results fill their share. Its last tenth is for users who have less than a tenth of it.
   */
  static void applyLimits(LeaderTerm term, AcceptQuery.Builder command) {
    CoordinatorMemory memory = term.getOptions().getMemory();
    long maxBytes = memory.getBytes(Share.QUERY_RECORDS);
    Map<String, Long> bytesByUser = term.getCatalog().getOpenQueryBytesByUser();
    long totalBytes = bytesByUser.values().stream().mapToLong(Long::longValue).sum();
    long ownBytes = bytesByUser.getOrDefault(command.getUser(), 0L);
    // Slices have a share of their own, and one user's can be as large as this whole share.
    long sliceBytes = term.getCatalog().getRecordedSliceCount() * SliceBudget.HEAP_BYTES_PER_SLICE;
    if (ownBytes < maxBytes / 10
        ? totalBytes - sliceBytes >= maxBytes
        : totalBytes >= maxBytes - maxBytes / 10) {
      throw new KelvinException(
          ErrorCode.REFUSED,
          ("the records of queued and running queries and of retained results take %d bytes, %d of"
                  + " them of user %s, and may take %d of the leader's heap; release"
                  + " results, submit again when queries have ended, or raise --coordinator-memory")
              .formatted(totalBytes, ownBytes, command.getUser(), maxBytes));
    }
    command.setMaxHistoryBytes(memory.getBytes(Share.QUERY_HISTORY));
  }
}
