package io.kelvin.coordinator.replication;

import com.google.protobuf.ByteString;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.CopyBlobRequest;
import io.kelvin.protocol.proto.DeleteBlobsRequest;
import io.kelvin.protocol.proto.ListBlobsRequest;
import io.kelvin.protocol.proto.ListBlobsResponse;
import io.kelvin.protocol.proto.NodeInfo;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The leader's fenced calls to the blob stores of nodes. */
final class BlobClient {
  private static final long TIMEOUT_MILLIS = 30_000;
  private static final long MIN_COPY_BYTES_PER_MILLI = 1_000;

  private final LeaderTerm term;

  BlobClient(LeaderTerm term) {
    this.term = term;
  }

  /** Passes each page of the incarnation's blobs to {@code pageHandler}, one at a time. */
  CompletableFuture<Void> listBlobs(
      NodeInfo node, BlobKind kind, Function<ListBlobsResponse, CompletableFuture<?>> pageHandler) {
    return listPages(node, kind, ByteString.EMPTY, pageHandler);
  }

  CompletableFuture<BlobCopy> copyBlob(BlobId blob, long length, List<Node> sources, Node target) {
    CopyBlobRequest.Builder request =
        CopyBlobRequest.newBuilder().setBlob(blob).setFence(term.createFence());
    sources.forEach(source -> request.addSourceAddresses(source.getAddress()));
    return term.call(
        target.getAddress(),
        BlobMethods.COPY_BLOB,
        request.build(),
        TIMEOUT_MILLIS + length / MIN_COPY_BYTES_PER_MILLI);
  }

  /** Sends one deletion. It is never retried: the next inventory finds whatever it missed. */
  void deleteBlobs(NodeInfo node, BlobKind kind, Collection<Long> ids) {
    if (ids.isEmpty()) {
      return;
    }
    DeleteBlobsRequest request =
        DeleteBlobsRequest.newBuilder()
            .setIncarnation(node.getIncarnation())
            .setFence(term.createFence())
            .setKind(kind)
            .addAllIds(ids)
            .build();
    term.logFailure(
        term.call(node.getAddress(), BlobMethods.DELETE_BLOBS, request, TIMEOUT_MILLIS),
        "deleting %d blobs on node %s".formatted(ids.size(), node.getNodeId()));
  }

  private CompletableFuture<Void> listPages(
      NodeInfo node,
      BlobKind kind,
      ByteString cursor,
      Function<ListBlobsResponse, CompletableFuture<?>> pageHandler) {
    ListBlobsRequest request =
        ListBlobsRequest.newBuilder()
            .setIncarnation(node.getIncarnation())
            .setFence(term.createFence())
            .setKind(kind)
            .setCursor(cursor)
            .build();
    return term.call(node.getAddress(), BlobMethods.LIST_BLOBS, request, TIMEOUT_MILLIS)
        .thenCompose(page -> pageHandler.apply(page).thenApply(_ -> page.getNextCursor()))
        .thenCompose(
            next ->
                next.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : listPages(node, kind, next, pageHandler));
  }
}
