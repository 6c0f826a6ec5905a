package io.kelvin.storage;

import com.google.protobuf.ByteString;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.BlobHeader;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.ListDamagedBlobsResponse;
import io.kelvin.protocol.proto.ReadBlobFileRequest;
import io.kelvin.protocol.proto.ReadBlobFileResponse;
import io.kelvin.protocol.proto.SalvageBlobRequest;
import io.kelvin.protocol.proto.SalvageBlobResponse;
import io.kelvin.transport.ByteBudget;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lists and reads a node's damaged files, and runs its {@link Salvage}s in bounded memory. */
final class SalvageService {
  private static final Logger LOG = LoggerFactory.getLogger(SalvageService.class);

  /** The buffers of a few sources, a block, the differences between two copies, and parity. */
  private static final long WORKING_BYTES = 3584 << 10;

  /** A salvage with a larger index runs alone. */
  private static final long BUDGET_BYTES = 8 << 20;

  private final BlobContext context;
  private final BlobVerifier verifier;
  private final BlobCopier copier;
  private final ByteBudget budget = new ByteBudget(BUDGET_BYTES);

  SalvageService(BlobContext context, BlobVerifier verifier, BlobCopier copier) {
    this.context = context;
    this.verifier = verifier;
    this.copier = copier;
  }

  /** Blocking. */
  ListDamagedBlobsResponse listDamagedBlobs() {
    ListDamagedBlobsResponse.Builder response = ListDamagedBlobsResponse.newBuilder();
    Stream.concat(
            context.store().listQuarantinedTiles().stream(),
            verifier.getUnreadableTiles().getIds().stream()
                .map(id -> new BlobKey(BlobKind.BLOB_KIND_TILE, id, 0)))
        .distinct()
        .limit(Inventory.MAX_QUARANTINED_ID_COUNT)
        .forEach(
            key -> response.addIds(key.id()).addLengths(context.store().getQuarantinedLength(key)));
    return response.build();
  }

  /** Blocking. */
  ReadBlobFileResponse readBlobFile(ReadBlobFileRequest request) {
    BlobKey key = BlobKey.of(request.getBlob());
    if (!key.isTile()
        || request.getOffset() < BlobHeader.OFFSET
        || Integer.toUnsignedLong(request.getLength()) > SalvageSource.BUFFER_LENGTH) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "cannot read length %d at offset %d of the file of %s"
              .formatted(request.getLength(), request.getOffset(), key));
    }
    BlobStore.FileBytes file =
        context
            .store()
            .readFile(
                request.getFileKind(),
                new BlobStore.Range(key, request.getOffset(), request.getLength()));
    if (file == null) {
      throw new KelvinException(
          ErrorCode.NOT_FOUND, "there is no " + request.getFileKind() + " of " + key);
    }
    return ReadBlobFileResponse.newBuilder()
        .setContent(ByteString.copyFrom(file.bytes()))
        .setUnreadableBitmap(ByteString.copyFrom(file.unreadableIndices().toByteArray()))
        .build();
  }

  CompletableFuture<SalvageBlobResponse> salvageBlob(SalvageBlobRequest request) {
    BlobKey key = BlobKey.of(request.getBlob());
    long indexLength = Integer.toUnsignedLong(request.getIndexLength());
    if (request.getSourceAddressesCount() == 0
        || indexLength > Math.min(request.getLength(), TileIndex.MAX_INDEX_BYTES)) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "the salvage of %s has no source, or an invalid index_length of %d"
              .formatted(key, indexLength));
    }
    long byteCount =
        WORKING_BYTES + (request.getLength() == 0 ? TileIndex.MAX_INDEX_BYTES : indexLength);
    return copier.enqueueTransfer(
        key,
        condition ->
            budget
                .acquire(byteCount)
                .thenCompose(_ -> new Salvage(context, request).run())
                .whenComplete((_, _) -> budget.release(byteCount))
                .thenCompose(response -> finishSalvage(key, condition, response)));
  }

  private CompletableFuture<SalvageBlobResponse> finishSalvage(
      BlobKey key, BlobStore.Condition earlierCondition, SalvageBlobResponse response) {
    if (response.getLostBytes() > 0) {
      return CompletableFuture.completedFuture(response);
    }
    LOG.info("assembled {} from the intact blocks of its damaged files", key);
    return earlierCondition == BlobStore.Condition.UNREADABLE
        ? copier.checkReplacement(key).thenApply(_ -> response)
        : CompletableFuture.completedFuture(response);
  }
}
