# K194: queries with long expressions fill the compute nodes' heaps

- **Found by** an independent tester (a model).
- **How it showed.** 30 accepted queries of 575 KB each sent the compute nodes of 256 MiB into full collections, and all queries failed.
- **Cause.** The limit of 1,024 operations counts distinct ones, but the parser made objects for every occurrence. Drivers and executors each
  kept such a tree, charged at 4 and 3 bytes per character. The compiled form of an operation was not charged at all.
- **Fix.** `ExpressionPool` interns the subexpressions of a query on every role, and checks the limit after each expression. An executor's
  reservation has 640 bytes per distinct operation. A driver claims 64 bytes per character, up to 128 KiB, before it parses.

  | Retained heap, without the text | Before | After | After, with 8-byte references |
  |---|---|---|---|
  | Trees of 64 repetitive expressions, 192,508 characters | 2,806 KB | 12 KB | 21 KB |
  | Trees of 1,024 distinct operations, worst of five shapes | 92 KB | 72 KB | 121 KB |
  | Their `ScanPlan`, worst of five shapes | 321 KB | 321 KB | 497 KB |

- **Limits.** A driver that waits for its plan's memory holds the query's text without a charge. Only the leader's limit on query records bounds that.
- **Cost.** Up to 640 KiB more per query and node, and 128 KiB per driver. The error for too many operations gives a lower bound, not their number.
- **Tests.** `ExpressionPoolTest`, `PlanSizeTest.distinctOperationsAreChargedToTheDriverAndTheExecutors`.
- **Rerun.** The tester's 30 queries succeed on their first drivers, and no node exits.

## Retest

An independent tester (a model): On 1bbe9eb6, 30 dense queries succeeded, and 41 results equalled those of the earlier build.
