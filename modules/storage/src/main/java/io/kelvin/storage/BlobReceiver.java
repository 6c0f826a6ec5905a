package io.kelvin.storage;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.PutBlobRequest;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Payload;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Serves PUT_BLOB. The pieces of one blob are written one at a time, in order of arrival. */
final class BlobReceiver {
  private static final int MAX_TRANSFER_COUNT = 1024;
  private static final long ABANDON_MILLIS = 60_000;

  private final BlobContext context;
  private final BlobVerifier verifier;
  private final Map<BlobKey, Transfer> transfers = new HashMap<>();

  BlobReceiver(BlobContext context, BlobVerifier verifier) {
    this.context = context;
    this.verifier = verifier;
  }

  /** Returns whether the blob is complete. The caller closes {@code piece} afterwards. */
  synchronized CompletableFuture<Boolean> receive(PutBlobRequest request, Payload piece) {
    BlobKey key = BlobKey.of(request.getBlob());
    long length = request.getTotalLength();
    long offset = request.getOffset();
    if (piece.getLength() == 0 || offset < 0 || length < 0 || offset > length - piece.getLength()) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "a piece of %d bytes at offset %d is empty or exceeds total_length %d"
              .formatted(piece.getLength(), offset, length));
    }
    if (transfers.size() >= MAX_TRANSFER_COUNT && !transfers.containsKey(key)) {
      throw new KelvinException(ErrorCode.UNAVAILABLE, "too many blobs are being received");
    }
    return transfers.computeIfAbsent(key, Transfer::new).enqueue(request, piece);
  }

  /** The queue of one blob's pieces. Its steps run in sequence, on the blob's executor. */
  private final class Transfer {
    private final BlobKey key;

    // Guarded by the receiver.
    private CompletableFuture<?> lastStep;
    private int queuedCount;
    private long generation;
    private EventLoop.Timer abandonTimer = () -> {};

    // Confined to the steps.
    private @Nullable IncomingBlob incoming;
    private long length;
    private boolean isStored;

    Transfer(BlobKey key) {
      this.key = key;
      // A retry can find the blob in place; a damaged one is replaced.
      lastStep =
          verifier
              .verify(key)
              .thenAccept(condition -> isStored = condition == BlobStore.Condition.INTACT);
    }

    CompletableFuture<Boolean> enqueue(PutBlobRequest request, Payload piece) {
      queuedCount++;
      generation++;
      abandonTimer.cancel();
      CompletableFuture<Boolean> step =
          lastStep.thenApplyAsync(_ -> write(request, piece), context.getExecutor(key.kind()));
      lastStep = step;
      return step.whenComplete((isComplete, failure) -> finishStep(failure != null || isComplete));
    }

    private boolean write(PutBlobRequest request, Payload piece) {
      if (isStored) {
        return compareWithStoredBlob(request, piece);
      }
      if (incoming == null) {
        length = request.getTotalLength();
        incoming =
            request.getUsesRewriteReserve()
                ? new IncomingBlob(key, length, context.store().createRewriteDraft(length))
                : createIncomingBlob();
      }
      checkSame(length == request.getTotalLength());
      incoming.add(request.getOffset(), piece.getBuffer(), request.getChecksum());
      if (!incoming.isComplete()) {
        return false;
      }
      incoming.publish(key.isTile());
      isStored = true;
      discardDraft();
      return true;
    }

    /** The leader decides whether slice packs are evicted for a tile, so its sender must retry. */
    private IncomingBlob createIncomingBlob() {
      BlobStore store = context.store();
      try {
        return new IncomingBlob(store, key, length);
      } catch (KelvinException failure) {
        boolean fitsAfterEviction =
            key.isTile()
                && failure.getCode() == ErrorCode.DISK_FULL
                && store.getEvictableBytes() > 0
                && length <= store.getFreeBytes() + store.getEvictableBytes();
        throw fitsAfterEviction
            ? new KelvinException(
                ErrorCode.UNAVAILABLE, failure.getMessage() + "; results hold the rest", failure)
            : failure;
      }
    }

    /** Only the piece that has the checksum can show that the stored blob is the sender's. */
    private boolean compareWithStoredBlob(PutBlobRequest request, Payload piece) {
      boolean isLast = request.getOffset() + piece.getLength() == request.getTotalLength();
      BlobStore.Info stored = context.store().getInfo(key);
      // The verdict at the start of this transfer can be as old as ABANDON_MILLIS.
      if (stored == null || (isLast && context.store().verify(key) != BlobStore.Condition.INTACT)) {
        throw new KelvinException(ErrorCode.UNAVAILABLE, key + " was lost during its transfer");
      }
      checkSame(
          stored.length() == request.getTotalLength()
              && (!isLast || stored.checksum() == request.getChecksum()));
      return isLast;
    }

    private void checkSame(boolean isSame) {
      if (!isSame) {
        throw new KelvinException(ErrorCode.CONFLICT, key + " exists with other contents");
      }
    }

    private void finishStep(boolean hasEnded) {
      synchronized (BlobReceiver.this) {
        if (--queuedCount > 0) {
          return;
        }
        if (hasEnded || (incoming == null && !isStored)) {
          remove();
        } else {
          long idleGeneration = generation;
          abandonTimer = context.loop().schedule(ABANDON_MILLIS, () -> abandon(idleGeneration));
        }
      }
    }

    private void abandon(long idleGeneration) {
      synchronized (BlobReceiver.this) {
        if (generation == idleGeneration) {
          remove();
        }
      }
    }

    private void remove() {
      transfers.remove(key);
      if (incoming != null) {
        context.getExecutor(key.kind()).execute(this::discardDraft);
      }
    }

    private void discardDraft() {
      if (incoming != null) {
        incoming.close();
        incoming = null;
      }
    }
  }
}
