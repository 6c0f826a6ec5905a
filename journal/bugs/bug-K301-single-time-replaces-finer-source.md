# K301: a single `time` replaced the times of the readings

- **Found by** a developer (a model), on c391550f.
- **How it showed.** Beside a scalar or constant `time`, the times in `obs_time(n)`, `time_utc(n)` or calendar fields were ignored.
- **Cause.** Only a declared number could replace a variable named `time`.
- **Fix.** The comparison of [K265](bug-K265-scalar-replaces-text-times.md).
- **Failed attempts.** None.
- **Cost.** A single time beside a varying one with an unknown name, such as `acq_time`, needs `--time`.
- **Second fix.** Beside `time(line)`, a number per pixel with a name such as `pixel_time` or `acq_time` causes a refusal if it differs by a minute or more.
  Planning decodes it for that. A sounder whose pixels are seconds from their line's time is read as before.
- **Remains.** A finer time with any other name, such as `tb_time(line, pixel)`, is ignored. A Level 2 swath with the time of its collocated model fields,
  `nwp_time(line, pixel)`, has the same structure, and there `time(line)` is right. A station series with `gust_time(time, station)` shows that lying within one step
  does not identify the readings' time either. `tests/known_bugs/scripts/k301_finer_time_with_unknown_name.py` is expected to fail.
- **Tests.** `TimeComparisonTest.usesFinerSource`, `refusesAmbiguityWithFlagThatResolvesIt`, `refusesConflictingFinerNumber`, `refusesFileWithConflictingTimePerPixel`.

## Retest

An independent tester (a model): On e23543c9, each reading got its `obs_time` beside a scalar `time`.

An independent tester (a model): On 16ad2224, `inspect` refused a conflicting `obs_time` per position.
- **Resolution.** [Layouts](../ingest-layouts.md) replaced the heuristics. Refused: the time per pixel is an alternative that varies where the chosen time does not. `AmbiguousFilesTest` replaces the script.
