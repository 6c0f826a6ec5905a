# With every disk full, a lost block was not reported

- **Found by.** The known issues had it.
- **Symptom.** A generic error after 30 s, and nothing in `damaged_tiles`.
- **Cause.** Only a salvage that had written its partial file reported the lost bytes.
- **Fix.** A salvage without space counts them in a pass without writes. The ingest that restores the tile still needs space for two copies, and fails with `disk_full` without it: the damaged files have the last copies of the other blocks, so they cannot go first.
- **Cost.** One more read of the file for each attempt.
- **Test.** `scenarios/lose_block_on_full_disks`.
