package io.kelvin.coordinator.replication;

import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.ConfirmBlobResponse;
import io.kelvin.protocol.proto.ConfirmMemberRequest;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Sends one node's confirmations, a few at a time, so that a timeout covers only the read. A
 * verification goes on after its timeout, so the timeout adapts to a slow disk.
 */
final class ConfirmationQueue {
  private static final int MAX_RUNNING_COUNT = 2;
  private static final int MAX_TIMEOUT_FACTOR = 32;

  /** After this many timeouts in a row, the disk counts as hung, and the waiting calls fail. */
  private static final int MAX_TIMEOUT_COUNT = 2 * MAX_RUNNING_COUNT;

  /** A call is overdue after this many initial timeouts, however far its own has grown. */
  private static final int OVERDUE_FACTOR = 2;

  private record Request(
      TileRecord tile,
      long memberVersion,
      boolean isForUpload,
      CompletableFuture<ConfirmBlobResponse> response) {}

  private final LeaderTerm term;
  private final Node node;
  private final Queue<Request> waiting = new ArrayDeque<>();
  private int runningCount;
  private int overdueCount;
  private int timeoutCount;
  private int timeoutFactor = 1;

  ConfirmationQueue(LeaderTerm term, Node node) {
    this.term = term;
    this.node = node;
  }

  /**
   * {@code isForUpload} says that a client waits, so that the future fails instead of waiting for
   * overdue calls. With a {@code memberVersion} other than 0, only that member of a segment is
   * read.
   */
  CompletableFuture<ConfirmBlobResponse> confirmTile(
      TileRecord tile, long memberVersion, boolean isForUpload) {
    Request request = new Request(tile, memberVersion, isForUpload, new CompletableFuture<>());
    waiting.add(request);
    sendWaitingRequests();
    failUploadsIfAllCallsAreOverdue();
    return request.response();
  }

  private void sendWaitingRequests() {
    while (runningCount < MAX_RUNNING_COUNT && !waiting.isEmpty()) {
      sendRequest(waiting.remove());
    }
  }

  private void sendRequest(Request request) {
    runningCount++;
    // The copies on a disk with a fault are no replicas, and not worth a longer wait.
    int factor = node.hasDiskFault() ? 1 : timeoutFactor;
    long initialTimeoutMillis = BlobMethods.getConfirmTimeoutMillis(request.tile().getLength());
    long timeoutMillis = factor * initialTimeoutMillis;
    AtomicBoolean isOverdue = new AtomicBoolean();
    EventLoop.Timer overdueTimer =
        term.getLoop()
            .schedule(
                OVERDUE_FACTOR * initialTimeoutMillis,
                () -> {
                  isOverdue.set(true);
                  overdueCount++;
                  if (request.isForUpload()) {
                    request.response().completeExceptionally(createOverdueError());
                  }
                  failUploadsIfAllCallsAreOverdue();
                });
    long startMillis = term.getMillis();
    callNode(request, timeoutMillis)
        .whenCompleteAsync(
            (response, failure) -> {
              runningCount--;
              overdueTimer.cancel();
              overdueCount -= isOverdue.get() ? 1 : 0;
              adaptTimeout(factor, term.getMillis() - startMillis < timeoutMillis / 4, failure);
              if (failure == null) {
                request.response().complete(response);
              } else {
                request.response().completeExceptionally(failure);
                failWaitingRequestsIfHung(failure);
              }
              sendWaitingRequests();
            },
            term.getLoop());
  }

  private CompletableFuture<ConfirmBlobResponse> callNode(Request request, long timeoutMillis) {
    BlobId blob = BlobMessages.createTileId(request.tile().getBlobId());
    if (request.memberVersion() == 0
        || term.getCatalog().getFeatureLevel() < FeatureLevels.MEMBER_CONFIRMATION) {
      return term.call(node.getAddress(), BlobMethods.CONFIRM_BLOB, blob, timeoutMillis);
    }
    ConfirmMemberRequest member =
        ConfirmMemberRequest.newBuilder()
            .setBlob(blob)
            .setIndexLength(request.tile().getIndexLength())
            .setMemberVersion(request.memberVersion())
            .build();
    return term.call(node.getAddress(), BlobMethods.CONFIRM_MEMBER, member, timeoutMillis);
  }

  private void adaptTimeout(int usedFactor, boolean wasFast, @Nullable Throwable failure) {
    if (failure != null && KelvinException.from(failure).getCode() == ErrorCode.TIMEOUT) {
      timeoutCount++;
      timeoutFactor = Math.clamp(2L * usedFactor, timeoutFactor, MAX_TIMEOUT_FACTOR);
    } else {
      timeoutCount = 0;
      timeoutFactor = failure == null && wasFast ? Math.max(1, timeoutFactor / 2) : timeoutFactor;
    }
  }

  private void failWaitingRequestsIfHung(Throwable failure) {
    boolean isHung =
        timeoutCount >= MAX_TIMEOUT_COUNT
            || (timeoutCount > 0 && (node.hasDiskFault() || node.getState() == Node.State.DEAD));
    for (int count = isHung ? waiting.size() : 0; count > 0 && !waiting.isEmpty(); count--) {
      waiting.remove().response().completeExceptionally(failure);
    }
  }

  private void failUploadsIfAllCallsAreOverdue() {
    if (overdueCount == MAX_RUNNING_COUNT) {
      List<Request> uploads = waiting.stream().filter(Request::isForUpload).toList();
      waiting.removeIf(Request::isForUpload);
      uploads.forEach(request -> request.response().completeExceptionally(createOverdueError()));
    }
  }

  private KelvinException createOverdueError() {
    return new KelvinException(
        ErrorCode.TIMEOUT, "the verifications of node " + node.getId() + " are overdue");
  }
}
