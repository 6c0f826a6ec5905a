# Warming up a compute node

[archive-scan.md](archive-scan.md) has the later changes: more warm-up queries, a fixed number of rounds, and no `compiler-commands.txt`.
[query-warm-up.md](query-warm-up.md) has the warm-up of the code around the kernels.

## Problem

A fresh cluster took 15 to 18 s for its first round of the 12 public queries, and about 5 s later on. Vector API code allocates an object
per operation until C2 has compiled it, every JVM compiles everything, and real queries were the first code to run.

## Warm-up before joining

`KernelWarmup` runs eight queries on five generated tiles, including rows, shared scans, merging and encoding, until its allocation stops falling. It runs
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
| Netty, Protobuf, executor and driver compiled by C1 only | C2 fell from 3.1 to 0.6 s in round 4, while the event loops and C1 rose by 0.8 s. It was dropped then, and adopted later (below) |
| The AOT cache of large clusters, with method profiles | Compute nodes took 43.5 s in round 1 against 46.7, which is within the noise |

## C2 for the kernels only

The compilers still took 5 core-seconds in round 6. By compilation time, 54% of C2's work during queries was the control path, and nearly all of it
from round 4 on. A method that runs once per task needs about 25 rounds to reach C2's threshold, and runs with profiling until then.

Variants ran side by side in one cluster, two of the 8 compute nodes each, on 4 of 32 vCPUs of a shared AMD EPYC. The figures are core-seconds
of all threads but the workers and the collector, scaled to 8 nodes, from one run. Differences under 1.5 are noise.

| Variant | Round 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Before | 81.6 | 33.1 | 26.8 | 23.2 | 21.8 | 17.4 |
| C2 only for listed classes, all thresholds x 0.1 | 74.3 | 27.8 | 17.1 | 19.5 | 19.0 | 17.2 |
| That, with Netty and the transport listed | 82.5 | 30.2 | 21.0 | 18.6 | 18.7 | 16.7 |
| **C2 only for listed classes, profiling starts as usual and ends at x 0.1** | 75.2 | 26.7 | 20.2 | 18.3 | 20.6 | 17.6 |

In another such run, whose baseline also logged its compilations, the list alone, at the usual thresholds, took C2 from 12.1 to 1.0 in round 3, and raised the event loops from 11.3 to 16.4; by
round 6 the gap in the loops was 2. C2 without inlining for the control path was worse than both, at 19.1 in round 6 against 15.6 and 14.2.

**This is a trade-off.** The event loops stay up to 20% slower for good, and from about round 7 the old setting would be ahead by up to 2 core-seconds
a round. Against that, the kernels no longer queue behind the control path, and a node that serves a few hundred queries a day does not
run profiling code for days. Listing Netty gains about 0.7 in the long run, and costs 3 to 4 in each of the first two rounds; it is left out. The last row was
chosen over the second because it takes about 10 MiB less ([jvm-sizing.md](jvm-sizing.md)).

A wrong pattern in the directives file only prints an error and is skipped: a wildcard may stand only at either end of a class name.

## Fewer recompilations

Half of the kernels' compilation in round 1 was recompilation. `-Xlog:deoptimization` showed class checks, because the warm-up had two classes of sink and
one kind of buffer per call, and untaken branches, because it had no swath near a pole or at night. With those added, and without profiled loop
predicates, one node had 43 deoptimizations in its first three rounds instead of 121. The two changes were not measured apart. The warm-up takes 6 to
7 s on two idle cores, as before, and reaches its limit of 8 s when a whole cluster starts on 16.

## Boxing that remains

In about half of all JVMs one optimized kernel still allocates a vector per iteration. `FloatVector.mul(float)` and the conversions have one type
profile for all callers. When the half-width species is its most frequent receiver, C2 inlines both classes, and keeps the box. The warm-up then never
reached its allocation limit, so it now also ends after 80 rounds without progress. Four JVMs per row:

| Option | JVMs that box | CPU ms per 100 warm-up rounds |
|---|---|---|
| None (chosen) | 2 | 774 and 790; 753 and 757 for those that box |
| `-XX:-UseBimorphicInlining` | 0 | 846 to 920 |
| `-XX:+IncrementalInlineForceCleanup` | 4 | 748 to 764 |
| `-XX:TypeProfileLevel=0` | 3 | |
| `-XX:Tier3DelayOn=1000` | 1 | |
| Longer profiling of the Vector API | 4 | |

## What remains

The compilers take about 2 core-seconds in round 6, half of it C1; the goal was 1. On 16 vCPUs of an idle machine the first four rounds took 5.0, 3.2, 3.0 and
3.0 s. A warm-up of the control path was not built: it needs a stand-in for the leader and for storage inside every compute node, and would shorten only round 1.

## Ending compilation sooner

Rounds 5 to 8 still cost about 3 core-seconds more than round 25. Variants ran side by side in one cluster on 8 of 32 vCPUs of a busy AMD EPYC. The figures are
core-seconds of all threads of the compute and storage nodes but the workers, scaled to the whole cluster. Each pair is from one run.

| Variant, against the state before it | Round 1 | Mean of the later rounds |
|---|---|---|
| **Thresholds x 0.05 for the control path** (`compiler-commands.txt`), measured with them on storage nodes too and a few more exclusions from C2 | 67.0 against 61.5 | 14.3 against 15.6 |
| **No C2 for the planner, except its code per section, nor for code per task or tile** | 59.6 against 62.4 | C2 0.6 against 1.3; planner threads 0.23 against 0.15; the sum was within the noise |
| C2 for 15 entry points of the transport and the blob store | 81.7 against 63.5 | 17.1 against 17.5; storage nodes peak at 117 MiB |
| C2 for Netty, the transport and the messages | 84.1 against 63.5 | 18.5 against 17.5 |
| C2 for those entry points, the messages, the driver and the executor | 89.0 against 63.5 | 20.9 against 17.5 |

The thresholds are a trade-off: they cost 5 core-seconds in round 1. Nodes of up to 256 MiB keep the usual ones, for lack of memory, and storage nodes, which
gained only 0.1. The first version also lowered them for the executor's kernels, and C2 then took half a second more in every round.

C2 for everything, in a cluster of its own, bounds what compilation can give: by round 14 the event loops and storage nodes took 2.7 core-seconds less, after
about 170 in C2. A segmented code cache, ordinary object headers, `C1MaxInlineSize=70` and a lower threshold for profiling alone changed nothing.

The kernels' warm-up needs 16 to 19 s with one core per node, so its limit is now 20 s instead of 8. It ends as soon as the kernels are compiled. C2 then takes 12
core-seconds in round 1 instead of 18. The rest of that round's excess is C1 (12), interpreted control code (7), and class loading and linking (4).
