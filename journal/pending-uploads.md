# An upload's candidates are fixed at its first decision

## Problem

The commit was optimistic: compare with the live tiles, ask again, and repeat for those that arrived meanwhile. A file whose round took longer than the interval
of a feed never committed (K843). It held a slot of its relay all that time (K844). And each decision decoded every tile with the upload's positions (K845).

The limit is two calls to the leader: one that names the comparisons, and one that commits. Each pair of overlapping files needs one comparison, by either of them.

## Options for the rounds

Only the last was built. The others fail by argument.

| Option | Verdict |
|---|---|
| Stop after n rounds, or count earlier comparisons against the limit of 32 | Misses a duplicate that arrives late |
| Block overlapping uploads during a last round | Bounded, but files of one day then commit one at a time, each with a round of comparisons inside the lock |
| Log a reservation | Survives an election, but costs a second Raft entry per tile and a feature level |
| Order the pending uploads in the leader's memory (chosen) | No change to the log. An election costs each pending upload one more round |

At its first decision an upload records the catalog's version, and its **predecessors**: the pending uploads whose bounds it meets. It is compared with those, and with no later tile.
That is safe because every later tile had this upload as a predecessor. Such a tile commits first only if its comparison found nothing. Otherwise it waits for the outcome,
and is then judged against the live tile by the ordinary rules, so `--replace` and groups have no second implementation. Waits point only backwards, so they have no cycle.

A relay renews its upload's lease every second, and the lease lasts 6 s. An upload that returns later, or to another leader, becomes the last in the order and keeps its results.
So safety needs no clock, and a relay of 0.6.0, which renews nothing, is as safe as before.

Overlapping uploads no longer wait for each other's Raft entries, unless both have `replace`: those could each record a group of the same tiles.

### What nearly went wrong

- The first design let `--keep-both` pass a pending upload unchecked, as if it had come later. If it also replaces a duplicate of the pending upload, that upload sees neither version,
  and is accepted although every serial order refuses it. So `--keep-both` is compared with pending uploads that lack the option. That is its only new cost.
- Whether a shared variable is constant came from the dataset's range, which lacks a pending upload. A new dataset has no range at all.
- A relay of 0.6.0 takes a reply without comparisons for an acknowledgement, so it is told to wait by an error. A leader of 0.6.0 answers an unknown method with `UNAVAILABLE`, so each
  renewal would have searched all coordinators. Both sides now state what they understand.

## Options for ensembles

| Option | Verdict |
|---|---|
| An index by positions and levels | Not built. Tiles that state no level, or other levels, must still be found, and the search by bounds needs the same exclusion. It takes an entry per tile on every coordinator |
| One hash of all levels per row | Not built. A member with a range of pressure levels could exclude nothing |
| A 16-bit tag per row and level name, read at the first visit (chosen) | 2 bytes per level and tile, only on the leader and in the blocks that such uploads search |

The searches still step over the other members' tags, so their time is linear, without decoding or allocation. At 10,000 members that is not measurable. A million were not tried.
A scalar whose name is no level's, such as `run`, does not exclude a copy, so the newest 32 runs are read. `RunSearch` finds those by the same tags.

## Measurements

A local cluster of 1 coordinator, 2 storage and 2 compute nodes, and its client, on 4 cores of a machine with a load average of 45 to 72. Members have 648 readings.

| 1,000 members, alternately | a9c5cd9b | c90395be |
|---|---|---|
| Seconds | 30.8, 32.4, 30.2 | 14.5, 14.9, 12.6 |
| The leader's CPU seconds | 25.8, 27.9, 26.6 | 5.8, 5.7, 4.5 |

That gain is of the tags and the concurrent commits together; they were not measured apart. One run each of c90395be, in one cluster and in this order:

| Members | Seconds | With `--keep-both` | The leader's CPU seconds | With `--keep-both` |
|---|---|---|---|---|
| 1,000 | 15.4 | 14.4 | 6.3 | 5.6 |
| 10,000 | 52.0 | 55.1 | 33.2 | 33.1 |

One run each of b44c14a4, which has the earlier comparer, so these gains are of the order and of the released slots alone:

| Case | The tester's figure | Now |
|---|---|---|
| 500,000 readings beside a feed of 4.5 stations a second | Not committed after 128 s | 9.0 s, and 9.3 s without the feed |
| Another user's small file beside 300 tracks | 174 s | 2.3 s, and 5.2 s as the idle cluster's first upload |

At e7d7d1a5 the small file took 8.4, 7.8 and 6.7 s, against 1.6, 1.5 and 1.4 s on the idle cluster, which misses the target of twice as long. Beside tracks of different days, which need no
comparison, it took 4.7 and 6.0 s, against 1.2 and 1.6 s. The nodes and both clients shared 4 cores, and the machine's load was 38 to 66, so most of that delay is not the check's.

Files that differ in `run` are still slow, since each is compared with up to 68 others, and its decisions rank the rest. One run each, with a load of 36 to 59:

| Version | 300 runs | 3,000 runs | The leader's CPU seconds for 3,000 |
|---|---|---|---|
| c90395be | 14.5 s | 128.1 s | 119.9 |
| With the new comparer, and no profile of a run that is not read | 8.7 s | 67.8 s | 64.2 |
| The same with `--keep-both` | | 18.5 s | 9.2 |

A flight recording of the leader had no single cause: 44% of its samples were in `findForUpload`, spread over the three searches and the selection.

Four commands ingested 60 sets of four nested subsets at once, into three coordinators: without a fault, with the leader killed, and with a relay killed. Each time, one file per set
was accepted and the others were conflicts. Before the fix of K841, the same check accepted up to 114 files of 60 sets, and passed with 30 sets.

## What it costs

- An upload that is fenced during its comparisons, as when a storage node with its copy restarts, is sent again by its client. The relay has deleted its spool by then.
- A duplicate of a pending upload waits for that upload's whole check, and for 6 s if its relay dies.
- A check that outlasts `upload_timeout_seconds` is still fenced.
