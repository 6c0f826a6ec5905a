# K496: relayed reads that progress hide an MTU black hole

- **Found by** a developer (a model), in virtual time.
- **How it shows.** Large packets are dropped between the leader and half of the compute nodes, while clients keep reading chunks from the others through the leader.
  It resigns only after those reads end. By the code, a steady flow of chunks that are smaller than the MTU has the same effect.
- **Cause.** The progress of any relayed read resets the failed echoes of all nodes ([K475](bug-K475-congested-leaders-resign.md)).
- **Fix.** Progress is counted per node. That alone would fail on a saturated link, where one connection can receive nothing for seconds while the others progress.
  So when an echo fails while other nodes send chunks, the leader sends those nodes the same echo. The failure counts only if all answer within 100 ms, which shows that the link has no queue.
- **Cost.** Suspected nodes now get their echo of 10 kB every 11 s during transfers too. A black hole stays undetected while the other nodes' reads fill the link, or their round trip exceeds 100 ms.
  A leader whose link's queue is shorter than 100 ms can resign if half of the nodes' connections receive nothing for 20 s. The saturated links of K475 were not run again.
- **Tests.** `ConnectivityTest.mtuBlackHoleTowardsHalfOfTheNodesIsDetectedDuringReadsFromTheOthers`, and `connectionThatStarvesOnASaturatedLinkCausesNoElection`.
