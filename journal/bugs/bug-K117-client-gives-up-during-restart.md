# K117: a client that starts during a full restart gives up after 2 s

- **Found by** the fault scenario `restart_whole_cluster`, which failed on d6359ce in 1 of 1 runs.
- **How it showed.** A command that started while every node was down ended with "no coordinator accepts connections".
- **Cause.** Both clients limited their retries to 2 s until some endpoint had accepted a connection. A restarting cluster refuses
  connections just as a stopped one does.
- **Fix.** Refused connections are retried for the whole retry timeout, in `Coordinators.send` and `Transport.request`. Every endpoint is
  tried once, even with a timeout of 0.
- **Cost.** A command against a cluster that is down fails after 60 s, not 2 s. The exception is a local cluster that `cluster stop` has marked as stopped.
- **Tests.** `KelvinClientTest.retriesRefusedConnectionsForTheWholeRetryTimeout`, and its twin in `python/tests/test_connections.py`.
- **Rerun.** `restart_whole_cluster` passes, unchanged.

## Retest

An independent tester (a model): On 4232225, a query, an ingest and a Python request that began 5 s before the cluster was started all succeeded.
