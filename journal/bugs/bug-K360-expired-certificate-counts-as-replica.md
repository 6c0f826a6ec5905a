# K360: a storage node with an expired certificate counted as a replica

- **Found by** an independent tester (a model).
- **How it showed.** Both tile counts stayed 0. After the loss of another storage node and a restart of the compute node, a query failed.
- **Cause.** The certificate fault affected only the state's name and one metric.
- **Fix.** Such a node counts neither in the two tile counts, nor in the check before the removal of a dead node.
- **Test.** `UnverifiedReplicaTest.simultaneousCertificateFaultsCountAsMissingReplicasAndMoveNoCopy`.
- **Rerun.** 24 of 48 tiles were under-replicated after the expiry. After the second fault 6 were unavailable, and the query failed.

## Trimming and repair

- **How it showed.** In virtual time, a node returned with the fault after its 30 tiles had been repaired. Trimming left each of them with one usable replica.
  A drain deleted usable copies likewise, and the tiles of a running node with the fault were never copied.
- **Cause.** Trimming and repair counted the node's copies, which the leader can still verify over an open connection.
- **Fix.**
  - Trimming does not count such a copy, and deletes it only in a drain. Rebalancing leaves the node out.
  - Repair copies each tile that has a source and a target without the fault. While half of the live storage nodes or more have it, as after a simultaneous
    expiry or with a wrong clock, it does so only for draining nodes, because the copies would fill the remaining disks. A dead node's tiles are repaired as before.
- **Cost.** A tile has a surplus copy until the certificate is renewed. A drain fails with a reason while too few other nodes are without the fault.
  A tile whose replicas all have the fault is not copied, because peers reject those sources.
- **Tests.** `CertificateFaultTest`. The case of one faulty node moved there from `UnverifiedReplicaTest`, which had required that nothing is copied.
- **Rerun.** With real processes and TLS, the certificate of one of four storage nodes expired. 15 s later none of 48 tiles was under-replicated, and the node kept its 24.
  After the loss of another storage node and a restart of the compute node, the query succeeded. After the renewal there were 96 files again.

## Retest

An independent tester (a model): On cd603f6c, the script passed, and draining, removing and erasing the node kept every reading.

An independent tester (a model): On 8b9869ab, with one of four certificates expired, repair, drains, a wiped second node and the renewal kept every reading. The changed `UnverifiedReplicaTest` no longer counted a tile with one faulty replica; `CertificateFaultTest` now does.
