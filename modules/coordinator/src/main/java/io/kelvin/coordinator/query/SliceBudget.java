package io.kelvin.coordinator.query;

import io.kelvin.coordinator.admission.Admission;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.CoordinatorMemory.Share;
import io.kelvin.protocol.proto.QueryRecord;
import java.util.Collection;

/** Reserves the coordinators' heap for all slices of a query before it gets compute memory. */
final class SliceBudget {
  static final long RETRY_DELAY_MILLIS = 500;
  static final int HEAP_BYTES_PER_SLICE = 300;
  private static final int RESERVE_DIVISOR = 10;

  /**
   * Waiting is bounded, because a waiting query's plan holds memory that other queries can need.
   */
  private static final long SHORTAGE_TIMEOUT_MILLIS = 300_000;

  /** A shortage has ended if no request has been deferred or refused for this long. */
  private static final long SHORTAGE_RESET_MILLIS = 30_000;

  private final LeaderTerm term;
  private final Collection<ActiveQuery> queries;

  /** Since when queries have waited without any of them getting its reservation, or -1. */
  private long shortageStartMillis = -1;

  private long lastShortageMillis;

  /**
   * @param queries a live view of the queries that have not ended
   */
  SliceBudget(LeaderTerm term, Collection<ActiveQuery> queries) {
    this.term = term;
    this.queries = queries;
  }

  /**
   * Returns false if {@code query} must wait. Fails with REFUSED if {@code sliceCount} slices can
   * never fit, or after {@link #SHORTAGE_TIMEOUT_MILLIS} of a shortage.
   */
  boolean tryReserveSlices(ActiveQuery query, int sliceCount) {
    // A query that has run keeps its reservation, also for a recomputation.
    if (!query.hasBeenGranted && sliceCount > query.reservedSliceCount) {
      long maxCount = term.getOptions().getMemory().getBytes(Share.SLICES) / HEAP_BYTES_PER_SLICE;
      if (sliceCount > maxCount) {
        throw new KelvinException(
            ErrorCode.REFUSED,
            ("the result has %d slices, and the leader's heap holds the records of %d;"
                    + " use a coarser grid or fewer aggregates, or raise --coordinator-memory")
                .formatted(sliceCount, maxCount));
      }
      long usedCount = countUsedSlices() - query.reservedSliceCount;
      if (usedCount + sliceCount > maxCount
          && !canUseReserve(query, sliceCount, usedCount, maxCount)) {
        deferQuery(
            query,
            ("the result has %d slices, and running queries and retained results have %d of the %d"
                    + " whose records fit in the leader's heap")
                .formatted(sliceCount, usedCount, maxCount));
        return false;
      }
    }
    if (query.sliceQueueStatus != null) {
      query.sliceQueueStatus = null;
      shortageStartMillis = -1;
    }
    query.reservedSliceCount = sliceCount;
    return true;
  }

  private long countUsedSlices() {
    return term.getCatalog().getRecordedSliceCount()
        + queries.stream().mapToLong(this::countUnrecordedSlices).sum();
  }

  /**
   * A tenth beyond {@code maxCount} is for users whose records, with {@code sliceCount} further
   * slices, take at most a tenth of the share. One query may need the whole share itself.
   */
  private boolean canUseReserve(ActiveQuery query, int sliceCount, long usedCount, long maxCount) {
    long reserveCount = maxCount / RESERVE_DIVISOR;
    if (usedCount + sliceCount > maxCount + reserveCount) {
      return false;
    }
    String user = query.spec.getUser();
    long ownCount =
        term.getCatalog().getOpenQueryBytesByUser().getOrDefault(user, 0L) / HEAP_BYTES_PER_SLICE
            + queries.stream()
                .filter(other -> other.getId() != query.getId())
                .filter(other -> other.spec.getUser().equals(user))
                .mapToLong(this::countUnrecordedSlices)
                .sum();
    return ownCount + sliceCount <= reserveCount;
  }

  private int countUnrecordedSlices(ActiveQuery query) {
    int recordedCount =
        term.getCatalog().findQuery(query.getId()).map(QueryRecord::getSlicesCount).orElse(0);
    return Math.max(0, query.reservedSliceCount - recordedCount);
  }

  private void deferQuery(ActiveQuery query, String shortage) {
    long nowMillis = term.getMillis();
    if (shortageStartMillis < 0 || nowMillis - lastShortageMillis > SHORTAGE_RESET_MILLIS) {
      shortageStartMillis = nowMillis;
    }
    lastShortageMillis = nowMillis;
    if (nowMillis - shortageStartMillis > SHORTAGE_TIMEOUT_MILLIS) {
      throw new KelvinException(
          ErrorCode.REFUSED,
          shortage + "; release results and submit again, or raise --coordinator-memory");
    }
    long earlierCount =
        queries.stream()
            .takeWhile(other -> other.getId() != query.getId())
            .filter(other -> other.sliceQueueStatus != null)
            .count();
    query.sliceQueueStatus =
        new Admission.QueueStatus(
            (int) earlierCount + 1, "waiting for results to be released: " + shortage);
  }
}
