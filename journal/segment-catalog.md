# Segments in the catalog

## Problem

Compaction is the first code that deletes live data. The catalog has to say, for any snapshot and for queries that started before a swap, which file has
each reading, and no bug in the scheduler or in a compute node may make it lose or repeat one.

## Options

All were weighed by reasoning, and [measured at full size](#ten-million-tiles) only later.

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
| | **A new version of the tile** | Chosen. That path exists for tiles without a replica. Old snapshots and their retained results stay unreadable. [Moves](tile-moves.md) have replaced it |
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

## Ten million tiles

`CatalogBenchmark` with `kelvin.compacted`, one run each, on 3 cores of a machine at a load average of 30 to 120. Times vary by a factor of two or more with that load.
Small tiles have 262,144 readings, and 10 million make 312,409 segments. Large ones have 6 million, as in the archive of 600 TB, and make 7.2 million.

| | Before | After |
|---|---|---|
| Heap, 10 million small tiles | 6.80 GB | 3.64 GB; 3.15 GB without the released ids below |
| Heap, 2 million large tiles | 3.68 GB, so 18 GB for 10 million | 1.46 GB; 6.69 GB for 10 million |
| Capturing a snapshot, 2 million large tiles | 496 ms | 84 ms; 94 ms for 10 million |

| Limit, in the order in which they showed | Change | Gain |
|---|---|---|
| A compacted tile kept its 16 sections, which only the removal from a kept state reads | The release merges them into one. The record's format stays, so older snapshots shrink as they are read | About 260 bytes a tile. A removed tile can invalidate more slices of a kept state |
| A segment was 20 Protobuf objects and three map entries | Packed bytes, sorted leaves of 64, and a hash index | With the first row, the heaps above; they were not measured apart |
| Over half of a start parsed and packed the segments' sections | Snapshots of level 5 store the packed bytes | 18 s of CPU time for 2 million large tiles before; 68 s for 10 million after |
| A box over all time tested every segment | Bounds for each leaf | 192 ms for 2 million large tiles before; 270 ms for 10 million after |
| Finding a tile's segments visited all 9,000 later swaps | An index of the swaps by ranges of member versions | Deleting 1,024 large tiles: 2.1 s to 0.26 s |
| The compaction's scan built a record of every segment, and each page first counted the tree's whole tail | The catalog filters them, and skips blocks without a file | Not measured before; 0.57 s of CPU time until the first task |
| The status classified every replica set | It applies the changes since its last call, and reclassifies only the sets of nodes whose state has changed | 56 ms to 0.8 ms with 1 million sets on 1,000 nodes |
| After a restore, the search for lost tiles held a record of each while the storage nodes were down | It first looks for a file that could have one, and then keeps a bit per tile | A heap of 7 GiB was full, and the leader spent minutes in collections |

Wrong guesses:

- The heap exceeded the estimate by 47 bytes a tile, and G1's regions were suspected. The benchmark never advanced the collection watermark, so the catalog remembered every released id.
  That also made most of the 357 ms of a capture with small tiles. The estimate omits those ids, of which a cluster has 30 minutes' worth.
- `large_catalog.py` was thought to need only segments. It no longer ran at all, since its entries' latitudes had other units than the real tiles'.

T9 was last met without segments, on 8 vCPUs: 0.45 to 0.52 s, 20.9 against 21.1 ms, and a restart in 20 s. With segments, both runs of `large_catalog.py` had 3 vCPUs at a load
average of 120 to 160, and missed all three bounds. They cannot tell the load's part from the segments'. The small query was still getting faster when it was timed:
the leader's median fell from 90 ms in the first hundred to 57 ms in the second, and on the small catalog from 52 to 29 ms. It needs a run on an idle machine.

With 7 million segments a start exceeds 60 s on this machine. The next step would be to build the hash indexes on other threads; a larger `segment_bytes` avoids it.

## Not done

- An upload's comparison pins no layout. If a release overtakes it, the client retries.
- A selection still visits the rows of compacted tiles, for that hash. Its cost follows the tiles, and only the pages follow the segments.
- Each end of a member copies the end versions of its segments, so deleting all n members of a segment takes n² steps.
