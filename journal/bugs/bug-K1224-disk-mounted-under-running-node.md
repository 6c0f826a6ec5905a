# K1224: a disk that was mounted under a running node lost unconfirmed tiles (a loss)

- **Found by** an independent tester (a model), against the fix of [K1005](bug-K1005-confirmation-covers-absent-disk.md).
- **How it showed.** A restore was confirmed while two storage nodes ran without their disks. The disks were mounted, and an inventory before the restart deleted both replicas of 10 tiles that no confirmation had counted.
- **Cause.** The node reads its `disk-id` once, but resolves each path anew. It thus deleted on one disk what the leader had decided for another.
- **Fix.** Before each deletion, the store compares the device and inode of `lock` with those at its start, and refuses if they differ or the file is absent. The first fix let an absent `lock` pass, which a tester noticed by reading. The restart then registers the disk, which withdraws the confirmation.
- **Rejected, untried.** Exiting at once: the nodes of a host whose disks are mounted together would all stop, and a node without a supervisor would stay down.
- **Cost.** One `stat` for each deletion.
- **Not covered.** Files that are copied into the directory of a running node, without its `lock`.
- **Test.** `FileBlobStoreTest.deletesNoTileOfADirectoryThatHasReplacedItsOwn` fails without the fix.
