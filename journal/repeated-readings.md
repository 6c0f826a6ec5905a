# Readings that two files repeat: masks or a conflict

## Problem

Two daily files have the midnight between them, consecutive granules repeat scan lines, and rasters have common margins. Queries counted those readings twice
([K840](bugs/bug-K840-shared-readings-count-twice.md)). [The earlier decision](duplicate-readings.md#overlaps-of-half-or-less) was a warning at ingest, which those who query never see.

## Option 1: count a reading once in every snapshot

| Variant | Verdict |
|---|---|
| Store the readings as missing in the later tile | Deleting or replacing the earlier tile loses them. The stored content would depend on the order of ingest, and a rerun could not restore a lost tile |
| Remove duplicates during the query | Not built. Tasks are independent, so two tiles' readings meet only in an accumulator, which has no positions. Every overlapping chunk would need a join in every query |
| Masks (prototyped) | A tile keeps all readings. For each earlier live tile, it has a mask of those that this tile has too. A scan skips the masks of its snapshot's tiles, so the lowest live version counts |

What masks need, from a reading of the code:

| Part | Change |
|---|---|
| Storage | A tile is immutable, and stored before it is compared. A mask is therefore a further file, with replicas, repair, collection and backup, or an unbounded part of the catalog, which has nothing per chunk |
| Replace, delete | None: a replacement has a new version and its own masks, and an ended tile's masks stop applying. They must outlive it for earlier snapshots |
| Concurrent uploads | None: the later commit is compared with the earlier one |
| Compaction | Masks are keyed by chunk and index, and must follow their chunks into segments and back |
| Tile cache | None, if a mask applies after decoding. Queries that share a job can have different snapshots, so it must |
| Kept states | `BaseState` discards the slices that a removed tile reaches. Unmasked readings are in those only if positions and footprints are exactly equal |
| Restore | A tile that a restored catalog adopts from the disks needs its masks again |
| Rolling upgrade | 0.6.0 ignores masks, so they need a feature level. Stored tiles need a backfill, which must not change their earlier snapshots |

That is much work, but none of it is an obstacle. The crux is whether skipping a reading is right. The prototype, `benchmarks/repeat_masks.py` in the commit
"Prototype masks that count a repeated reading once", joins the tiles exactly, stores the masks as the bits of a variable, and tests those of a snapshot in `where`. So an unchanged
cluster computes what a masking scan would, except that kept states are not exercised. One run; the results are deterministic.

| Case | Result |
|---|---|
| 30 random ingests, replacements and deletions of overlapping windows, with identical variables and positions | All 30 snapshots are exact, before and after compaction |
| A common midnight, and a scalar `orbit` in each file. The mask compares the measurement | The total is right, but `where orbit == 2` counts 28,080 of that file's 29,250 values |
| The same, and the mask compares all variables | Nothing is masked: 58,500 values for 57,330 |
| The later file has a further variable | 28,080 of its 29,250 values count |
| The later file has the positions as float32, on a grid of 0.1° | 1,008 of 1,200 sums depend on the order of ingest. With identical positions, none does |
| Swaths with two common scan lines, and footprints | 62 of 1,200 sums depend on the order of ingest, since corners are extrapolated at a tile's edge |
| Two independent forecasts with a common step, each dry in 80% of the cells | 1,603 of 2,340 values count, and the mean is 9.83 instead of 6.73 |

So masks are exact only for tiles that are identical in every column, and are known to be copies. Elsewhere they lose readings, or make a result depend on the order of
parallel uploads, and nothing tells the user. Masks per variable would settle the further variable, but not `where`, `best` or a `count` without a value, which take a reading as a whole.
Restricted to the exact case, masks would still need option 2 for all others. They were rejected for that reason, and not because the first row failed.

## Option 2: a conflict (chosen)

A wrong verdict here costs a flag, whereas a wrong mask costs a value. Queries, formats and the log do not change. The price is that products which overlap by design must be cropped.

The rule must not refuse different measurements that are equal by chance, as the forecasts of the last row are.

| Rule | Verdict |
|---|---|
| Any equal partner | Refuses every pair of forecasts with dry cells or packed values |
| All partners are equal, and their values vary (the rule of `repeated_steps`) | Misses a station's single midnight, a dry midnight, and a midnight with one corrected value |
| Over half of the partners are equal | Refuses those forecasts: 63% of their partners are equal |
| Count equal values at a variable's minimum or maximum as no evidence (chosen) | The limits are in the indexes, so it takes one pass, and is the same in either order. A mode would need a second pass |

If every partner has one value at a limit, the values cannot decide: an undeclared fill value and a dry hour look the same. Different time ranges then indicate consecutive files, and
equal ones the margin of a mosaic. [Ingest](../docs/ingest.md#overlapping-tiles) has the table.

| Decision | Reason |
|---|---|
| The conflict never says that the file covers the tile | A client replaces a covered tile of a member's name, which would lose the readings that it lacks |
| It is checked last, and `dataset check` lists it only without another match | Otherwise a neighbour hides a real copy, or a conflict of units that `--keep-both` does not settle |
| A replacement may keep an overlap, whatever the values were | After day 1 is corrected, the midnights differ until day 2 is. Neighbours form no group, since a group's members may move onto each other |
| A lost neighbour is a conflict | Otherwise the file is accepted unread, and counts twice once that tile is restored |

Of two such files, the first to commit is kept, as for other duplicates. Which files of a chain one command keeps therefore varies, but it never keeps two that repeat readings.

## Checks

Each is a single run on a local cluster, unless it states a count.

| Input | Result |
|---|---|
| MODIS, ASCAT, AMSR2, Jason-1 and OISST files, cut in two with one common scan line, record or column | Conflicts for 386, 42, 243, 1 and 84 readings. Without the common part, both halves are accepted |
| The mixed archive at scale 0.004, with two seeds: 1,440 files; `kelvin generate` in its four layouts, with a hot spot | All are accepted with the defaults, without a warning |
| 40 daily files with common midnights, shuffled, in one command; three runs | 18, 19 and 18 are kept. No two of them are neighbours, and each refused file has a kept one |
| A midnight as float32, with a further variable, or beside a compacted tile | Conflicts |
| Another `member` with equal values; forecasts that are dry in 80% of the cells, or have five classes | Accepted, the forecasts with a warning |
| One common reading in two files of 100,000 points; a corner of one of eight neighbouring rasters, each with its own scalar coordinate | Conflicts. The corner was missed while only four such tiles were read |
| One common reading among 60 files of points in one box and day | 4 of 10 files were accepted, until the fix of [K920](bugs/bug-K920-few-repeated-readings-among-many-tiles.md) |

If half or more of the common readings have different values, the equal ones cannot be told from chance. They count twice, as the different ones do, with a warning.
