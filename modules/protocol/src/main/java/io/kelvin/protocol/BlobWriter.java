package io.kelvin.protocol;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.AdmitBlobRequest;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.PutBlobRequest;
import io.kelvin.protocol.proto.PutBlobResponse;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.Payload;
import io.kelvin.transport.Transport;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Sends one blob to one node, in pieces of which a few are in flight at a time. */
public final class BlobWriter {
  /** The bytes of a blob, which may still be arriving. */
  public interface Source {
    long getLength();

    CompletableFuture<Payload> read(long offset, int length);

    /** Returns the CRC32C of the whole blob; called after the last bytes have been read. */
    int getChecksum();

    /** Is called on any thread whenever the write, or the queue in which it waits, advances. */
    default void recordProgress() {}

    /** Returns PutBlobRequest.uses_rewrite_reserve. */
    default boolean usesRewriteReserve() {
      return false;
    }
  }

  private static final int PIECE_LENGTH = 1 << 20;
  private static final int WINDOW_SIZE = 4;

  /** The most bytes of one blob that are in flight. */
  public static final int WINDOW_LENGTH = WINDOW_SIZE * PIECE_LENGTH;

  /** A tile of up to this length is not worth the round trip of an admission. */
  private static final int MAX_UNADMITTED_LENGTH = 64 << 10;

  /** The piece that completes a blob waits for an fsync, at no less than this rate. */
  private static final long MIN_DISK_BYTES_PER_MILLI = 20_000;

  private final Transport transport;
  private final String address;
  private final BlobId blob;
  private final Source source;
  private final long timeoutMillis;
  private final @Nullable WriteFlowControl flowControl;
  private final CompletableFuture<BlobCopy> result = new CompletableFuture<>();
  private final AtomicLong nextOffset = new AtomicLong();
  private final AtomicInteger openSlotCount = new AtomicInteger(WINDOW_SIZE);

  /** Counts only once every piece is accepted: the last one proves whose bytes are stored. */
  private volatile @Nullable BlobCopy completedCopy;

  private BlobWriter(
      Transport transport,
      String address,
      BlobId blob,
      Source source,
      long timeoutMillis,
      @Nullable WriteFlowControl flowControl) {
    this.flowControl = flowControl;
    this.transport = transport;
    this.address = address;
    this.blob = blob;
    this.source = source;
    this.timeoutMillis = timeoutMillis;
  }

  /**
   * Writes a non-empty blob. {@code timeoutMillis} applies to each piece, and to a wait for
   * admission during which the node writes nothing.
   */
  public static CompletableFuture<BlobCopy> write(
      Transport transport, String address, BlobId blob, Source source, long timeoutMillis) {
    return write(transport, address, blob, source, timeoutMillis, null);
  }

  /** With {@code flowControl}, the write does not time out while the link to the node advances. */
  public static CompletableFuture<BlobCopy> write(
      Transport transport,
      String address,
      BlobId blob,
      Source source,
      long timeoutMillis,
      @Nullable WriteFlowControl flowControl) {
    BlobWriter writer =
        new BlobWriter(transport, address, blob, source, timeoutMillis, flowControl);
    if (flowControl != null) {
      writer.result.whenComplete((_, _) -> flowControl.removeWrite(address, writer));
    }
    if (blob.getKind() == BlobKind.BLOB_KIND_TILE && source.getLength() > MAX_UNADMITTED_LENGTH) {
      // An admission reserves capacity for the first window, so that must be ready to be sent.
      source
          .read(Math.min(WINDOW_LENGTH, source.getLength()) - 1, 1)
          .thenAccept(
              lastByte -> {
                lastByte.close();
                writer.requestAdmission(-1, 0);
              })
          .exceptionally(writer::failResult);
    } else {
      writer.sendFirstWindow();
    }
    return writer.result;
  }

  /** Writes the remaining bytes of {@code bytes}, which nobody may change later. */
  public static CompletableFuture<BlobCopy> write(
      Transport transport, String address, BlobId blob, ByteBuffer bytes, long timeoutMillis) {
    return write(transport, address, blob, new BufferSource(bytes.slice()), timeoutMillis);
  }

  /**
   * Returns an upper bound on the time for the pieces of {@code length} bytes, if none exceeds its
   * timeout.
   */
  public static long getMaxTransferMillis(long length, long timeoutMillis) {
    return Math.ceilDiv(length, WINDOW_LENGTH) * timeoutMillis
        + WINDOW_SIZE * length / MIN_DISK_BYTES_PER_MILLI;
  }

  /** The node has reported {@code pieceCount} for {@code stalledMillis}. */
  private void requestAdmission(long pieceCount, long stalledMillis) {
    if (result.isDone()) {
      return;
    }
    if (stalledMillis >= timeoutMillis) {
      throw new KelvinException(
          ErrorCode.TIMEOUT,
          address + " has written no piece of any tile for " + stalledMillis + " ms");
    }
    AdmitBlobRequest request =
        AdmitBlobRequest.newBuilder().setBlob(blob).setTotalLength(source.getLength()).build();
    long holdMillis = BlobMethods.ADMISSION_HOLD_MILLIS;
    awaitStart()
        .thenCompose(
            _ ->
                transport.call(
                    address, BlobMethods.ADMIT_BLOB, request, holdMillis + timeoutMillis))
        .thenAccept(
            response -> {
              if (response.getIsAdmitted()) {
                sendFirstWindow();
              } else {
                long count = response.getWrittenPieceCount();
                if (pieceCount >= 0 && count != pieceCount) {
                  source.recordProgress();
                }
                requestAdmission(count, holdMillis + (count == pieceCount ? stalledMillis : 0));
              }
            })
        .exceptionally(this::failResult);
  }

  private CompletableFuture<Void> awaitStart() {
    if (flowControl == null) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> start = flowControl.awaitStart(address, this, blob.getId(), source);
    // Another thread can have ended the write in the meantime.
    if (result.isDone()) {
      flowControl.removeWrite(address, this);
    }
    return start;
  }

  private @Nullable Void failResult(Throwable failure) {
    result.completeExceptionally(failure);
    return null;
  }

  private void sendFirstWindow() {
    for (int slot = 0; slot < WINDOW_SIZE; slot++) {
      sendNextPiece();
    }
  }

  private void sendNextPiece() {
    long offset = nextOffset.getAndAdd(PIECE_LENGTH);
    if (offset >= source.getLength() || result.isDone()) {
      if (openSlotCount.decrementAndGet() == 0 && !result.isDone()) {
        completeResult();
      }
      return;
    }
    source
        .read(offset, (int) Math.min(PIECE_LENGTH, source.getLength() - offset))
        .thenCompose(piece -> sendPiece(offset, piece))
        .whenComplete(
            (response, failure) -> {
              if (failure != null) {
                result.completeExceptionally(failure);
                return;
              }
              response.payload().close();
              source.recordProgress();
              if (response.message().getIsComplete()) {
                completedCopy = response.message().getCopy();
              }
              sendNextPiece();
            });
  }

  private void completeResult() {
    BlobCopy copy = completedCopy;
    if (copy == null) {
      result.completeExceptionally(
          new KelvinException(ErrorCode.UNAVAILABLE, address + " lost pieces of the blob"));
    } else {
      result.complete(copy);
    }
  }

  private CompletableFuture<Envelope<PutBlobResponse>> sendPiece(long offset, Payload piece) {
    long totalLength = source.getLength();
    PutBlobRequest.Builder request =
        PutBlobRequest.newBuilder()
            .setBlob(blob)
            .setOffset(offset)
            .setTotalLength(totalLength)
            .setUsesRewriteReserve(source.usesRewriteReserve());
    if (offset + piece.getLength() == totalLength) {
      request.setChecksum(source.getChecksum());
    }
    boolean isInLastWindow = totalLength - offset <= WINDOW_LENGTH;
    long pieceTimeoutMillis =
        timeoutMillis + (isInLastWindow ? totalLength / MIN_DISK_BYTES_PER_MILLI : 0);
    Envelope<PutBlobRequest> envelope = new Envelope<>(request.build(), piece);
    return flowControl == null
        ? transport.exchange(address, BlobMethods.PUT_BLOB, envelope, pieceTimeoutMillis)
        : flowControl.sendPiece(address, source, envelope, pieceTimeoutMillis);
  }

  /** The bytes from index 0 to the limit of {@code bytes}, which nobody may change later. */
  public record BufferSource(ByteBuffer bytes) implements Source {
    @Override
    public long getLength() {
      return bytes.remaining();
    }

    @Override
    public CompletableFuture<Payload> read(long offset, int length) {
      return CompletableFuture.completedFuture(Payload.wrap(bytes.slice((int) offset, length)));
    }

    @Override
    public int getChecksum() {
      CRC32C checksum = new CRC32C();
      checksum.update(bytes.duplicate());
      return (int) checksum.getValue();
    }
  }
}
