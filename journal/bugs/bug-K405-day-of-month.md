# K405: a day of the month was read as a day of the year

- **Found by** an independent tester (a model), on 835affc9.
- **How it showed.** With `year`, `day`, a clock field, and a month that is text or is named `mon`, readings of 14 July were stored at 14 January.
- **Cause.** `CalendarFields` looked only for a numeric `month`, and otherwise took `day` for the day of the year.
- **Fix.** `DayField` finds the month by other names, by its description and as text. Beside such a month, a day above 31 stays a day of the year.
  Without a usable month, a day up to 31 is refused if the file has evidence of a month. That happens only if the fields give the time.
  Varying dates without a clock field now replace a start attribute, as they do with a numeric `month`.
- **Failed attempts.** None.
- **Cost.** Misread tiles need `--replace`. An undescribed day of the year in January beside a variable such as `mm` or `peak_month` is refused.
  An undescribed `day` in a file without any evidence of its month is still a day of the year.
- **Tests.** `DayFieldTest`.

## Retest

An independent tester (a model): On 16ad2224, the script passed. K487 is a neighbouring case.
