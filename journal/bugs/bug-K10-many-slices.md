# K10: a result of 180,000 slices exceeds a Raft entry

- **Found by** an earlier independent check (a model).
- **How it showed.** A 41 GB median on nodes of 1 GiB failed at its end as `insufficient_nodes`.
- **Cause.** Its final commit listed all slices, and exceeded the limit of 6 MiB on a Raft entry. A checkpoint after an election, and the end of a recomputation, could too.
- **Fix.** The leader commits at most 1 MiB of slices at a time (`SliceCommits`). Checkpoints follow each other until none is left. A result's first batches are staged in the
  query's record, and the last commit publishes them all, so readers never see a part. A driver that inherits over 32 slices lists them in pages once its plan has memory.
- **Cost.** A new catalog command, `stage_slices`; old logs replay as before. A driver still sends all slices in one message, of at most 64 MiB. That is about a million, and
  a query has at most 2,097,152 blocks, usually four to a slice.
- **Test.** `ManySlicesTest`.

## Retest

An independent tester (a model): On 25a9bd1, the fix held for 31,237 slices and two kills of the leader; 180,000 slices were not tried.
