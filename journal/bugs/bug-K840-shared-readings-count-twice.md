# K840: readings that two files repeat counted twice

- **Found by** an independent tester (a model).
- **How it showed.** Two daily files of hourly values both have the midnight between them. A query over both days counted 50 readings per cell instead of 49, and its sums were too large.
  Repeated scan lines and common raster margins had the same effect. The second ingest warned; the query did not.
- **Cause.** The duplicate check refused a tile only above half of its readings, or for several common time steps. No query reads the smaller overlaps.
- **Fix.** Such a file is a `conflict` with the match `repeated_readings`, which names the tile, the count, the times and `--keep-both`. `RepeatedReadings` has the rule.
  Masks that count a reading once were prototyped, and [are not exact](../repeated-readings.md).
- **Cost.** Products that overlap by design must be cropped, or ingested with `--keep-both`. A file whose bounds intersect those of a lost tile is a conflict too.
- **Tests.** `RepeatedReadingsTest`; `test_repeated_readings_are_a_conflict` and `test_one_of_two_concurrent_days_with_a_common_midnight_commits` in `python/tests/test_duplicates.py`.
