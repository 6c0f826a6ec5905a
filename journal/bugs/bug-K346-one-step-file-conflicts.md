# K346: a file of one step conflicted with a longer file of the same channels

- **Found by** an independent tester (a model), on bf38bb59. A regression by the fix of [K256](bug-K256-label-of-two-dimensions.md).
- **How it showed.** With `frequency(time, band)` of `[23.8, 57.290344]`, two steps gave `bt[23800000000 Hz;V]` and one step `bt[V]`, a `conflict`.
- **Cause.** Each file decides which coordinates count, and `Sources` compared their joined values.
- **Fix.** A detail names its coordinates, and each is compared only if both sources have it. Labels also agree if the values of a source with a detail
  are a subsequence of the other's, so `bt[1;V]` agrees with its concatenation, `bt[1] {polarization=V}`.
- **Failed attempts.** None.
- **Cost.** Longer sources. As on c391550f, a file whose coordinate variable repeats a value conflicts with its concatenation by `coords="all"`.
- **Tests.** `test_concatenations_of_any_length_agree`, `MixedTilesTest.detailsAreComparedPerCoordinate`. The tester's script passes.

## Retest

An independent tester (a model): On d1b6e85c, the script passed, and 109 subsets and concatenations of real files were planned as on c391550f.
