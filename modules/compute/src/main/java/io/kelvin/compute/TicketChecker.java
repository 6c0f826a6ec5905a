package io.kelvin.compute;

import io.kelvin.cluster.Ticket;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.CheckTicketRequest;
import io.kelvin.protocol.proto.CheckTicketResponse;
import io.kelvin.storage.BlobContext;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Has the leader confirm a ticket's token and expiry. This node's clock plays no part. */
final class TicketChecker {
  private static final long LEADER_TIMEOUT_MILLIS = 10_000;
  private static final long UPLOAD_CACHE_MILLIS = 1000;

  private final BlobContext context;
  private final Map<Long, CheckTicketResponse> recentResponsesByTokenId = new ConcurrentHashMap<>();

  TicketChecker(BlobContext context) {
    this.context = context;
  }

  CompletableFuture<Void> checkDownload(Ticket ticket) {
    return callLeader(ticket).thenAccept(response -> ticket.checkExpiry(response.getEpochMillis()));
  }

  /** A recent confirmation suffices, since the leader checks the token again at the commit. */
  CompletableFuture<Void> checkUpload(Ticket ticket) {
    CheckTicketResponse recent = recentResponsesByTokenId.get(ticket.tokenId());
    return (recent != null
            ? CompletableFuture.completedFuture(recent)
            : callLeader(ticket).thenApply(response -> cacheResponse(ticket.tokenId(), response)))
        .thenAccept(response -> ticket.checkExpiry(response.getEpochMillis()));
  }

  private CheckTicketResponse cacheResponse(long tokenId, CheckTicketResponse response) {
    if (recentResponsesByTokenId.putIfAbsent(tokenId, response) == null) {
      context
          .loop()
          .execute(
              () ->
                  context
                      .loop()
                      .schedule(
                          UPLOAD_CACHE_MILLIS, () -> recentResponsesByTokenId.remove(tokenId)));
    }
    return response;
  }

  private CompletableFuture<CheckTicketResponse> callLeader(Ticket ticket) {
    return context
        .leader()
        .call(
            LeaderMethods.CHECK_TICKET,
            CheckTicketRequest.newBuilder().setTokenId(ticket.tokenId()).build(),
            LEADER_TIMEOUT_MILLIS);
  }
}
