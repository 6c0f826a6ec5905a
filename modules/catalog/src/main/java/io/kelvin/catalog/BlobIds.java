package io.kelvin.catalog;

import io.kelvin.protocol.proto.StoredCatalog;
import java.util.stream.LongStream;

/** The reservation of tile blob ids, and the watermark below which none can commit. */
final class BlobIds {
  /**
   * Ids are at least the time shifted by this much, so that they keep ascending after a restore
   * from a backup that has not seen the latest reservations.
   */
  private static final int TIME_SHIFT = 20;

  private long firstId;
  private long nextId;
  private long watermark;
  private boolean isCollectionDisabled;

  long reserveRange(long minId, long timeMillis) {
    long start =
        LongStream.of(1, minId, nextId, watermark, timeMillis << TIME_SHIFT).max().orElse(1);
    nextId = start + Catalog.BLOB_ID_RANGE_LENGTH;
    if (firstId == 0) {
      firstId = start;
    }
    return start;
  }

  long getNextId() {
    return nextId;
  }

  long getWatermark() {
    return watermark;
  }

  void advanceWatermark(long blobId) {
    watermark = Math.max(watermark, blobId);
  }

  boolean isCollectionEnabled() {
    return !isCollectionDisabled;
  }

  void setCollectionEnabled(boolean isEnabled) {
    isCollectionDisabled = !isEnabled;
  }

  /** Returns whether a blob with this id can be deleted if no retained tile has it. */
  boolean isInCollectionRange(long blobId) {
    return !isCollectionDisabled && blobId >= firstId && blobId < watermark;
  }

  void save(StoredCatalog.Builder stored) {
    stored
        .setFirstBlobId(firstId)
        .setNextBlobId(nextId)
        .setCollectionWatermark(watermark)
        .setIsCollectionDisabled(isCollectionDisabled);
  }

  void load(StoredCatalog stored) {
    firstId = stored.getFirstBlobId();
    nextId = stored.getNextBlobId();
    watermark = stored.getCollectionWatermark();
    isCollectionDisabled = stored.getIsCollectionDisabled();
  }
}
