# Promise audit

The harness and checker were written apart from the engine, from its contract and documents.
[docs/guarantees.md](../docs/guarantees.md) describes them and has the commands.

## What is promised, and what checks it

"History" is a rule of `tests/faults/checker.py`, applied under faults. A name in code font is a scenario or a Java test. The last
table's promises do not depend on faults; this audit only located their tests.

| Source | Promise | Check |
|---|---|---|
| P1, README, results | The same exact bits under every strategy and failure history | History: count, sum, mean, min, max, histogram and median against NumPy, across the antimeridian and at the pole. Values are integers, so rounding is left to `AggregateHarnessTest` |
| P2 | An acknowledged tile is on two storage nodes, durably | History; wipes and rollbacks; power loss on separate machines |
| P3, contract | One snapshot; acknowledgement and acceptance are linearizable | History: order of versions, and the tiles identified in each grid |
| P4, contract | An explicit error in bounded time; output is complete or absent; a result is served only after success | History; `lose_both_replicas`, `pause_both_replicas`, `corrupt_both_replicas`, `lose_all_compute_nodes` |
| P5 | What does not fit is queued or refused, with a reason | History: oversized queries; queueing and passes in 16 MiB |
| Contract | The same content gets the same acknowledgement, other content a conflict; a delayed retry undoes nothing | History |
| Contract | A repeated `Idempotency-Key` gets the first reply | History |
| Contract, catalog | `snapshot_version` repeats a snapshot, and is an error past the retention; a query pins its snapshot | History; `outlive_snapshot_retention` |
| Contract | `DELETE` cancels or releases; any endpoint serves any request; with `--json` a failure has an error and a non-zero status | History |
| Design, HTTP API | A result outlives any one node, and its copies are restored | History: later reads; `destroy_each_node` |
| Design | A query survives its driver and the leader | History; `restart_whole_cluster`; `benchmarks/recovery.py` |
| Design, catalog | A coordinator with an empty or old disk catches up before it votes; a minority answers nothing; a full restart needs no operator, and one without a member does | `roll_back_follower`, `wipe_follower`, `isolate_leader_with_clients`, `restart_whole_cluster`, `restart_without_one_coordinator` |
| Design | An empty storage node is no replica; corruption is found and repaired | `lose_both_replicas`, `corrupt_one_disk`; no flipped bit remains after a random run |
| Design | One-way and pairwise partitions, and nodes that only send heartbeats, cost only time | `separate_*`, `block_incoming_connections` |
| HTTP API | Ingest continues on two storage nodes, and is refused otherwise; a full disk is a clear error | `keep_one_storage_node`, `fill_storage_disks` |
| HTTP API, catalog | Memory, results, uncommitted files and superseded tiles are released | History: the final state, and the files on each disk |

| Not checked under faults | Tests |
|---|---|
| CF decoding, file formats, bad files | `PackingTest`, `RealFilesTest`, `BadFilesTest` |
| Query validation, expressions, masks, limits; `best`, variance | `QueryParserTest`, `ExpressionTest`, `ScanPropertyTest`, `AggregateHarnessTest` |
| Zarr layout and exports | `ResultSchemaTest`, `ExporterTest` |
| Tokens and roles; fairness of admission | `HttpApiTest`, `AdmissionTest` |
| Draining, backup and restore, changes of coordinators, TLS, `replica_count` above 2, two writers of one tile | Not examined by this audit |

## Counts

Local runs shared 20 vCPUs with other work, at load averages of 60 to 270. Short snapshot and upload periods let collection run; every
optimization had its default. A fault "hit a query" if one was running just before it and ended successfully after it.

| Run | Commit | Faults | Hit a query | Requests | Results checked | Tile commits | Operations in violation |
|---|---|---|---|---|---|---|---|
| Seeds 11 to 14, 540 s each | `5e1381e` | 1,031 | 996 | 148,533 | 1,915 | 3,833 | 4 (finding 8) |
| Seeds 11 to 14, 450 s each | `8a24116` | 790 | 785 | 104,150 | 1,054 | 3,254 | 1 (finding 9) |
| 12 virtual machines: 9 power losses, 10 partitions, 3 destroyed nodes | `3a7887b` | 22 | not counted | 102,878 | 1,297 | 1,383 | 0 |
| The same machines: 3 power losses of all nodes at once | `3a7887b` | 3 | not counted | 52,344 | 134 | 320 | 13 lost results (below) |

Of the 20 directed scenarios, 19 passed at `8a24116`. `block_incoming_connections` showed finding 10, and passed in three of three runs
after its fix; the failure depended on where one query ran, so those runs need not have repeated it.

No run had a wrong grid, a lost tile or a non-linearizable version. All findings concern availability. The fixes of findings 9 and 10 came
after the last long run.

## Findings

| | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | One compute node's full disk refused uploads, and failed percentile queries | Its error went to the client | Another node relays the upload or holds the partial |
| 2 | Ingest with one storage node retried for 60 s | The error was always transient | `insufficient_nodes` after 15 s |
| 3 | With one compute node cut off from storage, 9 of 12 queries hung and 3 failed | It failed fast, so it was idle and stole its tasks back | It steals nothing, and is evicted when another node reads its task |
| 4 | They still hung after that fix | Duplicates finished its tasks, so it stayed an owner, and took seconds to fail on each slice | Nodes report whether their reads succeed; one that alone fails is evicted |
| 5 | A leader that accepted no connections stopped the cluster | Raft needs only the leader's own calls | Members probe a caller before they follow or elect it |
| 6 | Costly queries on a busy machine took 320 s, with healthy nodes evicted repeatedly | A task of over 4.2 s counted as a stall | Each chunk counts as progress |
| 7 | A download failed with `conflict` after an election, or at once while a slice's two nodes restarted | Passing states were reported as final | They are 503 `unavailable` |
| 8 | The same for a chunk of the Zarr store | The relay reported unreachable copies as lost | Likewise |
| 9 | An upload got `disk_full` under overload | The fix of 1 ignored nodes with late heartbeats | Likewise |
| 10 | A result on a node that accepted no connections took over 150 s to download | The relay and the Python client waited 1.5 s for it on every slice | They try a node that has failed last |

**Not fixed: results are not fsynced.** A power loss of all nodes lost 13 results, each finished at most 15 s before. Their readers got
`data_unavailable`, after retrying for 60 s. Running queries and ingest continued. The promise covers one node, and a result can be
recomputed from its snapshot, so this is documented; the cost of an fsync per slice was not measured.

## Changes to the tests

- The checker first reported "output of a failed query" for a succeeded query whose download failed. It now applies that rule only if
  no reply showed success; the failed download is still a violation.
- A fifth cluster of the second run stopped after 17 faults, because two client threads imported zarr at once. It is not counted above.
- Paused storage nodes of two separate clusters once resumed and exited within the same two seconds, one pair before the harness resumed it. That
  points to a signal from outside. It did not recur; nodes now run in their own sessions, and an exit is reported with its status.
- `GET /v1/cluster` gained `under_replicated_result_count`: without it, nobody can tell when the next disk may be lost.

## Final check

A second auditor, who wrote neither the engine nor the harness, repeated the check after the last fixes. Each run was made once. The
local runs shared 32 vCPUs with other work. The scenarios were not repeated at `3343ee5`.

| Run | Commit | Faults | Hit a query | Requests | Results checked | Tile commits | Operations in violation |
|---|---|---|---|---|---|---|---|
| The 20 directed scenarios; 19 passed | `09c767e` | 32 | not counted | 38,599 | 344 | 811 | 3 (finding 11) |
| Seeds 21 to 23, 330 s each | `3343ee5` | 616 | 599 | 175,433 | 2,614 | 2,994 | 0 |
| 12 virtual machines: 9 power losses, 10 partitions, 1 destroyed storage node | `3343ee5` | 20 | not counted | 84,960 | 1,050 | 1,116 | 0 |

The virtual machines had one fault at a time. The power loss of all nodes was not repeated.

**Verdict: no run violated P1 to P5. One availability failure is not fixed.**

**Finding 11, not fixed: `block_incoming_connections` fails.** Three queries succeeded just before `compute-1`, `storage-1` and the
leader stopped accepting connections. Their downloads ended with `timeout` after 65 to 73 s. A slice has two copies, on one compute node
and one storage node, and nothing recomputes it once its query has succeeded. For two of the downloads, the relay named exactly the
two blocked nodes; the third had only timeouts, and is presumed to have the same cause. The documented tolerance allowed both nodes to
fail at once, so it promised more than two copies can give. The random runs do not show this, because their faults end within a client's
retry timeout. `docs/guarantees.md` now states the limit. The scenario is unchanged, and fails whenever a finished slice is on that pair. A second
copy on storage, or recomputing the slice, would fix it; neither was tried.

### Review of the changes to the checkers

| Change | Verdict | Evidence |
|---|---|---|
| The rule on output applies only to queries that never succeeded | As strict on P1 to P5, but it lost one check: output that is still served after `DELETE` released a result. `3343ee5` restores it | A doctored history with such output passed. No history of this check, or of the earlier runs on virtual machines, has any. Files left by the command line, a lost result, and a success that turns into a failure were still rejected |
| `check --outage` | It waives only availability, but for every operation in its window, including writes and running queries. A pass with it does not show that those continued | With an outage over the whole history, 32 of the 35 doctored histories are still rejected; the other three test availability. In the history of the power loss of all nodes, the 13 failures are all downloads of succeeded queries, and no write failed for an outage. This check passed no `--outage` |
| The simulation's redo check skips queries that are not active | As strict for every queued or running query; the skipped phases are terminal | With the planted bug "a new driver adopts no partials", it fails 7 of 400 seeds at `3343ee5` |
