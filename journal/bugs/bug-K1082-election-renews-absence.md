# K1082: each election renewed the wait for a dead storage node

- **Found by** an independent tester (a model), by reading.
- **How it showed.** For 600 s after each election, a storage node that had long been dead was awaited. Queries that needed it waited instead of failing, without limit under frequent elections.
  A long `repair_grace_seconds` started again too. `OutageDetector` had already stopped taking such a node for part of a power cut.
- **Cause.** Only the leader's memory had the start of the absence.
- **Fix.** From feature level 7 on, `DropNode` records it in running time, which does not advance while no coordinator runs.
- **Cost.** A node that was dead for `outage_timeout_seconds` before the cluster stopped is not awaited at its next start.
- **Test.** `OutageTest.electionsDoNotRenewTheWaitForADeadNode`.
