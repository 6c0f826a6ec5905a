package io.kelvin.transport;

/** A message and its payload. Passing an envelope passes the duty to close the payload. */
public record Envelope<M>(M message, Payload payload) {
  public static <M> Envelope<M> of(M message) {
    return new Envelope<>(message, Payload.EMPTY);
  }
}
