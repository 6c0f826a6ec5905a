package io.kelvin.coordinator.http;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.replication.Names;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.PinRecord;
import io.kelvin.protocol.proto.PinSnapshot;
import io.kelvin.protocol.proto.UnpinSnapshot;
import io.kelvin.protocol.proto.UserRole;
import io.kelvin.transport.http.HttpResponse;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Listing, pinning and unpinning the named snapshots of datasets. */
final class PinRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(PinRoutes.class);
  private static final String LIST_PATH = "/v1/datasets/{name}/snapshots";
  private static final String PIN_PATH = LIST_PATH + "/{snapshot}";

  private PinRoutes() {}

  static void addTo(LeaderRouter router) {
    router.addJsonRoute(
        "/v1/snapshots",
        call -> listPins(call, call.leader().term().getCatalog().getDatasetNames()));
    router.addJsonRoute(
        LIST_PATH, call -> listPins(call, List.of(DatasetRoutes.getDataset(call).getName())));
    router.addIdempotentRoute("PUT", PIN_PATH, UserRole.USER_ROLE_INGEST, PinRoutes::pinSnapshot);
    router.addIdempotentRoute(
        "DELETE", PIN_PATH, UserRole.USER_ROLE_INGEST, PinRoutes::unpinSnapshot);
  }

  private static Object listPins(ApiCall call, List<String> datasets) {
    Catalog catalog = call.leader().term().getCatalog();
    return Map.of(
        "snapshots",
        datasets.stream()
            .flatMap(
                dataset -> catalog.listPins(dataset).stream().map(pin -> describePin(dataset, pin)))
            .toList());
  }

  private static CompletableFuture<HttpResponse> pinSnapshot(ApiCall call) {
    LeaderTerm term = call.leader().term();
    FeatureLevels.checkEnabled(
        "pinning a snapshot", FeatureLevels.PINS, term.getCatalog().getFeatureLevel());
    PinSnapshot.Builder command =
        PinSnapshot.newBuilder()
            .setDataset(getDatasetName(call))
            .setName(getSnapshotName(call))
            .setUser(call.user().getName())
            .setRequestId(call.getIdempotencyKey());
    return call.readBody()
        .thenCompose(
            body -> term.submit(Command.newBuilder().setPinSnapshot(applyBody(command, body))))
        .thenCompose(result -> call.leader().recordVersion(List.of()).thenApply(_ -> result))
        .thenApply(
            result -> {
              LOG.info(
                  "user {} pinned version {} of dataset {} as {}",
                  command.getUser(),
                  result.getPin().getVersion(),
                  command.getDataset(),
                  command.getName());
              return HttpResponse.json(200, describePin(command.getDataset(), result.getPin()));
            });
  }

  /** A misspelt key must not pin the latest version. */
  private static PinSnapshot.Builder applyBody(PinSnapshot.Builder command, byte[] body) {
    Map<String, Object> request = body.length == 0 ? Map.of() : Json.parseObject(body);
    for (String key : request.keySet()) {
      if (!key.equals("version")) {
        throw new KelvinException(
            ErrorCode.INVALID_INPUT,
            "key %s is unknown; a pin has only the key version".formatted(Json.describe(key)));
      }
    }
    return request.get("version") == null
        ? command
        : command.setVersion(Json.getLong(request, "version"));
  }

  private static CompletableFuture<HttpResponse> unpinSnapshot(ApiCall call) {
    String dataset = getDatasetName(call);
    String name = getSnapshotName(call);
    Optional<PinRecord> pin =
        call.leader().term().getCatalog().listPins(dataset).stream()
            .filter(candidate -> candidate.getName().equals(name))
            .findFirst();
    pin.ifPresent(found -> checkOwner(call, found));
    return AdminRequests.removeOnce(
            call,
            pin.isPresent(),
            () ->
                removePin(
                    call,
                    dataset,
                    pin.orElseThrow(
                        () ->
                            new KelvinException(
                                ErrorCode.NOT_FOUND,
                                "dataset %s has no snapshot %s"
                                    .formatted(Json.describe(dataset), Json.describe(name))))))
        .thenApply(
            _ -> HttpResponse.json(200, Json.createObject("dataset", dataset, "name", name)));
  }

  private static void checkOwner(ApiCall call, PinRecord pin) {
    if (call.user().getRole() != UserRole.USER_ROLE_ADMIN
        && !call.user().getName().equals(pin.getUser())) {
      throw new KelvinException(
          ErrorCode.FORBIDDEN,
          "only user %s, who pinned snapshot %s, or an admin may unpin it"
              .formatted(pin.getUser(), Json.describe(pin.getName())));
    }
  }

  private static CompletableFuture<?> removePin(ApiCall call, String dataset, PinRecord pin) {
    UnpinSnapshot.Builder command =
        UnpinSnapshot.newBuilder()
            .setDataset(dataset)
            .setName(pin.getName())
            .setVersion(pin.getVersion());
    return call.leader()
        .term()
        .submit(Command.newBuilder().setUnpinSnapshot(command))
        .thenRun(
            () ->
                LOG.info(
                    "user {} unpinned {}, version {} of dataset {}",
                    call.user().getName(),
                    pin.getName(),
                    pin.getVersion(),
                    dataset));
  }

  private static Map<String, Object> describePin(String dataset, PinRecord pin) {
    return Json.createObject(
        "dataset", dataset,
        "name", pin.getName(),
        "version", pin.getVersion(),
        "user", pin.getUser(),
        "pinned_at", Instant.ofEpochMilli(pin.getTimeMillis()).toString());
  }

  private static String getDatasetName(ApiCall call) {
    return Names.checkDatasetName(call.request().getPathParameter("name"));
  }

  private static String getSnapshotName(ApiCall call) {
    return Names.checkName("snapshot name", call.request().getPathParameter("snapshot"));
  }
}
