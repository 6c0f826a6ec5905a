# K261: `--lat /lat` stored a pixel without its series

- **Found by** an independent tester (a model).
- **How it showed.** A pixel's `bt(t)` beside `sat_lat(t)`, `obs_time(t)` and a scalar reference `time` was acknowledged as one reading without `bt`.
- **Cause.** The fix of [K226](bug-K226-pixel-at-track.md) took any scalar position with a scalar `time` for a record beside its finer samples, so the track owned `bt`.
- **Fix.** A record needs a variable of its own, and a platform's track is never its samples. If it can still be a record, `--lat` without `--variables` is refused.
- **Failed attempts.** Without that refusal, a scalar `crs` beside a storm's track still caused `bt` to be skipped.
- **Cost.** If the series' time is not declared as a time, the file needs `--time`. A real record whose samples list both pairs or neither needs `--variables` with `--lat`.
- **Tests.** `PositionAmbiguityTest.keepsSeriesOfPixelBesideReferenceTime`.

## Retest

An independent tester (a model): On eb023f09, the original case passed. Variants led to K262 and K265.
