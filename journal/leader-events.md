# The leader's longest event

## Problem

One thread serves heartbeats, commands and every request. With 10 million tiles in 8.9 million segments, several reads took it hundreds of milliseconds or seconds, and nothing recorded that.

## Options

These were weighed by reasoning.

| Question | Option | Verdict |
|---|---|---|
| A long selection | Another thread, on a captured snapshot | A capture per query copies 140,000 leaves, and the search indexes' caches are not thread-safe |
| | **Steps on the loop** | Chosen. A snapshot's selection cannot change while it is retained, so a cursor by version suffices |
| The order of the steps | Each read yields to the loop by itself | 120 reads then put 120 steps before a heartbeat, and all end late |
| | **One queue; short reads first, long ones in turn** | Chosen |
| A selection's size | A larger share of the heap | 72 MB per query of the whole archive |
| | **Differences, in groups of 128** | Chosen. 0.25 bytes a file in a run of ids, and 1 to 2 otherwise |
| Naming a slow event | The class of its `Runnable` | Nearly always a stage of `CompletableFuture` |
| | **A sample of its stack** | Chosen |
| The benchmark's limit | Elapsed time | Measures the host's other load and the collector |
| | **The thread's CPU time** | Chosen. Both are printed |

## Measurements

10 million tiles in 8,943,600 segments, on 4 cores of a machine at a load average of 100 to 225, where elapsed times vary by a factor of four. "Before" is one run of `CatalogBenchmark`, in elapsed time, in which
each of these was one event. "After" is the range of up to three runs of `LargeCatalogBenchmark`, in CPU time. They were not run alternately. [Scaling](../docs/scaling.md#ten-million-tiles) has the last run.

| Longest event | Before | After |
|---|---|---|
| The first query, which derives the regions | 753 ms, for a small query | 40 to 72 ms, for one over all tiles |
| Selecting over all time | 397 ms in the median and 912 ms at most, for 1°, with its few pages | 16 to 30 ms, for the whole globe |
| Capturing a snapshot | 75 ms | 44 to 55 ms |
| A command that deletes 1,024 tiles | 208 ms | 145 to 148 ms; it was not changed |
| A purge of scattered tiles; of consecutive ones | Not measured | 100 ms; 147 ms with a limit of 32,768 changes, and 39 ms; 72 ms with 8,192 |

- A profile of reading the snapshot gave 40% to the two indexes of positions, so a second thread now builds them. No gain could be shown: 64 and 65 s before, and 70 and 94 s after, at a higher load.
- The in-process benchmark missed what the real cluster showed at once: after a restore every segment lacks its replicas, and the scans that decode them were the slowest events.
  They took 4,096 files per event, and now take 256. For `DefectiveTileCounter` that change came after the last run.
- A whole-archive plan for 831 nodes needs 296 MB, so the benchmark's stubs of 256 MiB refused it.
- Not measured: the continuous backup of this snapshot, `fetch-backup`, and a new member's catch-up, for lack of disk space.
