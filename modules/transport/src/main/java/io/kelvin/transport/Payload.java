package io.kelvin.transport;

import java.nio.ByteBuffer;

/** Bulk bytes that travel beside a message without being copied into it. */
public interface Payload extends AutoCloseable {
  Payload EMPTY = wrap(ByteBuffer.allocate(0));

  /** Returns a payload of the remaining bytes of {@code buffer}, which nobody may change later. */
  static Payload wrap(ByteBuffer buffer) {
    return new Payload() {
      @Override
      public int getLength() {
        return buffer.remaining();
      }

      @Override
      public ByteBuffer getBuffer() {
        return buffer.slice();
      }

      @Override
      public void close() {}
    };
  }

  int getLength();

  /** Returns a new view of all the bytes, from position 0, which is valid until {@link #close}. */
  ByteBuffer getBuffer();

  /** Returns a range of the bytes, which replaces this payload: closing it closes this one. */
  default Payload slice(int offset, int length) {
    Payload whole = this;
    return new Payload() {
      @Override
      public int getLength() {
        return length;
      }

      @Override
      public ByteBuffer getBuffer() {
        return whole.getBuffer().slice(offset, length);
      }

      @Override
      public void close() {
        whole.close();
      }
    };
  }

  /** Releases the bytes. The owner calls this exactly once. */
  @Override
  void close();
}
