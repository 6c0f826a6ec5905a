package io.kelvin.coordinator.query;

import io.kelvin.coordinator.admission.Admission;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.QueryRecord;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A query's record, combined with what its driver has reported since.
 *
 * @param queue set while the query waits for memory
 * @param waitReason why a running query or a recomputation cannot advance, or the empty string
 * @param shape null until a driver has reported one
 * @param isRecomputing whether lost slices are being recomputed, so that a download should wait
 */
public record QueryStatus(
    QueryRecord record,
    State state,
    Admission.@Nullable QueueStatus queue,
    String waitReason,
    double progress,
    String strategy,
    String statsJson,
    String planJson,
    @Nullable PlanShape shape,
    boolean isRecomputing) {

  public enum State {
    QUEUED,
    RUNNING,
    SUCCEEDED,
    FAILED,
    CANCELLED;

    public String getWireName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  static QueryStatus fromEndedQuery(QueryRecord record, boolean isRecomputing, String waitReason) {
    State state =
        switch (record.getPhase()) {
          case QUERY_PHASE_SUCCEEDED -> State.SUCCEEDED;
          case QUERY_PHASE_CANCELLED -> State.CANCELLED;
          default -> State.FAILED;
        };
    return new QueryStatus(
        record,
        state,
        null,
        waitReason,
        state == State.SUCCEEDED ? 1 : 0,
        record.getStrategy(),
        record.getStatsJson(),
        record.getPlanJson(),
        record.hasShape() ? record.getShape() : null,
        isRecomputing);
  }

  static QueryStatus fromActiveQuery(
      QueryRecord record, ActiveQuery query, Admission.@Nullable QueueStatus queue) {
    return new QueryStatus(
        record,
        query.hasBeenGranted && queue == null ? State.RUNNING : State.QUEUED,
        queue,
        query.waitReason,
        query.progress,
        query.strategy,
        query.statsJson,
        query.planJson,
        query.slices.hasShape() ? query.slices.getShape() : null,
        query.isRecomputing());
  }
}
