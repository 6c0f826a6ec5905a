# Segments in the catalog

## Problem

Compaction is the first code that deletes live data. The catalog has to say, for any snapshot and for queries that started before a swap, which file has
each reading, and no bug in the scheduler or in a compute node may make it lose or repeat one.

## Options

All were weighed by reasoning. None was measured at full size.

| Question | Option | Verdict |
|---|---|---|
| Who checks a swap | The leader, as for an upload's commit | The decision can be outdated when it is applied: a purge or another swap may precede it in the log |
| | **Each member, when it applies the command** | Chosen. The check is one sum per tile, so it can stay frozen. Failure domains are policy, and stay with the leader |
| An input that the catalog does not know | A conflict | Then the purge of one deleted tile discards a whole batch |
| | **Ignored** | Chosen. If another swap has released it, its retained members have a surplus of readings, which is a conflict anyway |
| Members | One list per compaction | Smaller, but deleting one tile rewrites every segment of its period, and a lost segment cannot name its tiles |
| | **One list per segment** | Chosen, at 16 bytes a pair |
| Exclusions | Look up each member's row when listing | A search per pair and query, on the event loop |
| | **End versions beside the members** | Chosen. They are absent until the first member ends |
| From a tile to its segments | An index | As large as the member lists again |
| | **A search of the swaps whose range of versions has the tile** | Chosen. Only ends, purges and repeated uploads need it |
| A query's layout version | The catalog's version at its acceptance | Changes with every upload, so a recomputation would hardly ever have the layout of its result |
| | **The version of the dataset's latest swap** | Chosen. It is 0 without compaction, and a long query holds back only its own dataset |
| A lost segment's file is ingested again | The tile gets a file of its own again | Heals old snapshots too. But the row needs a second blob id, and each exclusion a layout version |
| | **A new version of the tile** | Chosen. That path exists for tiles without a replica. Old snapshots and their retained results stay unreadable |
| A segment with a base | Listed twice, for the old and the new members | The first design. A replacement driver's pages would depend on whether a base is offered |
| | **Listed once, with two flags** | Chosen |

## What needed care

- **A released file is deleted at once,** although its id can be above the collection watermark, which lags by 30 minutes. Otherwise compacting new data would
  need twice its space. A delayed commit could name that id once the tile is purged, so the catalog keeps such ids until the watermark passes them.
- **An acknowledgement goes on without the backup after 5 s; a release must not.** A restore from before the swap would name only deleted files.
- **A query's record gains its dataset and layout version only at feature level 3,** since the size of a record decides which records are forgotten.
- **Pins need not be logged.** A reader always takes the present layout, so a bound that the leader has computed stays valid, and a new leader resumes only the
  queries whose records pin.
- **The hash of a base's selection stayed as it was,** because a compacted tile keeps its blob id as its identity.

`SegmentModelTest` interleaves swaps, rival swaps, purges, releases and reloads, and compares each query's pages with a model after every step.

## After a restore

An older backup names files that compactions have deleted, and `enable-collection` would delete their only copies.

| Option | Verdict |
|---|---|
| Replay each compaction as a swap, from its segments' lists of inputs | The first design. A rewrite deletes some segments of an earlier compaction, which is then incomplete for good, or all of them, and its list with them |
| Take segments until each tile's reading count is reached | Chunks mostly have equal sizes, so an abandoned segment can make the sum right with one chunk twice and one missing |
| **For each tile without a live replica, an exact cover of its chunks** | Chosen. Abandoned and retired segments are only further candidates |

A segment may be needed for one tile and be a duplicate for another. The end version that marks a purged member therefore also marks one that counts
elsewhere, and the next rewrite drops it. That changes known segments in place, so an adoption ends all earlier layouts. Tiles from after the backup
are no longer files of their own, so the number that the operator confirms also counts them inside the adopted segments.

## Repeated uploads

An acknowledgement promises two intact copies, and a confirmation reads a whole file. A segment has hundreds of members, so ingesting a dataset again
would read it hundreds of times. The leader therefore remembers a segment's confirmation for 10 minutes, for the same incarnations and recorded replicas.

## Not done

- A file that is quarantined on every node is not searched after a restore, although parity might repair it.
- An upload's comparison pins no layout. If a release overtakes it, the client retries.
- A selection still visits the rows of compacted tiles, for that hash. Its cost follows the tiles, and only the pages follow the segments.
- Each end of a member copies the end versions of its segments, so deleting all n members of a segment takes n² steps.
