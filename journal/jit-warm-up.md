# Warming up a compute node

## Problem

A fresh cluster took 15 to 18 s for its first round of the 12 public queries, and about 5 s later on. Vector API code allocates an object
per operation until C2 has compiled it, every JVM compiles everything, and real queries were the first code to run.

## Warm-up before joining

`KernelWarmup` runs six queries on three generated tiles, including rows, merging and encoding, until a round stops allocating. It runs
before the node joins, and `cluster start` therefore waits for it. A background warm-up was not built: a node that takes tasks early runs them
tens of times slower, and delays the whole query. The price is about 7 CPU-seconds per node; a cluster of 8 nodes on 6 busy cores started in
9 to 14 s instead of 6. Nodes under 64 MiB skip it, since they exist to run by the hundred on one machine.

Seconds until it ends, and CPU seconds, on two cores of a shared AMD EPYC. These are single runs, which vary by about 30%.

| Options | Wall | CPU | Remark |
|---|---|---|---|
| Defaults | 7.8 | 15.5 | One kernel went on boxing |
| Vector API fallbacks excluded from C2, by a directive | 8.2 | 12.8 | Also boxed |
| That, without on-stack replacement | 9.5 | 13.1 | |
| That, with `FreqInlineSize=100` | 8.0 | 11.2 | No run with this option has boxed |
| Directive, no on-stack replacement, thresholds x 0.2 | 4.5 | 8.1 | |
| The same with thresholds x 0.05 | over 5.6 | | Boxed |
| **Directive, thresholds x 0.1, late on-stack replacement, `FreqInlineSize=100`** | **4.6** | **7.3** | Chosen |
| Directive, late on-stack replacement, the Vector API's thresholds x 0.1 as well | 6.5 | 10.8 | |

`FreqInlineSize=100` keeps each kernel a compilation of its own, so a deoptimized caller no longer takes its kernels with it. In steady state
it costs nothing against the default of 325 (6.62 and 6.61 ns a reading); 50 made result encoding 70% slower.

## First touch of the heap

In the first two or three rounds the collector's thread took 6 to 11 s on three nodes, against 1 s a round later: promotion touches fresh
pages, with all workers stopped. `AlwaysPreTouch` brought the first round to 1.1 s. It makes the whole budget resident at once, so the launcher
uses it only if the compute nodes' budgets are at most an eighth of the machine's memory.

## Result

The peer set-up on 16 vCPUs of a machine that ran nothing else, alternating, three fresh clusters each. The second commit also has the changes
of [scan-passes.md](scan-passes.md) and others' changes to coordinators.

| Commit | Round 1, s | Round 2 | Round 5 | JIT in round 5, core-s | Peak memory of a 1 GiB node, MiB |
|---|---|---|---|---|---|
| `6977483` | 17.7, 17.7, 15.4 | 6.8, 7.0, 5.4 | 5.1, 5.6, 4.2 | 8.5, 10.9, 8.4 | 1,244, 1,238, 1,235 |
| `cb4b712` | 8.3, 8.7, 7.6 | 5.3, 5.4, 4.9 | 4.7, 4.6, 4.2 | 4.3, 4.8, 3.8 | 1,167, 1,176, 1,174 |

The memory fell because nodes above 256 MiB now charge up to 64 MiB more of their buffers to the budget (`MemoryBudget`).

## What failed

| Experiment | Result |
|---|---|
| No uncommon traps (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) | The scan took 1.5 times as long, the costly expression 2.7 times |
| Netty, Protobuf, executor and driver compiled by C1 only | C2 fell from 3.1 to 0.6 s in round 4, while the event loops and C1 rose by 0.8 s. The gain is temporary and the loss is not |
| The AOT cache of large clusters, with method profiles | Compute nodes took 43.5 s in round 1 against 46.7, which is within the noise |

## What remains

Round 1 still costs compute nodes about twice a later round. Most of the excess is compiling and interpreting the control path (transport,
executor, driver, planner), which the warm-up does not run; that would need a whole query through a node's own sockets. Callers in the scan are
also still recompiled two or three times for branches that the warm-up's tiles do not take.
