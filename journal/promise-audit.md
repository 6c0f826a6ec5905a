# Promise audit

## Checks of the correctness fixes

Independent testers (models) recorded clients' requests under faults, and compared the results with NumPy. The machine's load average was 30 to over 200 on 32 cores.
Violations were attributed to bugs by their message and the fault that they overlapped.

| Code | Faults | Requests | Results compared | Violations |
|---|---|---|---|---|
| d6359ce | 311 | 28,328 | 2,671 | 83: K14 (69), K62 (11), K5 (one wrong download), K6 and K113 |
| 8d12971 | 114 | 9,352 | 1,393 | 30, all of K14: queries failed with an explicit error while the leader was cut off from the compute nodes |
| 61d18a1 | 85 | 4,861 uploads, 804 deletions | 3,794 | No loss or wrong value |
| 25a9bd1 | 149 | 8,821 uploads, 666 downloads | 5,407 queries | 3 failed downloads, of K170 |
| c59ad42c | 20 | 702 uploads | 512 queries | None |
| bdb5c62f | 22 | 658 uploads, 60 downloads | 451 queries | None |
| 70b88443 | 47 | 1,761 uploads, 425 deletions | 683 queries | None |
| c391550f | 130 | 21,359 | 2,522 | 17 raw HTTP uploads got an expired ticket just after a clock jump of 30 days; the harness fetched no new URL |
| f7ba2a0f | 42 | 505 uploads, 106 deletions | 425 queries, 51 downloads | None |
| 835affc9 | 253 | 38,617 | 3,159 queries, 354 downloads | 21: K398 (3), errors of the harness (17), and one unexplained `unavailable` during 15 consecutive outages of all nodes |
| 93f27ea2 | 91 | 22,070 | 2,225 | None |
| be5af27e | 33 | 14,202 | 1,425 | None |
| c9500255 | 26 | 7,184 | 730 | None |

No run lost an acknowledged tile. The second did not check that disks and memory are released. Most bugs were found by reading the code and
trying unusual inputs, not by these runs: see the `bug-*.md` files.

The last four rows include TLS, operators' procedures and an emulated power loss that tears no write. In the last three, up to five simultaneous faults count as one.
Those checks omit how files are parsed, the export formats, the web page, most of the query language, scheduling and most limits. They accept any explicit error in an outage.

On 93f27ea2, 85 of the 95 scripts for the known bugs of d6359ce passed unchanged. Adapted scripts ran on 35463c66. The others:

| Scripts | Outcome |
|---|---|
| `answers/04`, `history/09`, `outputs/03`, `outputs/06` | Their set-up ingests duplicates, which are now a `conflict`. They pass with `--keep-both` |
| `limits/07` | It passes when it asks for a redirect, and expects 302 |
| `clock-and-log/04` | Its set-up never finished filling the log. It passes when it allows 1,000 bytes per entry instead of 200 |
| `ingest/cases` | 17 of 19 cases pass. Two ingest a GeoTIFF by its `DateTime` tag, which is now refused |
| `clock-and-log/03`, `durability/02` with SIGKILL | They did not get to their check: the nodes now refuse the empty catalog, and no signal interrupted a write |
| `clients/09` | It fails: `chunk()` without an argument makes one chunk. The manual says to call `chunk("auto")` |

The seven scripts of `answers` and `ingest` had the same outcomes on c9500255.

## The audit of 2cc840d

Later checks found the bugs of the `bug-*.md` files in this code.

**Commit checked: `2cc840d`. No run on it violated a promise.** No run on any commit had a wrong grid, a lost tile or a non-linearizable
version. Runs on earlier commits found five defects, which were fixed, and one slow query, for which nothing was changed (finding 6).

The check was made by a model that wrote none of the engine, from its contract and documents. [Guarantees](../docs/guarantees.md) and
[testing](../docs/testing.md) describe the tools and have the commands. The audit of release 0.1.0 is this file at `20aa34f`. Its two open
findings, results lost in a power loss of all nodes and in `block_incoming_connections`, no longer occur.

## What is promised, and what checks it

"History" is a rule of `tests/faults/checker.py`, applied to every request and reply of 12 query clients and 4 writers while nodes fail. A
name in code font is a directed scenario.

| Source | Promise | Check |
|---|---|---|
| P1, README | The same exact bits under every strategy and failure history | History, against NumPy; random queries against the reference |
| Contract | CF decoding, cell mapping, expressions and rounding | Random queries |
| P2 | An acknowledged tile is on two storage nodes, durably | History; wipes and rollbacks; power loss on separate machines |
| P3, contract | One snapshot; acknowledgement and acceptance are linearizable; `snapshot_version` repeats a snapshot | History; `outlive_snapshot_retention` |
| P4, contract | An explicit error in bounded time; output is complete or absent | History, with a bound of 180 s; `*_both_replicas`, `lose_all_compute_nodes` |
| P5, strategies | What does not fit, plans included, waits, runs in passes or is refused with a reason | History; `fail_nodes_of_queued_queries`, `keep_one_compute_node`; a node's exit fails a local run |
| Contract | Repeated requests get the first reply; a delayed retry undoes nothing; `DELETE` cancels or releases | History |
| Guarantees | A result is as readable as its tiles; ingest restores a lost tile | Random destruction of all packs; `recompute_lost_slices`, `lose_unsynced_results`, `lose_result_and_tiles`, `corrupt_both_replicas` |
| Design | A query survives its driver and the leader, also while it is planned in windows | History, also on 17,000 tiles; `restart_whole_cluster` |
| Strategies | Queries that share scans do not affect each other's outcome | `share_scans_*`, `fail_one_sharing_query`; random queries |
| Design, catalog | An empty or old disk neither votes nor counts as a replica; a minority answers nothing | `roll_back_follower`, `wipe_follower`, `destroy_each_node`, `isolate_leader_with_clients`, `restart_without_one_coordinator` |
| Design | Partitions, corruption and nodes that only send heartbeats cost only time | `separate_*`, `block_incoming_connections`, `corrupt_one_disk` |
| Operations | Drains, TLS, three replicas; clear errors for full disks and too few nodes | `drain_nodes_during_faults`, `lose_two_of_three_replicas`, `fill_storage_disks`, `keep_one_storage_node`; a random run with TLS |
| HTTP API | Memory, results and superseded files are released | History: the final state, and the files on each local disk |
| Changelog | Tiles, results, accepted queries and clients of 0.1.0 carry over | The upgrade, below |
| README | Its commands work in a clean clone | Followed, below |

## Counts at `2cc840d`

Each run was made once, with every optimization at its default. A local cluster had 4 vCPUs of a shared machine, and compute nodes of 16 MiB;
the 21 scenarios without background load ran two at a time. On virtual machines, each node had one core, and compute nodes 32 MiB.

| Run | Faults | Requests | Results checked | Tile commits | Violations |
|---|---|---|---|---|---|
| Seed 34, 300 s | 172 | 19,643 | 248 | 903 | 0 |
| Seed 31, 240 s, `--dataset large` | 135 | 12,797 | 109 | 772 | 0 |
| Seed 33, 240 s, `--tls --replicas 3` | 128 | 14,597 | 158 | 614 | 0 |
| Seeds 35 and 36, 200 s each, `--dataset many_tiles` | 172 | 89,018 | 159 | 35,289 | 0 |
| All 28 scenarios | 47 | 33,886 | 309 | 1,367 | 0 |
| 12 virtual machines, `large`: 10 partitions, 5 kills, 3 pauses, 7 power losses of one node and 2 of all | 27 | 26,846 | 362 | 1,775 | 0 |
| The same machines, `many_tiles`: power losses of one node | 12 | 45,546 | 223 | 17,756 | 0 |
| **Total** | **693** | **242,333** | **1,568** | **58,476** | **0** |

Of the commits, 51,000 filled `many_tiles` before its faults began. No run passed `--outage`. On the virtual machines, the start script
skipped four restarts of compute nodes, so those stayed down for longer than planned.

Of the results, 351 had lost a node and 346 their driver, 200 ran in passes, 584 had both a loss and stolen tasks, 95 were seen being
recomputed, and 37 shared scans. 1,126 queries were seen queued with a reason.

| Other check | Outcome |
|---|---|
| Random queries: seeds 11 (8 MiB, 28 kills), 12 (256 MiB, 300 tiles) and 13 (16 MiB, 160 tiles), 300 s each | 736 results equal the reference's; 140 shared scans, 35 ran in passes, and 49 lost a node or driver. 34 refusals were of the documented kinds |
| The same comparison at `133682f`, with one tile's `sst` off by one ulp and one reading of another dropped | It reported 48 differing arrays in 155 results, so it can fail |
| A cluster directory of `20aa34f`, and a restore of its backup | Tiles, earlier snapshots and 49 stored results are unchanged. The directory also kept a token, its acknowledgements and an interrupted query, and recomputed destroyed slices to the same bits |
| Those 49 queries again, which include 27 forms of functions and operators, masks and `std`; 21 exports | The same values as from `20aa34f` |
| The command line and Python client of `20aa34f` | They work against this commit, and every option of their help is still there |
| The README in a clean clone | Every command works; `./kelvin test` passes 1,009 tests. The Python package's dependencies were already installed |
| 61 variants of a query file (encodings, line ends, dates, typing errors) | 25 give the same result, 34 are rejected with the cause, and 2 that remove `where` differ as they should |
| Access, node changes and overload of `tests/operations` | 17 tests pass |

The first attempt at the upgrade timed out in `cluster start`. The nodes of an aborted earlier check were still running on its directory, in
another network namespace. It was repeated once they were stopped.

## Findings on earlier commits

| | Run | Symptom | Cause | Fix |
|---|---|---|---|---|
| 1 | Seed 31, `42a1699` | A drain just after an election was refused: "would leave 0 live nodes" | The new leader had not heard them yet | `48b9f1f`: 503, which clients retry |
| 2 | Random queries in 8 MiB, `42a1699` | With no fault, 2 queries failed with `internal`, and 13 evicted a node | A NaN prediction, already known, made the fair queue throw and left a buffer pool stopped | `73383b5` |
| 3 | A build after a pull | Every `./kelvin` command failed | A removed message's generated class stayed | `a1658f9` |
| 4 | Seed 34, `9841a5b`, beside a second cluster | 3 operations exceeded 180 s | Python retried a failed slice only after the query's success. A recomputation apparently waited for memory, anew after each election; that is inferred from the logs | `d35b89d`, `2931e33` |
| 5 | Seed 35, `acd2e99` and `967a8cc` | **P5: a compute node ran out of heap.** In the first run, two queries also exceeded 180 s | Each driver's plan took about 2.2 MB, charged to no budget, and the drivers gathered on the node that had not restarted | `544e9c4`, `2cc840d` |
| 6 | Seed 36, `544e9c4` | A `hybrid` query exceeded 180 s | It queued for 55 s, and then evicted a node 8 times in 126 s, during 29 faults of compute nodes or packs. Whether it still advanced was not established | None |

Finding 6 did not recur with that seed at `2cc840d`, where the longest wait was 95 s. A seed does not fix the timing, so that does not show a
cure. Likewise, seed 34 passed after the fixes of finding 4, but without the second cluster on its cores. Faults that come faster than a
query redoes its work can delay it without bound.

I first took finding 2 for a race between threads, because I read the stack trace against sources that already had the fix. For finding 4, I
first blamed the order in which slices are recomputed; one recomputation had evicted no node while several were killed, so it probably held none.

## Changes to the tests

The workload gained regional, filtered and small queries, bursts, and the two larger datasets. Two new tests were changed after they had
failed, and a second model checked both changes:

- A scenario waited for queries of different boxes to share scans, which was planned but not built. It now expects sharing only within a
  box, and still checks every result (`71a0b99`).
- The random queries permitted no refusal under `auto`. A chunk that exceeds the buffers is a documented one (`6ab9752`).

## Not checked

- Speed, scaling and fairness between users: every query came from one user.
- Faults on more than 12 nodes, with compute nodes above 32 MiB, or during queries of more than a few minutes; clock skew; two writers of one tile.
- How often express slots and hedged reads were used. The workload has short queries and paused nodes, but the history records neither.
- Masks and transcendental functions against an independent implementation; they were compared only with release 0.1.0.
- The memory target under heavy load. During random queries, compute nodes of 256 MiB peaked at 445 MiB, against a target of 456 MiB.
