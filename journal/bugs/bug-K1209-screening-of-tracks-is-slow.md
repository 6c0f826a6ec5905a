# K1209: the duplicate check makes 2,000 overlapping tracks 3.3 times as slow (open)

- **Found by** the [measurements](../reading-index.md#measurements) of the screening.
- **Cause.** Not profiled. One node decodes each upload twice, to index it and to probe, and each reading costs a probe in each of about ten tables.
- **Not tried.** One pass for both would make an upload's keys complete only after its probes, for which later uploads wait.
- **Test.** `TileScreeningTest.screeningAgainstCachedTilesDecodesTheUploadOnce`, expected to fail. It counts the passes, since a time would not be deterministic.
