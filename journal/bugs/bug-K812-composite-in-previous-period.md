# K812: A composite counted in the previous day or month

- **Found by.** An independent tester (a model), find files/19.
- **How it showed.** SeaWiFS's composite of January 2008 had a time on 2007-12-31.
- **Cause.** The start attribute stood for a coverage that lies mostly after the next midnight.
- **Fix.** `TimePeriods` uses that midnight if `temporal_range` declares calendar days, and otherwise refuses with `--time @nominal_start` and `--time @start`. The coverage's middle was rejected: it would have changed the time of every composite that was read correctly.
- **Cost.** Other such files need a saved layout.
- **Tests.** `DeclaredCoordinatesTest.readsCompositeInItsPeriod`.
