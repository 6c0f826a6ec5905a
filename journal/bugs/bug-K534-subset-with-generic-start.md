# K534: a subset with its start in `datetime` was a day early

- **Found by** an independent tester (a model), on c9500255. It was in no release.
- **How it showed.** All 6 readings after midnight were on the start's date.
- **Cause.** Such an attribute was used only to detect a rollover.
- **Fix.** It also causes the refusals of K500.
- **Cost.** A file with a production time of its own or the next day in that attribute can need `--time`.
- **Test.** `PartialTimesTest.refusesRolloverThatOnlyGenericAttributeIndicates`.
- **Rerun.** The tester's script passes. There was no independent retest.
