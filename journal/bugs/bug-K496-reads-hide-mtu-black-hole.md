# K496: relayed reads that progress hide an MTU black hole (open)

- **Found by** a developer (a model), in virtual time.
- **How it shows.** Large packets are dropped between the leader and half of the compute nodes, while clients keep reading chunks from the others through the leader.
  It resigns only after those reads end. By the code, a steady flow of chunks that are smaller than the MTU has the same effect.
- **Cause.** The progress of any relayed read resets the failed echoes of all nodes ([K475](bug-K475-congested-leaders-resign.md)).
- **Rejected, untried.** Counting progress per node: on a saturated link, one TCP connection can receive nothing for seconds while the others progress.
- **Workaround.** Correct the MTU, or stop the leader.
- **Test.** `ConnectivityTest.mtuBlackHoleTowardsHalfOfTheNodesIsDetectedDuringReadsFromTheOthers`, expected to fail.
