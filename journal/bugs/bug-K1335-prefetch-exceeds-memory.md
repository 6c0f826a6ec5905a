# K1335: prefetched input took a compute node beyond its memory

- **Found by** a developer (a model), in [the comparison with 0.6.0](../fix-costs.md#from-060-to-070).
- **How it showed.** In the 12 queries, nodes of 1 GiB and 2 cores peaked at 1,216 to 1,281 MiB. The sizing rule allows 1,228, and 0.6.0 took 1,165.
- **Cause.** Samples of `smaps` put the excess in the first seconds of the first round, in the payload arena and in separate mappings of up to 40 MiB beside it. A job of the [read window](../read-window.md)
  copied all its input into one payload. The arena has 80 MiB for a task pool of 64 and allocates by first fit, so such a payload often found no gap. It then got memory of its own, while the arena's
  free pages stayed resident. Responses, of at most 1.25 MiB, do not have that problem. The read window should not have been open at all, which is [K1336](bug-K1336-cached-reads-count-as-disk-reads.md).
- **Ruled out.** The JVM's options, heap, code cache, metaspace, compiler arenas and thread count are as in 0.6.0, and so is the memory after the start and after the ingest. The screening cache had mapped no file.
  The prefetch buffer is on the heap, which is resident anyway.
- **Failed attempt.** Closing a prefetched response on the network thread, instead of on the event loop, left the peak of the small set-up below at 1,200 MiB. It was dropped.
- **Fix.** `Prefetch.restoreContents` uses payloads of at most one read, or of one range if that is longer.
- **Cost.** One allocation for each 1.25 MiB. See the cold day below.
- **Test.** `PrefetchTest.prefetchedInputIsRestoredIntoPayloadsNoLongerThanARead` saw a payload of 20 MiB before.

## Measurements

2ac118d4 ran alternately with itself plus both fixes, on 16 of the 32 vCPUs of an AMD EPYC machine: `benchmarks/peer_setup.py GRANULES WORK QUERIES --steps concurrent`, with a new `WORK`.
All six runs had the digest `c13d96c14165e98d`.

| | Before | With both fixes |
|---|---|---|
| Peak of a compute node, MiB | 1,245, 1,251, 1,281 | 1,171, 1,168, 1,172 |
| Peak of a storage node, MiB | 146, 148, 144 | 110, 111, 120 |
| First round, s | 5.96, 5.06, 5.38 | 5.01, 5.62, 6.31 |
| Median round, s | 4.31, 3.93, 4.49 | 4.17, 4.47, 5.07 |
| Its core-seconds: storage nodes | 4.7, 4.6, 5.0 | 3.6, 3.8, 4.5 |
| Its core-seconds: compute nodes | 46.7, 44.9, 49.2 | 46.1, 49.4, 55.5 |
| The vCPUs' wait for their host during the whole run, s | 1.2, 1.1, 2.8 | 0.9, 17.9, 50.3 |

**The memory is back at that of 0.6.0, but no gain in time is shown.** The medians with the fixes are 4% worse. Their last two runs had a contended host, so the comparison of times needs repeating.

This fix alone ran on a small set-up: 333 granules, 2 storage nodes, and 2 compute nodes on 4 cores of a loaded machine. It peaked at 1,165, 1,161 and 1,171 MiB, in alternation with 1,174, 1,152 and 1,181 without it.
Those ranges overlap, since the read window opens only in some runs; two earlier runs without it reached 1,187 and 1,197. Its share of the gain at full size was not measured.

### The cold day

5c61434d ran alternately with 7bdf9a09, which adds both fixes: `benchmarks/cold_day.py` with `--cache-share 0.125 --query-count 60`. All six runs had the digest `710b460e0961`.

| | Before | With both fixes |
|---|---|---|
| Total, s | 10.3, 10.5, 10.4 | 10.5, 10.3, 10.4 |
| p95, s | 3.09, 3.04, 3.23 | 3.24, 2.86, 3.33 |
| Median, s | 1.86, 1.95, 1.96 | 1.90, 1.88, 1.71 |
| Longest, s | 3.86, 4.13, 3.80 | 4.27, 3.98, 3.57 |
| p95 of the cheaper half, s | 2.27, 2.36, 2.41 | 2.88, 2.72, 3.21 |
| Peak of a compute node, MiB | 423, 432, 429 | 423, 430, 421 |

Only the cheaper half's p95 differs beyond the variation: its median is 22% higher. The cause was not traced. One guess is that prefetching now starts later on a cold cluster.
