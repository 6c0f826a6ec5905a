package io.kelvin.coordinator.http;

import io.kelvin.coordinator.leader.LeaderServices;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Grid;
import io.kelvin.core.KelvinException;
import io.kelvin.core.QueryLimits;
import io.kelvin.protocol.proto.UserRecord;
import io.kelvin.transport.http.HttpRequest;
import java.util.concurrent.CompletableFuture;

/** An authorized request on the leader's event loop. */
record ApiCall(HttpRequest request, UserRecord user, LeaderServices leader) {
  static final String IDEMPOTENCY_KEY_HEADER = "Idempotency-Key";
  static final int MAX_BODY_BYTES = QueryLimits.MAX_QUERY_BYTES;
  static final long MAX_WAIT_MILLIS = 30_000;
  private static final int MAX_KEY_LENGTH = 256;

  /** Returns the client's key, or the one that the receiving coordinator made up in its place. */
  String getIdempotencyKey() {
    String key = request.getHeader(IDEMPOTENCY_KEY_HEADER);
    if (key == null || key.isEmpty() || key.length() > MAX_KEY_LENGTH) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "%s must have 1 to %d characters".formatted(IDEMPOTENCY_KEY_HEADER, MAX_KEY_LENGTH));
    }
    return key;
  }

  long getWaitMillis() {
    return Math.min(MAX_WAIT_MILLIS, request.getLongParameter("wait_millis", 0));
  }

  /** Returns the {@code step} parameter, which must be a time step of {@code grid}. */
  int getStep(Grid grid) {
    long step = request.getLongParameter("step", 0);
    if (step >= grid.getStepCount()) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "parameter step must be from 0 to %d, got %d".formatted(grid.getStepCount() - 1, step));
    }
    return (int) step;
  }

  /** Returns the body, which is already in memory. */
  CompletableFuture<byte[]> readBody() {
    return request.readBody(MAX_BODY_BYTES);
  }

  /** Returns the {@code limit} parameter, which must be at most {@code maxLimit}. */
  int getLimit(int defaultLimit, int maxLimit) {
    long limit = request.getLongParameter("limit", defaultLimit);
    if (limit < 1 || limit > maxLimit) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "parameter limit must be from 1 to %d, got %d".formatted(maxLimit, limit));
    }
    return (int) limit;
  }

  long getTokenId() {
    return Authenticator.getTokenId(user);
  }
}
