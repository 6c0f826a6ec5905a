package io.kelvin.storage;

/** The purpose of a disk access, which decides its share of a busy disk; see DiskScheduler. */
enum IoClass {
  QUERY,
  /** Copies and confirmations of replicas, and other reads that have no deadline. */
  REPAIR,
  SCRUB,
  COMPACTION,

  /** The writes of new tiles and segments. */
  UPLOAD
}
