package io.kelvin.compute;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.UploadReplies;
import io.kelvin.protocol.proto.CommitUploadRequest;
import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.RenewUploadRequest;
import io.kelvin.protocol.proto.TileAcknowledgement;
import io.kelvin.protocol.proto.TileComparison;
import io.kelvin.protocol.proto.TileUpload;
import io.kelvin.storage.BlobContext;
import io.kelvin.transport.Failures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the commit of a stored upload, with the comparisons that the leader requires, until the
 * leader decides or the client disconnects. It holds neither the upload's memory nor its spool.
 */
final class UploadDecision {
  private static final long RENEWAL_TIMEOUT_MILLIS = 2000;

  private final BlobContext context;
  private final TileComparer comparer;
  private final BooleanSupplier isClientConnected;
  private final CompletableFuture<TileAcknowledgement> result = new CompletableFuture<>();
  private volatile CommitUploadRequest request;
  private volatile CompletableFuture<?> comparisons = CompletableFuture.completedFuture(null);
  private volatile boolean hasLease;
  private volatile String waitReason = "it is being committed";

  UploadDecision(
      BlobContext context,
      TileComparer comparer,
      CommitUploadRequest request,
      BooleanSupplier isClientConnected) {
    this.context = context;
    this.comparer = comparer;
    this.request = request;
    this.isClientConnected = isClientConnected;
  }

  TileUpload getUpload() {
    return request.getUpload();
  }

  String getWaitReason() {
    return waitReason;
  }

  /** Continues from {@code firstReply}, the leader's reply to the request. */
  CompletableFuture<TileAcknowledgement> run(TileAcknowledgement firstReply) {
    context.loop().execute(() -> handleReply(firstReply));
    context.loop().execute(this::scheduleRenewal);
    return result;
  }

  private void handleReply(TileAcknowledgement reply) {
    hasLease = reply.getHasLease();
    if (result.isDone()) {
      // The request that crossed the abandonment can have made the upload pending again.
      sendRenewal(/* isAbandoned= */ true);
    } else if (!UploadReplies.isUndecided(reply)) {
      result.complete(reply);
    } else if (reply.getRequiredComparisonsCount() == 0) {
      waitReason =
          "it awaits the outcome of the earlier upload %s, which may have its readings too"
              .formatted(Json.describe(reply.getAwaitedTileId()));
      repeatCommit(List.of());
    } else {
      waitReason =
          "it is being compared with %d overlapping tile(s), to exclude duplicates"
              .formatted(countComparedTiles(reply));
      compareTiles(reply);
    }
  }

  private static int countComparedTiles(TileAcknowledgement reply) {
    return reply.getRequiredComparisonsList().stream()
        .map(CompareTilesRequest::getScreening)
        .mapToInt(it -> Math.max(1, it.getBlobIdsCount() + it.getLocatedTilesCount()))
        .sum();
  }

  private void compareTiles(TileAcknowledgement reply) {
    CompletableFuture<List<TileComparison>> results =
        Failures.capture(
            () ->
                comparer.compareAll(reply.getRequiredComparisonsList(), getUpload().getTokenId()));
    comparisons = results;
    results.thenAcceptAsync(this::repeatCommit, context.loop()).exceptionally(this::abandonUpload);
  }

  private void repeatCommit(List<TileComparison> results) {
    if (result.isDone()) {
      return;
    }
    request = request.toBuilder().addAllComparisons(results).build();
    context
        .leader()
        .call(
            LeaderMethods.COMMIT_UPLOAD,
            request,
            TileReplication.getLeaderTimeoutMillis(request.getLength()))
        .thenAcceptAsync(this::handleReply, context.loop())
        .exceptionally(this::abandonUpload);
  }

  private void scheduleRenewal() {
    context.loop().schedule(LeaderMethods.UPLOAD_RENEWAL_INTERVAL_MILLIS, this::renewLease);
  }

  private void renewLease() {
    if (result.isDone()) {
      return;
    }
    if (isClientConnected.getAsBoolean()) {
      sendRenewal(/* isAbandoned= */ false);
      scheduleRenewal();
    } else {
      abandonUpload(new KelvinException(ErrorCode.UNAVAILABLE, "the client closed the connection"));
    }
  }

  private @Nullable Void abandonUpload(Throwable failure) {
    KelvinException error = KelvinException.from(failure);
    // Only the client still has the bytes with which a fenced upload starts again.
    if (result.completeExceptionally(
        error.getCode() == ErrorCode.FENCED
            ? new KelvinException(ErrorCode.UNAVAILABLE, error.getMessage(), error)
            : error)) {
      comparisons.cancel(false);
      sendRenewal(/* isAbandoned= */ true);
    }
    return null;
  }

  /** A failure only lets the lease expire. */
  private void sendRenewal(boolean isAbandoned) {
    if (!hasLease) {
      return;
    }
    RenewUploadRequest renewal =
        RenewUploadRequest.newBuilder()
            .setBlobId(request.getBlobId())
            .setIsAbandoned(isAbandoned)
            .build();
    var _ = context.leader().call(LeaderMethods.RENEW_UPLOAD, renewal, RENEWAL_TIMEOUT_MILLIS);
  }
}
