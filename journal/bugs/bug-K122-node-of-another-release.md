# K122: a node of an earlier release is admitted

- **Found by** an independent tester (a model).
- **How it showed.** A compute node of 0.1.0 was `live`, and each query that it drove stalled for 60 s.
- **Cause.** The methods had changed, but the handshake's version had not.
- **Fix.** The version is 2. The accepting node closes the connection, and logs the peer's address and that all nodes must run the same release.
- **Cost.** Nodes of 0.1.0 and d6359ce cannot connect; an upgrade is a full stop.
- **Tests.** `NettyTransportTest.closesAConnectionFromAnEarlierRelease`.
- **Rerun.** `operator/10` passes.

## Retest

An independent tester (a model): On 61d18a1, the fix held.
