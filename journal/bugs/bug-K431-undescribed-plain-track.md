# K431: a plain track wins if nothing marks it as the satellite's (fixed)

- **Found by** a developer (a model), with the generator of [K430](bug-K430-plain-track-outranks-measurements.md).
- **How it shows.** `bt(t)`, which lists neither pair or both, is stored at `latitude(t)` although `nav_lat(t)` or a single position locates it: 5,059 of 201,600 reads.
  In 752, a measurement at another list or site is skipped, since the preferred pair has a variable of its own. In 48, an unlisted scalar at `center_lat` or `lat_pc`
  is repeated along a listed track of any name. With `--lat` and `--variables`, no read is wrong.
- **Cause.** Ordinary products have the same structure, and there the plain pair is right:

| Product layout | Right result |
|---|---|
| A ship's `sst(time)` and `lat(time)`, with a second receiver's `gps_lat(time)` | `sst` is at `lat` |
| A glider's `temperature(time)` and `lat(time)`, with a scalar `profile_lat` | `temperature` is at `lat` |
| Stations at `lat(site)`, with a storm's `vmax(t)` at `storm_lat(t)` | `vmax` is skipped |

- **Fix.** None: a refusal would also refuse these. K430 records the attempt for the third.
- **Test.** `tests/known_bugs/scripts/k431_undescribed_plain_track.py`, expected to fail.
- **Resolution.** [Layouts](../ingest-layouts.md) replaced the heuristics. Refused: two pairs that no measurement links to. `AmbiguousFilesTest` replaces the script.
