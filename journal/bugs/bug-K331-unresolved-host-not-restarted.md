# K331: A node whose host name did not resolve was not restarted

- **Found by.** A developer (a model), who reproduced a lead.
- **How it showed.** In a network namespace whose hosts file lacked `node.host`, a compute node and a coordinator without TLS exited with status 2, the unit's
  `RestartPreventExitStatus`. A storage node, and a compute node with TLS, exited with 1.
- **Cause.** `NodeConfig` resolves the name to check whether clear-text HTTP is on loopback, and reported a failure as `invalid_input`.
- **Fix.** The failure is `unavailable`, with status 1, as it is when the node listens.
- **Failed attempts.** None.
- **Cost.** systemd restarts a node with a misspelled host name every 2 s.
- **Test.** `NodeConfigTest.reportsUnresolvedHostWithRestartableExitStatus`.

## Retest

An independent tester (a model): On cd603f6c, all three roles exited with status 1.
