# K58: a torn last Raft entry keeps a coordinator from starting

- **Found by** two independent testers (models).
- **How it showed.** After a kill or power loss during a write, the coordinator exited at every start. With three, the advice in the message destroyed
  the catalog.
- **Cause.** Ratis drops a partial entry only at the end of the file, but preallocates segments with zeros.
- **Fix.** `LogRecovery` truncates the open segment if `SegmentScan` explains its invalid tail as one interrupted write: zeros in place of a suffix or
  of whole sectors, and no more entries than are ever unsynced (128, or 6 in a group of one). Anything else stops the member with the file, entry and
  offset, and the message says when not to remove the directory. Truncating at any invalid entry was rejected, since a flipped bit would then silently
  lose commits in a group of one.
- **Limits.** A disk that later zeroes a sector of the last few synced entries is indistinguishable from a torn write. With several members that is an
  old disk, which the restart gate covers; a group of one drops those entries. If they held an acknowledged version, the storage nodes
  know it, and the leader halts instead of answering without the tile and collecting it, as 61d18a1 did
  ([lineage](../lineage.md#rollbacks-within-a-generation)).
- **Cost.** A start reads the log twice.
- **Tests.** `DiskFaultTest.groupRestartsAfterATornWriteOnEveryDisk`, which fails on d6359ce. `LogRecoveryTest` zeroes each sector of a write, and
  flips each bit of a segment.
- **Rerun.** Both scripts of `durability/02` and both of `review/03` pass.

## Retest

An independent tester (a model): The case with a torn last entry passes on 4232225. Repeated SIGKILLs of coordinators under load, on three commits, never kept one from starting; a flipped bit inside a segment stops it with a message.

An independent tester (a model): On c430205, 9 replacements of a coordinator and 9 drains under load succeeded, and all 811 counts were right.
