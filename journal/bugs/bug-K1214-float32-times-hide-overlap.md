# K1214: float32 times hide a repeated step (open)

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it shows.** Two hourly files in float32 days since their own dates have their common step 3 ms apart, so it counts twice without a warning.
- **Cause.** Partners need equal milliseconds. A tile stores neither the type nor the epoch of its times, so their precision is unknown: 3 ms after a day, 82 ms after 16 days, 1.3 s after 256.
- **Not a part of the bug.** A step at 01:59:59.997 counts in the hour before 02:00. That is the value in the file, as a float32 coordinate is.
- **Test.** `test_overlap_with_float32_times_since_other_epochs_is_a_conflict`, expected to fail.

| Option | Result |
|---|---|
| At ingest, round a float32 variable to minutes if all its times are near one | Built in 3fffb82b, and undone: it hid overlaps with one epoch, which are more common ([K1310](bug-K1310-float32-rounding-hid-duplicates.md)) |
| At ingest, round each float32 time by itself | Not built. It still differs from 0.6.0's tiles and from float64 copies, and moves the times of tracks |
| In the comparison, take a time within 100 ms of a whole minute as that minute (`DecodedChunk`), and widen the time bounds in `Overlap`, `TileProfile` and `TileOutline` | Built as a prototype, and discarded. The expected failure passed, and equal stored times stayed partners. But two consecutive files with steps of 2 ms became a `conflict` (`test_consecutive_files_with_steps_of_milliseconds_are_accepted`). The 100 ms cover only 32 days from the epoch; a year needs 1.3 s, which would pair the steps of 1 Hz series |
| Do so only for tiles with long steps | Not built. The index does not show the step, and a single step of a fine series would again differ from the series |
| Store each tile's time precision, and compare a pair within the sum | Not built; it is the one that is right. It needs a field in the tile and in its catalog record, so a feature level, and a tolerance in the candidate search, the chunk bounds, `CoordinateFilter`, `PartnerSearch` and the screening's cached hashes. Stored tiles would count as exact |
