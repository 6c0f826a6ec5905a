# K191: start attributes that agreed were refused

- **Found by** an independent tester (a model), in the retest of [K188](bug-K188-time-attributes-misread.md), whose fix caused it.
- **How it showed.** `start_time = "10:00:00"` was refused beside a `start_date` that ended in `T10:00:00+02:00` or `T10:00:00.5Z`.
- **Cause.** The clock was read as UTC, and had to give exactly the same instant.
- **Fix.** A timestamp whose time of day begins with the clock's text is used as it stands.
- **Cost.** None.
- **Test.** `TimeChoiceTest.combinesClockWithDateThatHasAZoneOrAClock`.

## Retest

An independent tester (a model): On 25a9bd1, the fix held for 16 pairs of attributes.
