# K135: a slice that keeps getting lost is recomputed for ever

- **Found by** the simulation, in the work of 846ce79. Its directed scenario `blockCopiesOfAllPacks` failed on the released code under 10 of 10 seeds.
- **How it showed.** With no link to the compute nodes but the leader's, one recomputation followed another. A query or recomputation could
  also stay active for ever and keep its memory.
- **Cause.** Each new pack was as unreachable as the last, so it was marked as lost before the other slices were finished.
- **Fix.** After four losses, a slice is not marked again while its query is active, and result repair waits 120 s before the next attempt.
- **Cost.** A reader of such a slice waits for the end of the query.
- **Tests.** `SliceRecoveryTest.recomputationCanEndAlthoughNoNewPackIsReadable`, and the directed scenario, which now passes.

## Retest

An independent tester (a model): Only read the change, and found no defect. The simulation's directed scenarios passed under 60 other seeds on 4d34641.

An independent tester (a model): On 61d18a1, the fix held.
