# K81: A time of day was read as a date

- **Found by.** An independent tester (a model).
- **Symptom.** `start_time = "10:11:12"` gave 0010-11-12.
- **Cause.** The parser accepted short years, and tried `start_time` before its pair with `start_date`.
- **Fix.** Only a CF epoch may have a short year, and only with hyphens. Pairs come first, there are more of them, and a clock that cannot
  be parsed is refused instead of giving midnight.
- **Cost.** Two-digit years need `--time`.
- **Tests.** `TimeChoiceTest.combinesDateAttributeWithClockThatResemblesDate`, `refusesDateWithoutFourDigitYear`.
- **Case.** `clock_time_attribute` passes.

## Retest

An independent tester (a model): On 984accf, reran nine forms of date attributes over tiles of d6359ce. Only two with a separate date and clock were read differently, and none was newly refused.
