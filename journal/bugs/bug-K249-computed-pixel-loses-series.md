# K249: `--lat y --lon x` lost a pixel's series

- **Found by** an independent tester (a model).
- **How it showed.** With these options, `bt(t)` that lists a storm's track was skipped. With `--variables bt`, its steps became components at the start time.
- **Cause.** A variable that lists a track had to list the chosen latitude too, and a computed latitude cannot be listed.
- **Fix.** Listing `x` or `y` counts as listing the computed pair. With `--lat` at a single position, a file is refused if a track's time steps would become components.
- **Failed attempts.** None.
- **Cost.** In that last case the file needs `--time`.
- **Tests.** `CoordinateChoiceTest.keepsSeriesThatListsProjectionCoordinatesAndTrack`.

## Retest

An independent tester (a model): On eb023f09, the original case passed. Variants led to K265.
