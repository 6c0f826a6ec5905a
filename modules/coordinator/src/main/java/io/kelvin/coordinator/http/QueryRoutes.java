package io.kelvin.coordinator.http;

import static io.kelvin.protocol.proto.UserRole.USER_ROLE_ADMIN;
import static io.kelvin.protocol.proto.UserRole.USER_ROLE_QUERY;

import com.google.protobuf.ByteString;
import io.kelvin.coordinator.query.QueryStatus;
import io.kelvin.coordinator.query.QueryTable;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.protocol.QueryIds;
import io.kelvin.protocol.proto.QueryPhase;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.transport.ByteBudget;
import io.kelvin.transport.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;

/** Submitting, explaining, watching and cancelling queries. */
final class QueryRoutes {
  static final String PATH = "/v1/queries";
  private static final int DEFAULT_LIMIT = 100;
  private static final int MAX_LIMIT = 2_000;

  /** A query of up to this length is parsed on the event loop, and so never waits for long ones. */
  private static final int MAX_INLINE_QUERY_BYTES = 8 << 10;

  private final Executor worker;

  /**
   * Held from the parse of a long query through its checks, so that one at a time has its
   * expression trees in the heap and its checks in the event loop's queue.
   */
  private final ByteBudget parsePermits = new ByteBudget(1);

  /**
   * @param worker parses long queries, which would stall the event loop
   */
  QueryRoutes(Executor worker) {
    this.worker = worker;
  }

  void addTo(LeaderRouter router) {
    router.addRoute("POST", PATH, USER_ROLE_QUERY, this::submitQuery);
    router.addJsonRoute(PATH, QueryRoutes::listQueries);
    router.addRoute("GET", PATH + "/{id}", USER_ROLE_QUERY, QueryRoutes::getQuery);
    router.addRoute("DELETE", PATH + "/{id}", USER_ROLE_QUERY, QueryRoutes::cancelQuery);
    router.addRoute("POST", "/v1/explain", USER_ROLE_QUERY, this::explainQuery);
  }

  static long getQueryId(ApiCall call) {
    return QueryIds.parse(call.request().getPathParameter("id"));
  }

  private CompletableFuture<HttpResponse> submitQuery(ApiCall call) {
    String key = call.getIdempotencyKey();
    return call.readBody()
        .thenCompose(body -> findOrSubmitQuery(call, body, key))
        .thenCompose(record -> call.leader().awaitQueryBackup().thenApply(_ -> record))
        .thenApply(
            record -> {
              // The state is that of the acceptance, so a repeated key gets the same response.
              String queryId = QueryIds.format(record.getSpec().getQueryId());
              Map<String, Object> body =
                  Json.createObject(
                      "query_id",
                      queryId,
                      "snapshot_version",
                      record.getSpec().getSnapshotVersion(),
                      "state",
                      QueryStatus.State.QUEUED.getWireName());
              return HttpResponse.json(202, body).withHeader("Location", PATH + "/" + queryId);
            });
  }

  /** A known key with its own text gets its query, even one that this release would reject. */
  private CompletableFuture<QueryRecord> findOrSubmitQuery(ApiCall call, byte[] body, String key) {
    String user = call.user().getName();
    return call.leader()
        .term()
        .getCatalog()
        .findQuery(user, key)
        .filter(record -> record.getSpec().getQueryJsonBytes().equals(ByteString.copyFrom(body)))
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> parseAndHandleQuery(call, body, query -> acceptQuery(call, query, key)));
  }

  private static CompletableFuture<QueryRecord> acceptQuery(ApiCall call, Query query, String key) {
    String user = call.user().getName();
    // A query that is accepted after its user's revocation would never be cancelled.
    if (!user.equals(Authenticator.ADMIN_NAME)
        && call.leader().term().getCatalog().findUser(user).isEmpty()) {
      throw new KelvinException(ErrorCode.UNAUTHENTICATED, "user " + user + " has been revoked");
    }
    return call.leader().queries().submitQuery(query, user, key, getTimeoutSeconds(call));
  }

  private static int getTimeoutSeconds(ApiCall call) {
    long seconds = call.request().getLongParameter("timeout_seconds", 0);
    if (seconds > Integer.MAX_VALUE) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "parameter timeout_seconds must be from 0, for none, to %d, got %d"
              .formatted(Integer.MAX_VALUE, seconds));
    }
    return (int) seconds;
  }

  /** Runs {@code handler} on the event loop with the query that {@code body} contains. */
  private <T> CompletableFuture<T> parseAndHandleQuery(
      ApiCall call, byte[] body, Function<Query, CompletableFuture<T>> handler) {
    if (body.length <= MAX_INLINE_QUERY_BYTES) {
      return handler.apply(QueryParser.parse(body));
    }
    LeaderTerm term = call.leader().term();
    return parsePermits
        .acquire(1)
        .thenApplyAsync(_ -> QueryParser.parse(body), worker)
        .handleAsync(
            (query, failure) -> {
              try {
                term.checkNotEnded();
                return failure == null
                    ? handler.apply(query)
                    : CompletableFuture.<T>failedFuture(failure);
              } finally {
                parsePermits.release(1);
              }
            },
            term.getLoop())
        .thenCompose(result -> result);
  }

  private static Object listQueries(ApiCall call) {
    QueryTable table = call.leader().queries().getTable();
    String state = call.request().getParameter("state");
    List<String> stateNames =
        Stream.of(QueryStatus.State.values()).map(QueryStatus.State::getWireName).toList();
    if (state != null && !stateNames.contains(state)) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "parameter state must be one of %s, got %s".formatted(stateNames, Json.describe(state)));
    }
    String user = call.request().getParameter("user");
    String beforeId = call.request().getParameter("before");
    int limit = call.getLimit(DEFAULT_LIMIT, MAX_LIMIT);
    Stream<QueryRecord> records =
        call.leader().term().getCatalog().getQueries().reversed().stream();
    if (beforeId != null) {
      long queryId = table.getRecord(QueryIds.parse(beforeId)).getSpec().getQueryId();
      records = records.dropWhile(record -> record.getSpec().getQueryId() != queryId).skip(1);
    }
    List<QueryStatus> statuses =
        records
            .filter(record -> user == null || record.getSpec().getUser().equals(user))
            .map(table.createStatusReader())
            .filter(status -> state == null || status.state().getWireName().equals(state))
            .limit(limit + 1L)
            .toList();
    return Json.createObject(
        "queries",
        statuses.stream().limit(limit).map(QueryJson::describeStatus).toList(),
        "has_more",
        statuses.size() > limit);
  }

  private static CompletableFuture<HttpResponse> getQuery(ApiCall call) {
    return call.leader()
        .queries()
        .getTable()
        .awaitEnd(getQueryId(call), call.getWaitMillis())
        .thenCompose(
            status ->
                status.record().getPhase() == QueryPhase.QUERY_PHASE_ACTIVE
                    ? CompletableFuture.completedFuture(status)
                    : call.leader().awaitQueryBackup().thenApply(_ -> status))
        .thenApply(
            status ->
                HttpResponse.bytes(200, "application/json", QueryJson.encodeFullStatus(status)));
  }

  private static CompletableFuture<HttpResponse> cancelQuery(ApiCall call) {
    QueryTable table = call.leader().queries().getTable();
    long queryId = getQueryId(call);
    QueryRecord record = table.getRecord(queryId);
    if (call.user().getRole() != USER_ROLE_ADMIN
        && !call.user().getName().equals(record.getSpec().getUser())) {
      throw new KelvinException(
          ErrorCode.FORBIDDEN,
          "query %s belongs to user %s, and only that user or an admin can cancel it"
              .formatted(QueryIds.format(queryId), record.getSpec().getUser()));
    }
    return call.leader()
        .queries()
        .cancelQuery(queryId)
        .thenApply(
            after -> HttpResponse.json(200, QueryJson.describeStatus(table.getStatus(after))))
        .thenCompose(response -> call.leader().awaitQueryBackup().thenApply(_ -> response));
  }

  private CompletableFuture<HttpResponse> explainQuery(ApiCall call) {
    return call.readBody()
        .thenCompose(
            body ->
                parseAndHandleQuery(
                    call,
                    body,
                    query -> call.leader().queries().explainQuery(query, call.user().getName())))
        .thenApply(
            json ->
                HttpResponse.bytes(200, "application/json", json.getBytes(StandardCharsets.UTF_8)));
  }
}
