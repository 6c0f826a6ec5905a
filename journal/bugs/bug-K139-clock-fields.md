# K139: Clock fields were dropped or added unchecked

- **Found by.** An independent tester (a model).
- **Symptom.** 18:45 became 00:00, 19:30 or another day.
- **Cause.** Few names were known, and no range or fraction was checked.
- **Fix.** Each field counts from the previous one or from midnight, and a fraction must agree with the next field. Anything else but a fill
  code is refused, as is a two-digit year.
- **Cost.** Those refusals.
- **Tests.** `TimeChoiceTest.readsEveryFormOfClockFields`, `refusesContradictoryCalendarFields`.
- **Case.** Its script passes.

## Retest

An independent tester (a model): The original case passes on 41ba3c1. On 984accf, hour 24 and a leap second kept their acknowledgements.
