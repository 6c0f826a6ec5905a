# The scan and the compilers on a mixed archive

## Problem

Kernels ran about three times slower in a cluster than alone, and the archive day needed half the CPU time.

All figures are from every fifth tile of the archive at scale 1, seed 1, on a 32-vCPU AMD EPYC with a load of 40 to 90. "Alone" is one thread
that scans for the day's 240 queries without accumulating, and takes each chunk's best of 4 to 6 passes. Cluster figures are single runs.

## Where a fresh node's time went

Two nodes of 2 cores and 1 GiB, the day's first 100 queries, 61 core-seconds:

| Work | Share |
|---|---|
| The JIT compilers | 29% |
| Kernels that were not yet optimized | 9% |
| Optimized accumulators | 16% |
| Optimized decoding and scan | 16% |
| The collector | 2% |
| Control path, network, encoding and storing results | 28% |

Optimized, the scan took 5 to 7 ns a reading there, against 3.3 alone, where its input is in the processor's cache and interrupted passes do
not count. Small batches were a wrong guess: they average 790 readings for points, and 1,200 to 1,800 for the rest. The causes were:

- The warm-up had no tracks, no variables that unpack in float64, no shifts and no conditional values.
- The first read-only `ByteBuffer` loaded a subclass, which discarded 68 optimized methods.
- Small kernels and `ByteBuffer` accesses were inlined into their callers, and compiled again whenever one of those took a new branch.

## Compilation

Three nodes of one core and 256 MiB, 71 queries with outputs under 40 MB; core-seconds per node. The first two rows logged compilations.

| Change | Workers | C2 | C1 | All threads |
|---|---|---|---|---|
| Before | 4.7 | 3.0 | 2.8 | 17.1 |
| **22 warm-up queries on 7 smaller tiles, buffer classes loaded first, kernels not inlined** | 4.1 | 1.6 | 2.8 | 15.3 |
| The same queries again | 3.6 | 0.4 | 0.7 | 8.5 |

In one JVM on one core, with accumulators, the first pass took 11.6 s before, 6.3 with the new warm-up alone, and 7.9 and 8.9 with the new directives too.
That is too noisy to show a gain from the directives. The warm-up took 19.6 s before, 18.7 with its new queries, and 16.7 when it also sleeps while the
compilers work.

Variants side by side in one cluster, against an unchanged node:

| Variant | First 71 queries | The next ones |
|---|---|---|
| Thresholds x 0.05 for the control path, which nodes above 256 MiB had; **deleted** | 21.0 against 15.6 | 13.7 against 13.4 |
| No C1 inlining in the control path | 15.8 against 15.6 | 14.0 against 13.4 |
| Profiling in the interpreter, so that C1 compiles a method once | 16.5 against 16.9 | 15.9 against 16.7; the collector took 4 times as long |
| That, only for methods without loops | 12.1 against 12.1 | 11.3 against 11.8 |

A fresh node still spends about 6 core-seconds more than a warm one, two thirds of it on the control path, which has no warm-up.

## A process that runs for weeks

Thresholds matter only for the first minutes, so the control path has the same as all code. It stays with C1: C2 for everything
[took 170 core-seconds](jit-warm-up.md#ending-compilation-sooner), and a 256 MiB node has under 20 MiB to spare. `NmethodSweepActivity=0` keeps
unused kernels compiled; no run was long enough to test that. Peaks were 428 to 440 MiB of the 456 allowed, 1,170 of 1,224, and 90 to 105 of 128 on
storage nodes, which reached 116 without `TrimNativeHeapInterval`.

## The scan

The roofline is an estimate: three passes per column (unpack, predict, convert or select) of 2 cycles per 16 values at 2.6 GHz, plus the bytes at an assumed
10 GB/s. It ignores expressions. The last four rows ran in turns on one core, and gave the same batches. Nanoseconds a reading, with AVX-512:

| | Points | Images | Swaths | Tracks | All | Public queries |
|---|---|---|---|---|---|---|
| Columns; bytes a reading | 5.3; 5.9 | 4.5; 2.8 | 5.3; 3.0 | 5.6; 3.5 | 5.2; 3.9 | 3.5; 2.4 |
| Roofline | 1.4 | 0.9 | 1.1 | 1.2 | 1.1 | 0.7 |
| Without bounds checks or bucketed coordinates, in an earlier run | 3.51 | 3.37 | 2.95 | 3.48 | 3.33 | |
| With both | 5.74 | 3.96 | 4.33 | 4.56 | 4.70 | 2.09 |
| Widen and scale in one pass | 5.81 | 3.76 | 4.34 | 4.37 | 4.63 | 2.10 |
| One kernel each for `x / constant` and `x >> constant & constant` | 5.77 | 3.69 | 4.14 | 4.31 | 4.54 | 2.11 |
| **Select 32-bit keys before converting them; copy whole pages; skip empty words** | 5.74 | 3.33 | 3.99 | 4.16 | 4.37 | 2.08 |

Bounds checks alone cost 12% (3.67 and 3.76 against 4.10 and 4.23). The JVM has one switch for them, and the decoder reads uploaded bytes, so they are on.
With `-XX:UseAVX=2` the scan takes 1.3 times as long, and allocates no more.

The goal of half was missed. The largest item is now `RefinementDecoder.addResiduals`, a scalar loop with about 12% of the scan. Not tried: mapping an image's
rows and columns once each, and comparing packed integers in `where`. Both were [built later](scan-structure.md).

## TLS

Only C2 uses the AES-GCM instructions. Storage nodes now have the compute nodes' compiler options, and went from 26 to 35 ns a byte to 2.4 to 3.2, after 12
for their first 220 MB. CPU seconds of `kelvin query` for 142 MB over HTTPS, three runs each:

| Options | Seconds |
|---|---|
| C1 only | 5.8 to 6.7 |
| C2, with `com.sun.crypto` after 200 calls | 4.9 to 8.1 |
| That, after 5 calls | 3.2 to 4.9 |
| Only `GaloisCounterMode.implGCMCrypt` after 5 calls | 18 to 28 |
| **Only `GHASH.update` and `CounterMode.crypt` after 5 calls** | 2.5 to 3.1 |

Each further byte costs about 6 ns, including its write. C2 adds about 10 ms of CPU time to a short command.

## Options of one machine

Deleted: core pinning, the command line's fixed archive address and 4 connections with `--cluster`, and Reno on loopback. On a host whose default is BBR, the last
raised the 71 queries' storage time from 5.1 and 5.5 core-seconds to 6.9 and 7.2, and their compute time from 20.1 and 21.5 to 22.2 and 22.7. Every compute node of
256 MiB or more now touches its heap at start. The leader and the drivers take their allowance for a crowded host from `CrowdedHosts`; it was not rerun on 1,000 nodes.

Kept, because 1,000 nodes on one machine [rely on them](scaling.md): the shared AOT caches, shared sessions, and later compilation on nodes under 64 MiB.
