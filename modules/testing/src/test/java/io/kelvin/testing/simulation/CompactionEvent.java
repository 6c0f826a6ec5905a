package io.kelvin.testing.simulation;

/** What the random seeds with compaction must reach, for their checks to mean anything. */
enum CompactionEvent {
  SWAP,
  SWAP_DURING_QUERY,
  SWAP_OF_ENDED_TILE,
  SEGMENT_REWRITTEN,
  TILE_SPLIT,
  FORMATS_MIXED,
  RELEASE,
  SEGMENT_REPAIRED,
  QUERY_OF_SEGMENTS,
  QUERY_OF_SNAPSHOT_BEFORE_SWAP,
  STATE_REUSED_ON_SEGMENTS,
  RECOMPUTATION_IN_LATER_LAYOUT
}
