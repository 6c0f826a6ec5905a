# K111: one cut link between two compute nodes fails a long query

- **Found by** an independent tester (a model).
- **How it showed.** A query of two minutes failed with `insufficient_nodes`, or kept evicting one node, although all nodes were live.
- **Cause.** The evicted end rejoined after 2 s, and met the same cut at the next merge. The time to redo its part counted as time in which
  the slice had been failing.
- **Fix.** An eviction clears the failures of the slices that lose a partial. After two evictions for one link, its two ends are not in
  the query together, unless the only participant fails too.
- **Rejected.** A probe between the two ends before a node rejoins: it needs a new call, and a link that drops only bulk traffic would pass it.
- **Cost.** A lasting cut still loses one node's work twice. If the link then recovers, that node stays out of the query.
- **Test.** The directed scenario `ComputeScenarios.cutLinkDuringLongQuery`, which fails under 10 of 10 seeds without the fix.
- **Rerun.** `history/07` passes, in one run; it depends on timing.

## Retest

An independent tester (a model): On 4d34641, a partitioned query succeeded with a cut link whose remaining end was then paused, and with all links between three compute nodes cut. Only the final states were checked, and the original long case was not rerun.
