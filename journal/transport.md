# Moving tile bytes between nodes

## Problem

The 12 public queries read about 19 GB in 650,000 ranges, about 29 KB each, nearly all from different files. At the 1 ns a byte of a
first estimate, that is 19 of the 32 core-seconds that a 2-second run has on 16 cores. So the figure to minimize is CPU time per
byte, for sender and receiver together.

## Method

`ReadBenchmark` (storage module, test classes) reads random ranges of 400 cached files of 2 MiB over loopback, 1 MiB a request and 8
requests in flight, and divides the CPU time of both network threads by the bytes. The machine was a 32-core AMD EPYC virtual machine
with Linux 7.3 and a load average of 13 to 50 from other work, so the same build varied from 0.61 to 0.79 ns a byte between
series of runs. Each table is one series, and gives the range of three rounds. The switches for these runs were not kept.

## The first version was slower than the naive one

Mean range 30,000 bytes, ns a byte:

| Variant | System default (BBR) | Reno |
|---|---|---|
| `sendfile`, `TCP_CORK`, `SO_RCVLOWAT`, receive in place | 1.19 to 1.44 | **0.61 to 0.68** |
| No cork | 0.78 to 0.86 | 0.75 to 0.83 |
| No low watermark | 1.54 to 1.71 | 0.66 to 0.74 |
| Low watermark capped at 128 KiB instead of 512 KiB | 1.29 to 1.55 | 0.66 to 0.70 |
| Low watermark up to the whole payload | 1.34 to 1.45 | 0.63 to 0.67 |
| `pread` into one buffer, one write | 1.04 to 1.18 | 0.74 to 0.79 |
| Receive into Netty's buffers, then copy | 1.57 to 1.75 | 0.82 to 0.87 |
| Socket buffers fixed at 4 MiB | 1.37 to 1.59 | 0.66 to 0.68 |
| Socket buffers fixed at 256 KiB | 1.20 to 1.36 | 0.80 to 0.83 |

Corking was expected to help, and made the first version 60% slower. `perf` put over half of the sender's time in an interrupt
restore under `tcp_write_xmit` and in the timer interrupt after it. The machine's default congestion control is BBR, which paces
full packets with a high-resolution timer, and programming a timer is costly in a virtual machine.

Setting `TCP_CONGESTION` to Reno on the connected socket changed nothing (1.17 to 1.33), although `ss` then showed Reno: the
pacing that BBR had turned on stayed on. Set before `connect` and `listen`, it halved the cost. Reno is chosen because any user may
select it, and only for loopback addresses: on a real network the choice is the operator's, and has not been measured.

With Reno, each measure gains by itself: receiving in place 0.21, corking 0.14, `sendfile` 0.12 and the low watermark about 0.05 ns a
byte, which is near the noise. Fixed socket buffers gain nothing over the kernel's tuning.

## Short ranges

| Mean range | `sendfile` | `pread` into one buffer |
|---|---|---|
| 2,000 bytes | 6.7 to 9.2 | 2.7 to 3.0 |
| 8,000 bytes | 1.5 to 1.7 | 1.3 to 1.8 |
| 250,000 bytes | 0.45 to 0.52 | 0.69 to 0.75 |

A response whose mean range was under 8 KiB, such as tile indexes, was therefore read into one buffer. That path went when all ranges
became one write (see [below](#the-cost-is-per-request)).

## The roofline

The same transfers from a C program with blocking sockets, in a series in which the Java code took 0.75 to 0.79:

| System calls | Sender | Receiver | Sum |
|---|---|---|---|
| `sendfile`, corked | 0.26 to 0.29 | 0.31 to 0.34 | 0.60 (and once 1.02) |
| The same with `O_NOATIME` | 0.26 to 0.31 | 0.29 to 0.33 | 0.58 to 0.62 |
| `splice` into a pipe, then to the socket | 0.24 to 0.29 | 0.27 to 0.31 | 0.55 to 0.56 |
| `mmap` and one `writev` | 0.37 to 0.48 | 0.20 to 0.23 | 0.57 to 0.71 |
| `pread` and one `write` | 0.47 to 0.54 | 0.20 to 0.22 | 0.67 to 0.75 |
| `sendfile` to a Unix domain socket | 0.20 to 0.25 | 0.21 to 0.25 | 0.41 to 0.50 |

The Java code is within about 30% of C over TCP. Its own profile is flat, and led by cache misses on per-file objects; C1 alone costs
0.06 ns a byte more than C2. `splice` would need native calls for under 10%. A Unix domain socket gains about 25%, but only between
nodes on one host, and would bypass the packet filters and rate limits that fault and bandwidth tests rely on; it was not built.
What remains is to read fewer bytes, in longer ranges.

Without epoll (NIO, so no cork, low watermark or Reno) the cost is 1.04 to 1.07. With TLS from the JDK it is 2.5 to 3.4, which is why
`tls.between_nodes` is off by default.

## Other decisions, not measured

- **Two connections per peer.** A control call must not queue behind megabytes, nor behind a thread that `sendfile` has blocked on a
  cold disk. Both connections use one port: the hello names the class, and the server moves a bulk connection to a bulk thread.
- **A pool of whole buffers** (later replaced by [an arena](#one-arena-and-what-else-was-tried)). Netty's allocators do not pool buffers above their chunk size, and large chunks would be resident in each
  of 1,000 processes. `PayloadPool` keeps a bounded list, most recently used first, and frees it after an idle minute or two.
- **Silence retires a connection.** After a partition heals, TCP's backoff can keep the old connection mute for many seconds. A call that
  times out with nothing received sends later calls to a new connection; pending long polls keep the old one.
- **Finding the leader by duplication.** A short timeout would abandon calls that the leader holds on purpose. `LeaderClient` instead
  keeps the call open, and every 400 ms also asks the other coordinators, which refuse at once unless one of them leads.

## C2 on storage nodes

With coarse coordinates a request has fewer bytes, and a storage node's own code is over half of its time, so C2 was tried again. Two
of four storage nodes had it, during six rounds of the 12 queries on a loaded machine. A round then cost 1.7 s of CPU on each, against
2.2 s with C1 alone, but the first two rounds cost 3 s more, and resident memory rose from 82 to 105 MiB, of the 128 allowed. It
breaks even after about nine rounds. Storage nodes stay with C1.

## Fewer requests, longer ranges

After coarse coordinates, everything outside the worker threads cost more CPU than the workers did. Two ways to make reads larger were
tried on the 12 queries (6 compute nodes on 12 shared vCPUs; core-seconds per round). Neither was kept.

| Change | Storage | Compute, all threads | Merged, MB |
|---|---|---|---|
| Requests of 1 MiB (two rounds) | 8.4, 8.0 | 44.6, 41.9 | 150, 154 |
| Requests of 2 MiB | 8.2, 8.3 | 45.3, 42.8 | 166, 170 |
| Sections ordered by block, then tile (three alternating rounds) | 8.9, 9.4, 8.7 | 50.1, 49.0, 43.1 | 146 to 166 |
| By group of 4 blocks, then tile | 8.7, 8.6, 8.4 | 52.0, 48.5, 46.2 | 174 to 250 |
| By group of 16 blocks, then tile | 8.4, 8.1, 8.1 | 49.1, 47.9, 48.3 | 248 to 310 |

The guess was that the fixed cost of a request or a range dominates. Longer ranges save under a tenth on storage nodes, and the workers
lose that again, because a task then touches more cells than its core's cache holds.

## The cost is per request

With 10.2 GB a round, storage nodes' bulk threads still took 8.4 core-seconds, compute nodes' 5.2 and their `query` loops 6.0. The figures
here are for the 12 queries on 3 + 4 + 8 nodes that share 4 of 32 vCPUs of an AMD EPYC; rounds of one build differ by about 10%.

The floor, from a C program on the same files with blocking sockets, in ns a byte:

| Socket | Range | Request | Sender | Receiver |
|---|---|---|---|---|
| TCP | 30 KB | 250 KB | 0.26 | 0.24 |
| TCP | 30 KB | 3 MB | 0.22 | 0.17 |
| TCP, `splice` through a pipe | 30 KB | 1 MB | 0.19 | 0.18 |
| TCP | 120 KB | 1 MB | 0.17 | 0.17 |
| Unix domain | 30 KB | 1 MB | 0.14 | 0.18 |

A storage node spent 4.8 s in user mode for 333,000 ranges, and the guess was Netty's objects and pipeline call for each. Sending all ranges
from one loop of native `sendfile` calls (`RangeRegion`) saved only 0.5 s. Counting system calls then showed about one wake-up and 270
microseconds of user time per request, spread evenly over hundreds of methods: `processReady` alone took 4 microseconds a call. The likely
cause, which could not be confirmed without hardware counters, is that workers evict a network thread's code and data between two
requests. The earlier test of larger requests had found nothing because a task had under 1 MiB for each storage node anyway.

Core-seconds a round. Each row includes those above it; the third and fourth also include changes to the workers and the JIT options.

| Change | GB | Requests | Storage, bulk | Compute, bulk | `query` loop |
|---|---|---|---|---|---|
| Before | 10.2 | Not counted | 8.4 | 5.2 | 6.0 |
| One write per response; a task prefers a replica that it already asks; checksums and index parsing on the bulk thread | 10.2 | Not counted | 8.0 | 6.3 | 5.9 |
| Shared scans | 7.9 | 12,400 | 6.3 | 5.6 | 5.1 |
| Larger tasks, and requests of 4 MiB | 8.4 | 6,800 | 4.4, 4.7 | 4.1, 4.5 | 3.7, 3.9 |
| Frame heads in a buffer of the thread; shared column tables; no structural check of a stored index | 8.4 | | 3.9, 4.3 | 3.6, 4.3 | 3.3, 3.8 |
| Not kept: Unix domain sockets | 8.5 | 7,000 | 3.7 to 3.9 | 4.5, 4.6 | 4.1, 4.2 |

- The checksums cost the bulk thread 0.5 s. They were moved there to spare the workers a pass over bytes that had left the cache, but the
  workers' time did not fall (29.5 s and 30.7 s), presumably because the decoder then takes the same misses. The move stays, since a
  scan can no longer fail halfway on a corrupt range.
- The last kept row is within the noise in total. In the profile, Netty's buffers fell from 0.59 to 0.32 s and the format module's code from 0.21 to 0.10 s.
- Unix domain sockets saved the sender 0.4 s and cost the receiver as much.
- C1 allocates a capturing lambda through a native call. Letting C2 compile `DirectMethodHandle.allocateInstance` moved that time (0.08 s on
  the `query` loops) and did not remove it.
- Tile indexes are not kept for a later query with `"cache": false`, which promises to ignore all caches. Fetching the indexes of
  waiting tasks in bulk would save an estimated fifth of the requests, and was not built.

What remains is 4.4 s in the kernel, against 3.3 s for the C program, and about 4 s of user time in the bulk threads.

The host's other load changes all these times by a factor of two, so the rows above are comparable only roughly. In a quiet period, with the
builds run in turn (new, old, new; five rounds in all), the three columns fell from 3.5, 2.4 to 2.5 and 2.6 s to 2.1 to 2.2, 2.2 to 2.3
and 1.9 to 2.0 s.

## One arena, and what else was tried

The figures here are core-seconds per round of the 12 queries (7.8 GB), on 3 + 4 + 8 nodes that share 8 of 32 vCPUs of a busy AMD EPYC. Variants ran side
by side in one cluster, on two or four compute nodes each, and are scaled to 8; each is the mean of rounds 5 to 8 of one run. Differences under 0.3 are noise.

This machine makes memory costly. A dependent load over 512 MiB takes 325 ns, or 204 ns with huge pages, and the first touch of a page 0.7 to 3 ns a byte.

**The arena.** The pool of whole buffers still mapped and zeroed about 400 MB a round, because lengths vary. `PayloadArena` allocates from one region by first
fit. The nodes' page faults fell from about 110,000 to 20,000 a round, and the allocation, 0.35 s in the profile, left it. A first version failed to create
the region, and so showed the price of no reuse at all: 2 million faults and 6.5 s.

| Not kept | Result |
|---|---|
| Huge pages for the arena | Bulk threads 4.55 against 4.19, on nodes whose workers also did 8% more |
| A low watermark of up to 256 KiB or 4 MiB, not 1 MiB | 4.46 and 4.12 against 4.19, in proportion to the workers' time |
| Requests of 8 MiB in fixed windows of 32 MiB (alternating rounds) | All threads but the workers 24.5 against 24.7 |
| Each compute node pinned to one or two cores, or the storage nodes to one (three rounds each) | The same ratio to the workers' time, within 5% |
| `SCHED_BATCH` for bulk threads, or for all threads (five alternating rounds) | 20.1 and 19.4 against 20.5, with 55,000 switches in place of 87,000. A small query's hops would each wait for a time slice |
| Netty without its recycler and accessibility checks | Bulk threads 4.10 against 4.22 |
| Tiles written in one call, for large folios; 30% of their cached pages are single ones | No change in the C program below |

Other paths between the processes of one host, from a C program on the same files: ranges of 24 KB, 60 per request, and a receiver that touches every cache line.
Two runs, in ns a byte:

| Path | Sender | Receiver |
|---|---|---|
| `sendfile` to TCP, as built | 0.36 (and once 0.55) | 0.23, 0.26 |
| The same with `O_NOATIME` | 0.34, 0.36 | 0.21 |
| `splice` through a pipe to TCP | 0.33 | 0.20, 0.22 |
| `splice` to a pipe that the receiver reads | 0.21, 0.22 | 0.25, 0.27 |
| `sendfile` to a file that the receiver maps | 0.47, 0.53 | 0.09 |
| `pread` into memory that both map | 0.24, 0.27 | 0.08, 0.09 |

Only the last gains much: about 1.8 core-seconds a round. It was not built. The buffers of every compute node would count towards a storage node's 128 MiB, or
else need a second copy and flow control; it would bypass rate limits; and it helps only on one host.

## One core for a node's loops

Pinning whole nodes gained nothing, but a message passes between a node's network threads and its `query` loop, and between two of this machine's cores a cache line
takes 230 ns. With those threads on one core (`node.loop_core`) and the workers free, in three series of alternating rounds on 4 nodes of 2 cores:

| Rounds of each | The loops' core-seconds: free, pinned | Seconds per round: free, pinned |
|---|---|---|
| 5 | 7.9, 7.0 | 5.23, 5.01 |
| 9 | 7.9, 7.1 | 5.27, 5.13 |
| 6 | 7.8, 7.4 | 5.29, 5.32 |

Whole nodes pinned took 5.17 and 5.39 s in the first two. Query 12 alone varied more between runs than between the variants. The loops need about 0.2 cores per core of
workers, so the launcher pins them only on nodes of 2 or 3 cores.

All changes since `42a1699` together, those to the workers and reads included, on those 4 nodes in two alternating pairs of fresh clusters: in rounds 5 to 8, everything but
the workers took 17.6 and 16.3 core-seconds against 24.9 and 22.7, and a round 5.3 and 4.9 s against 6.4 and 6.0. Round 1 took 8.4 and 8.7 s against 11.0 and 11.3. The aim
was half; 7.5 of the remaining core-seconds are the storage nodes and the bulk threads.
