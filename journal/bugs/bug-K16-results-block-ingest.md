# K16: results that fill the disks block ingest

- **Found by** an earlier independent check (a model).
- **How it showed.** With `max_stored_bytes` full of results, ingest failed with `disk_full`, and a query stayed `running` without a reason while it
  logged 3,000 stack traces.
- **Cause.** Tiles and slice packs competed equally for space.
- **Fix.** Results take at most three quarters of the space that tiles do not occupy. A query that waits for disk space says so in `reason`, and
  its retries log nothing. With `max_stored_bytes`, a node now measures its files before it serves; until then it had ignored them.
  If an upload needs more than the remaining quarter, the leader has storage nodes delete their copies of retained results (`ResultEviction`). It does so only
  after a compute node has read its own copy of each slice, and while every tile has a live replica. The node then gets no new copies for 30 s.
  A storage node refuses a tile that would fit without its packs as `unavailable`, so that the leader decides on `disk_full`.
- **Failed attempts.** Tiles first evicted slice packs without regard to other copies, as in 846ce79. See the retest.
- **Cost.** The largest result is a quarter smaller. An evicted result has one copy, and is recomputed if that is lost. An upload waits for the compute
  nodes' reads. [Some results](../../docs/ingest.md#full-disks) are not evicted, and can still cause `disk_full`. A node with the limit starts later on a large, cold disk.
- **Tests.** `FileBlobStoreTest.packsLeaveAQuarterOfTheSpaceToTilesAndAreEvictedOnlyOnRequest`, `RepairProgressTest.uploadEvictsAResultThatAComputeNodeHasVerified` and
  `uploadKeepsAResultThatCouldBeLost`, and `BlobServiceTest.tileThatFitsOnlyWithoutThePacksIsRefusedAsUnavailable`. The `reason` and the measurement at start
  have no test of their own.
- **Measured.** Two storage nodes of 64 MiB held 9 MiB of tiles and 40 MiB of 23 results each. An ingest of 48 tiles of 1 MB succeeded in 13.5 s. Three sampled
  results were unchanged afterwards, without a recomputation, and also after a compute node was killed. It ran once.
- **Case.** earlier/K16- passes.

## Retest

An independent tester (a model): On 665d2ec, eviction left a retained result unreadable; that passes on 6ef95f9. There, retained results keep a dead node's tiles from being repaired.

A tester (a model) showed that one ingest evicted every copy of a retained result, and that later queries took the space which its recomputation
needed. That broke the promise that a result stays readable, so the reserve replaced eviction. The tester's script passes.

The tester then showed that second copies of results kept a dead node's tiles from being repaired. For a lost replica that fits nowhere else, and
only then, the leader now has a storage node evict packs (`RepairProgressTest.lostReplicasEvictResultsButADrainDoesNot`). Compute nodes keep the
first copies. `under_replicated_result_count` does not count the evicted ones. The tester's script passes.

Another independent tester (a model): On 8d12971 the tiles of a dead node were repaired although results filled the other disks. An ingest larger than the reserved quarter still got `disk_full` while results held 21 MB of a 32 MiB limit. The eviction for uploads came after that, and has had no retest.

An independent tester (a model): On c59ad42c, the fix held for 8 evicted results, which were exact after the loss of a node.
