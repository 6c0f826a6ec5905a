package io.kelvin.coordinator.replication;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.ReserveBlobIds;
import java.util.concurrent.CompletableFuture;

/** Hands out ascending tile blob ids from a range that the catalog reserved for this term. */
final class BlobIdAllocator {
  private final LeaderTerm term;
  private CompletableFuture<Void> reservation;
  private long nextBlobId;
  private long endBlobId;

  BlobIdAllocator(LeaderTerm term) {
    this.term = term;
    reservation = reserveRange();
  }

  /** Returns a bound above every id allocated so far, or 0 before the first reservation. */
  long getNextBlobId() {
    return nextBlobId;
  }

  CompletableFuture<Long> allocateBlobId() {
    if (nextBlobId < endBlobId) {
      return CompletableFuture.completedFuture(nextBlobId++);
    }
    if (reservation.isDone()) {
      reservation = reserveRange();
    }
    return reservation.thenCompose(_ -> allocateBlobId());
  }

  private CompletableFuture<Void> reserveRange() {
    return term.submit(Command.newBuilder().setReserveBlobIds(ReserveBlobIds.getDefaultInstance()))
        .thenAccept(
            result -> {
              nextBlobId = result.getFirstBlobId();
              endBlobId = nextBlobId + Catalog.BLOB_ID_RANGE_LENGTH;
              term.recordReservation(endBlobId);
            });
  }
}
