# K1040: the leader's decision to fail a query was lost while its driver was replaced

- **Found by** a developer (a model), in the simulation, while fixing [K852](bug-K852-election-forgets-crashes.md).
- **How it showed.** The log had `failing query ... failed: epoch 8 cannot change query ..., which is at epoch 9`, and the query went on to kill nodes, with its count cleared.
- **Cause.** The crash that decides the verdict usually takes the driver too. The command that ends the query then followed `AssignDriver` with the earlier epoch.
- **Fix.** The error waits for that commit, and the new driver is not started.
- **Cost.** None. **Failed attempts.** None.
- **Test.** `MemoryFailuresTest.verdictDuringTheReplacementOfTheDriverEndsTheQuery`.
