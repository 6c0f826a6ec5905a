# Warming up whole queries

## Problem

The first 60 queries of the cold day took about 350 core-seconds, and its target allows about 180. The guess was that decoding and accumulating
were the largest part. They are a fifth. The rest is the price of 40 new JVMs: each loads, interprets, profiles and compiles the driver, the
executor, the transport and the blob store, which the [kernels' warm-up](jit-warm-up.md) does not run.

All figures are from seed 1 on a shared 32-vCPU AMD EPYC with a load of 35 to 100, and each is one run. "Full" is the cold day's 40 compute nodes on 24
cores. "Fifth" is every fifth tile on 8 nodes and 8 cores, with unthrottled disks. async-profiler ran on some or all compute nodes.

## The floor

Core-seconds of the compute nodes' threads on the fifth, for the same 60 queries four times without kept states:

| Round | Workers | Query loop | Network | Result and cache disk | C1 | C2 | All |
|---|---|---|---|---|---|---|---|
| 1 | 11.5 | 13.3 | 10.9 | 5.1 | 11.9 | 13.2 | 68.6 |
| 2 | 10.0 | 7.1 | 7.1 | 4.2 | 5.6 | 4.3 | 39.8 |
| 4 | 10.4 | 5.8 | 6.1 | 3.7 | 2.5 | 2.3 | 32.1 |

## Changes

`QueryWarmup` runs 200 queries on a `WarmupCluster` before the node joins: two storage and three compute nodes within the process, wired by the
same code as real ones, on loopback ports with a random secret. Only the leader is a stand-in. The files are tiles and segments, and each result is downloaded
over HTTP. An [earlier version](unreleased/query-warm-up.md) ran in the background, and so did nothing for a cluster that gets queries as soon as it is up.

Half of C2's time went to code that runs per query, task or chunk, and was compiled again at each new branch: `planChunk` alone took 29%.
The directives now leave that code to C1.

| Fifth | C1 | C2 | Query loop | All threads |
|---|---|---|---|---|
| Before | 11.5 | 12.1 | 12.5 | 64.4 |
| The warm-up alone, cut off after 11 s | 5.3 | 9.7 | 6.6 | 43.5 |
| The warm-up alone, complete, with compilations logged | 3.6 | 13.4 | 6.5 | 49.5 |
| **With the directives**, cut off after 11 s | 5.0 | 5.8 | 7.0 | 41.0 |

| Full | Workers | Query loop | Network | C1 | C2 | Compute nodes | Storage, clients, coordinators |
|---|---|---|---|---|---|---|---|
| 30 s on 24 cores, which end within the kernels' warm-up | 50 | 54 | 53 | 50 | 41 | 270 | 35, 18, 11 |
| 40 s on 24 cores, as 30 s on 32 | 48 | 30 | 37 | 18 | 21 | 168 | 32, 17, 9 |
| Complete | 47 | 29 | 37 | 13 | 22 | 164 | 32, 18, 9 |

The second row also keeps large callees out of `scanPage` and `refinePage`; that gained 1.5 s of C2, which is within the noise.
The waits hardly show the gain, since the disks were saturated. Peak memory of a 256 MiB node was 446 to 452 MiB with the profiler attached, of the 456 allowed.

**This is a trade-off.** A node's start takes about 26 CPU-seconds instead of 16. With cores to spare it takes 16 s instead of 10, on that busy machine. The default
limit is therefore 60 s, the steps run in the order of their benefit, and nodes under 256 MiB skip the queries.

| Warm-up queries | 24 | 124 | 224 | 324 | 424 | 524 |
|---|---|---|---|---|---|---|
| Seconds of compilation since the previous column | 2.0 | 3.4 | 1.4 | 0.7 | 0.6 | 0.3 |

## What failed

**Replaying the AOT cache's profiles.** The compute nodes' cache has none, and no linked classes: an incubator module disables the archived module graph,
which both need. CPU seconds of one JVM for the kernels' warm-up, the first 24 queries, and the next 100:

| Variant | Kernels | 24 | 100 |
|---|---|---|---|
| No cache | 14.4 | 6.4 | 9.3 |
| The Vector API loaded at run time | The cache cannot be created | | |
| The Vector API's classes on the boot class path, without replay | 14.0 | 5.1 | 7.7 |
| That, with replay | 17.7, 20.1 | 5.1, 5.0 | 6.9, 7.7 |
| That, with `SkipTier2IfPossible` | 13.7 | 5.5 | 7.8 |

The profiles save no compilation, so the seven `--add-exports` that the boot class path needs were not worth it.

## What remains

The day scans 4.1 billion readings. The workers take 12 ns for each, and all roles together 55, against a target of 10. **That target is missed.** No method
has more than 5% of the workers' time. The event loops and network threads have flat profiles too: a third of the latter is the kernel, mostly wake-ups.
A node gets about 75 tasks in these 60 queries, so its code is rarely in the processor's caches. Storage nodes and the leader have no warm-up.

## When the timeout cuts the warm-up short

On a slower processor (Intel Xeon, loaded), the kernels alone took the whole 30 s that the cold day allows 40 nodes on 32 cores, so no node ran the queries. With a timeout of 50 s, the
same 60 queries took 161 core-seconds instead of 266, and 12.9 s instead of 14.3. Busy cores also cost disk reads, because a query that waits for a core is not in the [disks' queues](read-window.md).

| CPU seconds of one node there, summed | Before | With the tiles written by the build |
|---|---|---|
| Generating, encoding and transcoding the tiles | 6.2 | 0.4 |
| The kernels; the first 3 of their 48 rounds take three quarters | 23.4 | 15.1 |
| 100 and 200 queries | 36.0, 41.6 | 25.7, 30.7 |

The build now writes the tiles. The queries start after 12 of the kernels' 48 rounds, which have 87% of their cost, and the remaining rounds follow.
Giving the kernels 60% of the timeout instead was wrong on a starved machine: they had 2 rounds, and the workers and C2 then took 151 core-seconds instead of 110.
