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
