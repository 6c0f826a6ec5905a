package io.kelvin.coordinator.http;

import io.kelvin.coordinator.admission.Admission;
import io.kelvin.coordinator.query.QueryStatus;
import io.kelvin.core.Json;
import io.kelvin.protocol.QueryIds;
import io.kelvin.protocol.QuerySpecs;
import io.kelvin.protocol.proto.QueryRecord;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The JSON form of a query's status. Every key is always present, and null if it does not apply.
 */
final class QueryJson {
  private QueryJson() {}

  static Map<String, Object> describeStatus(QueryStatus status) {
    QueryRecord record = status.record();
    Admission.QueueStatus queue = status.queue();
    Map<String, Object> json = new LinkedHashMap<>();
    json.put("query_id", QueryIds.format(record.getSpec().getQueryId()));
    json.put("snapshot_version", record.getSpec().getSnapshotVersion());
    json.put("state", status.state().getWireName());
    json.put("reason", getReason(status));
    json.put("queue_position", queue == null ? null : queue.position());
    json.put("progress", status.progress());
    json.put("strategy", status.strategy().isEmpty() ? null : status.strategy());
    json.put("stats", status.statsJson().isEmpty() ? Map.of() : Json.parse(status.statsJson()));
    json.put(
        "error",
        status.state() == QueryStatus.State.FAILED
            ? Json.createObject("code", record.getErrorCode(), "message", record.getErrorMessage())
            : null);
    json.put("user", record.getSpec().getUser());
    json.put("driver", record.getDriver().getNodeId());
    json.put("epoch", record.getEpoch());
    json.put("accepted_at", formatTime(record.getAcceptTimeMillis()));
    json.put("ended_at", formatTime(record.getEndTimeMillis()));
    json.put("is_released", record.getIsReleased());
    json.put("is_recomputing", status.isRecomputing());
    return json;
  }

  /** Adds the query and its plan to {@link #describeStatus}. */
  static Map<String, Object> describeInFull(QueryStatus status) {
    Map<String, Object> json = describeStatus(status);
    String queryJson = QuerySpecs.decodeQueryJson(status.record().getSpec());
    json.put("query", queryJson.isEmpty() ? null : Json.parse(queryJson));
    json.put("plan", status.planJson().isEmpty() ? null : Json.parse(status.planJson()));
    return json;
  }

  private static @Nullable String getReason(QueryStatus status) {
    Admission.QueueStatus queue = status.queue();
    return switch (status.state()) {
      case QUEUED -> queue == null ? "the query is being planned" : queue.reason();
      case FAILED -> status.record().getErrorMessage();
      case RUNNING -> status.waitReason().isEmpty() ? null : status.waitReason();
      case SUCCEEDED, CANCELLED -> null;
    };
  }

  private static @Nullable String formatTime(long epochMillis) {
    return epochMillis == 0 ? null : Instant.ofEpochMilli(epochMillis).toString();
  }
}
