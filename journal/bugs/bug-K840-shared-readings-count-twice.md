# K840: readings that two files repeat count twice (open)

- **Found by** an independent tester (a model).
- **How it shows.** Two daily files of hourly values both have the midnight between them. A query over both days counts 50 readings per cell instead of 49, and its sums are too large.
  Repeated scan lines and common raster margins have the same effect. The second ingest warns; the query does not.
- **Cause.** The duplicate check refuses a tile only above half of its readings, or for several common time steps. No query reads the smaller overlaps.
- **Proposed fix.** Record the overlap, and skip the later tile's equal readings in every snapshot that has the earlier tile.
- **Test.** `tests/known_bugs/test_shared_readings.py` is expected to fail.
