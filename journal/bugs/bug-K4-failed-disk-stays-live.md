# K4: a node whose disk fails stays live

- **Found by** an earlier independent check (a model).
- **How it showed.** With EIO on every call, the node was `live` after 4 minutes, and `under_replicated_tile_count` was 0. The scrub also started over
  at each restart.
- **Cause.** Nothing tested the disk, and an error in `open` counted as nothing. The scrub's position was in memory.
- **Fix.** `DiskMonitor` probes reads, and writes and listings, every 2 s. After three failures or a hang of 60 s, a node that cannot read suspends
  its heartbeats and is `dead`. One that only cannot write or list is `disk_fault`: it serves its tiles, but they count as under-replicated and are
  copied. The scrub saves its position after each tile.
- **Failed attempts.** 846ce79 made every such node dead, which hides last copies that a read-only disk can still serve. The first version here copied
  the tiles but still showed `live`, and the case failed.
- **Cost.** One fsync of one byte every 2 s per storage node, the files `kelvin-probe` and `kelvin-scrub`, and a new node state in the API.
- **Tests.** `DiskFailureTest`, `UnverifiedReplicaTest.nodeWithADiskFaultServesItsLastCopyForRepair`, the simulation's fault `FAILED_DISK`, and the
  scenario `fail_storage_disk`, which fails on d6359ce.
- **Hung tile reads.** A node stayed `live` if only its tile reads hung. The write probe now repeats the start of the latest tile read and waits for
  running verifications to advance, so the node is `disk_fault` after 60 s (`FileBlobStoreTest.probeBlocksWhileATileReadHangs`).
- **Case.** earlier/K4- passes.

## Retest

An independent tester (a model): On 665d2ec a node with a hung disk became `disk_fault` after 60 s, and its drain advanced only between timed-out inventories. On ee343f2, read and write errors under load gave no violation in a checked history.

An independent tester (a model): On 25a9bd1, the fix held for read errors, write errors, and hung reads and writes.
