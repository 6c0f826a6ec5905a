# Keeping storage nodes busy

The windows and `HedgeTimer` described here were later [replaced](storage-priority.md), and `Prefetcher` by a [disk queue](disk-queue.md).

## Problem

At full size the storage nodes' links or disks are the limit, and a query should use 85% of their sum. With links capped and page
caches dropped every 2 s, long queries reached 59 to 81%. Capped disks had not been tried.

Unless stated otherwise, figures are from 12 storage and 60 compute nodes on separate 1-core virtual machines, whose traffic goes through
tunnels, and each is from one run. The queries are `globe-sum` (7.2 GB) and `pacific-mean` (0.84 GB) of `benchmarks/scale_out.py`. A
share is bytes read over the command's whole time, divided by the summed caps. Each storage machine's counters were sampled every 0.1 s.

## Ranges were bound to a replica too early

A task sent all its requests at once, each tile to the replica to which this node had the fewest bytes outstanding. That says almost
nothing about the load from 59 other nodes. Tasks piled up behind the storage nodes that chance had given more, and the others idled:
the links ran at 85 to 95% in a short query, and at 70 to 90% through the last 2 s of a long one.

Now a range waits on the compute node until one of its replicas has room in a window (`Replica`). A fast replica frees its window
sooner and takes more, so no message about load is needed. The window held about 100 ms of what the replica delivers, from 256 KiB to
32 MiB, so it does not split the requests to an idle node. It starts again at 1 MiB after an idle second, since a large window left from
a quiet period would bind a whole short query at once. The constants are first guesses. Waiting ranges leave in order of query size, so a
short query waits for at most one window of a long one. The windows were [made smaller later](scheduling.md#the-queue-at-the-storage-nodes).

| Links of 400 Mbit/s | Early binding | Windows |
|---|---|---|
| Links while the query reads | 85 to 100% | 97 to 100%, from the first 0.1 s |
| Long query | 80% | 89% (`auto`), 92% (`partitioned`); 77% for the first query of cold JVMs |
| Short query, `auto` | 62, 65, 64% | 66, 68%; 52 and 47% on storage nodes that had just restarted |

| Rejected, by reasoning | Why |
|---|---|
| Queue lengths in each response | A node hears from a replica too rarely, and all would move to the same one |
| The driver assigns replicas | It cannot see other queries, the scrub or a slow disk |
| More task slots for read-ahead | 180 tasks in flight already kept 12 links full |

A failure marks the replica as failed for the waiting ranges too. Otherwise each window of them would take a timeout of its own.

## The disks read over three times the bytes

The guess was that cold reads block the sending threads. With fast disks they did not matter, but the counters showed 22 to 27 GB read
from the disks for 7.2 GB sent. Linux's read-ahead (up to 8 MiB on these machines) ran past each range into columns that no task needed.

Tiles are now opened with `POSIX_FADV_RANDOM`, and a request starts all its ranges with `POSIX_FADV_WILLNEED` (`Prefetcher`). To spare
a system call per cached range, a request first probes one byte with `RWF_NOWAIT`; after a miss, it prefetches for a second without probing.
`WILLNEED` alone, without `RANDOM` and for requests of several ranges only, left the excess as it was (23 GB).

The scrub, at 8 MiB/s, then took a sixth of a capped disk. While reads outpace it, it now verifies one byte for every 32 that they send.

| Disks of 48 MiB/s | Read from the disks | Long query | Short query |
|---|---|---|---|
| Before | 27.1 GB | 24% | 15% |
| Windows and exact reads | 8.6 GB | 77% | 50% |
| The same, with the scrub turned off | 7.3 GB | 89% | 74, 75% |
| With the scrub that yields, on 40 + 200 machines | Not sampled | 92% | 69% |

## Hedging an overdue read

On 40 + 200 machines, `partitioned` and `hybrid` had read nearly everything after about 13 s, like the others, and ended 3 to 6 s later, with
the cluster almost idle and 17 to 31 tasks duplicated. Each storage machine had retransmitted over 3,000 segments, against 23 with capped
disks. The guess is that a few connections were in TCP's retransmission backoff; a task is duplicated only after four mean latencies, 4 s there.

An overdue range is now requested from another replica too (`HedgeTimer`). A threshold on a request's age was rejected by reasoning: when a
query saturates the storage nodes, all of its first requests exceed it. Instead the node hedges once it has had no response at all for 200 ms,
or for six mean intervals. One stuck connection is thus not hedged while other responses keep arriving, even if they are other queries'.

| 5 + 25 machines, links of 400 Mbit/s; seconds | No loss, hedged | 10% loss, not hedged | 10% loss, hedged |
|---|---|---|---|
| Long query, `partitioned` | 12.35, 12.33 | 12.91, 13.74, 12.77 | 12.65, 13.04, 12.82 |
| Short query, `partitioned` | 1.88 | 3.45, 2.46, 2.45 | 2.10, 2.22, 2.09 |
| Short query, `hybrid` | 1.78 | 2.26, 2.63, 2.43 | 2.09, 2.33, 2.09 |

The runs with loss alternated. Loss adds up to 1.6 s without hedging and up to 0.7 s with it, for at most 2% more bytes. That fits the guess,
but does not prove it: a tail of 3 to 6 s did not appear at this size, and nothing explains why only two strategies had it.

## Not solved

- A query that needs 1.4 s of the links spends 0.45 s or more outside that: starting the command, planning, the last tasks, merging and
  the download.
- Whether hedging removes the tail on 40 + 200 machines is not known: that many machines could not be started again.
- A storage node serves its connections equally, whatever their queries' sizes; [scheduling.md](scheduling.md) has what that costs.
