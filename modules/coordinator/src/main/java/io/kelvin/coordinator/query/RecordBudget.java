package io.kelvin.coordinator.query;

import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.AcceptQuery;
import java.util.Map;

/** The shares of a coordinator's heap that the records of queries may take. */
final class RecordBudget {
  static final int OPEN_HEAP_DIVISOR = 4;
  private static final int HISTORY_HEAP_DIVISOR = 8;

  private RecordBudget() {}

  /**
   * Sets the limit on the history in {@code command}, or fails with REFUSED if active queries and
   * results fill their share. Its last tenth is for users who have less than a tenth of it.
   */
  static void applyLimits(LeaderTerm term, AcceptQuery.Builder command) {
    long heapBytes = term.getOptions().heapBytes();
    long maxBytes = heapBytes / OPEN_HEAP_DIVISOR;
    Map<String, Long> bytesByUser = term.getCatalog().getOpenQueryBytesByUser();
    long totalBytes = bytesByUser.values().stream().mapToLong(Long::longValue).sum();
    long ownBytes = bytesByUser.getOrDefault(command.getUser(), 0L);
    if (totalBytes >= (ownBytes < maxBytes / 10 ? maxBytes : maxBytes - maxBytes / 10)) {
      throw new KelvinException(
          ErrorCode.REFUSED,
          ("the records of queued and running queries and of retained results take %d bytes, %d of"
                  + " them of user %s, and may take %d, a quarter of the leader's heap; release"
                  + " results, submit again when queries have ended, or raise --coordinator-memory")
              .formatted(totalBytes, ownBytes, command.getUser(), maxBytes));
    }
    command.setMaxHistoryBytes(heapBytes / HISTORY_HEAP_DIVISOR);
  }
}
