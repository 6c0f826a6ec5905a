# K198: A variable of a second pair got the first pair's positions

- **Found by.** An independent tester (a model).
- **How it showed.** `sm2` beside `lat2`, and `/Descending/data/second` beside `/Descending/geo/lat_d`, were stored at 10 N instead of 50 N.
- **Cause.** A qualifier had to be a separate word, and a pair owned a group only if measurements lay in that very group.
- **Fix.** A suffix of `lat` or `lon` is a qualifier too. Two pairs of one shape are separate swaths if each is the nearer one to a
  measurement in the group hierarchy. A variable that no name, group, dimension or attribute ties to another pair still gets the chosen one.
- **Failed attempts.** None.
- **Cost.** Such variables are skipped unless `--variables` names them, which changes the hash. That includes `band2` beside an unrelated
  `lat2`.
- **Tests.** `CoordinateChoiceTest.skipsMeasurementOfSecondPairBesidePlainOne`, `skipsMeasurementNearerToSecondPair`.
- **Rerun.** The tester's cases pass.

## Retest

An independent tester (a model): On ea037afc, the retest led to [K221](bug-K221-variables-beside-second-pair.md).
