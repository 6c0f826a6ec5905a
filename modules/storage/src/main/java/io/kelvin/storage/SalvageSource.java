package io.kelvin.storage;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlobHeader;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.BlobFileKind;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.ReadBlobFileRequest;
import io.kelvin.protocol.proto.ReadBlobFileResponse;
import io.kelvin.transport.Transport;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;

/** One file of a blob on any node, read through a buffer, whatever its damage. Not thread-safe. */
final class SalvageSource {
  static final int BUFFER_LENGTH = 256 << 10;
  private static final long READ_TIMEOUT_MILLIS = 5_000;

  /** A disk retries each bad sector for seconds. */
  private static final long SLOW_READ_TIMEOUT_MILLIS = 120_000;

  /** Every node is asked for headers, so one hung disk delays each salvage by this much. */
  private static final long SLOW_HEADER_TIMEOUT_MILLIS = 15_000;

  /** Receives readable bytes, which start at {@code index} of the requested range. */
  interface Visitor {
    void visitBytes(int index, ByteBuffer bytes);
  }

  private final BlobContext context;
  private final BlobKey key;
  private final String address;
  private final BlobFileKind fileKind;
  private final ByteBuffer header = ByteBuffer.allocate(BlobHeader.LENGTH);
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private BitSet unreadableIndices = new BitSet();
  private long bufferStart;

  /** The end of the requested range, which exceeds that of the buffer if the file ends earlier. */
  private long bufferEnd;

  private boolean hasReadError;
  private boolean hasReadableByte;

  SalvageSource(BlobContext context, BlobKey key, String address, BlobFileKind fileKind) {
    this.context = context;
    this.key = key;
    this.address = address;
    this.fileKind = fileKind;
  }

  boolean isPartialFileOf(String nodeAddress) {
    return address.equals(nodeAddress) && fileKind == BlobFileKind.BLOB_FILE_KIND_PARTIAL;
  }

  /** Returns whether any read so far had an I/O error. */
  boolean hasReadError() {
    return hasReadError;
  }

  /** Returns whether all reads so far had nothing but I/O errors, as on a failed disk. */
  boolean isUnreadable() {
    return hasReadError && !hasReadableByte;
  }

  /** Fails with NOT_FOUND if the node has no such file. */
  CompletableFuture<Void> loadHeader() {
    return fillBuffer(BlobHeader.OFFSET, BlobHeader.LENGTH, SLOW_HEADER_TIMEOUT_MILLIS)
        .thenRun(() -> header.put(0, buffer, 0, buffer.limit()));
  }

  /** Returns the loaded header, with zeros for the bytes that the file lacks. */
  ByteBuffer getHeader() {
    return header.asReadOnlyBuffer();
  }

  /** Passes the readable parts of a range of the content to {@code visitor}, in ascending order. */
  CompletableFuture<?> readRange(long offset, int length, Visitor visitor) {
    return AsyncLoop.runUntilTrue(
        Math.ceilDiv(length, BUFFER_LENGTH),
        piece -> {
          int index = piece * BUFFER_LENGTH;
          long start = offset + index;
          long end = offset + Math.min(length, index + BUFFER_LENGTH);
          CompletableFuture<Void> fill =
              start >= bufferStart && end <= bufferEnd
                  ? CompletableFuture.completedFuture(null)
                  : fillBuffer(start, BUFFER_LENGTH, SLOW_READ_TIMEOUT_MILLIS);
          return fill.thenApply(
              _ -> {
                visitBuffer(offset, start, end, visitor);
                return false;
              });
        });
  }

  private void visitBuffer(long rangeOffset, long start, long end, Visitor visitor) {
    int limit = (int) Math.min(buffer.limit(), end - bufferStart);
    int runStart = unreadableIndices.nextClearBit((int) (start - bufferStart));
    while (runStart < limit) {
      int nextUnreadable = unreadableIndices.nextSetBit(runStart);
      int runEnd = nextUnreadable < 0 ? limit : Math.min(limit, nextUnreadable);
      visitor.visitBytes(
          (int) (bufferStart + runStart - rangeOffset), buffer.slice(runStart, runEnd - runStart));
      runStart = unreadableIndices.nextClearBit(runEnd);
    }
  }

  private CompletableFuture<Void> fillBuffer(long offset, int length, long slowTimeoutMillis) {
    ReadBlobFileRequest request =
        ReadBlobFileRequest.newBuilder()
            .setBlob(key.toMessage())
            .setFileKind(fileKind)
            .setOffset(offset)
            .setLength(length)
            .build();
    return context
        .transport()
        .call(address, BlobMethods.READ_BLOB_FILE, request, READ_TIMEOUT_MILLIS)
        .exceptionallyCompose(failure -> repeatSlowRead(request, failure, slowTimeoutMillis))
        .thenAcceptAsync(response -> setBuffer(request, response), context.tileExecutor());
  }

  /** Waits for long only if the node responds otherwise, because queries wait for the salvage. */
  private CompletableFuture<ReadBlobFileResponse> repeatSlowRead(
      ReadBlobFileRequest request, Throwable failure, long timeoutMillis) {
    KelvinException error = KelvinException.from(failure);
    if (error.getCode() != ErrorCode.TIMEOUT) {
      throw error;
    }
    Transport transport = context.transport();
    return transport
        .call(address, BlobMethods.PING, Empty.getDefaultInstance(), READ_TIMEOUT_MILLIS)
        .thenCompose(
            _ -> transport.call(address, BlobMethods.READ_BLOB_FILE, request, timeoutMillis));
  }

  private void setBuffer(ReadBlobFileRequest request, ReadBlobFileResponse response) {
    buffer = response.getContent().asReadOnlyByteBuffer().slice();
    unreadableIndices = BitSet.valueOf(response.getUnreadableBitmap().asReadOnlyByteBuffer());
    hasReadError |= !unreadableIndices.isEmpty();
    hasReadableByte |= unreadableIndices.cardinality() < buffer.limit();
    bufferStart = request.getOffset();
    bufferEnd = bufferStart + request.getLength();
  }
}
