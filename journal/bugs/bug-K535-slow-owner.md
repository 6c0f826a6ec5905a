# K535: a slow compute node keeps its slices

- **Found by** seed 467 of `CompactionSimulationTest`.
- **How it showed.** One of two compute nodes is slowed for good. The seed's queries, several of which are submitted one after another, had not all ended after the test's 600 s.
- **Cause.** Stragglers' tasks are duplicated, but a slice is always merged by its owner, and a node that advances is not evicted. The slow node took about 7 s for each of its
  slices, while the other was idle. An identical query waited for that one. No compaction appears in the trace of that time.
- **Wrong guess.** A hang in compaction. With a timeout ten times as long, tried once and not kept, the last query ends at 1,011 s, the longest takes about 510 s, and every check passes.
- **Not fixed.** Running queries must learn to leave a slow node, with its partials and kept states.
- **Tests.** `queriesLeaveASlowOwnerOfSlices` runs that seed with its limits unchanged, and is expected to fail. The range of seeds leaves it out.
