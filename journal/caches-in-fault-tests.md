# Fault tests with a tile cache

## Problem

The scenarios query a few dozen tiles, which the compute nodes cache at the first query. A partition from the storage nodes five seconds into
the load then disturbs only the reads of new tiles and stolen tasks. The last query of a history was the evidence that every tile is still
readable, and it could be answered from the caches. No test failed because of this; it was found by reading the scenarios.

## Options

| Option | Result |
|---|---|
| No cache in any scenario | Rejected: the default configuration would go untested |
| Each scenario with and without the cache | Rejected: the scenarios are already the longest step, at 17 minutes on a loaded machine of 32 cores |
| No cache in the ten scenarios whose fault needs reads from storage; random faults both ways; a last query after a restart of the compute nodes with empty disks | Chosen. All ten pass with their limits unchanged |

## Two bugs from the first whole run

`outdate_caches` saw 284,414 cached bytes directly after a restart. The first guess was that stolen tasks had read a range twice. The
statistics also had shared readings, though, so a second query was running: the recomputation of a result that had been released just before
the backup. The follower that sent the backup had waited for the leader's catalog version, which a release or a revocation does not advance.
It now waits for the leader's log index.

One of 6,400 simulated seeds failed a query 26 s after its tile had become readable again. A `list_blobs` call had been lost in a partition
of 2 s, and no other inventory could start during its timeout of 30 s. A shorter timeout would fail the listings of slow disks. A requested
inventory now runs beside those of other nodes, and replaces its own node's if that has waited 5 s for a page. The query then takes 6.7 s.

## After the merge

The sections above describe 846ce79. With [its engine](engine-merge.md), the suite has 53 scenarios, and differs in these points:

| In 846ce79 | Now | Reason |
|---|---|---|
| Kept states were off, except in their own two scenarios | They are on wherever the cache is, except in seven scenarios whose queries must scan, spill or queue | The default configuration was the least tested one |
| Ten scenarios had no cache | 23 have none | The faults of blocks, disks, racks and hosts need reads too |
| The last query followed a restart of the compute nodes with empty disks | It sets `"cache": false`, and the history fails if it reports cached or reused bytes | It needs no restart in each of 55 histories |
| Three runs of random faults | Two: with the cache and kept states, and with neither | Most queries of the load force a strategy, and so scan through the cache anyway |

The first runs of the merged engine found one bug in it, and three in the tests:

| Symptom | Cause |
|---|---|
| A compute node had 12 to 15 spill files after a crash, under every seed of one directed scenario | A node deletes only the files that are named `*.spill` when it starts, and the files of spilled blocks had no suffix. Neither side had the bug alone |
| One of 6,400 seeds had a wrong median | The expected result was wrong. A reading at 3° was on a row's edge, and `21 * (410 / 35)` is 245.99999999999997. The simulation's own formula had never had the edge tolerance; no earlier seed drew such a grid |
| `skew_wall_clocks` once violated idempotency | The checker was wrong. Two concurrent puts of one content both got version 262, and it replayed the one without `replace` first |
| `outdate_kept_states` failed at the restore, and then at the next write | Collection now asks for the number of tiles that it will delete, and a restore skips versions, so a kept state's version can no longer name other tiles |

The burst of 500 queries in `test_overload.py` needed distinct filters: identical queries wait for the first without a plan, so the test
would have passed without filling the heap.
