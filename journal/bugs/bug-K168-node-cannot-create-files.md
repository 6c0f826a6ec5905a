# K168: a storage node that cannot create files keeps getting copies

- **Found by** an independent tester (a model). The report is lost, so this follows the code and the tests.
- **Cause.** The write probe rewrote an existing file.
- **Fix.** It also creates and deletes a draft, so the node becomes `disk_fault`. If creation fails for lack of space, the node reports no free bytes.
- **Cost.** One file is created and deleted every 2 s per storage node.
- **Test.** `FileBlobStoreTest.writeProbeFailsIfNoDraftCanBeCreated`.

## Retest

An independent tester (a model): On 25a9bd1, the fix held for a disk without inodes and a read-only directory of drafts.
