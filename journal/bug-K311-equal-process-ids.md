# K311: a node's second exhausted heap is ignored if its process id is the same

- **Found by** a developer (a model), from a lead.
- **How it showed.** In a unit test, a node runs out of heap twice under one query, with the same process id, as in a container. The query goes on. It was not run in a container.
- **Cause.** `MemoryFailures` recognized a repeated report by its process id.
- **Fix.** Each report also has a random number, and the leader compares whole reports.
- **Failed attempts.** None.
- **Cost.** None.
- **Test.** `MemoryFailuresTest.restartedNodeWithAnEqualProcessIdCountsAgain`.
