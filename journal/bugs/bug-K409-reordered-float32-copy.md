# K409: a reordered float32 copy at western longitudes was counted twice

- **Found by** an independent tester (a model), on 835affc9.
- **How it showed.** A grid at 130° W and its copy with float32 coordinates and reversed rows were both accepted, even with `--replace`.
- **Cause.** The position hash adds 360 to a negative longitude and then rounds to float32, so a float32 copy is rounded twice and can get another hash.
  The position sample, which has a tolerance, depends on the order.
- **Fix.** An upload also has the samples of its reflections, its transposition, and its columns in each longitude convention (`RasterOrder`).
  The leader applies the rule for revised positions to each, within 0.00005°, after the running commits that match one have ended.
  Stored hashes and samples, the log and the state machine are unchanged.
- **Failed attempts.** None. Rounding before the addition would change stored hashes, and separate a file from its float32 copy in [0, 360).
- **Cost.** Up to 16 index searches per commit. The copy is a `conflict` that `--replace` alone does not settle.
- **Open.** A rounded copy in any other order, such as sorted points, is still counted twice, as is one beside a tile without a sample.
  That was not attempted. `SampleIndex` has one entry per tile, keyed by extent only if the tile has no sample, and a sorted copy does not know which of its readings were sampled.
  A fix needs a second entry by extent for every sampled tile, and a read of the coordinates of each tile with the upload's reading count, extent and times.
  `SampleMatcher` would not suffice: two sets of stations can share their box and two positions, so all positions must be hashed after rounding.
  Without that entry, the leader would search one key per 1/8° cell that the upload occupies, up to 4,147,200 for each ordinary upload of points.
- **Tests.** `python/tests/test_reordered_copies.py`; `test_sorted_float32_copy_of_points_is_a_conflict` is expected to fail.

## Retest

An independent tester (a model): On 8b9869ab, eight kinds of copy were conflicts in both orders, and 13 unusual shapes gave no new refusal.

## Resolution

The catalog's search trees find the tiles that overlap an upload, so no second index entry was needed, and a compute node compares their readings
in any order ([design](../duplicate-readings.md)). `RasterOrder` is deleted, and `test_sorted_float32_copy_of_points_is_a_conflict` passes.
