# K530: a refusal suggested a flag that drops `minute_utc`

- **Found by** an independent tester (a model), on be5af27e, in the retest of [K500](bug-K500-subset-after-midnight.md).
- **How it showed.** With the suggested `--time 'hour_utc=hours since DATE'`, all readings were at whole hours.
- **Cause.** That flag reads one variable.
- **Fix.** The message omits it beside separate minutes or seconds.
- **Cost.** Such a file needs one instant, or a date per reading. The tester's script passes that flag regardless, so it still exits 1.
- **Test.** `PartialTimesTest.suggestsNoFlagThatDropsMinutes`.

## Retest

An independent tester (a model): On c9500255, the refusal no longer suggested the flag.
