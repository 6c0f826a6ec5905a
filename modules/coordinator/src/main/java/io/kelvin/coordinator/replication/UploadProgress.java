package io.kelvin.coordinator.replication;

import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.LeaderMethods;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Keeps the collection watermark from passing an upload that advances, so that the upload timeout
 * counts time without progress. A new leader hears of each upload before its first collection.
 */
final class UploadProgress {
  private static final long MIN_TIMEOUT_MILLIS = 2 * LeaderMethods.WRITE_RENEWAL_INTERVAL_MILLIS;

  private final LeaderTerm term;
  private final NavigableMap<Long, Long> expiryMillisByBlobId = new TreeMap<>();

  UploadProgress(LeaderTerm term) {
    this.term = term;
  }

  void recordProgress(long blobId) {
    // A lower id is fenced already, or restores a committed tile.
    if (blobId >= term.getCatalog().getCollectionWatermark()) {
      long timeoutMillis = Math.max(MIN_TIMEOUT_MILLIS, term.getOptions().uploadTimeoutMillis());
      expiryMillisByBlobId.put(blobId, term.getMillis() + timeoutMillis);
    }
  }

  void removeUpload(long blobId) {
    expiryMillisByBlobId.remove(blobId);
  }

  /** Returns the lower of {@code watermark} and the first blob id of an upload that advances. */
  long limitWatermark(long watermark) {
    expiryMillisByBlobId.values().removeIf(expiryMillis -> expiryMillis < term.getMillis());
    return expiryMillisByBlobId.isEmpty()
        ? watermark
        : Math.min(watermark, expiryMillisByBlobId.firstKey());
  }
}
