package io.kelvin.coordinator.compaction;

import io.kelvin.coordinator.membership.RollbackCheck;
import io.kelvin.coordinator.replication.ReplicaSets;
import io.kelvin.coordinator.replication.SegmentPlacement;
import io.kelvin.coordinator.term.CompactionOptions;
import io.kelvin.coordinator.term.LeaderTerm;

/** What the compactions of all datasets share during one term. */
record CompactionContext(
    LeaderTerm term,
    RollbackCheck rollbackCheck,
    ReplicaSets replicaSets,
    SegmentPlacement placement,
    TaskSlots slots,
    SpaceBudget space,
    BatchMemory memory,
    VersionClock versions) {

  CompactionOptions getOptions() {
    return term.getOptions().compaction();
  }
}
