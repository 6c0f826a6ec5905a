package io.kelvin.storage;

import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.BlobWriter;
import io.kelvin.protocol.proto.AdmitBlobRequest;
import io.kelvin.protocol.proto.AdmitBlobResponse;
import io.kelvin.transport.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Serves ADMIT_BLOB. It bounds the bytes of tiles that are in flight to this node, so that a piece
 * is written within its timeout however many senders there are. Thread-safe.
 */
final class WriteAdmission {
  /** A disk of 4 MiB/s writes this within the timeout of a piece. */
  private static final long MAX_RESERVED_BYTES = 32 << 20;

  /** Half of the transport's inbound budget, beyond which pieces wait in their connections. */
  private static final long BUSY_QUEUE_BYTES = 4 << 20;

  /** A transfer that outlasts this much time in which the disk is not busy has a slow sender. */
  private static final long MAX_IDLE_MILLIS = 5_000;

  /** The timeout of a piece, which bounds the time for which a slow link extends an admission. */
  private static final long MAX_EXTENDED_IDLE_MILLIS = 20_000;

  private static final long CHECK_INTERVAL_MILLIS = 250;

  private record Waiter(
      BlobKey key, long bytes, long sequence, CompletableFuture<AdmitBlobResponse> response) {}

  /**
   * The window of an admitted tile, and the values of {@code idleMillis} at its start and expiry.
   */
  private record Reservation(long bytes, long startMillis, long expiryMillis) {
    Reservation extendExpiry(long extensionMillis, long idleMillis) {
      long limitMillis =
          Math.min(idleMillis + MAX_IDLE_MILLIS, startMillis + MAX_EXTENDED_IDLE_MILLIS);
      return new Reservation(
          bytes, startMillis, Math.min(expiryMillis + extensionMillis, limitMillis));
    }
  }

  private final EventLoop loop;

  /** Blob ids ascend with time, so a repeated call keeps its position, the same on every node. */
  private final NavigableSet<Waiter> waiters =
      new TreeSet<>(
          Comparator.comparingLong((Waiter waiter) -> waiter.key().id())
              .thenComparingLong(Waiter::sequence));

  private final Map<BlobKey, Reservation> reservations = new HashMap<>();
  private long reservedBytes;
  private long queuedBytes;
  private long idleMillis;
  private long callCount;
  private long writtenPieceCount;
  private boolean isCheckScheduled;

  WriteAdmission(EventLoop loop) {
    this.loop = loop;
  }

  CompletableFuture<AdmitBlobResponse> admitBlob(AdmitBlobRequest request) {
    BlobKey key = BlobKey.of(request.getBlob());
    long bytes = Math.clamp(request.getTotalLength(), 1, BlobWriter.WINDOW_LENGTH);
    Waiter waiter;
    synchronized (this) {
      waiter = new Waiter(key, bytes, callCount++, new CompletableFuture<>());
      waiters.add(waiter);
    }
    admitWaiters();
    if (!waiter.response().isDone()) {
      loop.schedule(BlobMethods.ADMISSION_HOLD_MILLIS, () -> deferWaiter(waiter));
    }
    return waiter.response();
  }

  /** Tracks a received piece of a tile until {@code write} tells whether the tile is complete. */
  void trackPiece(BlobKey key, long length, CompletableFuture<Boolean> write) {
    synchronized (this) {
      queuedBytes += length;
      extendReservations(key, length);
    }
    write.whenComplete(
        (isComplete, failure) -> {
          synchronized (this) {
            queuedBytes -= length;
            writtenPieceCount += failure == null ? 1 : 0;
            if (failure != null || isComplete) {
              releaseReservation(key);
            }
          }
          admitWaiters();
        });
  }

  /**
   * On a saturated link, a piece delays its own tile and those that were admitted with or after it.
   * They keep their admissions at a rate that delivers all reserved bytes within a piece's timeout.
   */
  private void extendReservations(BlobKey key, long pieceLength) {
    Reservation received = reservations.get(key);
    if (received != null) {
      long extensionMillis = pieceLength * MAX_EXTENDED_IDLE_MILLIS / MAX_RESERVED_BYTES;
      reservations.replaceAll(
          (_, reservation) ->
              reservation.startMillis() < received.startMillis()
                  ? reservation
                  : reservation.extendExpiry(extensionMillis, idleMillis));
    }
  }

  private void admitWaiters() {
    List<Waiter> admitted = new ArrayList<>();
    synchronized (this) {
      while (!waiters.isEmpty() && reservedBytes + waiters.first().bytes() <= MAX_RESERVED_BYTES) {
        Waiter waiter = waiters.removeFirst();
        releaseReservation(waiter.key());
        reservations.put(
            waiter.key(),
            new Reservation(waiter.bytes(), idleMillis, idleMillis + MAX_IDLE_MILLIS));
        reservedBytes += waiter.bytes();
        admitted.add(waiter);
      }
      if (!isCheckScheduled && !reservations.isEmpty()) {
        isCheckScheduled = true;
        loop.schedule(CHECK_INTERVAL_MILLIS, this::expireReservations);
      }
    }
    for (Waiter waiter : admitted) {
      waiter.response().complete(AdmitBlobResponse.newBuilder().setIsAdmitted(true).build());
    }
  }

  private void deferWaiter(Waiter waiter) {
    AdmitBlobResponse response;
    synchronized (this) {
      if (!waiters.remove(waiter)) {
        return;
      }
      response = AdmitBlobResponse.newBuilder().setWrittenPieceCount(writtenPieceCount).build();
    }
    waiter.response().complete(response);
  }

  /** Keeps slow and dead senders from blocking the others while the disk has capacity. */
  private void expireReservations() {
    synchronized (this) {
      isCheckScheduled = false;
      idleMillis += queuedBytes < BUSY_QUEUE_BYTES ? CHECK_INTERVAL_MILLIS : 0;
      reservations.entrySet().stream()
          .filter(entry -> entry.getValue().expiryMillis() <= idleMillis)
          .map(Map.Entry::getKey)
          .toList()
          .forEach(this::releaseReservation);
    }
    admitWaiters();
  }

  private void releaseReservation(BlobKey key) {
    Reservation reservation = reservations.remove(key);
    reservedBytes -= reservation == null ? 0 : reservation.bytes();
  }
}
