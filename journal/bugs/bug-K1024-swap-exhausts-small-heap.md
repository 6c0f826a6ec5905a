# K1024: a compaction exhausted a small coordinator heap

- **Found by** an independent tester (a model), with 0.6.0.
- **How it showed.** With `--coordinator-memory 64MiB` and `segment_bytes=80KiB`, a compaction followed every 1,500 tiles. Two of three coordinators exited with `OutOfMemoryError` during the fourth.
- **Cause.** The limits of a batch (16,384 files, 400,000 chunks, a swap of 6 MiB) did not depend on the heap. The fourth compaction merged the earlier segments with the new tiles: one batch of 96,000 chunks and
  7,320 segments, with a swap of 4.2 MiB. The leader died after it had submitted that swap, and so did its successor, which resumed the batch. The first one's heap dump:

  | Holder | MiB |
  |---|---|
  | `BatchRun`: the tasks' parsed results (11.4), the plan and the inputs | 15.1 |
  | The encoded swap in `CommandPipeline` | 4.2 |
  | Ratis's log cache: the swap, and two steps | 6.3 |
  | The recorded steps | 4.6 |
  | The last step in `CommandBuffer` | 1.0 |
  | Tiles and segments | about 5 |
  | `SketchCache` | 3.4 |
  | The JDK, the libraries and all else | about 11 |

  The batch thus took 7.4 times the length of its swap, before that was parsed again, applied and copied for the backup. No one holder was at fault, and nothing leaked.
- **Fix.** `BatchMemory` estimates a file's part of the swap from its length and chunks, and charges ten times that. A batch is cut at a sixth of the heap, and starts only while the running batches
  of all datasets fit in that sixth. No command or format changes.
- **Rerun**, once. No coordinator exited. Eleven compactions succeeded, up to 16,500 tiles in 20,515 segments. The next ingest was `refused`, since the catalog's share was full; the script, which expects
  24,000 tiles to fit, reports that as a set-up error.
- **Cost.** A small heap gets smaller batches, and fewer at once, so it merges fewer segments: 1,865 for each 1,500 tiles, against 1,830 in the batch above. On the default heap no batch is cut.
- **Not covered.** The sixth was no `CoordinatorMemory` share until [K1222](bug-K1222-heap-ceilings-outside-the-shares.md). A batch that an earlier leader recorded is resumed whole.
- **Tests.** `CompactionTest.limitsTheRunningBatchesToAFractionOfTheHeap` and `BatchChooserTest.limitsTheSegmentsOfABatchOnlyOnASmallHeap`; both fail without the limit.
