package io.kelvin.coordinator.http;

import io.kelvin.coordinator.leader.Coordinator;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.UserRole;
import io.kelvin.transport.http.HttpRequest;
import io.kelvin.transport.http.HttpResponse;
import io.kelvin.transport.http.HttpRouter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The routes that the leader serves. Each runs on its event loop, and is linearizable. */
final class LeaderRouter {
  private final Coordinator coordinator;
  private final Authenticator authenticator;
  private final HttpRouter router = new HttpRouter();
  private final AdminRequests adminRequests = new AdminRequests();

  LeaderRouter(Coordinator coordinator, Authenticator authenticator) {
    this.coordinator = coordinator;
    this.authenticator = authenticator;
  }

  /** Adds a route for users with {@code role} or a higher one. */
  void addRoute(
      String method,
      String pattern,
      UserRole role,
      Function<ApiCall, CompletableFuture<HttpResponse>> handler) {
    router.add(
        method,
        pattern,
        request ->
            handler.apply(
                new ApiCall(
                    request,
                    authenticator.authorizeRequest(request, role),
                    coordinator.getServices())));
  }

  /** Adds a route for admins that changes the cluster, and runs once per idempotency key. */
  void addAdminRoute(
      String method, String pattern, Function<ApiCall, CompletableFuture<HttpResponse>> handler) {
    addIdempotentRoute(method, pattern, UserRole.USER_ROLE_ADMIN, handler);
  }

  /** Adds a route that runs once per idempotency key. */
  void addIdempotentRoute(
      String method,
      String pattern,
      UserRole role,
      Function<ApiCall, CompletableFuture<HttpResponse>> handler) {
    boolean canEndLeadership = pattern.equals(ClusterRoutes.COORDINATORS_PATH);
    addRoute(
        method,
        pattern,
        role,
        call ->
            adminRequests
                .serveOnce(call, canEndLeadership, handler)
                // The list of coordinators is in no backup. A revocation must survive a restore.
                .thenCompose(
                    response ->
                        canEndLeadership || response.status() != 200
                            ? CompletableFuture.completedFuture(response)
                            : call.leader().recordVersion(List.of()).thenApply(_ -> response)));
  }

  /**
   * Like {@link #addAdminRoute}, for a change of a node. An operator needs those while storage
   * nodes are down, so it is acknowledged even if too few can record it.
   */
  void addNodeRoute(
      String method, String pattern, Function<ApiCall, CompletableFuture<HttpResponse>> handler) {
    addRoute(
        method,
        pattern,
        UserRole.USER_ROLE_ADMIN,
        call ->
            adminRequests
                .serveOnce(call, false, handler)
                .thenCompose(
                    response -> call.leader().backups().awaitBackup().thenApply(_ -> response)));
  }

  /** Adds a route whose handler makes its own successes idempotent, and not its rejections. */
  void addRouteWithFinalRejections(
      String method,
      String pattern,
      UserRole role,
      Function<ApiCall, CompletableFuture<HttpResponse>> handler) {
    addRoute(method, pattern, role, call -> adminRequests.serveUnlessRejected(call, handler));
  }

  /** Adds a GET route for every user, whose response is the handler's value as JSON. */
  void addJsonRoute(String pattern, Function<ApiCall, Object> handler) {
    addRoute(
        "GET",
        pattern,
        UserRole.USER_ROLE_QUERY,
        call -> CompletableFuture.completedFuture(HttpResponse.json(200, handler.apply(call))));
  }

  List<String> listRoutes() {
    return router.listRoutes();
  }

  /** Serves a request whose body is in memory. Called on the event loop. */
  CompletableFuture<HttpResponse> serveRequest(HttpRequest request) {
    LeaderTerm term = coordinator.getServices().term();
    if (request.getMethod().equals("POST") && request.getPath().equals(QueryRoutes.PATH)) {
      // The commit of an acceptance confirms the leadership, so only a rejection needs a barrier.
      return CompletableFuture.completedFuture(request)
          .thenCompose(this::routeRequest)
          .exceptionallyCompose(failure -> term.rejectIfLeader(KelvinException.from(failure)));
    }
    return term.awaitReadBarrier().thenCompose(_ -> routeRequest(request));
  }

  /** Answers 200 if the token of a forwarded request is valid. Called on the event loop. */
  CompletableFuture<HttpResponse> checkToken(HttpRequest request) {
    return coordinator
        .getServices()
        .term()
        .awaitReadBarrier()
        .thenRun(() -> authenticator.authorizeRequest(request, UserRole.USER_ROLE_QUERY))
        .thenApply(_ -> HttpResponse.json(200, Map.of()));
  }

  private CompletableFuture<HttpResponse> routeRequest(HttpRequest request) {
    // Without a valid token, a client learns nothing of which paths exist.
    authenticator.authorizeRequest(request, UserRole.USER_ROLE_QUERY);
    if (request.getPath().equals(BackupRoute.PATH)) {
      // A backup and its restore are the remedy for a rollback.
      return router.handle(request);
    }
    return coordinator
        .getServices()
        .rollbackCheck()
        .awaitClearance(ErrorCode.CORRUPT_DATA)
        .thenCompose(_ -> router.handle(request));
  }
}
