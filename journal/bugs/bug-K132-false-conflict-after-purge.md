# K132: purges give new tiles false conflicts

- **Found by** an independent tester (a model).
- **How it showed.** With `snapshot_retention_seconds=0`, up to 286 of 12,000 tiles that had never existed got `conflict`.
- **Cause.** The catalog remembered purged tiles in 1,024 hash buckets.
- **Fix.** The latest 32,768 purged tiles are remembered by the whole 32-bit hash of their id, and only older ones by bucket. The number is a field of
  `Expire`, so old log entries replay as before.
- **Cost.** Up to about 400 kB in a snapshot. A false conflict remains possible if more tiles than that are deleted and purged during one upload, or
  if two hashes are equal.
- **Tests.** `PurgeConflictTest`.
- **Case.** durability/07 passes.

## Retest

An independent tester (a model): On ee343f2, with a snapshot retention of 0, 1,800 ingests alternating with 1,500 deletions gave no conflict.
