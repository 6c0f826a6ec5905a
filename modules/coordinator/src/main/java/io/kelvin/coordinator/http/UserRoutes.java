package io.kelvin.coordinator.http;

import static io.kelvin.protocol.proto.UserRole.USER_ROLE_ADMIN;
import static io.kelvin.protocol.proto.UserRole.USER_ROLE_INGEST;
import static io.kelvin.protocol.proto.UserRole.USER_ROLE_QUERY;

import io.kelvin.coordinator.query.QueryService;
import io.kelvin.coordinator.replication.Names;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.PutUser;
import io.kelvin.protocol.proto.RemoveUser;
import io.kelvin.protocol.proto.SetUserLimits;
import io.kelvin.protocol.proto.UserRecord;
import io.kelvin.protocol.proto.UserRole;
import io.kelvin.transport.Secret;
import io.kelvin.transport.http.HttpRequest;
import io.kelvin.transport.http.HttpResponse;
import io.kelvin.transport.http.HttpRouter;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Users' tokens and limits. The catalog holds only the tokens' hashes. */
final class UserRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(UserRoutes.class);
  private static final int NONCE_BYTES = 32;
  private static final String NEW_TOKEN_HASH_HEADER = "Kelvin-New-Token-Hash";
  private static final String NONCE_HEADER = "Kelvin-Token-Nonce";
  private static final String NONCE_KEY = "token_nonce";

  private UserRoutes() {}

  static void addTo(
      HttpRouter localRouter, LeaderRouter router, Forwarder forwarder, Secret secret) {
    localRouter.add("PUT", "/v1/users/{name}", request -> issueToken(request, forwarder, secret));
    router.addRoute("GET", "/v1/users", USER_ROLE_ADMIN, UserRoutes::listUsers);
    router.addAdminRoute("PUT", "/v1/users/{name}", UserRoutes::putUser);
    router.addAdminRoute("DELETE", "/v1/users/{name}", UserRoutes::removeUser);
    router.addAdminRoute("PUT", "/v1/users/{name}/limits", UserRoutes::putLimits);
  }

  private static CompletableFuture<HttpResponse> listUsers(ApiCall call) {
    List<Map<String, Object>> users =
        call.leader().term().getCatalog().getUsers().stream()
            .map(UserRoutes::describeUser)
            .toList();
    return CompletableFuture.completedFuture(HttpResponse.json(200, Map.of("users", users)));
  }

  /**
   * Runs on the coordinator that received the request, which alone ever sees the new token. Each
   * attempt draws a nonce, and the reply has that of the attempt that took effect.
   */
  private static CompletableFuture<HttpResponse> issueToken(
      HttpRequest request, Forwarder forwarder, Secret secret) {
    String nonce = createNonce();
    String tokenHash = Authenticator.formatHash(deriveToken(secret, request, nonce));
    return forwarder
        .sendToLeader(request, Map.of(NEW_TOKEN_HASH_HEADER, tokenHash, NONCE_HEADER, nonce))
        .thenApply(
            response -> {
              if (response.status() != 200) {
                return response;
              }
              Map<String, Object> body = Json.parseObject(response.getBodyBytes());
              body.put("token", deriveToken(secret, request, Json.getString(body, NONCE_KEY)));
              body.remove(NONCE_KEY);
              return HttpResponse.json(200, body).withHeader("Cache-Control", "no-store");
            });
  }

  private static CompletableFuture<HttpResponse> putUser(ApiCall call) {
    String name = getUserName(call);
    return call.readBody()
        .thenCompose(
            body -> {
              UserRecord user =
                  UserRecord.newBuilder()
                      .setName(name)
                      .setRole(parseRole(Json.parseObject(body)))
                      .setTokenHash(Authenticator.getHash(call.request(), NEW_TOKEN_HASH_HEADER))
                      .build();
              Map<String, Object> reply = describeUser(user);
              reply.put(NONCE_KEY, call.request().getHeader(NONCE_HEADER));
              return AdminRequests.applyOnce(
                  call,
                  reply,
                  command ->
                      call.leader()
                          .term()
                          .submit(command.setPutUser(PutUser.newBuilder().setUser(user)))
                          .thenRun(
                              () ->
                                  LOG.info(
                                      "user {} issued a token for user {}",
                                      call.user().getName(),
                                      name)));
            });
  }

  private static CompletableFuture<HttpResponse> removeUser(ApiCall call) {
    String name = getUserName(call);
    LeaderTerm term = call.leader().term();
    boolean isPresent = term.getCatalog().findUser(name).isPresent();
    QueryService queries = call.leader().queries();
    return AdminRequests.removeOnce(
            call,
            isPresent,
            command -> {
              if (!isPresent) {
                throw new KelvinException(
                    ErrorCode.NOT_FOUND, "no user has the name " + Json.describe(name));
              }
              // The cancellations precede the removal in the log, in case this leader fails.
              return CompletableFuture.allOf(
                  queries.cancelQueriesOf(name),
                  term.submit(command.setRemoveUser(RemoveUser.newBuilder().setName(name))));
            })
        // This covers the acceptances that were in flight, unless the name has a new user by now.
        .thenCompose(
            _ ->
                term.getCatalog().findUser(name).isPresent()
                    ? CompletableFuture.completedFuture(null)
                    : queries.cancelQueriesOf(name))
        .thenApply(
            _ -> {
              LOG.info("user {} removed user {}", call.user().getName(), name);
              return HttpResponse.json(200, Map.of("name", name));
            });
  }

  private static CompletableFuture<HttpResponse> putLimits(ApiCall call) {
    String name = getUserName(call);
    LeaderTerm term = call.leader().term();
    FeatureLevels.checkEnabled(
        "a user's limit", FeatureLevels.USER_LIMITS, term.getCatalog().getFeatureLevel());
    return call.readBody()
        .thenApply(body -> UserLimitsJson.parseLimits(Json.parseObject(body)))
        .thenCompose(
            limits -> {
              Map<String, Object> described = UserLimitsJson.describeLimits(limits);
              return AdminRequests.applyOnce(
                  call,
                  Json.createObject("name", name, "limits", described),
                  command ->
                      term.submit(
                              command.setSetUserLimits(
                                  SetUserLimits.newBuilder().setName(name).setLimits(limits)))
                          .thenRun(
                              () ->
                                  LOG.info(
                                      "user {} set the limits of user {} to {}",
                                      call.user().getName(),
                                      name,
                                      described)));
            });
  }

  private static String getUserName(ApiCall call) {
    String name = Names.checkName("user name", call.request().getPathParameter("name"));
    if (name.equals(Authenticator.ADMIN_NAME)) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "user name \"admin\" is reserved for the token in the coordinators' configuration");
    }
    return name;
  }

  private static UserRole parseRole(Map<String, Object> body) {
    if (!body.keySet().equals(Set.of("role"))) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "the body must have the key \"role\" alone, got " + Json.describe(body.keySet()));
    }
    String name = Json.getString(body, "role");
    return Stream.of(USER_ROLE_QUERY, USER_ROLE_INGEST, USER_ROLE_ADMIN)
        .filter(role -> Authenticator.getRoleName(role).equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new KelvinException(
                    ErrorCode.INVALID_INPUT,
                    "role must be query, ingest or admin, got " + Json.describe(name)));
  }

  /** The catalog holds the nonce, so the token also depends on the secret and the admin's token. */
  private static String deriveToken(Secret secret, HttpRequest request, String nonce) {
    byte[] adminToken = Authenticator.getToken(request).getBytes(StandardCharsets.UTF_8);
    return HexFormat.of()
        .formatHex(secret.sign("user-token", HexFormat.of().parseHex(nonce), adminToken));
  }

  private static String createNonce() {
    byte[] bytes = new byte[NONCE_BYTES];
    new SecureRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private static Map<String, Object> describeUser(UserRecord user) {
    Map<String, Object> description =
        Json.createObject(
            "name", user.getName(), "role", Authenticator.getRoleName(user.getRole()));
    if (user.getLimits().getSerializedSize() > 0) {
      description.put("limits", UserLimitsJson.describeLimits(user.getLimits()));
    }
    return description;
  }
}
