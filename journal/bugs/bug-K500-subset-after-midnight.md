# K500: a subset after midnight was stored a day early

- **Found by** an independent tester (a model), on c5b43c87. It is a regression from the fix of K407, and was in no release.
- **How it showed.** Of a track from 23:30 to 00:25, 0 of 6 readings were in that range after `isel`, and 4 of 10 after `where(drop=True)`.
- **Cause.** The rollover needed a decreasing time of day and a scalar date. Without them, the times were not compared with the start attribute.
- **Fix.** A file with one date is refused if a reading would precede its start by over an hour. Equal dates per reading are checked like a scalar, but never advanced.
- **Failed attempts.** None.
- **Cost.** Such a file needs `--time 'PATH=UNIT since DATE'` or an instant, even if only its start attribute is wrong. If it covers two days, exact times need a date per reading.
- **Tests.** `PartialTimesTest.refusesSingleDateWithUnconfirmedRollover`, `refusesBroadcastDateAcrossMidnight`.

## Retest

An independent tester (a model): On be5af27e, the triggers were refused. Variants showed K527 to K530.
