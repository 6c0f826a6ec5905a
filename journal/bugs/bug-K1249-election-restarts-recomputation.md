# K1249: an election restarts a result's recomputation (open)

- **Found by** a tester (a model), who saw a lost result take 212 s under frequent elections. That run was not repeated; a developer (a model) showed the cause below with fake nodes.
- **Cause.** The catalog does not say whether a published result is being recomputed. A new leader fences that driver and frees its memory, and the next read starts another. Only checkpointed slices are kept.
- **Rejected.** Adopting a driver at its first report: a delayed report of an epoch that has finished looks the same, and the nodes' heartbeats can free its partials first.
- **Not built.** A record of the lost slices in the catalog, which needs a new feature level.
- **Effect.** Only time; the guarantees promise none under continuing faults.
- **Test.** `SliceRecoveryTest.newLeaderKeepsTheDriverOfARecomputation`, expected to fail.
