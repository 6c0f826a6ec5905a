# K141: the simultaneous loss of many compute nodes fails a new query

- **Found by** an independent tester (a model).
- **How it showed.** 20 of 24 nodes were killed together. A query that was accepted just afterwards failed in 0.3 s with `insufficient_nodes`.
- **Cause.** Each refused connection counted as one of the query's ten failed drivers.
- **Fix.** A node that cannot be reached counts only once no driver has started for 15 s.
- **Rejected.** Never counting it: a leader that receives heartbeats but cannot call any node would try for ever.
- **Cost.** Such a leader fails the query 15 s later.
- **Test.** `QueryLifecycleTest.queryOutlivesTheSimultaneousLossOfManyNodes`.
- **Rerun.** The tester's script passes; the query succeeded in epoch 8.

## Retest

An independent tester (a model): On 4d34641, the original case passed: after 20 of 24 compute nodes were killed, a new query succeeded in 1 s.
