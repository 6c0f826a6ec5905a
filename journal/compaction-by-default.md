# Compaction by default

Two defects kept [compaction](compaction-job.md) from being the default. The options were weighed by reasoning, except where a figure is given.

## A release ignored the new segments' replicas

Inputs were deleted even if every copy of a new segment was known to be lost. Long queries hold inputs for an hour, so that window is real.

| Option | Verdict |
|---|---|
| Only wait until the segments have all replicas | Enough for a segment with one copy. With none, the readings are on the disks but unreadable, and the held space stops all compaction |
| A command that undoes the swap | A file would be in two ranges of layout versions, which changes every reader of a layout |
| **Wait, and build a lost segment's swap again from its retired inputs** | Chosen. It is an ordinary swap whose tasks read other files than it replaces. The catalog's check of reading counts applies unchanged, and no format is new |

The first sketch let a lost *retired* segment hold back a release too. Files are released in order of version, so that segment would have blocked its own release.
A rebuild also has to bypass the space budget and the pending batches, which wait for the very inputs that it reads. If a later swap has rewritten
some of the outputs, the rebuild takes both swaps; it can then exceed the limits of a batch, in which case it fails and the inputs stay.

## Compaction starved while queries waited for memory

It ran one task in 10 s over the whole cluster. A task also had no claim on memory: it polled for each step, gave up after 20 s, and returned its bytes between steps.

| Option | Verdict |
|---|---|
| Memory set aside on each node | Costs every query, with or without a backlog |
| A task as a query in admission | Its memory is known only step by step, from the indexes |
| **Report the awaited bytes as plans do, and keep the loan until the task ends** | Chosen. A task waits for at most one query's end for each rise of its loan |

Under overload a quarter of the nodes run one task each. That share is an estimate. The pause of 1 s on a node lets a query that needs all of its memory go between two tasks.

## The first scan of a term

A new leader counts all versions as old, so with the default on, every restart would have begun with a compaction, beside repair and the resumed queries. The first
scan now follows after a quarter of the quiet time. Elections more frequent than that postpone background compaction, but would also abandon its batches.

## Wrong guesses

| Failure | Cause |
|---|---|
| Seed 112: a repeated upload was acknowledged with a corrupt copy | A late duplicate of another member's upload had confirmed the segment 3 s before. The check knew the documented 10 minutes only for its own repeated uploads, and now starts them at any confirmation |
| `lose_segment_before_release` lost the segment's readings in 1 of its first 5 runs | The release trusted the catalog's replicas. Their nodes had been killed, and still counted as live until their timeout. The leader now asks the nodes for each segment's header directly before a release. A full read would repeat the read-back |

## Space

With `compaction_spare_bytes=0`, the files of 120 generated swaths (354 MB on 3 nodes, segments of 4 MiB) peaked at 1.107 times their size, and ended at 1.017. That is one run,
sampled every 20 ms, before transcoding. The limit counts a batch's inputs, and not the growth of the finished ones.

## Not done

- A release trusts that the latest snapshot's backup still exists. With every copy of it removed at once and no space for another, the inputs were released.
- A query that was accepted before a rebuild keeps the layout with the lost segment, and fails.
- No seed loses both copies of a segment, so rebuilds are tested with fake tasks and on real processes only.
