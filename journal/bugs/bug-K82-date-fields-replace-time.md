# K82: Date fields replaced a CF time

- **Found by.** An independent tester (a model).
- **Symptom.** Every reading was at midnight.
- **Cause.** Calendar fields outranked any time that was not named `time`.
- **Fix.** A time variable wins if it is as fine and declared, or more exact. It stays a variable of the tile, so that a file in which both
  agree keeps its hash.
- **Cost.** None.
- **Tests.** `TimeChoiceTest.prefersDeclaredTimeToCalendarFields`, `doesNotReplaceUnusableTimeWithDateFields`.
- **Case.** `date_fields_beside_cf_time` passes.

## Retest

An independent tester (a model): On 984accf, points with calendar fields beside a CF time kept their acknowledgement.
