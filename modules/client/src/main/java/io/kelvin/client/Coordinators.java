package io.kelvin.client;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URLEncoder;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Sends each request to whichever coordinator answers, with retries. Thread-safe. */
final class Coordinators {
  /** Bounds the retries for a cluster that is known to be stopped, but may be about to start. */
  private static final long STOPPED_CLUSTER_TIMEOUT_MILLIS = 2000;

  /** Consumes the body of a 2xx reply. An IOException causes a retry, with a new deadline. */
  @FunctionalInterface
  interface ReplyReader<T> {
    T readReply(HttpReply reply) throws IOException;
  }

  private final ConnectionOptions options;
  private final ConnectionPool connections;
  private final SuspectHosts suspectHosts = new SuspectHosts();
  private final int initialAttemptTimeoutMillis;
  private final BooleanSupplier isKnownStopped;
  private volatile int preferredIndex;

  Coordinators(
      ConnectionOptions options, int initialAttemptTimeoutMillis, BooleanSupplier isKnownStopped) {
    this.isKnownStopped = isKnownStopped;
    this.options = options;
    this.initialAttemptTimeoutMillis = initialAttemptTimeoutMillis;
    this.connections = new ConnectionPool(options.caFile());
  }

  /** Encodes text as one path segment or query parameter value. */
  static String encode(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  /**
   * Returns an id that is unique across clients. It need not be secret, so it avoids the start-up
   * cost of SecureRandom.
   */
  static String createRequestId() {
    HexFormat hex = HexFormat.of();
    Instant now = Instant.now();
    return hex.toHexDigits(now.getEpochSecond() << 30 | now.getNano())
        + hex.toHexDigits(new SplittableRandom().nextLong());
  }

  /** Returns an unsent request without the token, to a URL that a coordinator has issued. */
  HttpCall createCall(String method, String url, int timeoutMillis) {
    return new HttpCall(connections, method, url, timeoutMillis);
  }

  Retry createRetry() {
    return createRetry(options.retryTimeoutMillis());
  }

  Retry createRetry(long retryTimeoutMillis) {
    return new Retry(retryTimeoutMillis, initialAttemptTimeoutMillis);
  }

  Map<String, Object> getJson(String path) {
    return sendJson("GET", path, null);
  }

  Map<String, Object> sendJson(String method, String path, byte @Nullable [] body) {
    return send(method, path, body, 0, createRetry(), HttpReply::readJson);
  }

  /**
   * Sends a request until it gets a definite reply. All attempts share one idempotency key.
   *
   * @param waitMillis how long the server may hold the request by design
   */
  <T> T send(
      String method,
      String path,
      byte @Nullable [] body,
      int waitMillis,
      Retry retry,
      ReplyReader<T> reader) {
    String idempotencyKey = method.equals("GET") ? null : createRequestId();
    return sendWithKey(method, path, body, idempotencyKey, waitMillis, retry, reader);
  }

  /** Like {@link #send}, with an idempotency key that other calls may share. */
  <T> T sendWithKey(
      String method,
      String path,
      byte @Nullable [] body,
      @Nullable String idempotencyKey,
      int waitMillis,
      Retry retry,
      ReplyReader<T> reader) {
    int endpointCount = options.endpoints().size();
    int consecutiveRefusalCount = 0;
    BitSet untrustedIndices = new BitSet();
    for (int index = preferredIndex; ; index = (index + 1) % endpointCount) {
      String url = options.endpoints().get(index) + path;
      KelvinException failure;
      try {
        int timeoutMillis = waitMillis + retry.getAttemptTimeoutMillis();
        try (HttpReply reply =
            createAuthorizedCall(method, url, idempotencyKey, timeoutMillis).send(body)) {
          preferredIndex = choosePreferredIndex(index, reply.getHeader("kelvin-leader"));
          try {
            return reader.readReply(reply);
          } catch (IOException interruption) {
            retry.recordInterruption();
            throw interruption;
          }
        }
      } catch (ConnectException | UnknownHostException refusal) {
        failure = Retry.toException(url, refusal);
        consecutiveRefusalCount++;
      } catch (IOException networkFailure) {
        failure = Retry.toException(url, networkFailure);
        consecutiveRefusalCount = 0;
      } catch (KelvinException errorReply) {
        failure = errorReply;
        consecutiveRefusalCount = 0;
      }
      boolean isUntrusted = Retry.hasUntrustedCertificate(failure.getCause());
      untrustedIndices.set(index, isUntrusted);
      if (isUntrusted
          ? untrustedIndices.cardinality() == endpointCount
          : !Retry.isTransient(failure)) {
        throw failure;
      }
      suspectHosts.addFailure(url);
      preferredIndex = (index + 1) % endpointCount;
      if (consecutiveRefusalCount >= endpointCount) {
        var outage =
            new KelvinException(
                ErrorCode.UNAVAILABLE,
                "no coordinator accepts connections at " + options + "; is the cluster running?",
                failure);
        // Any other cluster may be restarting, so the whole retry timeout applies.
        if (retry.getElapsedMillis() >= STOPPED_CLUSTER_TIMEOUT_MILLIS
            && isKnownStopped.getAsBoolean()) {
          throw outage;
        }
        retry.awaitNextAttempt(outage);
      } else if (consecutiveRefusalCount == 0) {
        retry.awaitNextAttempt(failure);
      }
    }
  }

  /** Prefers the leader, which saves a hop, unless it has just failed to answer this client. */
  private int choosePreferredIndex(int index, @Nullable String leaderUrl) {
    int leaderIndex =
        leaderUrl == null || suspectHosts.isSuspect(leaderUrl)
            ? -1
            : options.endpoints().indexOf(leaderUrl);
    return leaderIndex < 0 ? index : leaderIndex;
  }

  private HttpCall createAuthorizedCall(
      String method, String url, @Nullable String idempotencyKey, int timeoutMillis) {
    HttpCall call =
        createCall(method, url, timeoutMillis)
            .addHeader("Authorization", "Bearer " + options.token());
    if (idempotencyKey != null) {
      call.addHeader("Idempotency-Key", idempotencyKey)
          .addHeader("Content-Type", "application/json");
    }
    return call;
  }
}
