package io.kelvin.storage;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.ReadBlobsRequest;
import io.kelvin.protocol.proto.ReadBlobsResponse;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.FilePayload;
import io.kelvin.transport.InboundCall;
import io.kelvin.transport.Payload;
import io.kelvin.transport.PrefixedPayload;
import io.kelvin.transport.SendQueue;
import io.kelvin.transport.Transport;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves READ_BLOBS without a disk access on the network thread. A read of tiles first waits for
 * the link, and is sent then if the page cache has it. Otherwise it waits for the disk, and for the
 * link again. While a hard disk is busy, a miss skips the first wait. Slice packs do not wait for
 * the link.
 */
final class ReadHandler implements Transport.Handler<ReadBlobsRequest, ReadBlobsResponse> {
  /** Loaded pages that have waited longer for the link may have been evicted. */
  private static final long MAX_UNCHECKED_MILLIS = 50;

  /** A request that is larger than the page cache would never be sent. */
  private static final int MAX_LOAD_COUNT = 3;

  /** Lets planners tell the fastest device from the page cache, which reports 1. */
  static final int MIN_DEVICE_READ_MICROS = 100;

  private final BlobContext context;
  private final BlobVerifier verifier;
  private final UnreadableTiles unreadableTiles;

  ReadHandler(BlobContext context, BlobVerifier verifier) {
    this.context = context;
    this.verifier = verifier;
    unreadableTiles = verifier.getUnreadableTiles();
  }

  @Override
  public CompletableFuture<Envelope<ReadBlobsResponse>> handle(Envelope<ReadBlobsRequest> request) {
    return handle(request, InboundCall.UNQUEUED);
  }

  @Override
  public CompletableFuture<Envelope<ReadBlobsResponse>> handle(
      Envelope<ReadBlobsRequest> request, InboundCall call) {
    request.payload().close();
    if (request.message().getIdsCount() == 0 && request.message().getLengthsCount() == 0) {
      return CompletableFuture.completedFuture(Envelope.of(createResponse().build()));
    }
    Read read = new Read(new ReadRequest(request.message()), call);
    call.setCancelAction(read::cancel);
    read.start();
    return read.result;
  }

  private ReadBlobsResponse.Builder createResponse() {
    SendQueue.Load link = context.transport().getSendLoad();
    DiskScheduler.Status disk = context.diskQueue().getStatus();
    return ReadBlobsResponse.newBuilder()
        .setWaitingBytes(link.waitingBytes())
        .setUnacknowledgedBytes(link.unacknowledgedBytes())
        .setBytesPerMilli(link.bytesPerMilli())
        .setDiskWaitingBytes(disk.queryBytes())
        .setDiskBacklogMillis(Math.clamp(disk.backlogMillis(), 0, Integer.MAX_VALUE))
        .setDiskMeanBacklogMillis(Math.clamp(disk.meanBacklogMillis(), 0, Integer.MAX_VALUE))
        .setDiskReadMicros(Math.clamp(disk.readMicros(), 0, Integer.MAX_VALUE))
        .setDiskStallMillis(Math.clamp(disk.stallMillis(), 0, Integer.MAX_VALUE));
  }

  private boolean isUnreadable(BlobKey key) {
    return key.isTile() && unreadableTiles.contains(key.id());
  }

  /** One request. Confined to its call's thread, except while the disk queue has it. */
  private final class Read {
    final CompletableFuture<Envelope<ReadBlobsResponse>> result = new CompletableFuture<>();
    private final ReadRequest request;
    private final InboundCall call;
    private final long deadlineMillis;
    private ReadRequest.@Nullable Selection loadedSelection;
    private @Nullable CompletableFuture<OpenRanges> load;
    private @Nullable OpenRanges loadedRanges;
    private long loadedMillis;
    private int loadCount;

    Read(ReadRequest request, InboundCall call) {
      this.request = request;
      this.call = call;
      deadlineMillis = context.loop().getMillis() + request.message.getRemainingMillis();
    }

    /**
     * While a hard disk is busy, a miss joins its queue at once. Behind a full link it could
     * neither share reads nor move to another replica; see journal/moving-reads.md.
     */
    void start() {
      if (request.getIoClass() == IoClass.QUERY
          && request.isForTiles()
          && context.diskQueue().isBusyHardDisk()
          && !isCached()) {
        awaitDisk();
      } else {
        awaitLink();
      }
    }

    private boolean isCached() {
      try (OpenRanges cached =
          context.store().openCached(request.selectRanges(_ -> true).ranges())) {
        return cached != null;
      }
    }

    private void awaitLink() {
      if (!request.isForTiles() || request.byteCount == 0) {
        proceed(true);
        return;
      }
      int remainingMillis =
          Math.clamp(
              deadlineMillis - context.loop().getMillis(), Integer.MIN_VALUE, Integer.MAX_VALUE);
      boolean isBackground = request.getIoClass() != IoClass.QUERY;
      call.enqueueResponse(
          new SendQueue.Demand(request.byteCount, remainingMillis, isBackground), this::proceed);
    }

    void cancel() {
      result.completeExceptionally(
          new KelvinException(ErrorCode.CANCELLED, "the caller has cancelled the read"));
      if (load != null) {
        load.cancel(false);
      }
      if (loadedRanges != null) {
        loadedRanges.close();
        loadedRanges = null;
      }
    }

    private void proceed(boolean isAdmitted) {
      OpenRanges loaded = loadedRanges;
      loadedRanges = null;
      boolean isSent;
      try (loaded) {
        if (!isAdmitted) {
          throw new KelvinException(
              ErrorCode.REFUSED,
              "the request waited " + SendQueue.MAX_WAIT_MILLIS + " ms in the send queue");
        }
        isSent = loaded == null ? trySendCached() : trySendLoaded(loaded);
      } catch (RuntimeException failure) {
        result.completeExceptionally(failure);
        return;
      }
      if (!isSent) {
        awaitDisk();
      }
    }

    private boolean trySendCached() {
      ReadRequest.Selection selection = request.selectRanges(key -> !isUnreadable(key));
      try (OpenRanges cached =
          selection.excludedIndices().isEmpty()
              ? context.store().openCached(selection.ranges())
              : null) {
        if (cached != null) {
          sendResponse(selection, cached);
        }
        return cached != null;
      }
    }

    private boolean trySendLoaded(OpenRanges loaded) {
      if (loadCount < MAX_LOAD_COUNT
          && context.loop().getMillis() - loadedMillis > MAX_UNCHECKED_MILLIS
          && !loaded.isCached()) {
        return false;
      }
      sendResponse(Objects.requireNonNull(loadedSelection), loaded);
      return true;
    }

    private void awaitDisk() {
      loadCount++;
      load =
          context
              .diskQueue()
              .loadRanges(
                  request.createDemand(deadlineMillis, call.getClient()),
                  request.message.getIsMovable(),
                  this::listUsableRanges);
      load.whenCompleteAsync(
          (loaded, failure) -> {
            if (failure instanceof ReadMovedException) {
              result.complete(Envelope.of(createResponse().setIsMoved(true).build()));
            } else if (failure != null) {
              result.completeExceptionally(failure);
            } else if (result.isDone()) {
              loaded.close();
            } else {
              loadedRanges = loaded;
              loadedMillis = context.loop().getMillis();
              awaitLink();
            }
          },
          call);
    }

    /** Leaves out the tiles with I/O errors that have no partial file. Runs on a disk thread. */
    private List<BlobStore.Range> listUsableRanges() {
      loadedSelection =
          request.selectRanges(key -> !isUnreadable(key) || context.store().hasPartialFile(key));
      return loadedSelection.ranges();
    }

    private void sendResponse(ReadRequest.Selection selection, OpenRanges source) {
      ReadBlobsResponse.Builder response = createResponse();
      int readMicros = context.diskQueue().hasRecentQueryRead() ? response.getDiskReadMicros() : 0;
      response.setDiskReadMicros(
          readMicros == 0 ? 1 : Math.max(MIN_DEVICE_READ_MICROS, readMicros));
      BitSet missingIndices = new BitSet(0);
      selection.excludedIndices().forEach(missingIndices::set);
      Payload payload =
          readPayload(
              selection,
              source,
              response,
              position -> missingIndices.set(selection.indices()[position]));
      for (int index = missingIndices.nextSetBit(0);
          index >= 0;
          index = missingIndices.nextSetBit(index + 1)) {
        response.addMissingRangeIndices(index);
        verifier.verifyExpected(request.getKey(index));
      }
      result.complete(new Envelope<>(response.build(), payload));
    }

    private Payload readPayload(
        ReadRequest.Selection selection,
        OpenRanges source,
        ReadBlobsResponse.Builder response,
        IntConsumer onMissing) {
      List<BlobStore.Range> ranges = selection.ranges();
      int filterCount = selection.filters().size();
      Payload buckets =
          filterCount == 0
              ? null
              : BucketReads.selectBuckets(
                  source, selection.filters(), context.transport()::allocate, response, onMissing);
      int maxSelectedBytes = request.message.getMaxSelectedBytes();
      if (buckets != null && maxSelectedBytes > 0 && buckets.getLength() > maxSelectedBytes) {
        buckets.close();
        response.setExceedsLimit(true);
        return Payload.EMPTY;
      }
      if (buckets != null && filterCount == ranges.size()) {
        return buckets;
      }
      Payload wholeRanges = source.read(filterCount, ranges.size(), onMissing);
      if (wholeRanges instanceof FilePayload files) {
        Executor executor = context.getExecutor(request.message.getKind());
        files.setSendFailureListener(() -> executor.execute(() -> verifier.checkRanges(ranges)));
      }
      return buckets == null ? wholeRanges : new PrefixedPayload(buckets, wholeRanges);
    }
  }
}
