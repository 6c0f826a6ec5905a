# K38: many uploaders (partly open)

- **Found by** the project's own measurements, with 200 ingest commands.
- **How it showed.** Few commands sufficed on slow disks: see the table.
- **Cause.** Only the compute nodes' memory bounded the running uploads, at 32 per node; one storage node had 551 drafts. Their pieces waited for longer than
  their timeout of 20 s, after which each upload started over. Clients gave up on an attempt after about 100 s, and sent the tile again.
  With 1,344 uploads on one compute node, that node also exited with an `OutOfMemoryError`: when clients hang up, Netty reads all that they sent, and
  the input was released only after every ready connection had been read. A waiting upload on a reused connection could also hold a buffer of 256 KiB.
- **Fix.**
  - A storage node admits tiles of over 64 KiB in order of blob id, up to 32 MiB in flight (`WriteAdmission`). The others wait on their compute
    nodes for as long as it writes anything. An admission expires after 5 s in which the disk is not busy, so slow and dead senders do not block others.
  - A client waits for up to 20 times as long while its compute node is healthy and uploads end. A full queue on the compute node does not
    count against its retry timeout while they do.
  - A closed HTTP connection releases its input at once, and reads are of at most 8 KiB until a handler reads the body.
- **Failed attempts.** A limit at the leader was not released; see [upload admission](../unreleased/upload-admission.md). A limit on the received bytes
  cannot work, because a storage node accepts only 8 MiB, and the rest waits in the connections. With 48 MiB in flight, the second case below left 167 files for 96 tiles.
- **Cost.** The new call `admit_blob` adds a round trip per replica, and replication starts only once the compute node has 4 MiB of the tile. A storage
  node receives at most 8 large tiles at once; on unthrottled disks of a busy host, 96 tiles of 8 MB took 12.8 and 10.2 s, against 21.3 and 12.4 s before. An upload that hangs on a healthy compute node is retried
  later if other uploads end meanwhile.
- **Tests.** `WriteAdmissionTest`, `KelvinClientTest.uploadInAQueueWithoutProgressFailsAfterTheRetryTimeout`, and the last two of `ConnectionLimitsTest`.
  The client's longer wait has no test of its own.

Each case ran once, on two storage nodes and compute nodes of 128 MiB. The host had 32 cores and a load average of 100 to 220.

| Disk limit | Compute nodes | Commands and tiles | Before | After |
|---|---|---|---|---|
| Writes, 20 MiB/s | 16 | 8 of 64 tiles of 8 MB | All failed within 297 s, with 61 files on a node | All succeeded in 251 s (with 48 MiB in flight) |
| Syncs, 4 MiB/s | 3 | 3 of 32 tiles of 8 MB | Not run | All succeeded in 296 s, and left 117 files on a node |
| Writes, 12 MiB/s | 1 | 14 of 96 tiles of 1 MB | With admission alone, at 8 MiB/s, the compute node exited | All succeeded in 172 s |

## A saturated link

- **How it showed.** In virtual time, 12 of 24 writes of 4 MiB timed out on a link of 2 MiB/s.
- **Cause.** The disk is idle, so admissions expired after 5 s, and ever more tiles shared the link.
- **Fix.** Each received MiB extends the admission of its tile, and of those admitted with or after it, by 625 ms: to at most 5 s ahead, and 20 s in all.
- **Cost.** A sender of over 13 Mbit/s can hold its admissions for 20 s instead of 5. Without that limit, one slow relay could occupy a storage node for the whole of its tiles.
- **Tests.** `WriteAdmissionTest.writersWaitForASaturatedLink` and `admissionsOfSlowSendersExpire`.

Simultaneous HTTP uploads through two compute nodes, with `tbf` on the link into one of two storage nodes:

| Link | Tiles | Before | After |
|---|---|---|---|
| 40 Mbit/s | 48 of 8 MB | 132 s, 655 MB sent | 85 s, 408 MB sent |
| 20 Mbit/s | 48 of 4 MB | 148 s, 364 MB sent | 119 s, 290 MB sent |
| 20 Mbit/s | 32 of 8 MB, two runs | 20 and 6 acknowledged within 200 s | 10 and 10 |

**Failed attempt.** Commit 57b9dd03 allowed 8 MiB of large tiles in flight from each compute node to each storage node. At 20 Mbit/s, 32 tiles of 10 MB then took 157 s,
against 10 of them in 300 s. It did not help with many senders, and caused [K467](bug-K467-uploads-stay-on-slow-link.md), [K468](bug-K468-large-tiles-starve-later-upload.md) and
[K469](bug-K469-limiter-reduces-write-concurrency.md); the repair of K467 caused [K513](bug-K513-third-replica-aborted.md) and [K515](bug-K515-write-moves-to-unreachable-node.md). It is undone.

**Later fix.** Where the link needed over 20 s for eight tiles, as in the last row, pieces still timed out. A tile without another node to go to now waits while the link advances; see
[the decision](../saturated-storage-link.md). `WriteAdmissionTest.writersOfLargeTilesWaitForASaturatedLink`, the three tests after it and `UploadRelayTest` show it.

## 200 uploaders

200 Python threads uploaded tiles of 113 kB over HTTP for 45 s, to 3 coordinators, 4 storage nodes and 4 compute nodes, on 32 cores at a load of 100.
All 9,240 uploads were acknowledged at the first attempt, in 0.5 s (median) and at most 3.5 s, and the dataset had 9,240 tiles. The longest time without an
acknowledgement was 1.8 s. The leader did not change, and no node exited. This was one run; the leader's load still has no bound.

## Retest

An independent tester (a model): On c59ad42c, the fix held for 6 uploaders on slow disks and a killed relay; 200 uploaders were not tried.

An independent tester (a model): On 8f3705ca, 48 tiles of 10 MB succeeded in 114 s over a link of 40 Mbit/s, with one relay paused midway.

## 1,000 nodes (open)

The cluster now runs about 1,024 uploads at once, and three causes of the leader's load are removed. 360 commands can still overload it; [the runs](../observatory.md#1003-nodes) show how.

`UploadRelayTest.relayStaysLiveWhileAnOverloadedLeaderAnswersLate` is expected to fail. It shows the step that sustains the overload, not the overload itself: a relay whose heartbeats are answered after 3 s
reports that it is unhealthy, so its clients send their uploads again. A longer timeout would keep clients on a relay that is cut off, and was not tried on 1,000 nodes.
