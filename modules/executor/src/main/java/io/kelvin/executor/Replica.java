package io.kelvin.executor;

/**
 * A storage node as this node's reads see it. A window limits the bytes that it owes, so that the
 * other ranges stay free to go to whichever replica has room first, in order of priority. The
 * window keeps a standing queue of about {@link #TARGET_DELAY_MILLIS} at the node, which each read
 * of a short query must wait for; see journal/scheduling.md and journal/storage-bandwidth.md.
 * Confined to the event loop.
 */
final class Replica {
  static final int MIN_WINDOW_BYTES = 128 << 10;
  static final int INITIAL_WINDOW_BYTES = 512 << 10;
  static final int MAX_WINDOW_BYTES = 32 << 20;
  static final long TARGET_DELAY_MILLIS = 20;

  /**
   * A shorter excess of latency may be a pause of either node, which a small window makes costly.
   */
  private static final long MAX_PAUSE_MILLIS = 80;

  private static final double MAX_GROWTH_RATIO = 1.5;

  /**
   * At a fast node a tiny window would only multiply requests, so it holds this much of its peak.
   */
  private static final long MIN_WINDOW_MILLIS = 3;

  /** After this long without a read, the window says nothing about the node's load. */
  private static final long IDLE_MILLIS = 1_000;

  final String address;

  /** Whether the copy of an overdue request is pending. Several would overload a slow link. */
  boolean hasPendingResend;

  private long pendingBytes;
  private long windowBytes = INITIAL_WINDOW_BYTES;
  private long minLatencyMillis = Long.MAX_VALUE;
  private long lastResponseMillis;
  private long peakBytesPerMilli;
  private long lastEmptyQueueMillis = Long.MIN_VALUE;

  Replica(String address) {
    this.address = address;
  }

  /** Returns the share of the window that is in use. */
  double getLoad() {
    return (double) pendingBytes / (double) windowBytes;
  }

  /**
   * Returns whether a request may start. It may then exceed the window: requests cut to fit would
   * become ever smaller.
   */
  boolean hasRoom() {
    return getLoad() < 0.75;
  }

  /** Returns a size at which one request is being served while the next one travels. */
  long getMaxRequestBytes() {
    return windowBytes / 2;
  }

  void reserveBytes(int byteCount, long nowMillis) {
    if (pendingBytes == 0 && nowMillis - lastResponseMillis > IDLE_MILLIS) {
      windowBytes = Math.min(windowBytes, INITIAL_WINDOW_BYTES);
      peakBytesPerMilli = 0;
    }
    pendingBytes += byteCount;
  }

  void releaseBytes(int byteCount) {
    pendingBytes -= byteCount;
  }

  /** Adapts the window to a response whose bytes have been released. */
  void recordResponse(int byteCount, long sendMillis, long nowMillis) {
    long latencyMillis = nowMillis - sendMillis;
    minLatencyMillis = Math.min(minLatencyMillis, latencyMillis);
    lastResponseMillis = nowMillis;
    peakBytesPerMilli = Math.max(peakBytesPerMilli * 255 / 256, byteCount / (latencyMillis + 1));
    // Over one window of responses, the window grows or shrinks by the ratio of the latencies.
    double ratio = (double) (minLatencyMillis + TARGET_DELAY_MILLIS) / (double) (latencyMillis + 1);
    if (ratio >= 1) {
      lastEmptyQueueMillis = nowMillis;
    }
    boolean isWindowUsed = pendingBytes + byteCount >= windowBytes / 2;
    if (ratio >= 1 ? isWindowUsed : nowMillis > lastEmptyQueueMillis + MAX_PAUSE_MILLIS) {
      windowBytes += (long) (byteCount * (Math.min(ratio, MAX_GROWTH_RATIO) - 1));
    }
    windowBytes = Math.max(windowBytes, MIN_WINDOW_MILLIS * peakBytesPerMilli);
    windowBytes = Math.clamp(windowBytes, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
  }
}
