package io.kelvin.coordinator.http;

import io.kelvin.catalog.RetentionPeriods;
import io.kelvin.cluster.Setting;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.Retention;
import io.kelvin.protocol.proto.RetentionPeriod;
import io.kelvin.transport.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Shows and changes the retention periods in the catalog. */
final class RetentionRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(RetentionRoutes.class);
  private static final String PATH = "/v1/cluster/retention";
  private static final Setting SNAPSHOTS = Setting.SNAPSHOT_RETENTION_SECONDS;
  private static final Setting RESULTS = Setting.RESULT_RETENTION_SECONDS;

  private RetentionRoutes() {}

  static void addTo(LeaderRouter router) {
    router.addJsonRoute(
        PATH, call -> describeRetention(call.leader().term().getCatalog().getRetention()));
    router.addAdminRoute("PUT", PATH, RetentionRoutes::setRetention);
  }

  private static Map<String, Object> describeRetention(Retention retention) {
    if (!retention.hasSnapshots() || !retention.hasResults()) {
      throw new KelvinException(
          ErrorCode.UNAVAILABLE, "the leader has not recorded the retention periods yet");
    }
    return Json.createObject(
        SNAPSHOTS.getKey(), retention.getSnapshots().getMillis() / 1000,
        RESULTS.getKey(), retention.getResults().getMillis() / 1000);
  }

  private static CompletableFuture<HttpResponse> setRetention(ApiCall call) {
    return call.readBody()
        .thenApply(body -> parseRetention(Json.parseObject(body)))
        .thenCompose(
            update -> {
              LeaderTerm term = call.leader().term();
              Map<String, Object> periods =
                  describeRetention(
                      RetentionPeriods.applyUpdate(term.getCatalog().getRetention(), update));
              return AdminRequests.applyOnce(
                  call,
                  periods,
                  command ->
                      term.submit(command.setUpdateRetention(update))
                          .thenRun(
                              () ->
                                  LOG.info(
                                      "user {} set the retention to {}",
                                      call.user().getName(),
                                      periods)));
            });
  }

  private static Retention parseRetention(Map<String, Object> body) {
    List<String> keys = List.of(SNAPSHOTS.getKey(), RESULTS.getKey());
    if (body.isEmpty() || !keys.containsAll(body.keySet())) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "the body must have one or both of the keys %s, got %s"
              .formatted(keys, Json.describe(body.keySet())));
    }
    Retention.Builder update = Retention.newBuilder();
    if (body.containsKey(SNAPSHOTS.getKey())) {
      update.setSnapshots(parsePeriod(body, SNAPSHOTS));
    }
    if (body.containsKey(RESULTS.getKey())) {
      update.setResults(parsePeriod(body, RESULTS));
    }
    return update.build();
  }

  private static RetentionPeriod parsePeriod(Map<String, Object> body, Setting setting) {
    long seconds = setting.checkValue(Json.getLong(body, setting.getKey()));
    return RetentionPeriod.newBuilder().setMillis(1000 * seconds).setIsSetByAdmin(true).build();
  }
}
