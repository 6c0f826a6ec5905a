package io.kelvin.testing.simulation;

import java.util.Set;

/**
 * What a seed can reach. Each is required: of its {@link DirectedScenario}, or else of the random
 * seeds.
 */
enum RecoveryPath {
  RESULT_CHECKED,
  QUERY_REFUSED,
  QUERY_QUEUED,
  QUERY_CANCELLED,
  FAILED_DATA_UNAVAILABLE,
  FAILED_INSUFFICIENT_NODES,
  FAILED_DISK_FULL,
  SEVERAL_PASSES,
  STATE_SPILLED,
  BLOCKS_SPILLED,
  TASK_STOLEN,
  TASK_RECALLED,
  STRAGGLER_DUPLICATED,
  PAIRS_REDONE,
  EVICTED_FOR_SILENCE("evicting", "silent"),
  EVICTED_FOR_STALL("evicting", "completed no work"),
  EVICTED_FOR_REFUSAL("evicting", "no connection"),
  EVICTED_FOR_RESTART("evicting", "not open on this node"),
  EVICTED_FOR_LINK("evicting", "cannot reach"),
  EVICTED_FOR_READS("evicting", "cannot read"),
  EVICTED_FOR_STORAGE_LINKS("evicting", "cut off from the storage"),
  EVICTED_FOR_FULL_DISK("evicting", "cannot be written"),
  EVICTED_FOR_SPILL_READ("evicting", "spill file"),
  EVICTED_FOR_SLOWNESS("evicting", "it is slow"),
  SLOW_NODE_AVOIDED("avoiding", "slower than other nodes"),
  QUERY_PREEMPTED("yielding its memory", ""),
  QUERY_SUSPENDED("suspended for", "crashed"),
  NODE_ADDED("adding", "to the running query"),
  PLANNING_ABANDONED("giving up planning", ""),
  SESSION_NOT_OPENED("cannot use", ""),
  SESSION_REFUSED,
  STALLED_NODE_KEPT_OUT("cannot use", "stalled"),
  DRIVER_DIED("moving the driver", "died or restarted"),
  DRIVER_SILENT("moving the driver", "no report"),
  DRIVER_FENCED,
  PARTIALS_ADOPTED,
  FINISHED_SLICES_KEPT,
  CONTRIBUTION_FETCHED,
  CONTRIBUTION_FAILED,
  MERGE_IN_PARTS,
  MERGE_FAILED,
  PACK_TARGET_FAILED,
  PACK_COPIED_BY_DRIVER,
  PACK_COPIED_BY_LEADER,
  SLICE_RECOMPUTED("recomputing slice", ""),
  UNREADABLE_SLICE_RECOMPUTED("recomputing slice", "relay"),
  PUBLISHED_SLICE_RECOMPUTED,
  RECOMPUTATION_DRIVER_REPLACED,
  RECOMPUTATION_FAILED,
  PASSES_AFTER_NODE_LOSS,
  TASK_STOLEN_AFTER_NODE_LOSS,
  QUEUED_QUERY_LOST_DRIVER,
  QUEUED_QUERY_LOST_LEADER,
  NODE_DRAINED_DURING_QUERY,
  SCAN_SHARED,
  SCAN_SHARED_WITH_NODE_LOSS,
  SCAN_SHARED_WITH_CANCELLED_QUERY,
  SCAN_SHARED_ACROSS_SNAPSHOTS,
  SCAN_SHARED_WITH_UNREADABLE_TILE,
  SCAN_SHARED_WITH_FAILED_ACCUMULATOR,
  READ_FAILED,
  READ_CORRUPT,
  CACHE_HIT,
  CACHE_CORRUPT("the disk cache failed", "checksum"),
  CACHE_FAILED("the disk cache failed", "Input/output error"),
  CACHE_STALLED("the disk cache failed", "timeout"),
  STATE_REUSED,
  STATE_EXTENDED_BY_TILES,
  STATE_EXTENDED_IN_TIME,
  STATE_SHIFTED,
  STATE_PARTLY_REUSED,
  STATE_LOST("scanning for slice", "kept state is lost"),
  STATE_CORRUPT("kept states failed", "checksum"),
  STATE_DISK_FAILED("kept states failed", "Input/output error"),
  STATE_DISK_STALLED("kept states failed", "timeout"),
  IDENTICAL_QUERY_AWAITED,
  TILES_RELOCATED,
  TILE_REPORTED_LOST,
  TILE_REPAIRED,
  TILE_SALVAGED,
  SALVAGE_FAILED,
  PARTIAL_TILE_STORED,
  FAILED_FOR_LOST_BLOCK,
  TILE_PURGED,
  DISK_RECONCILED("lacks", "of its"),
  COMMIT_FENCED,
  LEADER_CHANGED_DURING_QUERY;

  /** Many seeds reach each of these, unless the load or the shrunk plan shapes have lost effect. */
  static final Set<RecoveryPath> COMMON =
      Set.of(
          RESULT_CHECKED,
          SEVERAL_PASSES,
          TASK_STOLEN,
          PAIRS_REDONE,
          PARTIALS_ADOPTED,
          PUBLISHED_SLICE_RECOMPUTED,
          SCAN_SHARED,
          STATE_REUSED);

  /** Random seeds reach these rarely or never, so only their directed scenarios must. */
  static final Set<RecoveryPath> DIRECTED_ONLY =
      Set.of(
          SCAN_SHARED_WITH_FAILED_ACCUMULATOR,
          QUERY_SUSPENDED,
          EVICTED_FOR_SPILL_READ,
          TILE_SALVAGED,
          SALVAGE_FAILED,
          PARTIAL_TILE_STORED,
          FAILED_FOR_LOST_BLOCK);

  private final String logEvent;
  private final String logReason;

  /** Creates a path that {@link PathObserver} recognizes in messages or commits. */
  RecoveryPath() {
    this("", "");
  }

  /** Creates a path that shows in a log record which contains both texts. */
  RecoveryPath(String logEvent, String logReason) {
    this.logEvent = logEvent;
    this.logReason = logReason;
  }

  boolean matchesLogRecord(String message) {
    return !logEvent.isEmpty() && message.contains(logEvent) && message.contains(logReason);
  }
}
