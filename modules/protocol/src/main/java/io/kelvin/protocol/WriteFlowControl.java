package io.kelvin.protocol;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.PutBlobRequest;
import io.kelvin.protocol.proto.PutBlobResponse;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Transport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Shares a saturated link to a storage node among the tiles that have no other node to go to.
 * Thread-safe. See journal/saturated-storage-link.md.
 *
 * <p>A connection delivers pieces in order, so a piece's timeout starts again whenever an earlier
 * one is acknowledged. Further tiles wait while the pieces' delay exceeds {@link
 * #MAX_QUEUE_DELAY_MILLIS}.
 */
public final class WriteFlowControl {
  private static final long MAX_QUEUE_DELAY_MILLIS = 4_000;
  private static final long CHECK_INTERVAL_MILLIS = 500;
  private static final long CALL_TIMEOUT_MILLIS = 1_800_000;
  private static final long PROBE_TIMEOUT_MILLIS = 1_000;

  /** A tile does not wait if every started one is at least this many times as long. */
  private static final int OVERTAKING_RATIO = 2;

  private record Write(
      BlobWriter writer, long blobId, BlobWriter.Source source, CompletableFuture<Void> start) {}

  private static final class Piece {
    final BlobWriter.Source source;
    final long timeoutMillis;
    final long sendMillis;
    final CompletableFuture<Envelope<PutBlobResponse>> response = new CompletableFuture<>();
    long progressMillis;

    Piece(BlobWriter.Source source, long timeoutMillis, long sendMillis) {
      this.source = source;
      this.timeoutMillis = timeoutMillis;
      this.sendMillis = sendMillis;
      progressMillis = sendMillis;
    }
  }

  /** The writes to one node. */
  private static final class Link {
    /** In order of sending. */
    final List<Piece> pieces = new ArrayList<>();

    final List<Write> waitingWrites = new ArrayList<>();
    final List<Write> startedWrites = new ArrayList<>();
  }

  private final Transport transport;
  private final EventLoop loop;
  private final Map<String, Link> linksByAddress = new HashMap<>();

  public WriteFlowControl(Transport transport, EventLoop loop) {
    this.transport = transport;
    this.loop = loop;
  }

  /**
   * Completes once the blob may ask for admission, which it must await again after each refusal. It
   * counts as started until then, or until {@link #removeWrite}.
   */
  CompletableFuture<Void> awaitStart(
      String address, BlobWriter writer, long blobId, BlobWriter.Source source) {
    Write write = new Write(writer, blobId, source, new CompletableFuture<>());
    Link link;
    synchronized (this) {
      removeWrite(address, writer);
      link = getLink(address);
      link.waitingWrites.add(write);
    }
    startNextWrite(link);
    return write.start();
  }

  /** Fails with TIMEOUT after {@code timeoutMillis} in which no earlier piece was acknowledged. */
  CompletableFuture<Envelope<PutBlobResponse>> sendPiece(
      String address,
      BlobWriter.Source source,
      Envelope<PutBlobRequest> request,
      long timeoutMillis) {
    Piece piece = new Piece(source, timeoutMillis, loop.getMillis());
    Link link;
    synchronized (this) {
      link = getLink(address);
      link.pieces.add(piece);
    }
    CompletableFuture<Envelope<PutBlobResponse>> call =
        transport.exchange(address, BlobMethods.PUT_BLOB, request, CALL_TIMEOUT_MILLIS);
    call.whenComplete(
        (response, failure) -> {
          if (failure != null) {
            piece.response.completeExceptionally(failure);
          } else if (!piece.response.complete(response)) {
            response.payload().close();
          }
        });
    return piece.response.whenComplete(
        (_, failure) -> {
          call.cancel(false);
          removePiece(link, piece, /* isAcknowledged= */ failure == null);
          startNextWrite(link);
        });
  }

  synchronized void removeWrite(String address, BlobWriter writer) {
    Link link = linksByAddress.get(address);
    if (link != null) {
      link.waitingWrites.removeIf(write -> write.writer().equals(writer));
      link.startedWrites.removeIf(write -> write.writer().equals(writer));
    }
  }

  private Link getLink(String address) {
    Link link = linksByAddress.get(address);
    if (link == null) {
      link = new Link();
      linksByAddress.put(address, link);
      scheduleCheck(address, link);
    }
    return link;
  }

  private synchronized void removePiece(Link link, Piece piece, boolean isAcknowledged) {
    int index = link.pieces.indexOf(piece);
    link.pieces.remove(index);
    if (isAcknowledged) {
      for (Piece later : link.pieces.subList(index, link.pieces.size())) {
        later.progressMillis = loop.getMillis();
        later.source.recordProgress();
      }
      link.waitingWrites.forEach(write -> write.source().recordProgress());
    }
  }

  /** Starts one write for each event, so that a queue drains at the pace of the link. */
  private void startNextWrite(Link link) {
    Optional<Write> next;
    synchronized (this) {
      next = findNextWrite(link);
      next.ifPresent(link.waitingWrites::remove);
      next.ifPresent(link.startedWrites::add);
    }
    next.ifPresent(write -> write.start().complete(null));
  }

  private Optional<Write> findNextWrite(Link link) {
    boolean isSaturated =
        !link.pieces.isEmpty()
            && loop.getMillis() - link.pieces.getFirst().sendMillis >= MAX_QUEUE_DELAY_MILLIS;
    long maxLength =
        isSaturated
            ? link.startedWrites.stream()
                .mapToLong(write -> write.source().getLength() / OVERTAKING_RATIO)
                .min()
                .orElse(Long.MAX_VALUE)
            : Long.MAX_VALUE;
    return link.waitingWrites.stream()
        .filter(write -> write.source().getLength() <= maxLength)
        .min(Comparator.comparingLong(Write::blobId));
  }

  private void scheduleCheck(String address, Link link) {
    loop.schedule(CHECK_INTERVAL_MILLIS, () -> checkLink(address, link));
  }

  private void checkLink(String address, Link link) {
    List<Piece> overduePieces;
    synchronized (this) {
      if (link.pieces.isEmpty() && link.waitingWrites.isEmpty() && link.startedWrites.isEmpty()) {
        linksByAddress.remove(address);
        return;
      }
      overduePieces =
          link.pieces.stream()
              .filter(piece -> loop.getMillis() - piece.progressMillis >= piece.timeoutMillis)
              .toList();
    }
    scheduleCheck(address, link);
    for (Piece piece : overduePieces) {
      piece.response.completeExceptionally(
          new KelvinException(
              ErrorCode.TIMEOUT,
              "%s has acknowledged neither a piece nor an earlier one for %d ms"
                  .formatted(address, piece.timeoutMillis)));
    }
    if (!overduePieces.isEmpty()) {
      // The transport replaces a silent connection only at the timeout of one of its calls.
      var _ = new PeerProber(transport, loop).probeBulkConnection(address, PROBE_TIMEOUT_MILLIS);
    }
    startNextWrite(link);
  }
}
