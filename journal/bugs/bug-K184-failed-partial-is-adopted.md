# K184: a new driver adopts a failed partial

- **Found by** an independent tester (a model). The report is lost; this entry is based on the fix and its tests.
- **How it shows.** In the test, an executor offers a new session a partial whose update has failed with `disk_full`. Such a partial
  cannot be merged.
- **Cause.** `PartialTable.beginSession` removed only empty partials.
- **Fix.** It removes failed partials too.
- **Cost.** The new driver runs their tasks again.
- **Test.** `PartialTableTest.failedPartialIsNotAdopted`.

## Retest

An independent tester (a model): On bdb5c62f, 33 percentile queries under faults gave the same bits; that this path ran was not confirmed.
