# K853: some of a compute node's memory was uncharged

- **Found by** the project's own review of its code and documents. The rows of footprints were a lead of an independent tester (a model).
- **How it showed.** One user submitted 250 medians with masks of 0.9 MiB to one compute node of 32 MiB. It exited with `OutOfMemoryError` when 62 had been accepted; in another run it was lost too. With the fix, all 250 succeeded, in one run.
  `TaskAllocationTest` compares what a scanner, its decoders, the outgoing contributions and the local partials retain with their charges. It has 82 queries: eight kinds of aggregate on five grids, with and without footprints.
  Every scanner was within its estimate. Nine tasks were not.

| Memory | Before | Cause | Fix |
|---|---|---|---|
| The text of queries that wait to be planned | Up to the leader's 512 MiB of records, on one node | A driver holds it before its plan has memory | `DriverTextBudget`: the leader starts such a driver only within an allowance per node |
| Rows of percentiles with footprints | 7.8 MB held, 4.2 MB charged | The charge was the planned size, and the limit four times that | `ContributionBudget` borrows the excess from the accumulators. If it cannot, the scan only counts its rows, and is repeated with that charge |
| Wide sums in contributions | 1.37 MB held, 1.15 MB charged | The exported copy of the overflow table has no estimate | The same |
| Rows of many inputs | 9.47 MB held, 9.27 MB charged | A buffer that doubles can be half empty | Beyond 32 KiB it keeps exact pages |
| Buckets of coordinates | Up to four times the reservation in flight | The reader noticed the excess on arrival | A request states `max_selected_bytes`, and the storage node sends nothing beyond it. The job reserves a margin |

- **Rejected.** Sending requests for buckets only while their whole length fits would take up to four rounds through each disk's queue. A driver that drops its text and fetches it again would still get all texts at once after a node's loss.
  Refusing rows beyond the planned size would fail queries that succeed today.
- **Cost.** A job reserves up to 256 KiB and a sixteenth of its unselected buckets more. One dense request, instead of 1.25 MiB of excess, makes a query's jobs on that node reserve whole columns.
  Of a burst of one user's queries with masks of 1 MiB, a node plans two at a time. The speed of ordinary queries was not measured again.
- **Limits.** The test follows references after the scan, so it misses garbage, and thread-local scratch arrays. A storage node of 0.6.0 ignores the limit. The text of explanations is bounded only by the leader's request bodies.
  A holder still takes a contribution that exceeds its receive pool, one at a time.
- **Tests.** `TaskAllocationTest`, `DriverTextBudgetTest`, `ReplicaReaderTest.bucketsStayWithinTheirReservation`, `BlobServiceTest.servesSelectedBucketsBeforeWholeRanges`.
