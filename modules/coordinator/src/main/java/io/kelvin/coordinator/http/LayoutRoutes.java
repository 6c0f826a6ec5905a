package io.kelvin.coordinator.http;

import static io.kelvin.protocol.proto.UserRole.USER_ROLE_INGEST;

import io.kelvin.coordinator.replication.Names;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.LayoutRecord;
import io.kelvin.protocol.proto.RemoveLayout;
import io.kelvin.transport.http.HttpResponse;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Listing, saving and removing the layouts of a dataset, which need not have a tile yet. */
final class LayoutRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(LayoutRoutes.class);
  private static final String LIST_PATH = "/v1/datasets/{name}/layouts";
  private static final String LAYOUT_PATH = LIST_PATH + "/{layout}";

  private LayoutRoutes() {}

  static void addTo(LeaderRouter router) {
    router.addJsonRoute(LIST_PATH, LayoutRoutes::listLayouts);
    router.addIdempotentRoute("PUT", LAYOUT_PATH, USER_ROLE_INGEST, LayoutRoutes::putLayout);
    router.addIdempotentRoute("DELETE", LAYOUT_PATH, USER_ROLE_INGEST, LayoutRoutes::removeLayout);
  }

  private static Object listLayouts(ApiCall call) {
    return Map.of(
        "layouts",
        call.leader().term().getCatalog().getLayouts(getDatasetName(call)).stream()
            .map(
                saved ->
                    Json.createObject(
                        "name", saved.getName(),
                        "user", saved.getUser(),
                        "layout", Json.parseObject(saved.getJson())))
            .toList());
  }

  private static CompletableFuture<HttpResponse> putLayout(ApiCall call) {
    LayoutRecord.Builder layout =
        LayoutRecord.newBuilder()
            .setDataset(getDatasetName(call))
            .setName(getLayoutName(call))
            .setUser(call.user().getName());
    return call.readBody()
        .thenApply(body -> layout.setJson(Json.write(Json.parseObject(body))))
        .thenCompose(
            _ ->
                AdminRequests.applyOnce(
                    call, command -> call.leader().term().submit(command.setPutLayout(layout))))
        .thenApply(_ -> reportChange(call, "saved"));
  }

  private static CompletableFuture<HttpResponse> removeLayout(ApiCall call) {
    RemoveLayout.Builder removal =
        RemoveLayout.newBuilder().setDataset(getDatasetName(call)).setName(getLayoutName(call));
    LeaderTerm term = call.leader().term();
    boolean isPresent =
        term.getCatalog().getLayouts(removal.getDataset()).stream()
            .anyMatch(layout -> layout.getName().equals(removal.getName()));
    return AdminRequests.removeOnce(
            call,
            isPresent,
            command -> {
              if (!isPresent) {
                throw new KelvinException(
                    ErrorCode.NOT_FOUND,
                    "dataset %s has no layout %s"
                        .formatted(
                            Json.describe(removal.getDataset()), Json.describe(removal.getName())));
              }
              return term.submit(command.setRemoveLayout(removal));
            })
        .thenApply(_ -> reportChange(call, "removed"));
  }

  private static HttpResponse reportChange(ApiCall call, String verb) {
    String name = getLayoutName(call);
    LOG.info(
        "user {} {} layout {} of dataset {}",
        call.user().getName(),
        verb,
        name,
        getDatasetName(call));
    return HttpResponse.json(200, Map.of("name", name));
  }

  private static String getDatasetName(ApiCall call) {
    return Names.checkDatasetName(call.request().getPathParameter("name"));
  }

  private static String getLayoutName(ApiCall call) {
    return Names.checkName("layout name", call.request().getPathParameter("layout"));
  }
}
