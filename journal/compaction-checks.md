# The checks of compaction

Compaction is the first code that deletes live files. These checks were written from its documents, after it was built and independently of it.
[Testing](../docs/testing.md#compaction) describes the simulation's. Every run shared 32 cores at a load average of 26 to 265, so no time here is a measurement.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where does a seed compact? | In a share of the existing seeds; in a test of its own | Its own. A further random draw would change every existing seed. Seeds 0 to 7 have the same 86,537 trace lines before and after |
| What is the oracle of a layout? | The catalog's member counts; the indexes on the disks | The disks. A swap already compares the counts, and equal counts can hide one chunk twice and another missing |
| When is it checked? | After every event; when files change | After each command that changes tiles or files, and each deletion on a storage node. Only those can break it without a fault |
| How are the steps reached? | Random faults at messages; a script for each | Both. The 117 pairs of a step and a fault are one parameterized script |
| A build needs 4 MiB, as much as a simulated node has | Larger nodes; scaled loans | Loans count a sixteenth, so that queries keep their passes and spills. The simulation therefore says nothing about compaction's real memory |

## Results

| Run | Count | Result |
|---|---|---|
| Random seeds 0 to 2,499 | 12,166 faults; 18,558 swaps, of which 3,243 were during a query, 4,046 rewrote segments and 1,330 had an ended tile; 14,885 queries of segments, of which 2,167 had a snapshot before the swap and 912 a kept state; 12,643 recomputations in a later layout | No lost chunk and no wrong result. Seed 1,608 failed through the checker; see below |
| Each fault at each step | 117 cases, 2 seeds each | Passed |
| Real processes: random faults beside continuous compaction | 3 runs of 45 s: 82 faults, 51 compactions, 306 results | Passed |
| Every process killed as a segment is written, and as one is deleted | 3 runs | Passed. The disks are tmpfs, so only the simulation loses unsynced tiles |
| Coordinators rolled back across a compaction and a rewrite, and that catalog restored | 4 runs after the second fix | Passed. In two earlier runs the leader's log showed 32 adopted tiles |
| A sector lost in both copies of every segment; then a segment lost, and its files ingested again | 4 runs | The first part passed in all, and the second in two; see below |
| Random queries on rewritten segments of mixed schemas, with deleted members | 2 runs after the first fix, 112 results | Equal to the reference |
| 14 of the real sample files, each as a dataset: the sum, count and maximum of every variable before and after | 1,663 arrays | Equal. One file got no segment |

Those seeds ran before the two fixes, and before the simulation's reads went through the disk queue; 20 were repeated afterwards. The runs on real processes are not yet jobs of the queue, which
needs five passes of each.

## Bugs

| Bug | Effect | Fix |
|---|---|---|
| A tile's `reading_count` includes the readings that ingest drops for invalid coordinates, and a segment counts stored ones | Every swap of a batch with such a tile was rejected, for good. Adoption had the same comparison, so with only the swap fixed, a restore would have skipped those tiles and offered their only copies for deletion | Both compare the sum of the tile's sections |
| An adopted tile's deleted file stayed retired until `enable-collection` | The status showed 24 unavailable tiles that were in segments, just when an operator decides on a deletion | Adoption releases a file without replicas |

No seed could find either: the simulation's tiles all have valid coordinates, and it has no restore. The first run on the random queries' varied tiles
found the first. Variety of data was worth more than further interleavings.

## The checks can fail

Each of these changes to the product failed seed 0.

| Change | Caught by |
|---|---|
| Active queries pin no layout | The check of a release |
| A swap omits a segment, and the catalog compares no counts | The chunks of the layout |
| A swap names copies on other nodes | Durable copies at the swap |
| The outputs are deleted as the swap is submitted | The same |
| A task ignores excluded members | A wrong sum |
| A rewrite keeps purged members | A stale segment at the end |
| Inputs are never released | Retired files at the end |
| A task sometimes keeps its memory | Borrowed bytes at the end |

The runs on real processes are commit 154f736, which the next commit removes, since none has passed five times. The scenario of a lost segment passed 2 of 4:
its deletion had not destroyed the segment, and its last correction has not been run.

## Wrong guesses

| Failure | Cause |
|---|---|
| Seed 127: a repeated upload was acknowledged while one copy of a segment was corrupt | The leader remembers a segment's confirmation for 10 minutes, by [design](segment-catalog.md#repeated-uploads). That is weaker than for a tile's own file. The guarantees now say so, and the check allows that period for segments only |
| Seed 113: a snapshot was rejected as too new | The client named a version that no client could have known |
| Seed 1,608: a segment stayed stale | The last request came before the last purge. An ended tile without a file was invisible to the wait |
| A query gave the right result after both files of a segment were unlinked, twice | Once a quarantined copy restored it. The other time no node noticed a loss, probably since they had the files open |
| With 12 query clients, a run of 45 s had one batch | Queries always waited for memory, so compaction ran one task in 10 s. With 3 clients a run had 21 batches |

## Not checked, or open

This was the state of release 0.5.0. [Compaction by default](compaction-by-default.md) continues it.

- Restores under random faults, and with several datasets. Nor that a release waits for the catalog's backup, which the simulated leader lacks.
- Segments above 2 MiB, batches at their limits, the limit of 10% on spare space, and tiles that an earlier release wrote.
- Background compaction on real processes: its quiet time is an hour.
- From the code: a release does not look at the replicas of the swap's outputs, so it deletes intact inputs even if a new segment is known to be lost.
- From the code: a swap takes a version, so on an idle cluster it starts the retention of a snapshot that would otherwise have stayed the latest.
