# K306: a variable that lists only `storm_lat` was stored at `lat`

- **Found by** a developer (a model), with the generator of [K244](bug-K244-unlisted-image-beside-track.md).
- **How it showed.** `vmax(t)` was stored at `lat(t)` with the `--lat /lat` that a refusal had named for `bt(t)`. If `t` had the length 1, it also was without flags.
- **Cause.** A flag that named an unlisted pair overrode every listing. A pair of one element owned no variables.
- **Fix.** The listing holds if the listed pair is neither plain nor a variant of the named one, and the named pair has a measurement of its own. It also holds
  along a named dimension of length 1.
- **Failed attempts.** None.
- **Cost.** Such a tile no longer has `vmax`, so a rerun needs `--replace`. `--lat` with `--variables` still overrides a listing.
- **Tests.** `PlacementCheckTest.refusesTrackThatOnlyAnotherVariableLists`, `skipsVariableThatListsAnotherPairInFileOfOneReading`.

## Retest

An independent tester (a model): On bf38bb59, `--lat /lat` no longer stored `vmax`.
