# K266: clock text as placeholder

- **Found by** an independent tester (a model), on eb023f09.
- **How it shows.** An unlisted scalar `utc_time` whose digits are all 0 or 9, such as 09:00:00, gives way to the start attribute.
- **Cause**, from the code. `TextTimes.isPlaceholder` is true for any text without a digit from 1 to 8.
- **Fix.** A text that starts like a time of day is no placeholder.
- **Failed attempts.** None.
- **Cost.** Such a file needs `--time`, unless the attribute has that time of day. `00:00:00` among ISO 8601 instants is refused, and no longer missing.
- **Tests.** `TimeComparisonTest.refusesAmbiguityWithFlagThatResolvesIt`, `refusesFlagForTextWithUnitsOrWithoutDate`.
- **Rerun.** The tester's case passes.

## Retest

An independent tester (a model): On e23543c9, the original script passed. The shared comparison of times caused K352, K353, K354 and K356.
