# Acknowledging a repeated upload

## Problem

The leader acknowledged an upload of known content if the catalog recorded any replica. A record stays while its node is dead, and until
a corrupt file is found. So a user who ingested a file again to restore a tile got a success while no copy existed, and might then delete
the file. A retry with the same request id, and the later of two concurrent uploads, were acknowledged in the same way.

## Options

They were compared by argument.

| Option | Outcome |
|---|---|
| Count only the replicas on live nodes | Misses corruption, and a node that died in the last 3 s |
| Always write new copies | Running a half-finished bulk ingest again would rewrite and then trim all that it had stored |
| Commit a new version | Earlier snapshots would stay unreadable, and a retry would not be idempotent |
| Have the replicas verify their copies | Chosen |

With two intact copies the leader acknowledges, and names those nodes. With none, the upload writes the blob again under its id. With
one, the leader first copies that one. It does not use the upload then, because `content_hash` is the client's claim, and two replicas
of a blob must not differ. A retry whose version has since been replaced or deleted still gets its first reply.

A repeated upload costs one whole read per replica; that was not timed. A first upload makes no additional call. The compute node resends
a request that takes more than 1.2 s, so concurrent confirmations of one blob are shared, and its timeout grows with the tile's length.

## Results

| Test | Before | Now |
|---|---|---|
| The six upload tests of `UnverifiedReplicaTest` | All fail | All pass |
| `repeat_ingest_without_copies`, on a running cluster | Acknowledged with corrupt copies | Restored, after corruption and after both nodes were killed |
| Simulation, whose writers now repeat uploads | 18 of 2,000 seeds acknowledge without two copies, with this fix and those of [disk-errors.md](unreleased/disk-errors.md) disabled | 0 of 5,800 |

Later testers found that the confirmations overload slow disks; [the bug's entry](bugs/bug-K6-repeated-ingest-without-copies.md) has those fixes.
Restoring a blob needs the same bytes, also from a later release: see [content-hashes.md](content-hashes.md).
