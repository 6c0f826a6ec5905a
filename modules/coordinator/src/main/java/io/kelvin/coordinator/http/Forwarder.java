package io.kelvin.coordinator.http;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UInt32Value;
import io.kelvin.cluster.ClusterConfig;
import io.kelvin.cluster.NodeConfig;
import io.kelvin.consensus.RaftMember;
import io.kelvin.consensus.ReplicatedLog;
import io.kelvin.coordinator.leader.Coordinator;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.ForwardHttpRequest;
import io.kelvin.protocol.proto.ForwardHttpResponse;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.MessageCipher;
import io.kelvin.transport.Method;
import io.kelvin.transport.Payload;
import io.kelvin.transport.Transport;
import io.kelvin.transport.http.HttpRequest;
import io.kelvin.transport.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes each API request to the leader, over the authenticated transport, and repeats it across an
 * election. Repeats are safe because every request gets an idempotency key.
 */
final class Forwarder {
  private static final Logger LOG = LoggerFactory.getLogger(Forwarder.class);

  /** A request fails with 503 once no leader has taken it for this long. */
  static final long ELECTION_WAIT_MILLIS = 3_000;

  private static final long RETRY_DELAY_MILLIS = 50;
  private static final long MAX_RETRY_COUNT = ELECTION_WAIT_MILLIS / RETRY_DELAY_MILLIS;
  private static final long LEADER_CHECK_INTERVAL_MILLIS = 100;
  private static final long CALL_TIMEOUT_MILLIS = 120_000;

  /** Each check keeps its request, even if the client has closed the connection. */
  private static final int MAX_TOKEN_CHECK_COUNT = 64;

  /** The response has its payload's CRC32C, which the transport omits for a payload in a file. */
  private static final Method<ForwardHttpRequest, UInt32Value> FORWARD_HTTP =
      new Method<>(220, "forward_http", ForwardHttpRequest.parser(), UInt32Value.parser()).asBulk();

  private final String selfId;
  private final List<ClusterConfig.Coordinator> coordinators;
  private final Coordinator coordinator;
  private final LeaderRouter router;
  private final EventLoop loop;
  private final Transport transport;
  private final ReplicatedLog<?, ?> log;
  private final RandomGenerator random;
  private final MessageCipher cipher;
  private final boolean encryptsResponses;
  private final Authenticator authenticator;
  private final RequestBodies bodies;
  private final ResponseBudget responses;
  private int tokenCheckCount;

  Forwarder(
      NodeConfig config,
      Coordinator coordinator,
      LeaderRouter router,
      Authenticator authenticator,
      ResponseBudget responses) {
    this.responses = responses;
    selfId = config.nodeId();
    coordinators = config.cluster().coordinators();
    cipher = new MessageCipher(config.cluster().secret());
    encryptsResponses = config.cluster().tls() != null;
    this.coordinator = coordinator;
    this.router = router;
    this.authenticator = authenticator;
    loop = coordinator.getEnvironment().loop();
    transport = coordinator.getEnvironment().transport();
    log = coordinator.getEnvironment().log();
    random = coordinator.getEnvironment().random();
    bodies = new RequestBodies(loop);
    transport.register(FORWARD_HTTP, this::serveForwardedRequest);
  }

  /**
   * Returns the leader's response to the request with {@code headers}, on any thread. The body is
   * read only after the token has been accepted.
   */
  CompletableFuture<HttpResponse> sendToLeader(HttpRequest request, Map<String, String> headers) {
    String token = Authenticator.getToken(request);
    String tokenHash = Authenticator.formatHash(token);
    ForwardHttpRequest.Builder message =
        ForwardHttpRequest.newBuilder()
            .setEncryptsResponse(encryptsResponses)
            .putHeaders(Authenticator.TOKEN_HASH_HEADER, tokenHash);
    Optional<ResultToken> resultToken = authenticator.verifyResultToken(token);
    resultToken.ifPresent(
        claims -> {
          claims.checkScope(request);
          message.putHeaders(Authenticator.RESULT_CLAIMS_HEADER, claims.formatClaims());
        });
    return CompletableFuture.completedFuture(tokenHash)
        .thenComposeAsync(
            hash ->
                resultToken.isPresent() || authenticator.isKnownHash(hash)
                    ? sendAuthenticatedRequest(request, message.putAllHeaders(headers))
                    : checkToken(request, message.build())
                        .thenComposeAsync(
                            check ->
                                check.status() == 200
                                    ? sendAuthenticatedRequest(
                                        request, message.putAllHeaders(headers))
                                    : CompletableFuture.completedFuture(check),
                            loop),
            loop);
  }

  /** Asks the leader about a token that is invalid, or newer than this coordinator's catalog. */
  private CompletableFuture<HttpResponse> checkToken(
      HttpRequest request, ForwardHttpRequest message) {
    if (tokenCheckCount >= MAX_TOKEN_CHECK_COUNT) {
      throw new KelvinException(
          ErrorCode.UNAVAILABLE,
          "coordinator %s is already checking %d unknown tokens"
              .formatted(selfId, tokenCheckCount));
    }
    tokenCheckCount++;
    return sendWithRetries(
            request,
            message.toBuilder().setIsTokenCheck(true).build(),
            new byte[0],
            MAX_RETRY_COUNT)
        .whenCompleteAsync((_, _) -> tokenCheckCount--, loop);
  }

  private CompletableFuture<HttpResponse> sendAuthenticatedRequest(
      HttpRequest request, ForwardHttpRequest.Builder message) {
    request.markAuthenticated();
    String key = request.getHeader(ApiCall.IDEMPOTENCY_KEY_HEADER);
    message
        .setMethod(request.getMethod())
        .setUri(request.getUri())
        .putHeaders(ApiCall.IDEMPOTENCY_KEY_HEADER, key == null ? createKey() : key);
    return bodies.useBody(
        request, body -> sendWithRetries(request, message.build(), body, MAX_RETRY_COUNT));
  }

  private String createKey() {
    return new UUID(random.nextLong(), random.nextLong()).toString();
  }

  private CompletableFuture<HttpResponse> sendWithRetries(
      HttpRequest request, ForwardHttpRequest message, byte[] body, long remainingRetryCount) {
    // After a pause of this node, an abandoned request could undo a later one.
    if (!request.isClientConnected()) {
      return CompletableFuture.failedFuture(
          new KelvinException(ErrorCode.UNAVAILABLE, "the client closed the connection"));
    }
    return sendOnce(message, body)
        .exceptionallyComposeAsync(
            failure -> {
              KelvinException error = KelvinException.from(failure);
              if (error.getCode() != ErrorCode.NOT_LEADER) {
                throw error;
              }
              if (remainingRetryCount == 0) {
                throw new KelvinException(
                    ErrorCode.UNAVAILABLE,
                    ("coordinator %s cannot reach a leader; a majority of the coordinators must be"
                            + " running and connected, and one that has restarted can need all the"
                            + " others. Its log names those that it waits for")
                        .formatted(selfId));
              }
              return Delays.createDelay(loop, RETRY_DELAY_MILLIS)
                  .thenCompose(
                      _ -> sendWithRetries(request, message, body, remainingRetryCount - 1));
            },
            loop);
  }

  /** Fails with NOT_LEADER if another attempt could succeed. */
  private CompletableFuture<HttpResponse> sendOnce(ForwardHttpRequest message, byte[] body) {
    if (coordinator.isLeader()) {
      return serveLocally(message, body);
    }
    RaftMember leader = log.getLeader().filter(member -> !member.id().equals(selfId)).orElse(null);
    if (leader == null) {
      return CompletableFuture.failedFuture(LeaderTerm.createNotLeaderError());
    }
    Envelope<ForwardHttpRequest> request =
        new Envelope<>(message, Payload.wrap(ByteBuffer.wrap(body)));
    CompletableFuture<HttpResponse> response = new CompletableFuture<>();
    transport
        .exchange(leader.address(), FORWARD_HTTP, request, CALL_TIMEOUT_MILLIS)
        .thenApply(envelope -> addLeaderHeader(decodeResponse(envelope), leader))
        .whenComplete(
            (decoded, failure) -> {
              if (failure == null) {
                response.complete(decoded);
              } else {
                KelvinException error = KelvinException.from(failure);
                response.completeExceptionally(
                    error.getCode() == ErrorCode.UNAVAILABLE
                        ? LeaderTerm.createNotLeaderError()
                        : error);
              }
            });
    abandonOnLeaderChange(leader, response);
    return response;
  }

  /** Lets the client send its further requests to the leader directly. */
  private HttpResponse addLeaderHeader(HttpResponse response, RaftMember leader) {
    return coordinators.stream()
        .filter(candidate -> candidate.id().equals(leader.id()))
        .findFirst()
        .map(match -> response.withHeader("Kelvin-Leader", match.httpUrl()))
        .orElse(response);
  }

  /** A paused leader neither responds nor closes its connection. */
  private void abandonOnLeaderChange(RaftMember leader, CompletableFuture<HttpResponse> response) {
    loop.schedule(
        LEADER_CHECK_INTERVAL_MILLIS,
        () -> {
          if (!log.getLeader().equals(Optional.of(leader))) {
            response.completeExceptionally(LeaderTerm.createNotLeaderError());
          } else if (!response.isDone()) {
            abandonOnLeaderChange(leader, response);
          }
        });
  }

  /** Turns every failure but NOT_LEADER into a response. */
  private CompletableFuture<HttpResponse> serveLocally(ForwardHttpRequest message, byte[] body) {
    return CompletableFuture.completedFuture(message)
        .thenCompose(
            _ -> {
              HttpRequest request =
                  HttpRequest.of(
                      message.getMethod(), message.getUri(), message.getHeadersMap(), body);
              return message.getIsTokenCheck()
                  ? router.checkToken(request)
                  : router.serveRequest(request);
            })
        .exceptionally(
            failure -> {
              KelvinException error = KelvinException.from(failure);
              if (error.getCode() == ErrorCode.NOT_LEADER) {
                throw error;
              }
              if (error.getCode() == ErrorCode.INTERNAL) {
                LOG.error("a {} request failed", message.getMethod(), error);
              }
              return HttpResponse.error(error);
            });
  }

  private CompletableFuture<Envelope<UInt32Value>> serveForwardedRequest(
      Envelope<ForwardHttpRequest> request) {
    byte[] body = takeBytes(request.payload());
    return CompletableFuture.completedFuture(request.message())
        .thenComposeAsync(message -> serveLocally(message, body), loop)
        .thenCompose(response -> createEnvelope(response, request.message().getEncryptsResponse()));
  }

  /** A follower can be as slow a reader as a client. */
  private CompletableFuture<Envelope<UInt32Value>> createEnvelope(
      HttpResponse response, boolean isEncrypted) {
    byte[] bytes = encodeResponse(response, isEncrypted);
    UInt32Value checksum = computeChecksum(bytes);
    return responses
        .chargeBody(Payload.wrap(ByteBuffer.wrap(bytes)))
        .thenApply(payload -> new Envelope<>(checksum, payload))
        .exceptionally(
            refusal -> {
              byte[] error = encodeResponse(HttpResponse.error(refusal), isEncrypted);
              return new Envelope<>(computeChecksum(error), Payload.wrap(ByteBuffer.wrap(error)));
            });
  }

  private static UInt32Value computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return UInt32Value.of((int) checksum.getValue());
  }

  private byte[] encodeResponse(HttpResponse response, boolean isEncrypted) {
    byte[] bytes =
        ForwardHttpResponse.newBuilder()
            .setStatus(response.status())
            .putAllHeaders(response.headers())
            .setBody(ByteString.copyFrom(takeBytes(response.body())))
            .build()
            .toByteArray();
    return isEncrypted ? cipher.encryptBytes(bytes) : bytes;
  }

  private HttpResponse decodeResponse(Envelope<UInt32Value> envelope) {
    byte[] bytes = takeBytes(envelope.payload());
    if (!computeChecksum(bytes).equals(envelope.message())) {
      throw new KelvinException(ErrorCode.UNAVAILABLE, "the leader's response fails its checksum");
    }
    try {
      ForwardHttpResponse response =
          ForwardHttpResponse.parseFrom(encryptsResponses ? cipher.decryptBytes(bytes) : bytes);
      ByteString body = response.getBody();
      return new HttpResponse(
          response.getStatus(),
          response.getHeadersMap(),
          body.size(),
          Payload.wrap(ByteBuffer.wrap(body.toByteArray())),
          null);
    } catch (InvalidProtocolBufferException failure) {
      throw new KelvinException(
          ErrorCode.CORRUPT_DATA, "the leader's response is malformed", failure);
    }
  }

  private static byte[] takeBytes(Payload payload) {
    try (payload) {
      byte[] bytes = new byte[payload.getLength()];
      payload.getBuffer().get(bytes);
      return bytes;
    }
  }
}
