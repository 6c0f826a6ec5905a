# K807: A calendar or zone under another attribute was ignored

- **Found by.** An independent tester (a model), find files/08.
- **How it showed.** 2020-01-15 of a 365-day calendar became 2019-12-05.
- **Cause.** Only the variable's `calendar` was read.
- **Fix.** `TimeDeclarations` reads `calendar_type`, other spellings, `month_lengths`, `time_zone` and the file's attributes, also for GDAL's band times, and refuses what it cannot apply.
- **Cost.** A file whose `time_zone` only describes its site needs `--time PATH=UNITS` once.
- **Tests.** `DeclaredCoordinatesTest.refusesModelCalendarUnderAnyAttribute`, `refusesZoneOutsideUnits`.
