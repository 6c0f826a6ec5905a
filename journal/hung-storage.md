# Failing in time when all replicas hang

## Problem

In seed 9301899 of the projected grids all storage disks hung, and the first of four queries got `data_unavailable` after 482 s. A query fails when
one task fails again in an attempt that starts 30 s after its first failure. But each job held its slot for 4 s per replica, or 30 s for the last one, and a
retry waited behind all other tasks. So the time grew with the queue, and queries of healthy tiles waited too.

## Options

| Option | Verdict |
|---|---|
| The driver fails a query whose nodes have reported failing reads for 30 s | Rejected. That state is the node's, so one query's lost tiles would fail a query that only waits for a slot |
| Start the 30 s when the failed attempt's reads began | Rejected. A read can wait that long in a healthy queue, and a restart of its replicas would then fail the query at once |
| Abandon the read of a last replica after 10 s | Rejected. 1 MiB takes that long on a link that is slow but works |
| **Fail reads at once while all their replicas are unresponsive** | Chosen. A hung node then behaves like one that refuses connections |

A replica is unresponsive once its calls have timed out over 10 s without any response, even a late one. An empty read is kept pending while jobs need the
node, and its response ends the state. A tile with one responsive replica is read as before.

The last replica's 30 s and the task's 30 s would still add up. So a task that has failed counts as failing since the time from which some
node of its query has reported failing reads, and none succeeding ones. The two changes were measured only together.

## Measurements

| Seconds until `data_unavailable` | Before | After |
|---|---|---|
| The seed's four queries | 482, and three over 600 | 38 to 39 |
| Six queries on real processes, with `sendfile`, `pread64` and `fsync` hung by strace; one run | All over 180 | 36 |

The directed scenario first required 50 s, which 1 of 40 seeds missed: a read of a last replica that starts just before the verdict keeps its slot for
30 s. It requires the documented 60 s.

## One trial read

Failing every read broke an earlier test, in which a read succeeds within a second of its node's recovery: the pending empty read had been lost
with the connection, and took 3 s to time out. Waiting 200 ms for a new one before each failure would again make the time grow with the queue.
So one job per node at a time reads from unresponsive replicas, as in a half-open circuit breaker, and the others fail at once.
