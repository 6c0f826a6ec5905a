# K1336: reads from the page cache were treated as reads of a busy disk

- **Found by** a developer (a model), in the search for [K1335](bug-K1335-prefetch-exceeds-memory.md).
- **How it showed.** With all tiles in the page cache, storage nodes took 39 MiB more than in 0.6.0, and a third more CPU time. Compute nodes opened the [read window](../read-window.md),
  and limited each request to one read unit.
- **Causes.** The scrub now reads even cached pages from the disk. So the disk nearly always had a time per read, which readers take as a sign that their reads need it.
  Also, a request waits in the disk's queue while its file is not open, and an unmeasured disk charges a seek for it. The first round therefore showed a backlog.
- **Fix.** A response to ranges has a `disk_read_micros` of 1 unless a query has read from the disk in the last 10 s. The backlog in such a response does not open the read window.
  The answer to a probe still has the disk's time, whichever reads measured it.
- **Cost.** With both fixes, the p95 of the cold day's cheaper half is 22% higher. A hard disk is reported from a query's first read of it. [K1335](bug-K1335-prefetch-exceeds-memory.md#measurements) has the measurements.
- **Tests.** `ColdReadTest.responseFromThePageCacheReportsNoReadTimeAfterAScrub` and `PrefetchTest.queueThatThePageCacheServesStartsNoPrefetch` failed before.
