# K1225: with every disk full, a damaged tile cannot be ingested again (open)

- **Found by** a developer (a model), while fixing [K764](bug-K764-lost-block-on-full-disks.md).
- **How it shows.** The upload that would restore the tile fails with `disk_full`.
- **Cause.** The leader places it like a new tile, by the nodes' free bytes.
- **Rejected, untried.** Deleting the damaged files first: they have the last copies of the other blocks, and the upload can fail. Placing it on their nodes, whose stores grant a replacement its length:
  the leader does not know whether a disk is at a configured limit or physically full, and the reserve for rewrites must stay free.
- **Test.** `FullDiskRestoreTest.tileIsRestoredWhileEveryDiskIsFull` is expected to fail.
