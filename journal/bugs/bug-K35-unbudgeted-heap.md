# K35: plans are outside a compute node's budget

- **Found by** the project's own measurements.
- **How it showed.** Full plans beside full accumulators could exhaust a compute node's heap.
- **Cause.** `PlanMemory` limited plans to a sixth of the accumulator memory, but took that from the heap's slack. A single plan, or a replacement
  driver's, could exceed even that. Explanations and first pages of tiles were not counted.
- **Fix.** Small and large plans each have 4 MiB of the slack, and borrow the rest from `AccumulatorPool`. Heartbeats report the loan, and the leader
  withholds it; what a waiting plan lacks goes only to small queries. Explanations claim memory like drivers, and at most 2 to 8 first pages are fetched at
  a time. The executor's buffers are the subject of K104 to K107.
- **No deadlock.** Queued drivers keep their plans, so the head of the leader's queue must not wait for those. Loans leave an eighth of the memory, and a request that
  cannot fit beside them is lowered, and runs in more passes. A replacement driver goes first; if its own query's accumulators block it, their lease ends after 60 to 90 s.
- **Cost.** A forced strategy that needs nearly a whole node can get less. The leader learns of a loan one heartbeat late, and the node then refuses the session until the grant is renewed.
- **Test.** `PlanMemoryTest`, `DriverServiceTest.explanationsWaitForMemoryAndReturnIt`, and three tests of plans in `AdmissionTest`.
- **Rerun.** See K49. Resident memory was not measured again.

## Retest

An independent tester (a model): On 25a9bd1, the fix held for 16 queries, 32 explanations and one kill.
