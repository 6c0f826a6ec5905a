# K407: an offset or a time of day was ignored

- **Found by** an independent tester (a model), on 835affc9.
- **How it showed.** A swath with `time(1)` and `dtime` got its reference time. Readings with `year`, `month`, `day` and `time_of_day` were stored at midnight.
- **Cause.** Only `sst_dtime`, `delta_time` and a fixed list of clock fields were recognized.
- **Fix.** `PartialTimes` adds an offset that is described as one, and a time of day that is stated to be in UTC. It refuses others until `--time` is given.
- **Failed attempts.** The first rule refused a GPM scan in the first hour of a day, because of its redundant `SecondOfDay`. Calendar fields with a clock can now only lack an hour.
- **Cost.** Stored tiles need `--replace`. A `dtime` per cell of a latitude-longitude grid remains a measurement.
- **Tests.** `PartialTimesTest`.

## Retest

An independent tester (a model): On 16ad2224, the script passed. The fix caused K485, K486 and K490.

An independent tester (a model): On c5b43c87, a rerun over the cases that 835affc9 had misread gave a conflict or a refusal, and the controls kept their acknowledgements.
