package io.kelvin.compute.compaction;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.BlobWriter;
import io.kelvin.protocol.PeerProber;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.StatBlobResponse;
import io.kelvin.transport.Failures;
import io.kelvin.transport.Payload;
import io.kelvin.transport.Transport;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Stores the copies of a verified segment, and compares their headers. The leader has them read in
 * full before it deletes the inputs.
 */
record SegmentReplication(
    TaskContext context, Spool file, int length, int checksum, boolean usesRewriteReserve)
    implements BlobWriter.Source {
  private static final long PIECE_TIMEOUT_MILLIS = 60_000;
  private static final long PROBE_INTERVAL_MILLIS = 2_000;
  private static final long PROBE_TIMEOUT_MILLIS = 5_000;

  /** Fails unless every target has the file, and only once no write is in progress. */
  CompletableFuture<List<BlobCopy>> storeCopies(long blobId, List<String> targetAddresses) {
    BlobId blob = BlobMessages.createTileId(blobId);
    List<CompletableFuture<BlobCopy>> copies =
        targetAddresses.stream().map(address -> storeCopy(blob, address)).toList();
    return CompletableFuture.allOf(copies.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> copies.stream().map(CompletableFuture::resultNow).toList());
  }

  @Override
  public long getLength() {
    return length;
  }

  @Override
  public CompletableFuture<Payload> read(long offset, int count) {
    return Failures.capture(() -> CompletableFuture.completedFuture(file.openRange(offset, count)));
  }

  @Override
  public int getChecksum() {
    return checksum;
  }

  private CompletableFuture<BlobCopy> storeCopy(BlobId blob, String address) {
    Transport transport = context.blobs().transport();

    return watchCall(
            address, BlobWriter.write(transport, address, blob, this, PIECE_TIMEOUT_MILLIS))
        .thenCompose(
            written ->
                watchCall(
                        address,
                        transport.call(address, BlobMethods.STAT_BLOB, blob, PIECE_TIMEOUT_MILLIS))
                    .thenApply(header -> checkHeader(written, header)))
        .exceptionally(
            failure -> {
              context.state().recordFailedTarget(address);
              KelvinException error = KelvinException.from(failure);
              throw new KelvinException(
                  ErrorCode.UNAVAILABLE,
                  "storing a segment on %s failed: %s".formatted(address, error.getMessage()),
                  error);
            });
  }

  private BlobCopy checkHeader(BlobCopy written, StatBlobResponse header) {
    if (header.getLength() != length || header.getChecksum() != checksum) {
      throw new KelvinException(
          ErrorCode.CORRUPT_DATA, "the node has read back the header of another file");
    }
    return written;
  }

  private <T> CompletableFuture<T> watchCall(String address, CompletableFuture<T> call) {
    new PeerProber(context.blobs().transport(), context.blobs().loop())
        .watchCall(address, call, PROBE_INTERVAL_MILLIS, PROBE_TIMEOUT_MILLIS);
    return call;
  }
}
