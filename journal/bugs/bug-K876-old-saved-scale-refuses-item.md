# K876: A scale saved by 0.6.0 made the next item fail

- **Found by** an independent tester (a model), before release.
- **How it showed.** The next day's item was refused after the upgrade.
- **Cause.** A layout of 0.6.0 does not record the statement that its scale replaces.
- **Fix.** Such a scale yields to the item's and precedes a collection's, as in 0.6.0, with a warning that names both.
- **Cost.** See [the options](../option-layers.md).
- **Tests.** `StatedPackingTest.scaleSavedAgainstNoStatementYieldsOnlyToItem`.
