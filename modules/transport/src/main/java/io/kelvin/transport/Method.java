package io.kelvin.transport;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/**
 * A remote method. The network can lose, delay or duplicate any call, so every method is
 * idempotent.
 *
 * @param id identifies the method on the wire
 */
public record Method<Q extends MessageLite, R extends MessageLite>(
    int id, String name, Parser<Q> requestParser, Parser<R> responseParser) {}
