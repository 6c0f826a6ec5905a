# K197: One detection whose time is text or calendar fields was repeated along a series

- **Found by.** An independent tester (a model).
- **How it showed.** `power` had the count 48.
- **Cause.** The check of K178 saw only a numeric CF time as the position's own, and ran for only one kind of series.
- **Fix.** The check runs on every detected rule. Text, calendar fields, a time of day and a time with unusable units count as the
  position's own time. A position without any time of its own has the layout of a station, and is still read as one.
- **Failed attempts.** None.
- **Cost.** A station with such a date on its own dimension needs `--time`.
- **Tests.** `TimeChoiceTest.refusesSinglePositionWithTextOrCalendarTimeBesideSeries`, `readsSeriesOfSingleStationWithName`.
- **Rerun.** The tester's cases pass.

## Retest

An independent tester (a model): On ea037afc, the fix held in 17 cases.
