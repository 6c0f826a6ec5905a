# Moves of tiles

## Problem

A plain tile has one file, which repair, a returning node, a salvage or a repeated ingest can restore. A compacted tile had three partial substitutes:
an adoption that ran once after a restore, a rebuild of a whole swap, and a new version. Independent testers (models) lost tiles in the gaps between them (K750 to K758).

## Options

All were weighed by reasoning, and none was measured at full size.

| Question | Option | Verdict |
|---|---|---|
| A segment is lost before the release | Cut the rebuild into smaller batches | A swap replaces whole segments, and queries would still wait for a compute node |
| | A command that undoes a swap | Fails if one input is lost too, and is a third mechanism |
| | **Move each tile to any files that have its chunks** | Chosen. Unknown segments, retired inputs and the tile's own file are all candidates of one search |
| The blob id of a restored file | A new one | The row's id is immutable, kept states hash it, and an earlier backup could not recognize the file |
| | **The tile's own** | Chosen. The id is collectable until the move commits, so the leader locks it, has each node fence and read its copy, and then commits. A file that was collected before that restarts the upload |
| | The tile's own, after a command that takes it out of its segments | An upload that then fails would leave it with nothing, although its nodes may return |
| Queries during a move | A layout version for each exclusion | No query is disturbed, but every member of a segment needs a second version, for a rare event |
| | Restart every query | A stream of restored tiles would starve all queries of the dataset |
| | **Restart a query that fails or stalls** | Chosen. One that has listed its files usually ends undisturbed |
| Verifying copies | Read the segments before a move | After the restore of an old backup, queries would wait for hours of reading |
| | Read them in `enable-collection` | The first design. It was a second deletion rule |
| | **Move by the count of copies, and delete nothing** | Chosen. A segment that a tile leaves is retired, and the [deletion rule](deletion-rule.md) reads before it deletes. If that read finds damage, the tile moves back |
| A lost tile with a part in an unknown file | Let the operator confirm it | A script confirms any number |
| | **Refuse, unless the tile is deleted or replaced** | Chosen. Such a tile cannot be restored or purged before collection is enabled, so it joins the number |

## What needed care

- A retired segment that returns counts only the moved members. The others have moved on, and may have ended since.
- A move leaves the marks in retired segments alone, so that the release still finds their members.
- A repeated `FinishQuery` must see the same ended layout as the first, so the layout changes with the driver's epoch, and not with the request.
- 400 random seeds of the compaction simulation at feature level 6 passed, and none reached a move: no seed loses both copies of a segment in the second before its release.
  `TileMoveTest`, `SegmentModelTest` and two scenarios cover them instead.

## Every way out of the catalog

A tester (a model) showed that the first design had guarded only one of the ways in which a file leaves the catalog (K768 to K770).

| A file leaves by | With chunks of a retained tile |
|---|---|
| A release | `RedundancyCheck` has read the present files of all its members, counting or not |
| The purge of its last counting member, before or after its retirement | It is retired, or stays so. The segments of one `Expire` share a layout version. Identifying all garbage while any tile is under-replicated was rejected: on full disks, repair would wait for space that waits for repair |
| A move, while it has no replica | It is retired, since damaged or unrecorded copies can exist |
| The same, between a restore and `enable-collection` | It is forgotten. Nearly all such files were deleted long ago, and their release would read every segment. The audit requires `replica_count` listed copies instead, which it does not read in full |
| The purge of the dataset's last tile | It has none |

Whether a late segment needs a confirmation is a set of blob ids in the catalog. A version in the segment's row was the alternative, but a purge or a release removes the row, and the
files must outlast it. `EnableCollection` names the ids that its audit has counted, so that it confirms no segment that was adopted or released meanwhile.

## Not done

- Below feature level 6 a purge still removes a segment that an adopted tile has left, since those logs must replay as they did.
- `fetch-backup` still needs `--allow-incomplete` while a whole rack is down. That cannot be otherwise with two racks: either may have taken changes alone while the
  other was down, and the remaining one has no record of it. With three racks the same holds once a change was acknowledged within one rack, which the leader permits.
- `under_replicated_tile_count`, `unavailable_tile_count` and the refusals of `drain`, `maintenance` and `remove-node` count a segment as one tile. They are 0 exactly when the
  count of tiles is. Distinct members would need a scan for each status.
- An ingest with another length than the lost tile's, from another encoder, adds a version, as it does for a plain tile.
