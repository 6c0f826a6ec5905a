package io.kelvin.storage;

import io.kelvin.transport.InboundCall;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the bytes that are being loaded or wait for the link, so that they are not evicted before
 * they are sent. A limit is exceeded by at most one request. A blocked client gets no further
 * bytes, and those that it holds do not count against the others. Not thread-safe.
 */
final class ReadAheadBudget {
  static final long MAX_BYTES = 32 << 20;

  /** A request that is left out of a batch costs a second read of the same bytes. */
  static final long MAX_BYTES_IN_BATCH = 42 << 20;

  static final long MAX_CLIENT_BYTES = 12 << 20;

  private final Map<InboundCall.Client, Long> bytesByClient = new HashMap<>();

  /** Returns whether a batch may start. */
  boolean hasRoom() {
    return countBytes() < MAX_BYTES;
  }

  /** Returns whether a starting batch may take a further request. */
  boolean hasRoomInBatch() {
    return countBytes() < MAX_BYTES_IN_BATCH;
  }

  long countBytes() {
    long byteCount = 0;
    for (Map.Entry<InboundCall.Client, Long> entry : bytesByClient.entrySet()) {
      byteCount += entry.getKey().isBlocked() ? 0 : entry.getValue();
    }
    return byteCount;
  }

  /** The link updates a client's state only while it has a response waiting. */
  boolean hasRoom(InboundCall.Client client) {
    Long byteCount = bytesByClient.get(client);
    return byteCount == null || (byteCount < MAX_CLIENT_BYTES && !client.isBlocked());
  }

  void acquireBytes(InboundCall.Client client, long byteCount) {
    bytesByClient.merge(client, byteCount, Long::sum);
  }

  void releaseBytes(InboundCall.Client client, long byteCount) {
    bytesByClient.computeIfPresent(client, (_, held) -> held > byteCount ? held - byteCount : null);
  }
}
