package io.kelvin.storage;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.ReadBlobsRequest;
import io.kelvin.protocol.proto.VerifyBlobRequest;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.Payload;
import io.kelvin.transport.Transport;
import java.util.concurrent.CompletableFuture;

/** The copy of a blob on the node at {@code address}. */
public record RemoteBlob(Transport transport, String address, BlobKey key) {
  private static final long VERIFY_TIMEOUT_MILLIS = 30_000;
  private static final int MAX_REFUSAL_COUNT = 8;

  /** Returns unverified bytes, or fails with NOT_FOUND if the node cannot serve them. */
  public CompletableFuture<Payload> read(long offset, int length, long timeoutMillis) {
    return read(
        ReadBlobsRequest.newBuilder().addOffsets(offset).addLengths(length).build(), timeoutMillis);
  }

  /**
   * Like the other overload, for the concatenation of the offsets and lengths in {@code ranges}.
   */
  public CompletableFuture<Payload> read(ReadBlobsRequest ranges, long timeoutMillis) {
    return read(ranges, timeoutMillis, MAX_REFUSAL_COUNT);
  }

  private CompletableFuture<Payload> read(
      ReadBlobsRequest ranges, long timeoutMillis, int retryCount) {
    return readRanges(ranges.toBuilder(), timeoutMillis)
        // The node refuses a request that has waited long in one of its queues.
        .exceptionallyCompose(
            failure ->
                KelvinException.from(failure).getCode() == ErrorCode.REFUSED && retryCount > 0
                    ? read(ranges, timeoutMillis, retryCount - 1)
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * Like {@link #read}, for the offsets and lengths in {@code request}, to which it adds this
   * blob's id. Fails with REFUSED if the node is too busy.
   */
  public CompletableFuture<Payload> readRanges(
      ReadBlobsRequest.Builder request, long timeoutMillis) {
    long length = request.getLengthsList().stream().mapToLong(Integer::longValue).sum();
    for (int index = 0; index < request.getLengthsCount(); index++) {
      request.addIds(key.id()).addParts(key.part());
    }
    return transport
        .exchange(
            address,
            BlobMethods.READ_BLOBS,
            Envelope.of(request.setKind(key.kind()).build()),
            timeoutMillis)
        .thenApply(
            response -> {
              if (response.payload().getLength() != length) {
                response.payload().close();
                throw new KelvinException(ErrorCode.NOT_FOUND, address + " lacks " + key);
              }
              return response.payload();
            });
  }

  /** Asks the node to verify its copy if {@code failure} is a checksum mismatch. */
  public void reportIfCorrupt(KelvinException failure) {
    if (failure.getCode() == ErrorCode.CORRUPT_DATA) {
      VerifyBlobRequest request = VerifyBlobRequest.newBuilder().setBlob(key.toMessage()).build();
      transport.call(address, BlobMethods.VERIFY_BLOB, request, VERIFY_TIMEOUT_MILLIS);
    }
  }
}
