# K261: `--lat /lat` stored a pixel without its series

- **Found by** an independent tester (a model).
- **How it showed.** A pixel's `bt(t)` beside `sat_lat(t)`, `obs_time(t)` and a scalar reference `time` was acknowledged as one reading without `bt`.
- **Cause.** The fix of [K226](bug-K226-pixel-at-track.md) took any scalar position with a scalar `time` for a record beside its finer samples, so the track owned `bt`.
- **Fix.** A record needs a variable of its own, and a platform's track is never its samples.
- **Failed attempts.** None.
- **Cost.** If the series' time is not declared as a time, the file needs `--time`.
- **Tests.** `PositionAmbiguityTest.keepsSeriesOfPixelBesideReferenceTime`.
