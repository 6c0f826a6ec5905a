package io.kelvin.coordinator.replication;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Divides the cluster's limit on running uploads among the compute nodes that relay some. Further
 * uploads wait on those nodes, where they cost the leader nothing. See journal/observatory.md.
 */
final class UploadLimiter {
  private static final int MAX_RUNNING_UPLOAD_COUNT = 1024;

  /** A relay counts as active for this long after an upload has arrived or started there. */
  static final long ACTIVE_MILLIS = 30_000;

  /** In order of expiry. */
  private final SequencedMap<String, Long> expiryMillisByRelayId = new LinkedHashMap<>();

  /** Records that {@code relayId} has uploads, and returns how many it may run at once. */
  int recordRelay(String relayId, long nowMillis) {
    expiryMillisByRelayId.putLast(relayId, nowMillis + ACTIVE_MILLIS);
    while (expiryMillisByRelayId.firstEntry().getValue() <= nowMillis) {
      expiryMillisByRelayId.pollFirstEntry();
    }
    return Math.max(1, MAX_RUNNING_UPLOAD_COUNT / expiryMillisByRelayId.size());
  }
}
