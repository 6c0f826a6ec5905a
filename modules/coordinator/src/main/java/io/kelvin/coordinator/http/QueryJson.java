package io.kelvin.coordinator.http;

import com.google.protobuf.ByteString;
import io.kelvin.coordinator.admission.Admission;
import io.kelvin.coordinator.query.QueryStatus;
import io.kelvin.core.Json;
import io.kelvin.protocol.QueryIds;
import io.kelvin.protocol.proto.QueryRecord;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The JSON form of a query's status. Every key is always present, and null if it does not apply.
 */
final class QueryJson {
  private static final ByteString BYTE_ORDER_MARK = ByteString.copyFromUtf8("\uFEFF");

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
    Map<String, Object> stats =
        status.statsJson().isEmpty() ? Map.of() : Json.parseObject(status.statsJson());
    json.put("stats", stats);
    boolean isAdvancing =
        status.state() == QueryStatus.State.RUNNING && status.waitReason().isEmpty();
    json.put(
        "remaining_seconds",
        isAdvancing ? RemainingTime.estimateSeconds(status.progress(), stats) : null);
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

  /**
   * Returns {@link #describeStatus} with the plan and the query, as UTF-8. The query's text is
   * valid JSON and is copied, because parsing a large mask would stall the event loop.
   */
  static byte[] encodeFullStatus(QueryStatus status) {
    Map<String, Object> json = describeStatus(status);
    json.put("plan", status.planJson().isEmpty() ? null : Json.parse(status.planJson()));
    byte[] object = Json.writeBytes(json);
    ByteString text = status.record().getSpec().getQueryJsonBytes();
    if (text.startsWith(BYTE_ORDER_MARK)) {
      text = text.substring(BYTE_ORDER_MARK.size());
    }
    return ByteString.copyFrom(
            List.of(
                ByteString.copyFrom(object, 0, object.length - "}".length()),
                ByteString.copyFromUtf8(",\"query\":"),
                text.isEmpty() ? ByteString.copyFromUtf8("null") : text,
                ByteString.copyFromUtf8("}")))
        .toByteArray();
  }

  private static @Nullable String getReason(QueryStatus status) {
    Admission.QueueStatus queue = status.queue();
    return switch (status.state()) {
      case QUEUED -> {
        if (!status.waitReason().isEmpty()) {
          yield status.waitReason();
        }
        yield queue == null ? "the query is being planned" : queue.reason();
      }
      case FAILED -> status.record().getErrorMessage();
      case RUNNING, SUCCEEDED -> status.waitReason().isEmpty() ? null : status.waitReason();
      case CANCELLED -> null;
    };
  }

  private static @Nullable String formatTime(long epochMillis) {
    return epochMillis == 0 ? null : Instant.ofEpochMilli(epochMillis).toString();
  }
}
