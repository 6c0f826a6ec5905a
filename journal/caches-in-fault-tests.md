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
