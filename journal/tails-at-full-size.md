# The day's tails on 243 machines

## Questions

One machine cannot answer these, because its nodes share cores, a page cache and a loopback interface that has no latency.

| Question | Smallest cluster that answers it |
|---|---|
| With whole hard disks, where does the day's time go, and which machines are last? | 3 + 40 + 200, the size at which large queries use nearly every node |
| Why are healthy nodes evicted? | The same: 51 machines evicted none |
| Do one slow compute node, or 120 queries in flight, still set the p95? | The same |

## Set-up

The machines and commands are those of [docs/scaling.md](../docs/scaling.md#the-day-on-243-machines), but a disk has 150 requests and 190 MiB a second, and a cache 36 MiB. The changes were tuned on seed 31.
The figures here are of seed 47: 870 segments, and 87 billion readings scanned in a day. "Before" is `a9c5cd9b`. "After" is `b8cbd571` with the leader's count of queries; later commits changed when a long admission queue is scheduled. The versions alternated on
the same data at feature level 6, each time with new processes and empty caches, and ran the day, the burst and the slow link in that order. The last two set `"cache": false`. Every run had the same results.

## The table

The first run of each version. A phase is the whole job, since its queries overlap.

| | The day, before | The day, after | Burst, before | Burst, after | Slow link, before | Slow link, after |
|---|---|---|---|---|---|---|
| Queries; in flight | 240; 12 | 240; 12 | 240; 120 | 240; 120 | 120; 12 | 120; 12 |
| **Time, s** | **93** | **93** | **76** | **76** | **89** | **51** |
| Limit: the bytes that were sent, at 8.0 GB/s | 29 | 29 | 33 | 35 | 21 | 21 |
| Limit: the requests that were made, on the mean disk; the busiest | 66; 73 | 61; 71 | 58; 68 | 51; 70 | 41; 48 | 33; 41 |
| Limit: the CPU time of the storage machines; of the compute machines | 51; 34 | 54; 35 | 50; 37 | 52; 35 | 36; 22 | 31; 18 |
| Storage machines finished: half, 90%, all | 88, 88, 89 | 88, 89, 89 | 69, 69, 70 | 73, 74, 74 | 80, 82, 83 | 49, 49, 50 |
| Compute machines finished: half, 90%, all | 88, 89, 90 | 89, 90, 92 | 70, 71, 73 | 74, 75, 76 | 80, 83, 89 | 49, 50, 50 |
| A query: median, slowest 1% | 3.9, 16 | 3.8, 15 | 32, 70 | 15, 75 | 5.9, 42 | 4.4, 14 |
| Storage machines: computing, sending, taken by the host, waiting, % | 17, 39, 11, 33 | 19, 41, 14, 27 | 19, 51, 19, 11 | 20, 51, 22, 8 | 10, 33, 9, 49 | 16, 46, 18, 21 |
| Compute machines: the same | 17, 20, 2, 61 | 18, 21, 3, 59 | 23, 28, 5, 44 | 21, 25, 4, 50 | 9, 16, 1, 74 | 15, 21, 2, 62 |
| Storage disks in use, % | 75 | 69 | 84 | 69 | 50 | 67 |
| GB from the disks; sent; merged | 382; 232; 8.4 | 362; 231; 8.4 | 340; 263; 13.1 | 315; 278; 9.1 | 230; 165; 3.9 | 197; 165; 3.9 |
| Queries' waits in all, s: planning, memory, execution, download | 59, 9, 885, 45 | 19, 11, 922, 43 | 45, 558, 6,792, 51 | 53, 2,486, 2,299, 53 | 5, 4, 978, 22 | 6, 5, 525, 23 |
| Evictions | 0 | 0 | 1,650 | 0 | 89 | 9 |
| The leader's cores | 0.31 | 0.44 | 0.72 | 0.74 | 0.29 | 0.32 |

The shares are measured as in [the first table](observatory.md). The very first day planned faster, presumably because no earlier day's kept states were in the catalog to search for.

## Why the last were last

- **The day has no tail of machines, but every wave of queries has one.** Tasks waited 95,000 s for reads, scanned for 2,500 and merged for 2,400. The last storage machines had lost 14 to 18 s to
  the host, against 10 for the median one, and sent 3.2 to 5.3 GB against 6.0. The slowest queries are scans of 5 to 8 GB among the first 12, which start together on new processes.
- **In the burst the storage machines' cores are full.** The last queries are now the largest ones. Before, one of 0.2 GB was among them.
- **With the slow link, the last compute machine had received a fifth of the median one's bytes.** After the verdict no query waits for it.

## Three alternating runs

| Seconds | Before | After |
|---|---|---|
| The day: total | 92.6, 94.9, 98.8 | 93.3, 96.2, 95.8 |
| Its p95 | 9.5, 9.6, 10.0 | 9.6, 9.3, 9.4 |
| The p95 of its cheap half | 6.4, 6.6, 7.1 | 6.4, 7.2, 7.6 |
| The burst: total | 75.7, 74.7, 76.4 | 76.2, 77.4, 78.8 |
| **The p95 of its cheap half** | 52.7, 49.1, 47.0 | **16.6, 20.6, 15.9** |
| The median of that half | 26.2, 26.7, 28.7 | 6.0, 5.7, 5.9 |
| The p95 of all | 60.4, 61.1, 55.3 | 60.9, 62.5, 63.6 |
| Queries that evicted a node, in the day and the burst | 72, 88, 39 | 0, 0, 0 |
| **One link at 10 Mbit/s: total** | 89.3, 64.0, 94.8 | **50.6, 51.4, 49.4** |
| **Its p95** | 24.5, 17.7, 25.8 | **11.3, 11.3, 11.1** |
| Those 120 queries without the fault, in one run: total; p95 | | 48.1; 10.1 |

On seed 31, in single runs of all 240 queries without caches: one slow link took 166 s with a p95 of 22.3 before, and 89 s with 7.6 after. Two slow links and three nodes at 5% of a core took 87 s with 7.5.
Their verdicts came within 7 s, and a repaired node was back after 12 s.

| Change | Its own gain | Its cost |
|---|---|---|
| [Slow nodes](slow-nodes-at-scale.md) | The slow link's rows, and the evictions | None that was measured |
| [The order in an overload](overload-order.md), which has its three parts apart | The cheap half's rows | Large queries wait for memory, and share less |
| [Moving reads](moving-reads.md) | 8% of the cold day where the disks are the limit. Here it saves 8% of the requests, and no time | 6% more CPU time on the storage machines |

## Ingest

The 200 commands took 227 s with the defaults, on uncapped disks, and the storage nodes sent 40 GB for comparisons. With seed 31, [an earlier run](observatory.md) had sent 168 GB. One track was refused as a
duplicate of another, as `a9c5cd9b` does too. Compaction took 256 s.

## What stands in the way

| Target | Result | Obstacle |
|---|---|---|
| The day within twice the limit of its bytes, at half the p95 | 3.2 times; the p95 is unchanged | The storage machines. Their disks are 69% busy and their cores 73%, counting the host's share, and in a wave one of the two is full. About half of that CPU time is the tunnel's |
| Disks read at most 1.2 times what they send | 1.57 times | A third of the requested bytes are coordinate residuals, of which a fifth are sent. That needs another tile format |
| The cheap half in a burst at 1.5 times its p95 with 12 in flight | 2.1 to 2.9 times | On seed 31 that half alone, submitted at once, takes 2.3 times |

The fourfold merge of another archive, 34 GB for 8 GB of results, did not show here: 8.4 GB were merged for 4.2. Nothing was changed for it.
