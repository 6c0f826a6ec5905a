# K53: trimming deletes the last intact replicas

- **Found by** an independent tester (a model).
- **How it showed.** Two nodes returned with damaged files, and 8 to 14 of 60 tiles were lost while `under_replicated_tile_count` was 0.
- **Cause.** The inventory counted file names, the trimmer trusted the catalog, and a process that resumed got no inventory.
- **Fix.** A replica is removed only after `replica_count` others have read their copies in full. Listings carry each file's length, which the leader
  compares with the catalog's. A file that the catalog does not record is added only after a whole read, and only if its checksum is that of a
  recorded replica; a copy replaces a file of other content. A node that was dead is listed when it returns. The node logs each deleted tile with the
  reason. The paths that unlink a tile are trimming, the deletion of damaged files, collection, and the replacement of a file by a verified copy.
- **Cost.** Each trimmed replica costs `replica_count` whole reads, for two tiles per storage node at a time. An inventory makes one `stat` per file,
  and a node with many unrecorded files is `starting` until it has read them. The effect on queries was not measured. A flipped bit in a recorded
  replica still counts until a read or the scrub finds it, but causes no deletion.
- **Tests.** `UnverifiedReplicaTest`, `BlobServiceTest.copyReplacesAnIntactFileOfOtherContents`, the simulation's fault `TRUNCATED_FILES`, and the
  scenario `return_with_corrupt_files`, which fails on d6359ce.
- **Case.** durability/01 passes.

## Retest

An independent tester (a model): On ee343f2, a node returned with damaged files, or with the only intact ones, and no tile was lost. One disk of 5 MiB/s stopped trimming and another node's drain; that passes on 2e5b5d6.

A tester (a model) found that one disk of 5 MiB/s stopped trimming, and so a drain: its confirmations all timed out, and were repeated behind the
abandoned ones. They are now queued per node, and a timeout doubles the next one
(`UnverifiedReplicaTest.drainEndsAlthoughADiskNeedsLongerThanTheFirstTimeout`). The tester's script passes.

Another independent tester (a model): On 8d12971 no acknowledged tile was lost in a load run with 114 faults, among them damaged files and old and empty disks. The trimming code was read with the queued confirmations, and no defect was found; the original case was not rerun.
