# K412: a start attribute replaced the readings' dates

- **Found by** an independent tester (a model), on 835affc9.
- **How it showed.** Readings with `year` and `doy`, or with `date` as 20200801, were all stored at `time_coverage_start`. So was a GeoTIFF converted from the output of `cdo -a`.
- **Cause.** These forms were no source of time, so nothing was compared with the attribute.
- **Fix.** `PartialTimes` uses `year` and `doy`, and refuses a `date` on other days until `--time` names one of the two. `BandTimes` refuses
  the start beside a step with unusable units, unless the step is 0 or states the start's date.
- **Failed attempts.** None.
- **Cost.** Such files need `--time`, and their stored tiles `--replace`. Files whose dates are all on the start's day are read as before.
- **Tests.** `PartialTimesTest`, `GdalConversionsTest.refusesStartBesideStepWithUnusableUnits`.

## Retest

An independent tester (a model): On 16ad2224, the script passed. The fix caused K487 and a part of K486.

An independent tester (a model): On c5b43c87, a rerun over the cases that 835affc9 had misread gave a conflict or a refusal, and the controls kept their acknowledgements.
