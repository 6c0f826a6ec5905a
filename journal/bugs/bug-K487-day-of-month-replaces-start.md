# K487: days of July were stored in January

- **Found by** an independent tester (a model), on 16ad2224. It is a regression from the fix of K412, and was in no release.
- **How it showed.** With `year`, `day` from 2 to 13 and a start of 1 July, July had 0 of 12 readings.
- **Cause.** `DayField` took the start as evidence of the month only if a value equalled its day.
- **Fix.** An undescribed day up to 31 is refused if it would precede a start in a later month by over a day. A generic attribute such as `date` does not count, since it can be the time of processing.
- **Failed attempts.** None.
- **Cost.** Such a file needs `--time`; 835affc9 stored it at its start.
- **Tests.** `DayFieldTest.refusesDaysOfJanuaryBeforeStart`.

## Retest

An independent tester (a model): On c5b43c87, July was refused, but a start in January was misread (K505).
