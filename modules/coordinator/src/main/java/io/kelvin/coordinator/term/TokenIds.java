package io.kelvin.coordinator.term;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.CheckTicketRequest;
import io.kelvin.protocol.proto.CheckTicketResponse;
import io.kelvin.protocol.proto.UserRecord;
import java.util.concurrent.CompletableFuture;

/** Ties a ticket to the token with which it was requested, so that a revocation ends both. */
public final class TokenIds {
  /** The admin token is not in the catalog, and no part of its hash may appear in a URL. */
  public static final long ADMIN_TOKEN_ID = 0;

  private TokenIds() {}

  /** Returns the token id of a user of the catalog. */
  public static long getTokenId(UserRecord user) {
    return user.getTokenHash().asReadOnlyByteBuffer().getLong();
  }

  /** Returns whether the catalog of {@code term}, which can lag, has the token. */
  public static boolean isKnown(LeaderTerm term, long tokenId) {
    return tokenId == ADMIN_TOKEN_ID
        || term.getCatalog().getUsers().stream().anyMatch(user -> getTokenId(user) == tokenId);
  }

  public static CompletableFuture<CheckTicketResponse> checkTicket(
      LeaderTerm term, CheckTicketRequest request) {
    return term.awaitReadBarrier()
        .thenApply(
            _ -> {
              if (!isKnown(term, request.getTokenId())) {
                throw createRevokedError();
              }
              return CheckTicketResponse.newBuilder()
                  .setEpochMillis(term.getLoop().getEpochMillis())
                  .build();
            });
  }

  public static KelvinException createRevokedError() {
    return new KelvinException(
        ErrorCode.UNAUTHENTICATED, "the token with which this URL was requested has been revoked");
  }
}
