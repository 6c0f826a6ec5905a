# K811: One step of forecast totals moved to its midpoint

- **Found by.** A developer (a model); reproduced by an independent tester (a model), find files/17.
- **How it showed.** The 72-hour total was at hour 36 in a file of its own.
- **Cause.** Totals were recognized by the overlap of two steps.
- **Fix.** `TimePeriods` refuses intervals that all start at the reference time, with a command for each interpretation. Keeping the valid time would misplace the first of a series of interval totals.
- **Cost.** Such files need a saved layout.
- **Tests.** `DeclaredCoordinatesTest.refusesSingleIntervalFromReferenceTime`.
