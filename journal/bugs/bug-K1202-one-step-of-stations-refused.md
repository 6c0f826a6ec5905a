# K1202: one step of stations beside a duration is refused (open)

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it shows.** A file with a scalar time and a duration per station, or an undescribed second time, is refused as ambiguous.
- **Cause.** It has the [layout](../ingest-layouts.md) of points with a reference time and an offset each.
- **No safe fix.** Reading it would give such points the wrong time, silently. The printed command settles it once per dataset.
- **Test.** `AmbiguousFilesTest.readsOneStepOfStationsBesideASecondTime`, expected to fail. It covers only the second time.
