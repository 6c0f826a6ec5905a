package io.kelvin.cluster;

import io.kelvin.protocol.FeatureLevels;
import java.util.Locale;

/** The numeric settings of a cluster. Each one's key is its name in lower case. */
public enum Setting {
  REPLICA_COUNT(2, 2, 16),
  /** The cluster's feature level does not rise above the least value among the nodes. */
  MAX_FEATURE_LEVEL(FeatureLevels.LATEST, FeatureLevels.INITIAL, FeatureLevels.LATEST),
  RESULT_RETENTION_SECONDS(24 * 3600, 1, Integer.MAX_VALUE),
  SNAPSHOT_RETENTION_SECONDS(7 * 24 * 3600, 0, Integer.MAX_VALUE),
  /** The longest time between two snapshots of the catalog on the storage nodes. */
  CATALOG_BACKUP_INTERVAL_SECONDS(3600, 1, Integer.MAX_VALUE),
  /** The largest dense result of a query. */
  MAX_RESULT_BYTES(256L << 30, 1, Long.MAX_VALUE),
  /** How long a dead storage node may stay away before its tiles are copied elsewhere. */
  REPAIR_GRACE_SECONDS(5, 0, Integer.MAX_VALUE),
  /** How long queries wait for absent nodes, and repair for those of an outage of half or more. */
  OUTAGE_TIMEOUT_SECONDS(600, 0, Integer.MAX_VALUE),
  /** How long an upload may take; after that its uncommitted copies are collected. */
  UPLOAD_TIMEOUT_SECONDS(30 * 60, 1, Integer.MAX_VALUE),
  /** The most queries that are queued or running. */
  MAX_QUEUE_LENGTH(1000, 1, 1_000_000),
  // The limits of a user who has none of their own; 0 is no limit.
  USER_MAX_QUERIES(0, 0, Integer.MAX_VALUE),
  USER_MAX_RUNNING_QUERIES(0, 0, Integer.MAX_VALUE),
  USER_MAX_QUERY_SECONDS(0, 0, Integer.MAX_VALUE),
  /** The least rate at which an idle storage node rereads its tiles; 0 turns the scrub off. */
  SCRUB_BYTES_PER_SECOND(8 << 20, 0, Long.MAX_VALUE),
  /** The time within which a storage node rereads all its tiles, whatever its load. */
  SCRUB_PERIOD_SECONDS(14 * 24 * 60 * 60, 1, Integer.MAX_VALUE),
  /**
   * Compaction stores a tenth of the data twice, or else up to this much of a tenth of the free
   * space. Larger batches give segments of longer periods.
   */
  COMPACTION_SPARE_BYTES(64L << 30, 0, Long.MAX_VALUE),
  /** A period is compacted in the background once it has had no new tile for this long. */
  COMPACTION_QUIET_SECONDS(3600, 1, Integer.MAX_VALUE),
  /** The size that the segments of a compaction approach. */
  SEGMENT_BYTES(64 << 20, 1 << 16, 1 << 28),
  /** The width and height of the query that compaction keeps on few segments. */
  TYPICAL_QUERY_DEGREES(20, 1, 360),
  /** The time range of that query. */
  TYPICAL_QUERY_SECONDS(8 * 24 * 3600, 1, Integer.MAX_VALUE),
  /** Disk space that blobs never take. */
  MIN_FREE_DISK_BYTES(256 << 20, 0, Long.MAX_VALUE),
  /** The most that one node stores in blobs; by default only the disk limits it. */
  MAX_STORED_BYTES(Long.MAX_VALUE, 0, Long.MAX_VALUE);

  private final long defaultValue;
  private final long min;
  private final long max;

  Setting(long defaultValue, long min, long max) {
    this.defaultValue = defaultValue;
    this.min = min;
    this.max = max;
  }

  public String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }

  public long getDefaultValue() {
    return defaultValue;
  }

  /** Returns {@code value}, or fails with INVALID_INPUT if it is outside the setting's range. */
  public long checkValue(long value) {
    if (value < min || value > max) {
      throw ConfigValues.createError(
          "%s must be an integer from %d to %d, got %d".formatted(getKey(), min, max, value));
    }
    return value;
  }

  long read(ConfigValues values) {
    return values.getNumber(getKey(), defaultValue, min, max);
  }
}
