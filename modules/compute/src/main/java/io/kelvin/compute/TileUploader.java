package io.kelvin.compute;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.core.TileMetadata;
import io.kelvin.core.UploadBacklog;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.UploadReplies;
import io.kelvin.protocol.WriteFlowControl;
import io.kelvin.protocol.proto.TileAcknowledgement;
import io.kelvin.protocol.proto.TileUpload;
import io.kelvin.storage.BlobContext;
import io.kelvin.transport.ByteBudget;
import io.kelvin.transport.PayloadSource;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Takes a tile from a client to two or more storage nodes and the catalog, in bounded memory. */
public final class TileUploader {
  /** The validator's scratch space, a piece of the body and a small index. */
  private static final long BYTES_PER_UPLOAD = 512 * 1024;

  private static final int MAX_SMALL_INDEX_BYTES = 32 * 1024;

  /** The index itself, and the validator's records of its chunks and columns. */
  private static final long BYTES_PER_INDEX_BYTE = 2;

  /** The JSON, its parsed values and their message. */
  private static final long BYTES_PER_METADATA_BYTE = 16;

  private static final int MAX_WAITING_UPLOADS = 1024;

  /** Bounds the memory of one user's undecided uploads, and leaves other users unaffected. */
  private static final int MAX_UNDECIDED_COUNT_PER_USER = 256;

  private final BlobContext context;
  private final ByteBudget budget;
  private final TileComparer comparer;
  private final WriteFlowControl flowControl;
  private final BooleanSupplier isStorageUnreachable;
  private final Map<TileSpool, TileUpload> uploadsBySpool = new ConcurrentHashMap<>();
  private final Set<UploadDecision> decisions = ConcurrentHashMap.newKeySet();

  /** An upload that exceeds the budget runs alone, in the heap's margin. */
  private final long maxIndexLength;

  private final long memoryBytes;

  /** What a new upload takes of the budget, which thereby also enforces the leader's limit. */
  private volatile long bytesPerUpload = BYTES_PER_UPLOAD;

  /**
   * Creates an uploader that runs as many uploads at once as {@code memoryBytes} allows.
   *
   * @param isStorageUnreachable the verdict of this node's {@link StorageProbe}
   */
  public TileUploader(BlobContext context, long memoryBytes, BooleanSupplier isStorageUnreachable) {
    this.isStorageUnreachable = isStorageUnreachable;
    flowControl = new WriteFlowControl(context.transport(), context.loop());
    this.context = context;
    this.memoryBytes = memoryBytes;
    budget = new ByteBudget(memoryBytes);
    comparer = new TileComparer(context, memoryBytes);
    maxIndexLength = 2 * memoryBytes;
  }

  /** Applies to later uploads; 0 leaves only the limit of the memory. */
  void setMaxRunningCount(int maxRunningCount) {
    bytesPerUpload =
        Math.max(BYTES_PER_UPLOAD, maxRunningCount == 0 ? 0 : memoryBytes / maxRunningCount);
  }

  TileComparer getComparer() {
    return comparer;
  }

  /** Completes once the catalog has committed the tile, whose bytes {@code body} supplies. */
  public CompletableFuture<TileAcknowledgement> upload(
      TileUpload upload, long length, PayloadSource body) {
    return upload(upload, length, 0, body, () -> true);
  }

  /**
   * Like the other overload, for a body that starts with {@code metadataLength} bytes of JSON. The
   * duplicate check stops once {@code isClientConnected} returns false.
   */
  public CompletableFuture<TileAcknowledgement> upload(
      TileUpload upload,
      long bodyLength,
      long metadataLength,
      PayloadSource body,
      BooleanSupplier isClientConnected) {
    if (listDecisions(upload.getTokenId()).count() >= MAX_UNDECIDED_COUNT_PER_USER) {
      return CompletableFuture.failedFuture(
          new KelvinException(ErrorCode.UNAVAILABLE, UploadBacklog.DUPLICATE_CHECK_MESSAGE));
    }
    return storeTile(upload, bodyLength, metadataLength, body)
        .thenCompose(outcome -> awaitDecision(outcome, isClientConnected));
  }

  /** Returns why the upload {@code requestId} waits, if it is in the duplicate check. */
  Optional<String> findWaitReason(long tokenId, String requestId) {
    return listDecisions(tokenId)
        .filter(decision -> decision.getUpload().getRequestId().equals(requestId))
        .map(UploadDecision::getWaitReason)
        .findAny();
  }

  /** Returns a number that grows with the upload {@code requestId}, if its copies are written. */
  OptionalLong findProgressCount(long tokenId, String requestId) {
    return uploadsBySpool.entrySet().stream()
        .filter(entry -> entry.getValue().getTokenId() == tokenId)
        .filter(entry -> entry.getValue().getRequestId().equals(requestId))
        .mapToLong(entry -> entry.getKey().getProgressCount())
        .reduce(Long::sum);
  }

  private Stream<UploadDecision> listDecisions(long tokenId) {
    return decisions.stream().filter(decision -> decision.getUpload().getTokenId() == tokenId);
  }

  private CompletableFuture<TileAcknowledgement> awaitDecision(
      TileReplication.Outcome outcome, BooleanSupplier isClientConnected) {
    if (!UploadReplies.isUndecided(outcome.reply())) {
      return CompletableFuture.completedFuture(outcome.reply());
    }
    UploadDecision decision =
        new UploadDecision(context, comparer, outcome.request(), isClientConnected);
    decisions.add(decision);
    return decision.run(outcome.reply()).whenComplete((_, _) -> decisions.remove(decision));
  }

  /** Holds a part of the budget until the leader's first reply to the commit. */
  private CompletableFuture<TileReplication.Outcome> storeTile(
      TileUpload upload, long bodyLength, long metadataLength, PayloadSource body) {
    if (metadataLength < 0 || metadataLength > TileMetadata.MAX_JSON_BYTES) {
      return CompletableFuture.failedFuture(
          new KelvinException(
              metadataLength > 0 ? ErrorCode.TOO_LARGE : ErrorCode.INVALID_INPUT,
              "metadata_length must be from 0 to %d, got %d"
                  .formatted(TileMetadata.MAX_JSON_BYTES, metadataLength)));
    }
    long length = bodyLength - metadataLength;
    if (length <= 0 || length > TileIndex.MAX_TILE_BYTES) {
      return CompletableFuture.failedFuture(
          new KelvinException(
              length > 0 ? ErrorCode.TOO_LARGE : ErrorCode.INVALID_INPUT,
              "a tile's Content-Length must be from 1 to %d, got %s"
                  .formatted(TileIndex.MAX_TILE_BYTES, length < 0 ? "none" : length)));
    }
    if (budget.getWaiterCount() >= MAX_WAITING_UPLOADS) {
      return CompletableFuture.failedFuture(
          new KelvinException(ErrorCode.UNAVAILABLE, "too many uploads are waiting"));
    }
    MetadataBody metadataBody =
        new MetadataBody(
            new StallGuard(body, budget, context.loop()),
            (int) metadataLength,
            context.tileExecutor());
    PrefixedBody prefixedBody = new PrefixedBody(metadataBody);
    AtomicLong heldBytes =
        new AtomicLong(
            Math.max(bytesPerUpload, BYTES_PER_UPLOAD + BYTES_PER_METADATA_BYTE * metadataLength));
    CompletableFuture<TileUpload> describedUpload =
        budget
            .acquire(heldBytes.get())
            .thenCompose(_ -> metadataBody.readMetadata())
            .thenApply(metadata -> upload.toBuilder().setMetadata(metadata).build());
    return describedUpload
        .thenCompose(_ -> prefixedBody.readIndexLength())
        .thenCompose(indexLength -> acquireIndexMemory(length, indexLength, heldBytes))
        .thenComposeAsync(
            _ -> spoolAndReplicate(describedUpload.resultNow(), length, prefixedBody),
            context.tileExecutor())
        .whenComplete(
            (_, _) -> {
              prefixedBody.close();
              budget.release(heldBytes.get());
            });
  }

  /** An upload with a large index waits again, and meanwhile holds nothing, to avoid a deadlock. */
  private CompletableFuture<Void> acquireIndexMemory(
      long length, int indexLength, AtomicLong heldBytes) {
    if (indexLength <= MAX_SMALL_INDEX_BYTES) {
      return CompletableFuture.completedFuture(null);
    }
    if (indexLength > length) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "the tile is truncated: its index has %d bytes, and its Content-Length is %d"
              .formatted(indexLength, length));
    }
    if (indexLength > maxIndexLength) {
      // Another compute node may be larger.
      throw new KelvinException(
          ErrorCode.UNAVAILABLE,
          "the tile's index has %d bytes, and node.memory of %s allows %d"
              .formatted(indexLength, context.self().getNodeId(), maxIndexLength));
    }
    long previousBytes = heldBytes.get();
    CompletableFuture<Void> grant =
        budget.acquire(heldBytes.addAndGet(BYTES_PER_INDEX_BYTE * indexLength));
    budget.release(previousBytes);
    return grant;
  }

  private CompletableFuture<TileReplication.Outcome> spoolAndReplicate(
      TileUpload upload, long length, PayloadSource body) {
    TileSpool spool;
    try {
      spool = new TileSpool(context.store(), length, body, context.tileExecutor());
    } catch (KelvinException failure) {
      return failSpool(failure);
    }
    CompletableFuture<TileIndex> index =
        spool.receive().exceptionallyCompose(TileUploader::failSpool);
    CompletableFuture<TileReplication.Outcome> replication =
        new TileReplication(context, flowControl, isStorageUnreachable, upload, spool, index).run();
    uploadsBySpool.put(spool, upload);
    // Even an early answer waits for the body, since most clients read no response until then.
    return index
        .thenCompose(_ -> replication)
        .whenComplete((_, _) -> uploadsBySpool.remove(spool))
        .whenCompleteAsync((_, _) -> spool.close(), context.tileExecutor());
  }

  /** This node's full disk is no reason to refuse a tile, so the client is told to retry. */
  private static <T> CompletableFuture<T> failSpool(Throwable failure) {
    KelvinException error = KelvinException.from(failure);
    return CompletableFuture.failedFuture(
        error.getCode() == ErrorCode.DISK_FULL
            ? new KelvinException(ErrorCode.UNAVAILABLE, error.getMessage(), error)
            : error);
  }
}
