package io.kelvin.coordinator.http;

import io.kelvin.transport.Payload;
import io.kelvin.transport.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Bounds the memory of the responses that clients have yet to read. Those beyond the bound wait in
 * temporary files, so that a client that does not read keeps out no other one. Thread-safe.
 */
final class ResponseBudget {
  /** Socket buffers take a response up to this length. */
  private static final int MAX_UNCHARGED_BYTES = 32 << 10;

  private final long capacityBytes;
  private final ResponseFiles files;
  private long heldBytes;

  ResponseBudget(long capacityBytes, ResponseFiles files) {
    this.capacityBytes = capacityBytes;
    this.files = files;
  }

  /**
   * Returns {@code response}, charged until its body is closed. Fails with UNAVAILABLE if the body
   * fits neither in memory nor on disk.
   */
  CompletableFuture<HttpResponse> chargeResponse(HttpResponse response) {
    return response.remainder() != null
        ? CompletableFuture.completedFuture(response)
        : chargeBody(response.body())
            .thenApply(
                body ->
                    new HttpResponse(
                        response.status(),
                        response.headers(),
                        response.contentLength(),
                        body,
                        null));
  }

  /** Like {@link #chargeResponse}, for the encoded response to a forwarded request. */
  CompletableFuture<Payload> chargeBody(Payload body) {
    int length = body.getLength();
    if (length <= MAX_UNCHARGED_BYTES) {
      return CompletableFuture.completedFuture(body);
    }
    return tryAcquire(length)
        ? CompletableFuture.completedFuture(new ChargedBody(body))
        : files.moveToFile(body);
  }

  /** A response leaves its own length free, so that large ones cannot keep out smaller ones. */
  private synchronized boolean tryAcquire(long byteCount) {
    if (heldBytes > 0 && heldBytes + 2 * byteCount > capacityBytes) {
      return false;
    }
    heldBytes += byteCount;
    return true;
  }

  private synchronized void release(long byteCount) {
    heldBytes -= byteCount;
  }

  private final class ChargedBody implements Payload {
    private final Payload body;
    private final int length;
    private final AtomicBoolean isClosed = new AtomicBoolean();

    ChargedBody(Payload body) {
      this.body = body;
      length = body.getLength();
    }

    @Override
    public int getLength() {
      return length;
    }

    @Override
    public ByteBuffer getBuffer() {
      return body.getBuffer();
    }

    @Override
    public void close() {
      if (!isClosed.getAndSet(true)) {
        body.close();
        release(length);
      }
    }
  }
}
