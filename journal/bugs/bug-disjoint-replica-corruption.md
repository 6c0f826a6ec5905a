# One flipped bit in each replica lost a tile

- **How it showed.** With a bit flipped in each copy of a tile, 8 MB apart, queries failed with `data_unavailable` until the file was ingested again.
- **Cause.** A file that failed verification was set aside whole, and never read again.
- **Fix.** [Repair by block](../repair-by-block.md).
- **Test.** `SalvageTest`, `BlockRepairTest`, `BlockScenarios`, and the scenario `corrupt_different_blocks`.
