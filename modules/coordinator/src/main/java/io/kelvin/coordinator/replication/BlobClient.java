package io.kelvin.coordinator.replication;

import com.google.protobuf.ByteString;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.ConfirmBlobResponse;
import io.kelvin.protocol.proto.CopyBlobRequest;
import io.kelvin.protocol.proto.DeleteBlobsRequest;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.ListBlobsRequest;
import io.kelvin.protocol.proto.ListBlobsResponse;
import io.kelvin.protocol.proto.ListDamagedBlobsResponse;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.SalvageBlobRequest;
import io.kelvin.protocol.proto.SalvageBlobResponse;
import io.kelvin.protocol.proto.StatBlobResponse;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.transport.EventLoop;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;

/** The leader's fenced calls to the blob stores of nodes. */
final class BlobClient {
  private static final long TIMEOUT_MILLIS = 30_000;
  private static final long STAT_TIMEOUT_MILLIS = 3_000;
  private static final long RESEND_INTERVAL_MILLIS = 5_000;
  private static final long MIN_COPY_BYTES_PER_MILLI = 1_000;
  private static final int MAX_DELETION_RETRY_COUNT = 8;

  private final LeaderTerm term;
  private final Map<Node, ConfirmationQueue> confirmations = new HashMap<>();

  BlobClient(LeaderTerm term) {
    this.term = term;
  }

  /** Passes each page of the incarnation's blobs to {@code pageHandler}, one at a time. */
  CompletableFuture<Void> listBlobs(
      NodeInfo node, BlobKind kind, Function<ListBlobsResponse, CompletableFuture<?>> pageHandler) {
    return listPages(node, kind, ByteString.EMPTY, () -> false, pageHandler);
  }

  /**
   * Like {@link #listBlobs}, but resends an unanswered request every {@link
   * #RESEND_INTERVAL_MILLIS} while {@code isUrgent} is true.
   */
  CompletableFuture<Void> listTiles(
      NodeInfo node,
      BooleanSupplier isUrgent,
      Function<ListBlobsResponse, CompletableFuture<?>> pageHandler) {
    return listPages(node, BlobKind.BLOB_KIND_TILE, ByteString.EMPTY, isUrgent, pageHandler);
  }

  CompletableFuture<BlobCopy> copyBlob(BlobId blob, long length, List<Node> sources, Node target) {
    return copyBlob(blob, length, sources, target, false);
  }

  CompletableFuture<BlobCopy> copyBlob(
      BlobId blob, long length, List<Node> sources, Node target, boolean evictsPacks) {
    CopyBlobRequest.Builder request =
        CopyBlobRequest.newBuilder().setBlob(blob).setFence(term.createFence());
    if (blob.getKind() == BlobKind.BLOB_KIND_TILE) {
      request.setTileLength(length).setEvictsPacks(evictsPacks);
    }
    sources.forEach(source -> request.addSourceAddresses(source.getAddress()));
    return term.call(
        target.getAddress(),
        BlobMethods.COPY_BLOB,
        request.build(),
        TIMEOUT_MILLIS + length / MIN_COPY_BYTES_PER_MILLI);
  }

  /** Has {@code target}, the first of {@code sources}, assemble the tile from their files. */
  CompletableFuture<SalvageBlobResponse> salvageTile(
      TileRecord tile, List<Node> sources, Node target) {
    SalvageBlobRequest request =
        SalvageBlobRequest.newBuilder()
            .setBlob(BlobMessages.createTileId(tile.getBlobId()))
            .addAllSourceAddresses(sources.stream().map(Node::getAddress).toList())
            .setFence(term.createFence())
            .setLength(tile.getLength())
            .setIndexLength(tile.getIndexLength())
            .setAllowsUnwritten(true)
            .build();
    return term.call(
        target.getAddress(),
        BlobMethods.SALVAGE_BLOB,
        request,
        TIMEOUT_MILLIS + tile.getLength() / MIN_COPY_BYTES_PER_MILLI);
  }

  CompletableFuture<ListDamagedBlobsResponse> listDamagedBlobs(Node node) {
    return term.call(
        node.getAddress(),
        BlobMethods.LIST_DAMAGED_BLOBS,
        Empty.getDefaultInstance(),
        RESEND_INTERVAL_MILLIS);
  }

  /** Returns those of {@code nodes} that read their copy of {@code tile} and find it intact. */
  CompletableFuture<List<Node>> findIntactCopies(
      TileRecord tile, List<Node> nodes, boolean isForUpload) {
    return findIntactCopies(tile, 0, nodes, isForUpload);
  }

  /** With a {@code memberVersion} other than 0, the nodes read only that member of a segment. */
  CompletableFuture<List<Node>> findIntactCopies(
      TileRecord tile, long memberVersion, List<Node> nodes, boolean isForUpload) {
    Set<BlobCopy> copies = new HashSet<>();
    return CompletableFuture.allOf(
            nodes.stream()
                .map(
                    node ->
                        confirmCopy(tile, memberVersion, node, isForUpload)
                            .thenAccept(
                                copy -> copy.ifPresent(found -> copies.add(found.getCopy()))))
                .toArray(CompletableFuture<?>[]::new))
        .handle(
            (_, _) -> {
              term.checkNotEnded();
              return nodes.stream().filter(node -> copies.contains(node.toCopy())).toList();
            });
  }

  /**
   * Has {@code node} read its whole file. Returns nothing unless that is intact and has the tile's
   * length.
   */
  CompletableFuture<Optional<ConfirmBlobResponse>> confirmCopy(
      TileRecord tile, Node node, boolean isForUpload) {
    return confirmCopy(tile, 0, node, isForUpload);
  }

  private CompletableFuture<Optional<ConfirmBlobResponse>> confirmCopy(
      TileRecord tile, long memberVersion, Node node, boolean isForUpload) {
    return confirmations
        .computeIfAbsent(node, _ -> new ConfirmationQueue(term, node))
        .confirmTile(tile, memberVersion, isForUpload)
        .thenApply(Optional::of)
        .exceptionally(
            failure -> {
              KelvinException error = KelvinException.from(failure);
              if (error.getCode() != ErrorCode.NOT_FOUND) {
                throw error;
              }
              return Optional.empty();
            })
        .thenApply(copy -> copy.filter(found -> found.getInfo().getLength() == tile.getLength()));
  }

  /** Has {@code node} read its whole copy of a slice pack, and fails unless that is intact. */
  CompletableFuture<ConfirmBlobResponse> confirmPack(Node node, BlobId pack, long length) {
    return term.call(
        node.getAddress(),
        BlobMethods.CONFIRM_BLOB,
        pack,
        BlobMethods.getConfirmTimeoutMillis(length));
  }

  /** Deletes all the slice packs of one result from {@code node}. */
  CompletableFuture<Empty> evictPacks(NodeInfo node, long planHash) {
    return sendDeletion(
        node, BlobKind.BLOB_KIND_RESULT, List.of(planHash), "tiles need the space", _ -> true, 0);
  }

  /** Returns the length and checksum in the header of the file on {@code node}. */
  CompletableFuture<StatBlobResponse> statCopy(TileRecord tile, Node node) {
    return term.call(
        node.getAddress(),
        BlobMethods.STAT_BLOB,
        BlobMessages.createTileId(tile.getBlobId()),
        STAT_TIMEOUT_MILLIS);
  }

  /** Deletes the slice packs of results that the catalog can never count again. */
  void deleteResults(NodeInfo node, Collection<Long> planHashes) {
    deleteBlobs(
        node, BlobKind.BLOB_KIND_RESULT, planHashes, "their results have expired", _ -> true);
  }

  /**
   * Deletes files of tiles and segments, for {@link DeletionGuard} only. Whatever this misses, the
   * next inventory finds.
   *
   * @param reason for the node's log
   * @param isDeletable selects the ids of each attempt; a copy or a listing can overtake a deletion
   *     and fence it
   */
  void deleteTiles(
      NodeInfo node, Collection<Long> ids, String reason, Predicate<Long> isDeletable) {
    deleteBlobs(
        node,
        BlobKind.BLOB_KIND_TILE,
        ids.stream().filter(isDeletable).toList(),
        reason,
        isDeletable);
  }

  private void deleteBlobs(
      NodeInfo node,
      BlobKind kind,
      Collection<Long> ids,
      String reason,
      Predicate<Long> isStillDeletable) {
    term.logFailure(
        sendDeletion(node, kind, ids, reason, isStillDeletable, MAX_DELETION_RETRY_COUNT),
        "deleting %d blobs on node %s".formatted(ids.size(), node.getNodeId()));
  }

  private CompletableFuture<Empty> sendDeletion(
      NodeInfo node,
      BlobKind kind,
      Collection<Long> ids,
      String reason,
      Predicate<Long> isStillDeletable,
      int remainingRetryCount) {
    if (ids.isEmpty()) {
      return CompletableFuture.completedFuture(Empty.getDefaultInstance());
    }
    DeleteBlobsRequest request =
        DeleteBlobsRequest.newBuilder()
            .setIncarnation(node.getIncarnation())
            .setFence(term.createFence())
            .setKind(kind)
            .addAllIds(ids)
            .setReason(reason)
            .build();
    return term.call(node.getAddress(), BlobMethods.DELETE_BLOBS, request, TIMEOUT_MILLIS)
        .exceptionallyCompose(
            failure -> {
              KelvinException error = KelvinException.from(failure);
              if (error.getCode() != ErrorCode.FENCED || remainingRetryCount == 0) {
                throw error;
              }
              List<Long> retriedIds = ids.stream().filter(isStillDeletable).toList();
              return sendDeletion(
                  node, kind, retriedIds, reason, isStillDeletable, remainingRetryCount - 1);
            });
  }

  private CompletableFuture<Void> listPages(
      NodeInfo node,
      BlobKind kind,
      ByteString cursor,
      BooleanSupplier isUrgent,
      Function<ListBlobsResponse, CompletableFuture<?>> pageHandler) {
    ListBlobsRequest request =
        ListBlobsRequest.newBuilder()
            .setIncarnation(node.getIncarnation())
            .setFence(term.createFence())
            .setKind(kind)
            .setCursor(cursor)
            .build();
    PageCall call = new PageCall(node.getAddress(), request, isUrgent);
    return call.sendRequest()
        .thenCompose(page -> pageHandler.apply(page).thenApply(_ -> page.getNextCursor()))
        .thenCompose(
            next ->
                next.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : listPages(
                        node, kind, next, call.isNodeSlow ? () -> false : isUrgent, pageHandler));
  }

  /**
   * The request for one page, and its duplicates. The first response to any of them completes the
   * call, and only a failure of the original request fails it.
   */
  private final class PageCall {
    private final String address;
    private final ListBlobsRequest request;
    private final BooleanSupplier isUrgent;
    private final CompletableFuture<ListBlobsResponse> response = new CompletableFuture<>();
    private EventLoop.Timer resendTimer = () -> {};
    private boolean hasResent;

    /** Whether the original request was answered first, so that resending only added load. */
    private boolean isNodeSlow;

    PageCall(String address, ListBlobsRequest request, BooleanSupplier isUrgent) {
      this.address = address;
      this.request = request;
      this.isUrgent = isUrgent;
    }

    CompletableFuture<ListBlobsResponse> sendRequest() {
      scheduleResend();
      term.call(address, BlobMethods.LIST_BLOBS, request, TIMEOUT_MILLIS)
          .whenComplete(
              (page, failure) -> {
                resendTimer.cancel();
                if (failure == null) {
                  isNodeSlow = hasResent && !response.isDone();
                  response.complete(page);
                } else {
                  response.completeExceptionally(failure);
                }
              });
      return response;
    }

    private void scheduleResend() {
      resendTimer = term.getLoop().schedule(RESEND_INTERVAL_MILLIS, this::resendRequest);
    }

    private void resendRequest() {
      if (response.isDone() || term.hasEnded()) {
        return;
      }
      scheduleResend();
      if (isUrgent.getAsBoolean()) {
        hasResent = true;
        term.call(address, BlobMethods.LIST_BLOBS, request, TIMEOUT_MILLIS)
            .thenAccept(response::complete);
      }
    }
  }
}
