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
  static final long MAX_CLIENT_BYTES = 12 << 20;

  private final Map<InboundCall.Client, Long> bytesByClient = new HashMap<>();

  boolean hasRoom() {
    long byteCount = 0;
    for (Map.Entry<InboundCall.Client, Long> entry : bytesByClient.entrySet()) {
      byteCount += entry.getKey().isBlocked() ? 0 : entry.getValue();
    }
    return byteCount < MAX_BYTES;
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
