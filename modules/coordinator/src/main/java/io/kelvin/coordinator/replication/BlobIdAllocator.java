package io.kelvin.coordinator.replication;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.ReserveBlobRange;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Hands out ascending tile blob ids from a range that the catalog reserved for this term. */
final class BlobIdAllocator {
  private final LeaderTerm term;
  private final NavigableSet<Long> heldBlobIds = new TreeSet<>();
  private CompletableFuture<Void> reservation;
  private long nextBlobId;
  private long endBlobId;

  BlobIdAllocator(LeaderTerm term) {
    this.term = term;
    reservation = reserveRange(0);
  }

  /** Returns a bound above every id allocated so far, or 0 before the first reservation. */
  long getNextBlobId() {
    return nextBlobId;
  }

  /** Keeps {@link #limitWatermark} at or below {@code blobId}, and returns that. */
  long holdWatermark(long blobId) {
    heldBlobIds.add(blobId);
    return blobId;
  }

  void releaseWatermark(long blobId) {
    heldBlobIds.remove(blobId);
  }

  /** A compaction commits its blobs together, which can take longer than an upload may. */
  long limitWatermark(long watermark) {
    return heldBlobIds.isEmpty() ? watermark : Math.min(watermark, heldBlobIds.getFirst());
  }

  CompletableFuture<Long> allocateBlobId() {
    if (nextBlobId < endBlobId) {
      return CompletableFuture.completedFuture(nextBlobId++);
    }
    if (reservation.isDone()) {
      reservation = reserveRange(0);
    }
    return reservation.thenCompose(_ -> allocateBlobId());
  }

  /** Continues at {@code minBlobId} or above, so that the watermark passes all lower ids. */
  CompletableFuture<Void> reserveRange(long minBlobId) {
    ReserveBlobRange.Builder command =
        ReserveBlobRange.newBuilder()
            .setMinBlobId(minBlobId)
            .setBlobIdEntropy(term.getRandom().nextLong())
            .setBranchId(term.getRandom().nextLong() | 1)
            .setVersionEntropy(term.getRandom().nextLong());
    return term.submit(Command.newBuilder().setReserveBlobRange(command))
        .thenAccept(
            result -> {
              nextBlobId = result.getFirstBlobId();
              endBlobId = nextBlobId + Catalog.BLOB_ID_RANGE_LENGTH;
              term.recordReservation(endBlobId);
            });
  }
}
