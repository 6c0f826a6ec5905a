# K183: a second restore deletes tiles without confirmation

- **Found by** an independent tester (a model). The report is lost, so this follows the code and the tests.
- **How it showed.** After a restore by an earlier release and a second restore, `enable-collection` deleted the tiles that the first had forgotten,
  without asking.
- **Cause.** An earlier release's restore was recognized by disabled collection in a catalog of one generation. The second restore added a generation.
- **Fix.** The restore of such a catalog counts no blob id as its own, so each unknown tile needs confirmation.
- **Test.** `BlobIdsTest`.

## Retest

An independent tester (a model): On 25a9bd1, the fix held for five restores, the first on d6359ce.
