# K1306: `enable-collection` covered a disk that was unmounted under a running node (a loss)

- **Found by** an independent tester (a model), against the fix of [K1224](bug-K1224-disk-mounted-under-running-node.md).
- **How it showed.** After a restore, `enable-collection` refused because of 10 unknown tiles. Two disks were then unmounted under their running nodes, and the command succeeded without a number.
  Once the nodes had restarted with their disks, all 20 files of those tiles were deleted.
- **Cause.** K1224 guarded only deletions. The listing of the bare mount point was empty, and the node still reported the disk id of its start.
- **Fix.** The same check of `lock` follows the listing of each shard, and precedes each draft and each write probe. The node thus reports a disk fault, and the confirmation has no listing to rest on.
- **Cost.** One `stat` for each new file and each listed shard.
- **Test.** `FileBlobStoreTest.directoryThatHasReplacedItsOwnIsNeitherListedNorWritten` fails without the fix.
