# K178: One detection was repeated along a housekeeping axis named `time`

- **Found by.** An independent tester (a model).
- **How it showed.** `power` had the count 48.
- **Cause.** A single position beside a declared time was a station unless its own time was declared too, and the time's bounds counted as a
  measurement.
- **Fix.** Bounds do not count. A single position with a time of its own, and no variable along the series, is refused until `--time` names
  one of the two: a station with a date of deployment has the same layout.
- **Cost.** Such a station needs `--time time`, which changes its hash.
- **Tests.** `TimeChoiceTest.refusesSinglePositionWithOwnTimeBesideSeries`.
- **Rerun.** The tester's script exits 0.

## Retest

An independent tester (a model): On efe81a3a, the fix held.
