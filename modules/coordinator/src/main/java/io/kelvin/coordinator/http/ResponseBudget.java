package io.kelvin.coordinator.http;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.Payload;
import io.kelvin.transport.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicBoolean;

/** Bounds the memory of the responses that clients have yet to read. Thread-safe. */
final class ResponseBudget {
  /** Socket buffers take a response up to this length. */
  private static final int MAX_UNCHARGED_BYTES = 32 << 10;

  private final long capacityBytes;
  private long heldBytes;

  ResponseBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns {@code response}, charged until its body is closed, or fails with UNAVAILABLE. */
  HttpResponse chargeResponse(HttpResponse response) {
    return response.remainder() != null
        ? response
        : new HttpResponse(
            response.status(),
            response.headers(),
            response.contentLength(),
            chargeBody(response.body()),
            null);
  }

  /** Like {@link #chargeResponse}, for the encoded response to a forwarded request. */
  Payload chargeBody(Payload body) {
    int length = body.getLength();
    if (length <= MAX_UNCHARGED_BYTES) {
      return body;
    }
    if (!tryAcquire(length)) {
      body.close();
      throw new KelvinException(
          ErrorCode.UNAVAILABLE,
          "a response of %d bytes does not fit beside those that other clients are still reading"
              .formatted(length));
    }
    return new ChargedBody(body);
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
