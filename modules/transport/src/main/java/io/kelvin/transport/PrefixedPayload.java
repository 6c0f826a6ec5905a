package io.kelvin.transport;

import java.nio.ByteBuffer;

/**
 * Bytes in memory followed by another payload, which can still be sent with {@code sendfile}. As
 * with a {@link FilePayload}, the frame's checksum does not cover it.
 */
public record PrefixedPayload(Payload prefix, Payload body) implements Payload {
  @Override
  public int getLength() {
    return Math.addExact(prefix.getLength(), body.getLength());
  }

  /** Copies both parts. */
  @Override
  public ByteBuffer getBuffer() {
    return ByteBuffer.allocate(getLength()).put(prefix.getBuffer()).put(body.getBuffer()).flip();
  }

  @Override
  public void close() {
    prefix.close();
    body.close();
  }
}
