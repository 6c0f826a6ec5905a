# K450: a day of the year beside `month` gave no time

- **Found by** a developer (a model), from the code, while fixing [K405](bug-K405-day-of-month.md).
- **How it showed.** In a unit test, readings with `month` 7 and `day` 196 had no time, so a query with a time range would omit them.
- **Cause.** Beside `month`, `day` was always a day of the month, and an impossible date is missing.
- **Fix.** A `day` above 31 is the day of the year if that falls in the stated month, unless `day` is described as a day of the month.
- **Failed attempts.** None.
- **Cost.** An undeclared fill code of 99 in April, 127 in May or 255 in September, with all other fields valid, is now a date; `--fill` declares it.
- **Test.** `DayFieldTest.readsDayOfYearBesideNumericMonth`.

## Retest

An independent tester (a model): On c5b43c87, days 31, 32, 196 and 366, and fractional days, gave the right counts and times.
