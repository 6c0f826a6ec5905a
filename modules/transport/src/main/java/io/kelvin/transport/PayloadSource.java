package io.kelvin.transport;

import java.util.concurrent.CompletableFuture;

/** A byte stream that advances only when its consumer asks for more, so that memory is bounded. */
public interface PayloadSource extends AutoCloseable {
  /**
   * Returns the next bytes, or an empty payload at the end of the stream. The caller closes the
   * payload, and calls again only after the future has completed.
   */
  CompletableFuture<Payload> read();

  /** Releases the source, whether or not it has been read to its end. */
  @Override
  default void close() {}
}
