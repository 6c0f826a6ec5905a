# K528: a start in the attribute `datetime` was ignored at midnight

- **Found by** an independent tester (a model), on be5af27e, in the retest of [K500](bug-K500-subset-after-midnight.md).
- **How it showed.** Two beams across midnight had 12 of 24 readings a day early. 835affc9 stored all at the start.
- **Cause.** The fix of K500 ignored attributes that can be a production time.
- **Fix.** The file is refused if such an attribute would confirm a rollover.
- **Cost.** It needs `--time`.
- **Test.** `PartialTimesTest.refusesRolloverThatOnlyGenericAttributeIndicates`.

## Retest

An independent tester (a model): On c9500255, the script passed, but a variant showed K534.
