# K311: a node's second exhausted heap is ignored if its process id is the same

- **Found by** a developer (a model), from a lead.
- **How it showed.** In a unit test, a node runs out of heap twice under one query, with the same process id, as in a container. The query goes on. It was not run in a container.
- **Cause.** `MemoryFailures` recognized a repeated report by its process id.
- **Fix.** Each report also has a random number, and the leader compares whole reports.
- **Failed attempts.** None.
- **Cost.** None.
- **Test.** `MemoryFailuresTest.restartedNodeWithAnEqualProcessIdCountsAgain`.

## Retest

An independent tester (a model): On 11c081f0, with process id 1 at every start, the query was `refused` after two exits; on c391550f it still ran after seven.
