# K241: one step with a text time got the file's start time

- **Found by** a developer (a model), in the comparison of [K226](bug-K226-pixel-at-track.md#second-fix).
- **How it showed.** After `isel(t=3)`, a file with the text `time_utc` was stored at `time_coverage_start`.
- **Cause.** A time of one element counted only if it was named `time` or declared as one.
- **Fix.** It also counts if it is listed or has a dimension of the measurements. Any other that differs from the attribute is refused with both `--time` options.
- **Failed attempts.** None.
- **Cost.** A file whose only times are a start attribute and a text such as `timestamp` with its production time needs `--time`.
- **Tests.** `PositionAmbiguityTest.prefersTextTimeOfSingleStepToStartAttribute`, `refusesUnlistedTextTimeThatDiffersFromStartAttribute`.

## Retest

An independent tester (a model): On efe81a3a, the original case passed, and variants led to K245 to K247.
