# Resuming a compaction under a new leader

A batch lived in the leader's memory, so none finished that outlasted a term ([K848](bugs/bug-K848-election-restarts-batch.md)). Under load a single task can take minutes,
since it gets a tenth of each disk's time. Keeping only the finished segments would therefore not have been enough: running tasks have to survive too.

| Option | Verdict |
|---|---|
| Smaller batches after each election | Not built. Their segments have short periods for good, and one task can still outlast a term |
| A new leader lists the compute nodes' tasks and results | Not built. A deposed leader can delete an attempt's files while its successor swaps them in. That delayed deletion could follow the release of the inputs, unless every storage node is fenced first |
| Followers keep the steps in memory, outside the snapshot | Not built. A coordinator that has restarted lacks some, so a rolling restart loses the batch |
| The catalog has the steps | Chosen |

`RecordCompactionStep` stores opaque bytes under a compaction id and a step number: the inputs, the plan's task, and one step for each group. An attempt is recorded before it starts, with its
task id, node and blob ids. A new leader holds the collection watermark at each recorded id, and polls those tasks. It judges their copies only once it has heard from the storage nodes.

- **Deletions.** An attempt's files are deleted only after a commit has removed them from the record, so no later leader can swap in a file that an earlier one deletes. The swap's checks and
  the [rule of deletions](deletion-rule.md) are unchanged.
- **Leaks.** The swap, `ForgetCompaction`, a restore and the watermark each remove a record.
- **Hung tasks.** An election used to end them. The leader's timer of 5 minutes would now start again in each term, so the compute node measures the stall.
- **Restarts.** A copy on a storage node that has restarted is still built again, so after a power loss of all nodes only the plan is kept.
