# Sizing the nodes' JVMs

## Problem

A storage node must stay within 128 MiB of resident memory, and a compute node within its budget plus 200 MiB. 1,000 nodes
must fit in 128 GiB. `JvmSizing` holds the options, for local clusters and for `kelvin node`.

Figures are from JDK 25 on 16 cores of a shared machine, after the 12 public queries ran at once two to six times on 37
million synthetic readings. Peak is `VmHWM`; private is `RssAnon`. Each is from one run.

## The heap's maximum is what becomes resident

The first guess was a small `-Xms` and a generous `-Xmx`, on the belief that Serial GC collects before it grows. It does
not: it promotes into the old generation until that reaches its maximum. A 16 MiB node had 85 MiB of old generation in use,
of which a full collection left 9 MiB. So every MiB of slack costs a MiB, and `-Xms` now equals `-Xmx`.

| Budget | Heap | Peak, MiB | Private, MiB | Limit, MiB |
|---|---|---|---|---|
| 16 MiB | up to 103 MiB | 231 | 184 | 216 |
| 16 MiB | 51 MiB | 178 | 131 | 216 |
| 1 GiB, 4 cores | 1,052 MiB | 1,254 | 1,206 | 1,224 |
| 1 GiB, 6 cores | 1,052 MiB | 1,283 | 1,256 | 1,224 |
| Storage | up to 40 MiB | 76 to 90 | 41 to 67 | 128 |

Native memory tracking of the last compute node: direct buffers 87 MiB, code 30, metaspace 26, the shared archive 14, and
compiler arenas 41 at their peak. Trimming glibc's heap returned 37 MiB, so compute nodes now trim every 5 s.

**The 1 GiB node missed its limit** in these runs. The JVM needs about 140 MiB, and the buffers are provided for one and a
half times, since three quarters of them can be on the heap and three quarters direct. The heap's slack was cut by 16 MiB
afterwards. Cutting more would let a node whose budget is fully reserved run out of heap, which is worse than the miss; the
rest has to come from the accumulators' share of the budget.

## Nodes of 256 MiB

One such node of 200 had peaked at 467 MiB, against a limit of 456. A harder load shows the miss on every node: the 12 public queries at once on the
full dataset, on 8 nodes with two workers each. The figures are the range of the 8 peaks in MiB, after two or three rounds, from one run each. Other
changes arrived between the rows.

| Change | Peak |
|---|---|
| Before, with native memory tracking | 487 to 502 |
| The payload pool counts buffers in use against its limit, now 5/8 of the buffers; 8 MiB less heap; one code heap; no C2 for the parser of tile pages | 449 to 455 |
| Profiling starts after 200 calls instead of 20; 4 MiB less heap | 433 to 439 |
| The same, on a later build whose rounds are twice as fast | 439 to 457 |
| That, with `-XX:C1MaxInlineSize=12` (dropped) | 438 to 451 |
| **That, with `MALLOC_MMAP_THRESHOLD_=131072` instead** | **431 to 439** |
| The same, with express slots for short queries | 436 to 442 |

The pool had kept a whole buffer budget of unused buffers, so direct memory peaked at 73 MiB; now it peaks at 46. The last 20 MiB were first blamed on
C2, but its largest compilation during queries takes 13 MiB. They were freed buffers: glibc raises its mapping threshold after the first free, and its heap
then fragments between trims. The fixed threshold costs about 0.3 core-seconds of page faults a round. Nodes of 1 GiB peak at 1,171 to 1,177 MiB.

The accumulators kept their 192 MiB, since less would refuse some queries. They have since [shrunk to 168](heap-bounds.md).

## AOT caches

A cache per role is recorded from a small cluster that ingests and runs queries. With `-XX:ArchiveRelocationMode=0` all
nodes share its pages. Means over 17 or 18 compute nodes of 16 MiB and 4 storage nodes, just after start:

| Role | Private, MiB: without, with | CPU to start, s: without, with |
|---|---|---|
| Compute | 58, 43 | 2.1, 1.3 |
| Storage | 49, 37 | 1.4, 0.9 |

Training takes about 19 s, so it happens only on the first start of 25 or more nodes. The cache did not shorten warm-up: the
first 12 queries took 23 s without it and 27 s with it. A compute node spends 15 s or more in C2 before its vector kernels
are all compiled, which a large cluster on one machine pays once per node.

## Finding the processes

Pid files can name a reused pid, and miss a node if the launcher dies between starting it and writing the file. The
launcher therefore scans the process list for command lines that name the cluster's configuration file. The class path
goes in the environment, because the JDK reads only the first 4 KiB of a command line.

After a quick restart the leader may still count a node's predecessor as live, so a node reports its pid, and `start-node`
waits for that pid.

Restarting a cluster with fewer and larger compute nodes first got queries refused for the old budget: a new leader presumes
every registered node live for a few seconds. `cluster start` now removes the dropped nodes before it returns.

## The young generation

A young collection took 4 to 10 ms whatever the generation's size, since it copies the plans and indexes of running tasks. Nodes of 1 GiB side by side, in
core-seconds of the collector per round of the 12 queries: 1.06 with 32 MiB, 0.44 with 128 MiB (chosen), 0.46 with 256 MiB, and 0.69 with 128 MiB and
`MaxTenuringThreshold=1`. The size is now an eighth of the budget, between 32 and 128 MiB. Nodes of 1 GiB then peak at 1,193 to 1,198 MiB, of the 1,224 allowed.

With the [payload arena](transport.md#one-arena-and-what-else-was-tried), 8 nodes of 256 MiB and one core peaked at 430 MiB in four rounds.

## Storage nodes after an ingest

On 243 machines, storage nodes reached 133 MiB over an ingest and the archive day. Two nodes without AOT caches, with 16 compute nodes and scale 0.15, show where it goes.
The first guess was a leak in the ingest. But it adds only 14 MiB: 8 of the payload arena, which queries keep from being freed, and compiled code and classes. The day
adds 26 of heap, in which a full collection leaves 7.

The garbage is probably the selected buckets, which were copied twice on the heap and stayed there until they were sent. They now go straight into a pooled buffer,
which removes up to 4 MiB per thread from the heap, and the heap has 30 MiB instead of 40.

| Peak of the two nodes in one run, MiB | Start | After the ingest | After the day |
|---|---|---|---|
| Before, with native memory tracking, which takes 1 MiB | | 91, 91 | 125, 126 |
| After | 77, 77 | 90, 91 | 117, 118 |
