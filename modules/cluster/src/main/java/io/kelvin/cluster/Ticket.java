package io.kelvin.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.Secret;
import java.security.MessageDigest;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * A signed, expiring permission to use one resource of a compute node. Its URL-safe text is {@code
 * EXPIRY.CLAIMS.TOKEN_ID.SIGNATURE}; the signature also covers the resource.
 *
 * @param claims what the issuer tells the compute node; readable by the bearer
 * @param tokenId identifies the token with which the ticket was requested
 * @param expiryEpochMillis a time of the leader's clock
 */
public record Ticket(String resource, String claims, long tokenId, long expiryEpochMillis) {
  private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();

  public String encode(Secret secret) {
    String body =
        expiryEpochMillis
            + "."
            + ENCODER.encodeToString(claims.getBytes(UTF_8))
            + "."
            + Long.toHexString(tokenId);
    return appendSignature(secret, resource, body);
  }

  /** Returns the ticket, or throws UNAUTHENTICATED if it was not issued for the resource. */
  public static Ticket decode(@Nullable String text, Secret secret, String resource) {
    if (text == null) {
      throw new KelvinException(ErrorCode.UNAUTHENTICATED, "parameter ticket is missing");
    }
    String body = text.substring(0, Math.max(0, text.lastIndexOf('.')));
    byte[] expected = appendSignature(secret, resource, body).getBytes(UTF_8);
    if (!MessageDigest.isEqual(expected, text.getBytes(UTF_8))) {
      throw new KelvinException(
          ErrorCode.UNAUTHENTICATED, "parameter ticket is not valid for this resource");
    }
    String[] fields = body.split("\\.", 3);
    String claims = new String(Base64.getUrlDecoder().decode(fields[1]), UTF_8);
    return new Ticket(
        resource, claims, Long.parseUnsignedLong(fields[2], 16), Long.parseLong(fields[0]));
  }

  /** Throws UNAUTHENTICATED if the ticket has expired at {@code leaderEpochMillis}. */
  public void checkExpiry(long leaderEpochMillis) {
    if (leaderEpochMillis > expiryEpochMillis) {
      throw new KelvinException(
          ErrorCode.UNAUTHENTICATED, "the ticket has expired; ask a coordinator for a new URL");
    }
  }

  private static String appendSignature(Secret secret, String resource, String body) {
    // The resource's length keeps the two signed fields apart.
    byte[] signed = (resource.length() + ":" + resource + body).getBytes(UTF_8);
    return body + "." + ENCODER.encodeToString(secret.sign("ticket-2", signed));
  }
}
