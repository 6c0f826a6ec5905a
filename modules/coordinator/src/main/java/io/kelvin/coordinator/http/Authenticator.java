package io.kelvin.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.kelvin.catalog.Catalog;
import io.kelvin.catalog.CatalogState;
import io.kelvin.coordinator.term.TokenIds;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.UserRecord;
import io.kelvin.protocol.proto.UserRole;
import io.kelvin.transport.Secret;
import io.kelvin.transport.http.HttpRequest;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Maps bearer tokens to users. The coordinator that receives a request replaces its token by the
 * hash, so that no token crosses a link between nodes.
 */
final class Authenticator {
  static final String ADMIN_NAME = "admin";

  /** Set by {@link Forwarder} alone, which passes on no such header of a client. */
  static final String TOKEN_HASH_HEADER = "Kelvin-Token-Hash";

  /** Likewise; it has the verified claims of a {@link ResultToken}. */
  static final String RESULT_CLAIMS_HEADER = "Kelvin-Result-Claims";

  private static final String SCHEME = "Bearer ";

  private final UserRecord admin;
  private final Secret secret;
  private final Catalog catalog;

  Authenticator(String adminToken, Secret secret, Catalog catalog) {
    this.secret = secret;
    admin =
        UserRecord.newBuilder()
            .setName(ADMIN_NAME)
            .setRole(UserRole.USER_ROLE_ADMIN)
            .setTokenHash(CatalogState.hashToken(adminToken))
            .build();
    this.catalog = catalog;
  }

  /** Returns the token of a client's request, or fails with UNAUTHENTICATED. */
  static String getToken(HttpRequest request) {
    String header = request.getHeader("Authorization");
    if (header == null || !header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw new KelvinException(
          ErrorCode.UNAUTHENTICATED, "the request needs the header 'Authorization: Bearer TOKEN'");
    }
    return header.substring(SCHEME.length()).strip();
  }

  static String formatHash(String token) {
    return HexFormat.of().formatHex(CatalogState.hashToken(token).toByteArray());
  }

  /** Returns the hash in a header of a forwarded request. */
  static ByteString getHash(HttpRequest request, String headerName) {
    return ByteString.fromHex(Objects.requireNonNull(request.getHeader(headerName), headerName));
  }

  static String getRoleName(UserRole role) {
    return role.name().substring("USER_ROLE_".length()).toLowerCase(Locale.ROOT);
  }

  /** Returns the user of a forwarded request, who has {@code requiredRole} or a higher one. */
  UserRecord authorizeRequest(HttpRequest request, UserRole requiredRole) {
    ResultToken claims =
        ResultToken.parseClaims(String.valueOf(request.getHeader(RESULT_CLAIMS_HEADER)));
    if (claims != null) {
      UserRecord issuer = getUser(user -> getTokenId(user) == claims.tokenId());
      claims.checkScope(request);
      return issuer;
    }
    UserRecord user = getUser(matchHash(getHash(request, TOKEN_HASH_HEADER)));
    if (user.getRoleValue() < requiredRole.getNumber()) {
      throw new KelvinException(
          ErrorCode.FORBIDDEN,
          "this request needs the role %s, and user %s has the role %s"
              .formatted(getRoleName(requiredRole), user.getName(), getRoleName(user.getRole())));
    }
    return user;
  }

  /** Fails unless a client's request has a token that this coordinator's catalog knows. */
  void authenticateClient(HttpRequest request) {
    getUser(matchHash(CatalogState.hashToken(getToken(request))));
    request.markAuthenticated();
  }

  /** Returns whether this coordinator's catalog, which can lag, has the hash of a token. */
  boolean isKnownHash(String tokenHash) {
    return findUser(matchHash(ByteString.fromHex(tokenHash))).isPresent();
  }

  static long getTokenId(UserRecord user) {
    return user.getName().equals(ADMIN_NAME) ? TokenIds.ADMIN_TOKEN_ID : TokenIds.getTokenId(user);
  }

  /** The admin's token id is constant, so the signature also covers that token's hash. */
  String signResultToken(ResultToken claims) {
    ByteString issuer =
        claims.tokenId() == TokenIds.ADMIN_TOKEN_ID ? admin.getTokenHash() : ByteString.EMPTY;
    String text = claims.formatClaims();
    byte[] signature = secret.sign("result-token", text.getBytes(UTF_8), issuer.toByteArray());
    return text + "." + HexFormat.of().formatHex(signature);
  }

  /** Returns the claims of {@code token} if it is a result token with a valid signature. */
  Optional<ResultToken> verifyResultToken(String token) {
    return Optional.ofNullable(ResultToken.parseClaims(token))
        .filter(
            claims ->
                MessageDigest.isEqual(
                    signResultToken(claims).getBytes(UTF_8), token.getBytes(UTF_8)));
  }

  private static Predicate<UserRecord> matchHash(ByteString tokenHash) {
    byte[] hash = tokenHash.toByteArray();
    return user -> MessageDigest.isEqual(hash, user.getTokenHash().toByteArray());
  }

  private Optional<UserRecord> findUser(Predicate<UserRecord> isMatch) {
    return Stream.concat(Stream.of(admin), catalog.getUsers().stream()).filter(isMatch).findFirst();
  }

  private UserRecord getUser(Predicate<UserRecord> isMatch) {
    return findUser(isMatch)
        .orElseThrow(
            () ->
                new KelvinException(
                    ErrorCode.UNAUTHENTICATED, "the token is unknown or was revoked"));
  }
}
