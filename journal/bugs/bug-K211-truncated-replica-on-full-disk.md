# K211: a truncated replica on a full disk is never repaired

- **Found by** an independent tester (a model), in the retest of [K182](bug-K182-no-repair-on-full-disk.md).
- **How it showed.** Below `min_free_disk_bytes`, the tile kept one intact copy.
- **Cause.** The node counted only the damaged file's present length as free.
- **Fix.** It accepts a copy that replaces a file of any length.
- **Cost.** A node can exceed its limits by the bytes that were cut off.
- **Test.** `FileBlobStoreTest.copyOfATruncatedTileIsAcceptedOnAFullDisk`.
- **Rerun.** The tester's script ends with no under-replicated or quarantined tile.

## Retest

An independent tester (a model): On c59ad42c, the fix held for 4 truncations.
