# K455: a group got another's calendar fields or text times

- **Found by** a developer (a model), from the code of the fix of K411. Unit tests reproduced it.
- **How it showed.** `/b/rain` got the dates of `/a`, with `--time /a/year` or with the positions in `/a`.
- **Cause.** `OtherTimes` compared only numeric time variables.
- **Fix.** It also compares a group's calendar fields and text times. `--time` skips the other group, and without it the file is refused. A group that has only fields changes nothing.
- **Failed attempts.** None.
- **Cost.** One ingest per group. Stored tiles must be deleted or replaced.
- **Tests.** `OtherTimesTest.timeFlagSkipsGroupWithOtherFieldsOrText`, `refusesOtherFieldsOrTextBesideGroupOfCoordinates`.

## Retest

An independent tester (a model): On c5b43c87, two groups with different calendar fields were refused, and `--time` gave each its dates. Text times were not tried.
