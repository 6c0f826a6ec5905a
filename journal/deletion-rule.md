# One rule for every deletion

## Problem

Five places sent deletions of tiles' files, each with its own conditions. Trimming read the remaining copies, but the release after a swap compared headers (K730), counted nodes in
maintenance (K731) and trusted a remembered backup (K733). Collection after a restore decided by blob id (K734). Repair and trimming disagreed on which replicas a drain has (K732).

## Decision

`DeletionGuard` sends every such deletion, which `ArchitectureTest` enforces, and `RedundancyCheck` is the rule. A check keeps the copies that were read for one decision, and is
evaluated against the nodes' states in the step of the event loop that submits the command. The options were compared by argument, unless a number is given.

| Question | Options | Choice |
|---|---|---|
| Which files replace a retired one? | The swap's outputs; or the present files of its retained tiles | The latter. A tile can move to files that no swap has written. Those that provably have only its other chunks are left out ([K1003](bugs/bug-K1003-release-waits-for-neighbors.md)) |
| How is the page cache bypassed? | Evict the file first; or direct I/O | Direct I/O, which leaves hot files cached. Pages are evicted after a mismatch, or the second verification would find them intact |
| When is a segment read? | After the write and before the release; or only before the release | Only then: with both, a compaction moves 7 bytes on the disks for each byte of input, and now 5 |
| How is a backup verified? | The holder parses its frames; or the leader compares what it reads back with what it wrote | The latter needs no new call, so it works with nodes of 0.6.0, and finds missing files and truncation |
| How often? | For each decision; at a fixed interval; or in proportion to its duration | 50 times its duration. Trimming decides for a few files at a time, and a large snapshot takes seconds |
| A node is late during a long release | Start again; or read only what is missing | The latter, for ten rounds, since some node of a large cluster is always late |

## What the rule does not cover

- A node that was down at a release deletes its copy when it returns. That is checked again only while tiles are lost.
- The status counts a running node in maintenance or in a drain, although no deletion relies on it. Its copies can be read, and the documented rolling restart waits for a count of 0.

## Unverified replicas

| Option | Verdict |
|---|---|
| A mark for each replica in the catalog | Exact, but up to millions of entries for one disk |
| The node restarts its scrub at full speed | The scrub can be off, and the node does not know which files the leader has recorded unread |
| **One position for each node in the catalog** | Chosen. The census, which works on sets of nodes, can use it. It reads the node's verified files again too |

## Unlinked files

Known entry 60 was a query that succeeded after both files of a segment were unlinked. It repeats: a storage node serves the file from its cached descriptor, which
`/proc/PID/fd` shows as deleted, and the result is right. The next inventory found the loss, after 50 s, and queries then failed with `data_unavailable`. Confirmations open the file by
its path, so neither an acknowledgement nor a deletion relies on such a copy. Nothing was changed.

## Costs

Seconds of three alternating runs of release 0.6.0 and of this change, with the other fixes of its day. The cluster has 4 storage nodes, one compute node and 48 tiles (125 MB), in 15 segments
afterwards. It ran on 8 cores of a machine at a load of about 90, so only large differences would show.

| Step | 0.6.0 | Now |
|---|---|---|
| Repeated ingest of plain tiles | 10.5, 8.1, 4.8 | 9.9, 7.3, 5.3 |
| Drain of one node | 1.4, 1.1, 1.2 | 1.4, 2.0, 1.5 |
| Compaction, until the release | 11.4, 10.1, 6.6 | 9.0, 11.0, 7.5 |
| Repeated ingest of compacted tiles | 9.4, 7.1, 5.2 | 10.9, 8.9, 4.7 |

A repeated ingest of one tile in 225 segments, on disks that take 330 ms for each open, takes 188 s; it used to fail after 120 s.

Queries take no new step. The reads of tiles and segments wait in the disk queue, within repair's share. Those of backups do not, and are bounded by their fiftieth of the time.
The cold day was not measured again.
