# K182: a damaged replica on a full disk is never repaired

- **Found by** an independent tester (a model). The report is lost, so this follows the code and the tests.
- **Cause.** The leader and the node required free space for the copy, although publishing it deletes the damaged file.
- **Fix.** If no node has space, the leader chooses one whose last inventory listed the tile as damaged. That node counts the damaged file's bytes as free.
- **Cost.** Both files exist during the copy, so a node can exceed its limits by their size. A file system without a free block still refuses the copy.
- **Tests.** `RepairProgressTest.quarantinedTileIsReplacedOnAFullDisk` and `FileBlobStoreTest.copyOfADamagedTileUsesItsSpaceOnAFullDisk`.

## Retest

An independent tester (a model): On 25a9bd1, overwritten replicas were repaired; a truncated one is [K211](bug-K211-truncated-replica-on-full-disk.md).
