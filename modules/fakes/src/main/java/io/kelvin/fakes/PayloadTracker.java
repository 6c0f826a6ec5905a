package io.kelvin.fakes;

import io.kelvin.transport.Payload;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Allocates the payloads of one process, and checks that each is closed exactly once. */
public final class PayloadTracker {
  /** Overwrites closed payloads, as the next user of a pooled buffer would. */
  private static final byte POISON = (byte) 0xa5;

  private final class TrackedPayload implements Payload {
    private final byte[] bytes;
    private final String origin;

    TrackedPayload(byte[] bytes, String origin) {
      this.bytes = bytes;
      this.origin = origin;
    }

    @Override
    public int getLength() {
      return bytes.length;
    }

    @Override
    public ByteBuffer getBuffer() {
      if (!openPayloads.contains(this)) {
        reportMisuse("is read after close");
      }
      return ByteBuffer.wrap(bytes);
    }

    @Override
    public void close() {
      if (!openPayloads.remove(this)) {
        reportMisuse("is closed twice");
      }
      Arrays.fill(bytes, POISON);
      openBytes -= bytes.length;
    }

    private void reportMisuse(String problem) {
      clock.reportFailure("a payload of " + origin + " " + problem, new IllegalStateException());
    }
  }

  private final FakeLoop clock;
  private final Set<TrackedPayload> openPayloads = new LinkedHashSet<>();
  private long openBytes;
  private int maxPayloadLength;

  PayloadTracker(FakeLoop clock) {
    this.clock = clock;
  }

  /** Returns a payload that owns {@code bytes}; {@code origin} names it in failure messages. */
  public Payload createPayload(byte[] bytes, String origin) {
    if (bytes.length == 0) {
      return Payload.EMPTY;
    }
    TrackedPayload payload = new TrackedPayload(bytes, origin);
    openPayloads.add(payload);
    openBytes += bytes.length;
    maxPayloadLength = Math.max(maxPayloadLength, bytes.length);
    return payload;
  }

  /** Returns the length of the longest payload so far. */
  public int getMaxPayloadLength() {
    return maxPayloadLength;
  }

  public long getOpenBytes() {
    return openBytes;
  }

  /** Returns the origin of each payload that has not been closed. */
  public List<String> getOpenOrigins() {
    return openPayloads.stream().map(payload -> payload.origin).toList();
  }
}
