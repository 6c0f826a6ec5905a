# K305: a measurement beside `lat(n)` was stored at `storm_lat_corrected`

- **Found by** an independent tester (a model), as a lead in the retest of [K260](bug-K260-measurement-at-listed-annotation.md). A developer (a model) reproduced it.
- **How it showed.** `bt(n)`, which lists nothing, was stored at the pair that `vmax` lists. Beside `nav_lat(n)`, any listed pair did that.
- **Cause.** Any name with `corr*` counted as a correction of the plain pair, and two pairs without plain names were not compared.
- **Fix.** A correction must otherwise have the name of the pair that it corrects. `PlacementCheck` compares pairs of any name.
- **Failed attempts.** None.
- **Cost.** Such a file needs `--lat`, unless both pairs have the same values.
- **Tests.** `PlacementCheckTest.refusesTrackThatOnlyAnotherVariableLists`, `acceptsSecondPairWithEqualPositions`.

## Retest

An independent tester (a model): On bf38bb59, the ambiguous file was refused; see also K244.
