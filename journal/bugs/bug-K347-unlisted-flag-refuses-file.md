# K347: a flag without `coordinates` refused a file that lists one pair

- **Found by** an independent tester (a model), on bf38bb59. A regression by the fixes of [K244](bug-K244-unlisted-image-beside-track.md) and K305.
- **How it showed.** `sst` lists `gps_lat`, nothing lists `ins_lat`, and the file was refused for `sst_qc`. Model output was refused for `mask_u` or `Coriolis`.
- **Cause.** `PlacementCheck` counted flags, masks, ancillary variables and static fields as measurements.
- **Fix.** It ignores them, and lets a staggered grid be skipped, if a measurement lists the chosen pair and the other is neither listed nor named plainly.
- **Failed attempts.** Without the rule for staggered grids, 22 subsets of two model layouts were still refused.
- **Cost.** As on c391550f, such a flag is stored at the listed pair even if it was meant for the other. Of the tester's layouts, two kinds that c391550f read
  with a warning still need `--lat`: events beside flashes that list nothing, and a section of a grid beside `satlat(time, satellite)`.
- **Tests.** `PlacementCheckTest.acceptsAuxiliaryVariableBesideUnlistedPair`, `refusesTrackBesideMaskProduct`. The tester's script passes.

## Retest

An independent tester (a model): On d1b6e85c, the script passed, and 109 subsets and concatenations of real files were planned as on c391550f.
