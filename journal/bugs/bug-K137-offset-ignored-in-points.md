# K137: Time offsets were ignored in flattened swaths

- **Found by.** An independent tester (a model).
- **Symptom.** Every point had the reference time.
- **Cause.** An offset applied only if it had more elements than `time`.
- **Fix.** An offset applies if `time` is constant. If `time` only repeats, `--time` must decide. The first fix trusted the word
  "offset" in a description, and a tester (a model) showed that it then shifted a matchup's own times; `doesNotAddOffsetToTimeOfEachReading` covers that.
- **Cost.** That refusal; `inspect` may read `time`.
- **Tests.** `TimeChoiceTest.addsOffsetToReferenceTimeThatIsRepeatedPerPoint`, `refusesDeltaTimeThatMayBeOffsetOrInterval`.
- **Case.** Its script passes.

## Retest

An independent tester (a model): Read the change, and found the regression that K83 lists.
