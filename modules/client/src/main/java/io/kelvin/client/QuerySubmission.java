package io.kelvin.client;

import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One query to submit. All of its requests share an idempotency key. Thread-safe. */
public final class QuerySubmission {
  private final Coordinators coordinators;
  private final String path;
  private final byte[] body;
  private final String idempotencyKey = Coordinators.createRequestId();
  private volatile @Nullable RemoteQuery acceptedQuery;

  QuerySubmission(Coordinators coordinators, String queryJson, int timeoutSeconds) {
    path = "/v1/queries" + (timeoutSeconds == 0 ? "" : "?timeout_seconds=" + timeoutSeconds);
    this.coordinators = coordinators;
    body = queryJson.getBytes(StandardCharsets.UTF_8);
  }

  /** Returns once the cluster has accepted the query. */
  public RemoteQuery submitQuery() {
    return submitQuery(coordinators.createRetry());
  }

  /**
   * Like {@link RemoteQuery#tryCancel}. Before a reply has arrived, it repeats the submission to
   * learn the id of the query that the cluster may have accepted.
   */
  public boolean tryCancel() {
    RemoteQuery query = acceptedQuery;
    try {
      return (query == null
              ? submitQuery(coordinators.createRetry(RemoteQuery.CANCEL_TIMEOUT_MILLIS))
              : query)
          .tryCancel();
    } catch (KelvinException failure) {
      return false;
    }
  }

  private RemoteQuery submitQuery(Retry retry) {
    Map<String, Object> reply =
        coordinators.sendWithKey("POST", path, body, idempotencyKey, 0, retry, HttpReply::readJson);
    var query = new RemoteQuery(coordinators, Json.getString(reply, "query_id"));
    acceptedQuery = query;
    return query;
  }
}
