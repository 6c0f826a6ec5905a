# K830: a driver of an earlier generation could raise a session fence again

- **Found by** a model's reading of the code for [K767](bug-K767-restore-lowers-epoch.md); it was not seen on a cluster.
- **Cause.** Compute nodes join a generation one by one. A driver whose node had not joined yet, such as a paused one, could open or close a session on a node that had, and so refuse the restored catalog's lower epochs.
- **Fix.** Both requests state their driver's generation, and an executor serves only its own.
- **Cost.** None. Drivers of 0.6.0 state no generation, and are served as before.
- **Tests.** `DriverServiceTest.lowerEpochStartsInAnotherGeneration`, `TaskMemoryTest.sessionsOfAnotherGenerationHoldNoMemoryAndFenceNothing`.
