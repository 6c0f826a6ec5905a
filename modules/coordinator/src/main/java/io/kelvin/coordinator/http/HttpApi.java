package io.kelvin.coordinator.http;

import io.kelvin.catalog.CatalogState;
import io.kelvin.cluster.ChunkResponses;
import io.kelvin.cluster.DataUrls;
import io.kelvin.cluster.NodeConfig;
import io.kelvin.coordinator.leader.Coordinator;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.CoordinatorMemory;
import io.kelvin.protocol.CoordinatorMemory.Share;
import io.kelvin.transport.http.HttpHandler;
import io.kelvin.transport.http.HttpRequest;
import io.kelvin.transport.http.HttpResponse;
import io.kelvin.transport.http.HttpRouter;
import io.kelvin.transport.http.RangeResponses;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Assembles the routes of one coordinator. docs/http-api.md describes them. */
public final class HttpApi implements HttpHandler {
  private static final String FORWARDED_PATTERN = "/{path...}";

  private static final List<String> METHODS =
      List.of("GET", "POST", "PUT", "DELETE", "PATCH", "OPTIONS");

  private final HttpRouter localRouter = new HttpRouter();
  private final LeaderRouter leaderRouter;

  /**
   * Creates the handler of every request; whatever it does not serve itself goes to the leader.
   *
   * @param worker runs what would stall the event loop
   */
  public HttpApi(
      NodeConfig config, Coordinator coordinator, CatalogState catalog, Executor worker) {
    LeaderTerm.Environment environment = coordinator.getEnvironment();
    NodeUrls urls = new NodeUrls(new DataUrls(config.cluster().secret()));
    Authenticator authenticator =
        new Authenticator(config.cluster().readAdminToken(), config.cluster().secret(), catalog);
    leaderRouter = new LeaderRouter(coordinator, authenticator);
    CoordinatorMemory memory = environment.options().getMemory();
    ResponseBudget responses =
        new ResponseBudget(
            memory.getBytes(Share.RESPONSES),
            new ResponseFiles(
                config.dataDirectory(),
                config.dataDirectory().toFile()::getUsableSpace,
                worker,
                memory.getBytes(Share.RESPONSE_FILE_WRITES)));
    Forwarder forwarder =
        new Forwarder(config, coordinator, leaderRouter, authenticator, responses);

    new QueryRoutes(worker).addTo(leaderRouter);
    SliceMapRoute.addTo(leaderRouter, worker);
    new ResultRoutes(urls, worker).addTo(leaderRouter, authenticator);
    new GeoTiffRoute(forwarder, responses, memory).addTo(localRouter);
    DatasetRoutes.addTo(leaderRouter, urls);
    CompactionRoute.addTo(leaderRouter);
    LayoutRoutes.addTo(leaderRouter);
    new ClusterRoutes(
            config.nodeId(),
            config.cluster().coordinators(),
            environment.log(),
            new CoordinatorProbe(environment, config.nodeId(), config.createCertificateCheck()))
        .addTo(leaderRouter);
    RetentionRoutes.addTo(leaderRouter);
    UserRoutes.addTo(localRouter, leaderRouter, forwarder, config.cluster().secret());
    new BackupRoute(catalog, environment.loop(), worker)
        .addTo(localRouter, leaderRouter, forwarder);
    MetricsRoute.addTo(localRouter, coordinator, authenticator, worker);
    StaticRoutes.addTo(localRouter, worker);
    localRouter.add(
        "GET",
        "/health",
        request ->
            CompletableFuture.supplyAsync(
                () -> getHealth(config.nodeId(), coordinator), environment.loop()));
    for (String method : METHODS) {
      localRouter.add(
          method,
          FORWARDED_PATTERN,
          request ->
              forwarder
                  .sendToLeader(request, ChunkResponses.getForwardedHeaders(request))
                  .thenCompose(responses::chargeResponse)
                  .thenCompose(response -> RangeResponses.serveObject(request, response)));
    }
  }

  @Override
  public CompletableFuture<HttpResponse> handle(HttpRequest request) {
    GeoTiffRoute.refuseZarrForGdal(request);
    return ResultRoutes.isChunkPath(request.getPathSegments())
        ? ChunkResponses.handleChunkRequest(request, localRouter)
        : localRouter.handle(request);
  }

  /** Returns each route as {@code METHOD PATTERN}. */
  public Set<String> listRoutes() {
    Set<String> routes = new TreeSet<>(leaderRouter.listRoutes());
    routes.addAll(localRouter.listRoutes());
    routes.removeIf(route -> route.endsWith(" " + FORWARDED_PATTERN));
    return routes;
  }

  private static HttpResponse getHealth(String nodeId, Coordinator coordinator) {
    if (!coordinator.getEnvironment().log().isReady()) {
      throw new KelvinException(
          ErrorCode.UNAVAILABLE,
          "coordinator " + nodeId + " has not caught up with the other coordinators");
    }
    return HttpResponse.json(
        200, Json.createObject("id", nodeId, "is_leader", coordinator.isLeader()));
  }
}
