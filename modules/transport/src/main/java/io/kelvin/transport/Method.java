package io.kelvin.transport;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/**
 * A remote method. The network can lose, delay or duplicate any call, so every method is
 * idempotent.
 *
 * @param id identifies the method on the wire; at most 65,535
 * @param isBulk whether calls use the bulk connection even if the request has no payload
 */
public record Method<Q extends MessageLite, R extends MessageLite>(
    int id, String name, Parser<Q> requestParser, Parser<R> responseParser, boolean isBulk) {

  public Method(int id, String name, Parser<Q> requestParser, Parser<R> responseParser) {
    this(id, name, requestParser, responseParser, false);
  }

  /** Returns this method marked as one with large responses, which must not delay control calls. */
  public Method<Q, R> asBulk() {
    return new Method<>(id, name, requestParser, responseParser, true);
  }
}
