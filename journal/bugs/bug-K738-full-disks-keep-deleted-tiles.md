# K738: on full disks, deleting compacted tiles freed no space

- **Found by** an independent tester (a model): `segments/02`.
- **Cause.** Only a rewrite frees a segment's purged members. It needed 4% of the stored bytes free, and uploads could take the last byte.
- **Fix.** Once segments exist, each node keeps a reserve that only the rewrite of one stale segment may take. While space is short, the emptiest stale segments are rewritten
  first and at any age, in batches that grow with the freed space.
- **Rejected.** Letting a rewrite exceed `max_stored_bytes` or `min_free_disk_bytes` needs no reserve, but both are documented limits.
- **Cost.** Up to twice `segment_bytes` on each disk. Disks that filled under an earlier release have no reserve yet, and need that much space once.
- **Tests.** `CompactionTest.purgedTilesLeaveFullDisksWithoutARequest`, `FileBlobStoreTest.onlyARewriteTakesTheReserveAndItKeepsTheLimit`.
