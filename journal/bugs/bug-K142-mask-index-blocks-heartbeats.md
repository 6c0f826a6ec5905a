# K142: building a mask's index blocks heartbeats

- **Found by** an independent tester (a model).
- **How it showed.** A mask of 9,600 thin north-south polygons blocked the compute nodes until they counted as dead, which failed other queries too.
- **Cause.** `MaskIndex` was built on the event loop, and tested every tall edge for each run of cells.
- **Fix.** A worker builds the index before the session's first task. It reports progress, and stops when the session closes. Edges are indexed in a
  grid ([K13](bug-K13-cancelled-tasks.md)).
- **Cost.** A masked query's first task on a node waits for a worker.
- **Test.** `TaskMemoryTest.workerBuildsTheMaskIndexBeforeAnyRead`, `MaskIndexTest`.
- **Rerun.** The tester's masked query succeeds in 3 s, and no node is declared dead.

## Retest

An independent tester (a model): On c6c5247, the fix held.
