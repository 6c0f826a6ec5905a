# K848: a new leader started an unfinished compaction batch again

- **Found by** the project's own review of its code and documents.
- **How it showed.** No batch finished that took longer than the time between elections.
- **Cause.** Only the leader's memory had a batch's plan, its running tasks and its finished segments.
- **Fix.** From feature level 7 on, the catalog records them, and a new leader polls the tasks that still run ([design](../resumable-compaction.md)).
- **Cost.** Three more commands for each batch, and two for each build task. The log and the backups get the plan, and the segments' descriptions a second time.
- **Rerun.** On real processes, the leader was paused for 2 s about every 4 s during a compaction of 409 MB. It ended after 16 s and 5 pauses. Without the fix, no tile was compacted in 120 s. One run each.
- **Limit.** The reads before the release still start again in each term ([K1083](bug-K1083-election-restarts-release.md)).
- **Tests.** In `CompactionTest`: `batchContinuesAfterAnElection`, `batchFinishesAlthoughEachTaskOutlastsManyTerms`, `newLeaderRepeatsOnlyTheTasksWhoseLeasesHaveEnded`,
  `resumedBatchLeavesOutATileThatHasBeenPurged`, `electionsDoNotHideATaskThatMakesNoProgress` and `abandonedBatchIsNotResumed`.
