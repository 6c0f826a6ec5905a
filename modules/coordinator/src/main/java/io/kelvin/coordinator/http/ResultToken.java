package io.kelvin.coordinator.http;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.QueryIds;
import io.kelvin.transport.http.HttpRequest;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The claims of a bearer token that reads one query's status and result. The token is {@code
 * CLAIMS.SIGNATURE}.
 *
 * @param tokenId identifies the token with which it was requested, and with which it is revoked
 */
record ResultToken(long queryId, long tokenId) {
  private static final Pattern CLAIMS = Pattern.compile("result\\.([0-9a-f]{16})\\.([0-9a-f]{16})");

  /** Returns the claims at the start of {@code text}, or null if it has none. */
  static @Nullable ResultToken parseClaims(String text) {
    Matcher match = CLAIMS.matcher(text);
    return match.lookingAt()
        ? new ResultToken(
            HexFormat.fromHexDigitsToLong(match.group(1)),
            HexFormat.fromHexDigitsToLong(match.group(2)))
        : null;
  }

  String formatClaims() {
    return "result.%016x.%016x".formatted(queryId, tokenId);
  }

  /** Throws FORBIDDEN unless {@code request} reads this query's status or Zarr store. */
  void checkScope(HttpRequest request) {
    List<String> segments = request.getPathSegments();
    boolean isPermitted =
        List.of("GET", "HEAD").contains(request.getMethod())
            && segments.size() >= 3
            && segments.subList(0, 2).equals(List.of("v1", "queries"))
            && segments.get(2).equalsIgnoreCase(QueryIds.format(queryId))
            && (segments.size() == 3 || segments.get(3).equals("result.zarr"));
    if (!isPermitted) {
      throw new KelvinException(
          ErrorCode.FORBIDDEN,
          "this token only reads the status and the result of query " + QueryIds.format(queryId));
    }
  }
}
