# Priority at the storage nodes

## Problem

Each compute node kept [a window per storage node](storage-bandwidth.md), and shrank it to keep that node's queue short. With 200 readers the
windows sat at their minimum: requests were about 80 KB, and 200 minimal windows still made a queue of 340 ms, in which no query had priority.

## The queue moves into the storage node

Readers now send a job's ranges at once, with its deadline. `SendQueue` holds the requests, and opens no file until one starts. The hard part is
when to start the next: a write completes when the kernel has the bytes, and the link's queue lies beyond that. `SendWindow` polls
`tcpi_bytes_acked` of the busy sockets every 4 ms while requests wait, and keeps 30 ms of the measured rate unacknowledged. An acknowledgement
message would have added half again to the messages.

One storage process behind `tc tbf` on a veth pair, BBR, 200 connections with two reads of 150 KB each always pending, and a further connection
that repeats an urgent read of 100 KB. Each row is one run of 5 s on an overloaded machine. Headers take 4.4% at an MTU of 1,500.

| Link, MTU, shaper's buffer | Without a window: utilization; urgent p50, p95 in ms | With it |
|---|---|---|
| 400 Mbit/s, 60,000, 200 ms | 99%; 819, 2,090 | 100%; 35, 57 |
| 400 Mbit/s, 60,000, 50 ms | | 100%; 37, 59 |
| 400 Mbit/s, 60,000, 10 ms | 98%; 560, 2,429 | 99%; 21, 518 |
| 400 Mbit/s, 1,500, 200 ms | 92%; one read in 6,372 | 95%; 732, 968 |
| The same, with the urgent connection opened before the load | | 96%; 41, 67 |
| 400 Mbit/s, 1,500, 5 ms | 92%; 186, 938 | 96%; 110, 124 |
| 40 Mbit/s, 60,000, 200 ms, 50 connections | | 101%; 82, 157 |

| What failed | Numbers | Change |
|---|---|---|
| A connection without progress for 90 ms counted as paused, with a least window of 512 KiB | At 40 Mbit/s all looked paused, and the queue emptied into the sockets: p50 526 ms | The timeout is the time of three windows, and the least window 256 KiB |
| A paused connection did not count at all | With a buffer of 10 ms, 30 MB awaited retransmission | It counts toward a limit of four windows for 0.5 s: 10 MB |
| The reported backlog included repair's requests | Readers avoided the node, and repair took 83% of its link | It has only queries' requests: 20% |
| The guess that BBR caused the 732 ms | Reno gave 437 ms | None. That connection had 4 segments in flight with a congestion window of 20. The kernel's limit on a socket's packets in a local qdisc would explain it, but that is unproven |

A request that has waited 8 s is refused, and sent again with the same deadline. Otherwise a long queue would end in call timeouts, and then
serve requests that nobody awaits.

## Choosing a replica

A range goes to the replica with the least reported backlog, but to one that already has a request of the job unless its wait is twice as long.
`StorageLoadTest`'s model with 40 storage nodes, 60 readers and jobs of 40 tiles:

| Preference for an open request | 1 | 2 | 4 |
|---|---|---|---|
| KB per request | 53 | 61 | 61 |

The links were 100% busy in each case, also with 12 readers, and also when the backlog was ignored: equal nodes and uniform tiles need no
balancing. With one of 6 links slowed to a tenth, throughput is 84% of the healthy one, of 85% possible; with one hung, 83%.

Requests stay far below 1 MiB whenever a job's tiles are spread over many nodes. Only larger jobs change that.

## Waiting or hung

A request's age no longer says anything. A reader that has heard nothing from a node for twice its backlog sends an empty read, which skips the
queue but needs the same connection and the thread that blocks on the disk. Only a late probe causes a hedge, or a link that reports a quarter of
the median rate. In the saturated model there were no probes, pings or hedges, and a read outwaited the call timeout of 30 s without any hedge.

## Busy, slow or hung disks

With a queue per disk, the empty read no longer needs the thread that blocks, so a hung disk would have looked healthy. And a request that
waited for the disk was in no send queue, so it would have looked lost and been read twice.

| Option | Verdict, by reasoning |
|---|---|
| No hedges, as in the prototype | A hung or slow disk then holds up every query |
| Hedge by a request's age | A healthy queue is seconds deep at peak, when a duplicate costs most |
| The node delays the empty read while its disk is stalled | Needs no change in the reader, but piles up calls on a hung node, and cannot show a slow disk |
| **Every response reports the disk's backlog, time per read and current stall** | Chosen |

A stall of 0.5 s counts as an unanswered probe, so the existing hedges, failovers and reports apply. A disk is slow if a read takes four times the
median node's time and four times 12 ms; without the second bound, a hard disk beside flash or warm page caches would always be hedged. The loser of a
hedge is withdrawn from a slow node, but not from a silent one, where its timeout is the evidence for avoiding that node. The probe's timeout grows by
the disk's backlog, up to 1 s, since one late probe hedges all of a node's requests. `DiskLoadTest` has each case.

Bytes that fail their checksum exclude a replica only for that range. Ranges are now up to 1 MiB, so one that fails everywhere is read again by column
chunk, and a query need not wait for the repair of a tile whose replicas are damaged in neighbouring chunks.

## Longer requests

The guess was that a hard disk needs one long request per tile, at a replica that is the same for every reader, so that the storage node
merges more. The cold day with 60 queries, seed 1, whole tile units and the disk queue, on a machine with a load of five times its cores; all
digests were equal:

| Variant | Disk requests | GB from disks | Total, s | p95, s |
|---|---|---|---|---|
| **Requests of 1 MiB, to the replica with the shorter wait**; two runs | 27,700; 25,100 | 20.1; 19.2 | 31.6; 24.3 | 11.6; 9.1 |
| A tile's ranges in one request of up to 4 MiB, and 8 MiB per job and node | 25,000 | 19.3 | 27.9 | 15.3 |
| That, and a fixed replica per tile unless its wait is twice as long | 23,600 | 19.1 | 23.9 | 11.5 |

The differences are within the spread of the first row, so nothing was changed. A disk request already averages 760 KB of the 1.25 MiB at which
the node cuts it, and the node loads a tile's waiting requests together. A first attempt failed a third of the queries: a request may filter at most
4 MiB by buckets, which 1 MiB of expected bytes never exceeds.

## Not solved

- The reads of a cancelled query stay in the storage nodes' queues.
- CPU per request did not fall. The frame's header now shares a packet with a single range, and adjacent ranges share a `sendfile`, but
  `ReadBenchmark` over loopback gives 0.80 to 1.14 ns per byte for requests of 100 KB, against 0.90 to 1.13 before.
- The window does not react to packet loss, so a link with a buffer under 30 ms drops packets.
- Each network thread has a queue of its own, and deadlines are ordered only within one.
