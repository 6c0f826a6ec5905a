package io.kelvin.coordinator.http;

import static io.kelvin.protocol.proto.UserRole.USER_ROLE_ADMIN;

import io.kelvin.coordinator.compaction.CompactionStatus;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.http.HttpResponse;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Compacts a dataset on request. The client repeats the request until the compaction has ended, so
 * a new leader resumes it without any stored state.
 */
final class CompactionRoute {
  private CompactionRoute() {}

  static void addTo(LeaderRouter router) {
    router.addRoute(
        "POST", "/v1/datasets/{name}/compaction", USER_ROLE_ADMIN, CompactionRoute::compactDataset);
  }

  private static CompletableFuture<HttpResponse> compactDataset(ApiCall call) {
    String dataset = DatasetRoutes.getDataset(call).getName();
    long version = call.leader().term().getCatalog().getVersion();
    long maxVersion = Math.min(version, call.request().getLongParameter("max_version", version));
    return call.leader()
        .compaction()
        .awaitCompaction(dataset, maxVersion, call.getWaitMillis())
        .thenApply(status -> HttpResponse.json(200, describeStatus(dataset, maxVersion, status)));
  }

  private static Map<String, Object> describeStatus(
      String dataset, long maxVersion, CompactionStatus status) {
    KelvinException error = status.error();
    return Json.createObject(
        "dataset", dataset,
        "max_version", maxVersion,
        "is_finished", status.isFinished(),
        "remaining_bytes", status.remainingBytes(),
        "uncompacted_tile_count", status.uncompactedTileCount(),
        "segment_count", status.segmentCount(),
        "waiting_reason", status.waitingReason(),
        "error",
            error == null
                ? null
                : Json.createObject(
                    "code", error.getCode().getWireName(), "message", error.getMessage()));
  }
}
