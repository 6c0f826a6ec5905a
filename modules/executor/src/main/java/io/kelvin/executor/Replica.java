package io.kelvin.executor;

/**
 * A storage node as this node's reads see it. A window limits the bytes that it owes, so that the
 * other ranges stay free to go to whichever replica has room first, in order of priority. The
 * window holds about {@link #TARGET_DELAY_MILLIS} of what the node delivers; see
 * journal/storage-bandwidth.md. Confined to the event loop.
 */
final class Replica {
  static final int MIN_WINDOW_BYTES = 256 << 10;
  static final int INITIAL_WINDOW_BYTES = 1 << 20;
  static final int MAX_WINDOW_BYTES = 32 << 20;
  static final long TARGET_DELAY_MILLIS = 100;

  /** After this long without a read, the window says nothing about the node's load. */
  private static final long IDLE_MILLIS = 1_000;

  final String address;

  private long pendingBytes;
  private long windowBytes = INITIAL_WINDOW_BYTES;
  private long minLatencyMillis = Long.MAX_VALUE;
  private long lastResponseMillis;

  Replica(String address) {
    this.address = address;
  }

  /** Returns the share of the window that is in use. */
  double getLoad() {
    return (double) pendingBytes / (double) windowBytes;
  }

  boolean hasRoom(int byteCount) {
    return pendingBytes == 0 || pendingBytes + byteCount <= windowBytes;
  }

  /** Returns a size at which one request is being served while the next one travels. */
  long getMaxRequestBytes() {
    return windowBytes / 2;
  }

  void reserveBytes(int byteCount, long nowMillis) {
    if (pendingBytes == 0 && nowMillis - lastResponseMillis > IDLE_MILLIS) {
      windowBytes = Math.min(windowBytes, INITIAL_WINDOW_BYTES);
    }
    pendingBytes += byteCount;
  }

  void releaseBytes(int byteCount) {
    pendingBytes -= byteCount;
  }

  void recordResponse(int byteCount, long sendMillis, long nowMillis) {
    long latencyMillis = nowMillis - sendMillis;
    minLatencyMillis = Math.min(minLatencyMillis, latencyMillis);
    lastResponseMillis = nowMillis;
    // Over one window of responses, the window grows or shrinks by the ratio of the latencies.
    double ratio = (double) (minLatencyMillis + TARGET_DELAY_MILLIS) / (double) (latencyMillis + 1);
    long change = (long) (byteCount * (Math.min(ratio, 3) - 1));
    windowBytes = Math.clamp(windowBytes + change, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
  }
}
