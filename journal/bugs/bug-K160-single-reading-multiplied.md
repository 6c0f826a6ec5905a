# K160: A single reading was repeated along another time

- **Found by.** An independent tester (a model).
- **Symptom.** One detection counted 48 times.
- **Cause.** Without a varying dimension, every time variable spanned the readings by itself.
- **Fix.** Another variable must span the time, and have the coordinates' dimension unless the time is declared, as a station's is.
- **Cost.** None.
- **Tests.** `TimeChoiceTest.doesNotRepeatSingleReadingAlongOtherTime`, `readsSeriesOfSingleStation`.
- **Case.** Its script passes.

## Retest

An independent tester (a model): On 61d18a1, the retest led to [K178](bug-K178-single-reading-still-multiplied.md).
