# K736: an election ended the verification of a returning disk

- **Found by** an independent tester (a model): `segments/10`, and known entry 9.
- **Symptom.** About 3,700 damaged files stayed replicas, with an `under_replicated_tile_count` of 0.
- **Cause.** The list of the files that were recorded by their headers was only in the leader's memory, and the status ignored it.
- **Fix.** The node's record has the first blob id that may be unread. It is set before such a file is recorded, and advances every 256 files or 10 s. While it is set, the
  node's replicas count neither in the status nor for the removal of another node. See [the options](../deletion-rule.md#unverified-replicas).
- **Cost.** All of the node's files are read, and all its tiles count as under-replicated until the last one. Below feature level 6 the mark still ends with its term.
- **Test.** `OutageTest.unverifiedReplicasStayMarkedAcrossElections`.
