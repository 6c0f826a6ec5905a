package io.kelvin.compute;

import io.kelvin.cluster.Ticket;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.CheckTicketRequest;
import io.kelvin.protocol.proto.CheckTicketResponse;
import io.kelvin.storage.BlobContext;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Has the leader confirm a ticket's token and expiry. This node's clock plays no part. */
final class TicketChecker {
  private static final long LEADER_TIMEOUT_MILLIS = 10_000;
  private static final long UPLOAD_CACHE_MILLIS = 1000;

  private final BlobContext context;
  private final Map<Long, CompletableFuture<CheckTicketResponse>> uploadChecksByTokenId =
      new ConcurrentHashMap<>();

  TicketChecker(BlobContext context) {
    this.context = context;
  }

  CompletableFuture<Void> checkDownload(Ticket ticket) {
    return callLeader(ticket, "")
        .thenAccept(response -> ticket.checkExpiry(response.getEpochMillis()));
  }

  /**
   * Returns how many uploads this node may run at once, or 0 for no limit. A pending or recent
   * confirmation suffices, since the leader checks the token again at the commit.
   */
  CompletableFuture<Integer> checkUpload(Ticket ticket) {
    CompletableFuture<CheckTicketResponse> check = new CompletableFuture<>();
    CompletableFuture<CheckTicketResponse> earlierCheck =
        uploadChecksByTokenId.putIfAbsent(ticket.tokenId(), check);
    if (earlierCheck == null) {
      startUploadCheck(ticket, check);
    }
    return Objects.requireNonNullElse(earlierCheck, check)
        .thenApply(
            response -> {
              ticket.checkExpiry(response.getEpochMillis());
              return response.getMaxRunningUploadCount();
            });
  }

  private void startUploadCheck(Ticket ticket, CompletableFuture<CheckTicketResponse> check) {
    Runnable removal = () -> uploadChecksByTokenId.remove(ticket.tokenId());
    callLeader(ticket, context.self().getNodeId())
        .whenCompleteAsync(
            (response, failure) -> {
              if (failure == null) {
                context.loop().schedule(UPLOAD_CACHE_MILLIS, removal);
                check.complete(response);
              } else {
                removal.run();
                check.completeExceptionally(failure);
              }
            },
            context.loop());
  }

  private CompletableFuture<CheckTicketResponse> callLeader(Ticket ticket, String uploadRelayId) {
    return context
        .leader()
        .call(
            LeaderMethods.CHECK_TICKET,
            CheckTicketRequest.newBuilder()
                .setTokenId(ticket.tokenId())
                .setUploadRelayId(uploadRelayId)
                .build(),
            LEADER_TIMEOUT_MILLIS);
  }
}
