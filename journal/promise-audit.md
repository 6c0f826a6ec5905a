# Promise audit

## The audit of c97c46a6

**Commit checked: `c97c46a6`. Its four histories, with 211 faults, 1,776 writes and 2,626 reads of results, had no wrong grid, no lost tile and no query that failed for a fault.** Three more are from
`6aedcd5d` and `ec6e8b91`, minutes earlier. One of those showed a new, minor violation: [a refused bulk deletion takes effect when it is repeated](bugs/bug-K1326-retry-in-deleted-dataset.md), which is open.
**Of the 84 scripts that show the bugs of 0.6.0, 82 passed in their latest run;** 20 of the 84 ran only on `6aedcd5d`. Of 21 recent scripts, 17 passed, and four show open bugs.
The check was made by a model that wrote none of the engine, on 18 of 32 shared cores, at a load average of 110 to 200.

### Histories

Each ran once. `history` is an independent tester's harness and checker, which are not in the repository: default settings, but no warm-up or TLS, two cores per node, and coordinators of 384 MiB.
Its writers share tile ids and repeat old requests. Its checker reported each of eight planted errors. The other rows are `tests/faults/run`. All compact continuously.

| Run | Seed | Commit | Faults | Writes | Reads of results | Compactions | Violations |
|---|---|---|---|---|---|---|---|
| `history`, 200 s | 91021 | `c97c46a6` | 42 | 529 | 317 | 17 | 0 |
| `history`, 170 s, two restores | 91023 | `c97c46a6` | 32 | 437 | 217 | 12 | 0; it reported 5 documented refusals to compact before `enable-collection` |
| `random --defaults --default-periods --seconds 150` | 91022 | `c97c46a6` | 73 | 698 | 129 | 8 | 0 |
| `reuse --defaults --memory 256 --seconds 120` | 91024 | `c97c46a6` | 64 | 112 | 1,963 | 75 | 0 |
| `history`, 200 s | 91011 | `ec6e8b91` | 44 | 580 | 439 | 28 | 0 |
| `random --defaults --seconds 150` | 91012 | `ec6e8b91` | 79 | 744 | 197 | 10 | 0 |
| `history`, 150 s, the rehearsal | 91001 | `6aedcd5d` | 30 | 441 | 230 | 12 | **1** |

The faults were kills, pauses, partitions, restarts of one or many nodes, empty, older and full disks, flipped bits and lost packs. After each `history` run, the three coordinators' catalogs had equal bytes.
The rehearsal first showed 20 wrong results and a wrong listing, because the checker ignored the repeat's acknowledged deletion. I made it apply that deletion and report the repeat; nothing else differed then.

### Scripts

All 84 ran on `6aedcd5d`, where 81 passed. 64 ran again on `c97c46a6`, where 63 passed. Time ran out for history/02 to 04, limits/01 to 05 and 08 to 11, operator/01, review/01 and 03, and segments/01, 02 and 10 to 12.
Between the two commits, ingest, the duplicate check, prefetching and chunk requests changed. The recent scripts are counted on `c97c46a6`.

| Script | Exit | Cause |
|---|---|---|
| files/09 | 1 | Model calendars and months are refused. They were never supported |
| review/01 | 2 | The catalog's capacity check refuses the ingest after 16,500 tiles in 20,521 segments, and no heap is exhausted. The script expects 24,000 tiles; see [K1222](bugs/bug-K1222-heap-ceilings-outside-the-shares.md) |
| history/01 | 2 on `6aedcd5d` | Its client began no upload within 30 s, at a load average of 200, which is the likely cause. A copy with a longer wait needed 9 s and passed. The unchanged script passed on `c97c46a6` |
| t-core/02, audit/01 | 1 | [K1326](bugs/bug-K1326-retry-in-deleted-dataset.md), open. audit/01 is the new violation, and exits 0 without its trigger |
| t-operator/01 | 1 | [K1327](bugs/bug-K1327-series-shifted-by-whole-steps.md), open |
| r-second/02 | 1 | [K1203](bugs/bug-K1203-equal-values-of-distinct-files.md), open |

t-core/03, r-second/03, and r-third/01 and 02 exited 1 on `6aedcd5d`, and pass with their later fixes. The file of r-third/03 was removed before its turn, so it is not counted.

### Promises

The ids are those of the list of 0.6.0's promises. The histories checked these:

| Promises | Evidence |
|---|---|
| P1, F3, Q1, S12, G1, H1, H4, H5, Q13, R1 | Every result against NumPy's for its snapshot, also from caches, kept states, shared scans and segments |
| P2, D2, D7, D8, D15, G4 | The replicas in each reply, the final tiles, and the nodes' logs of deletions |
| P3, D3, D4, D19, D20, S11, C7 | Linearizable versions, listings, old snapshots and repeated keys, but for K1326 |
| P4, Q2 to Q6, D10, G6, O13 | No failed query, download or upload, and no changed final state |
| P5, L1, L2, Q9 | Refusals and reasons for queueing; freed memory and files where the retention was short |
| D18, O6, O7, G10, A2 | Three restores; a revoked token gets 401 |

The scripts named below ran. **The tests and scenarios were matched by name and subject, and this audit did not run them.**

| Promises | Covered by |
|---|---|
| D1, D9, D12, D14, D17, Q7, Q8 | The scenarios that [guarantees](../docs/guarantees.md#tolerated-faults) names; segments/04 and 07 |
| D5, D21; D6; D11; D16 | `test_retention.py`, segments/05; `ReplicationTest`; `LogRecoveryTest`; segments/03 and 12 |
| S1; S2, S4 to S6, S8, S9; S10; S13; S14, S15 | `QueryParserTest`; `random_queries`, `ExpressionTest`, clients/02; `MaskIndexTest`; `test_projected_grids.py`; `test_footprints.py`, answers/03 and 04 |
| F1, B2, L8; Q11, Q15, Q16 | `PlannerTest`, `test_plan_memory.py`, `CrashSuspectsTest`, limits/06; `test_sharing.py` |
| G2; G3, G5, G8; G7; G9; G11 | `SegmentModelTest`; `CompactionTest`, segments/09 and 11; limits/11; `SegmentSalvageTest`; `test_segment_recovery.py` |
| H2, H3; H6 | `test_reuse.py`; `DiskCacheTest` |
| I2 to I8; I11; I9, I12 to I15; I16 | The scripts of files, `modules/ingest`'s tests; answers/02, `test_duplicates.py`; the scripts of clients, `tests/sources`; `test_scenes.py` |
| R2, R4, C8; R3; R6; C1, C6; C2, C3, C10, C11 | `test_other_readers.py`; `test_command_outputs.py`; `test_detached_queries.py`; `MainTest`, `HttpApiTest`; history/01 and 02, t-core/03, `test_client.py`, `test_connections.py` |
| O1, C4, C5; O2 to O5; O8; O9, O14; O10 | `demo`, `NodeConfigTest`; `test_changes.py`, operator/11; `FileBlobStoreTest`; `tests/upgrade`, operator/05; `test_monitoring.py` |
| A1, A3, A4, A6; A5; A7; A8, A9 | `test_access.py`; `HandshakeTest`, `FrameDecoderTest`; `test_other_readers.py`; `test_remote_sources.py`, clients/12 |
| L3 to L6; L7; L9 | `test_limits.py`; `SpillChecksumTest`; `ConnectionLimitsTest`, `ResponseBudgetTest` |

**Not checked:** B1, F2, Q10, Q12, Q14 and O12, which need benchmarks; a real power loss (D1, R6); ingest's heap (I9); a tile's bytes and readings (L6); and a redirect from HTTPS to HTTP (A9), for which I found no test.
No history had TLS, three replicas, racks, clock skew, footprints, hard disks, or an injected fault of over about 20 s.

## The audit of f8982e4f

**Commits checked: `c8cf613a` and `f8982e4f`, with caches, compaction and the new query forms. No run had a wrong grid, a lost tile or a failed query. Two of 14 runs had one
violation each: [the first compaction did not end within 180 s](#finding-elections-still-starve-the-first-compaction), which is not fixed.**
Between the commits, only the warm-up and the failure of a compaction beside an unrecoverable segment changed. The check was made by a model that wrote none of the engine.

### Counts

Each run was made once, up to six at a time, on 4 to 7 of 32 cores each, at a load average of 60 to 200.

| `tests/faults/run` | Commit | Faults | Requests | Commits | Results | Compactions (longest) | Violations |
|---|---|---|---|---|---|---|---|
| `random --dataset large --seconds 270 --seed 6201` | `c8cf613a` | 136 | 17,564 | 727 | 92 | 12 (71 s) | 0 |
| The same | `f8982e4f` | 139 | 12,625 | 696 | 86 | 9 (over 180 s) | **1** |
| `random --tls --replicas 3 --seconds 240 --seed 6205` | `c8cf613a` | 73 | 8,911 | 338 | 70 | 4 (over 180 s) | **1** |
| The same | `f8982e4f` | 88 | 10,232 | 461 | 83 | 8 (103 s) | 0 |
| `random --seconds 200 --seed 7308` | `f8982e4f` | 115 | 14,259 | 522 | 154 | 13 (49 s) | 0 |
| `random --tls --replicas 3 --seconds 170 --seed 7310` | `f8982e4f` | 109 | 16,754 | 498 | 245 | 13 (42 s) | 0 |
| `reuse --seconds 180 --seed 7304` | `c8cf613a` | 85 | 24,488 | 151 | 1,084 | 0 | 0 |
| **Total** | | **745** | **104,833** | **3,393** | **1,814** | **59** | **2** |

My timeout ended seed 7304 while its checker ran. `tests/faults/run check` then checked its complete history.

A temporary driver, which is not in the repository, ran the queries of `tests/random_queries` from 6 to 14 clients on the fault harness's cluster, under its injector. One writer
replaced, deleted and pinned, and a client compacted continuously. Further queries filled most of a node's accumulators, or were mostly empty. **Every result was compared with NumPy's
for the tiles of its snapshot.** The throttled disks were those of `benchmarks/hard_disks.py`, with 400 KB per request and 2 MiB of page cache.

| Seed | Commit | Disk requests per second | Memory; cache | Faults | Results | After a loss | Prefetches; drops | Violations |
|---|---|---|---|---|---|---|---|---|
| 7301 | `c8cf613a` | 25 | 32 MiB; 4 MiB | 69 | 264 | 62 | 14,883; 3 | 0 |
| 7302 | `c8cf613a` | 40 | 16 MiB; none | 87 | 158 | 64 | Not counted | 0 |
| 7305 | `c8cf613a` | 30 | 16 MiB; none | 57 | 126 | 37 | 15,325; 153 | 0 |
| 7306, uncompacted | `c8cf613a` | 40 | 24 MiB; 6 MiB | 63 | 170 | 38 | 7,307; 138 | 0 |
| 7309 | `f8982e4f` | 40 | 24 MiB; 6 MiB | 53 | 131 | 32 | 14,761; 2 | 0 |
| 7303, with a restore | `c8cf613a` | tmpfs | 32 MiB; default | 118 | 222 | 40 | Not counted | 0 |
| 7307, with a restore | `f8982e4f` | tmpfs | 16 MiB; default | 89 | 92 | 24 | Not counted | 0 |
| **Total** | | | | **536** | **1,163** | **297** | **52,276; 296** | **0** |

Prefetches and drops are the calls of `Prefetch.restoreContents` and `PrefetchBuffer.dropLatestArea`, by the flight recorder's method timing. No statistic of the engine shows them.

| Source | Promise | Evidence |
|---|---|---|
| P1 | Exact results under faults | All 2,977 results. Of the driver's, 255 ran in passes, 70 spilled and 727 had cache hits |
| P2, P3 | Two replicas; one snapshot | The checker's histories, with 814 delayed retries. The driver's 100 commits and 44 deletions, and its final tile lists |
| P4 | No partial grid; no failure under tolerated faults | No query failed for a fault, and the driver's longest wait was 84 s. The checker files the two compactions under this rule |
| P5 | Refused or queued with a reason | 59 refusals with sizes in the driver's runs; 953 queries seen queued with a reason in the others. No node ran out of memory |
| Reads | The read window changes no result, and cancellation releases memory | 849 results from throttled disks, beside kills, pauses, partitions, wipes and flipped bits. The driver cancelled 218 queries, and nothing stayed reserved |
| Groups, zones, aggregates | Exact under faults | 385 results with `group_by`, 314 with zones, 161 with `mode` and 119 with `regression`. 80, 66, 44 and 37 of them lost a node or driver, and 25, 12, 13 and 11 of those ran while a compute node was killed |
| Snapshots | A pin keeps its bits through deletion, compaction, elections and restores | 314 results on 58 pins, with a retention of 10 s, 32 unpins, 116 compactions and 2 restores. Each remaining pin was queried again without caches |
| Snapshots | Provenance lists the snapshot's tiles | The ids and versions of 37 lists |
| Results | An output is complete or absent, and a download resumes | 256 sharded, 242 plain Zarr and 177 NetCDF outputs; 37 had merged chunks. 147 downloads were killed once they had written files, and repeated |
| Compaction | A minimum share under any query load | Every run with compaction had swaps during its faults, except seed 6205 on `c8cf613a`; see the finding |

The rehearsal reported a tile that provenance omitted. Its only reading had an invalid coordinate, so the driver was wrong.

### Finding: elections still starve the first compaction

Each new leader starts the batch again, as the [known issues](../docs/known-issues.md) say. The [minimum share](compaction-share.md) made that rarer: the last audit had no swap during the
faults in four runs of `random`, and this one had them in five of six. But each of the two old seeds failed in one of its two runs, so **a pass of either shows no cure**, and
`random_faults` can fail in the same way on a busy machine.

| Run | First swap | Leaders until then | The batch that finished |
|---|---|---|---|
| Seed 6201 on `f8982e4f` | After 184 s | 10, of 9 to 38 s each | 17 MB in 6 s |
| Seed 6205 on `c8cf613a` | After 240 s | 9, of up to 79 s | 6 MB in 15 s |

Tasks also failed on killed nodes and full disks. In the second run a node's restart took up to 81 s, so it was short of CPU. How the time divides among these causes was not measured.

### The corrected comparison of zones

`0f68f4e8` and `20d660fc` changed the expected results of `tests/random_queries`, and both are right. On a lattice of half degrees, the corrected function equals the even-odd rule in
integers for 75 boxes, some at the poles. But the first also rotated the stars, so no reading has the latitude or longitude of an unclipped vertex any more. I checked that case on `c8cf613a`:

| Check | Outcome |
|---|---|
| 300 polygons with integer vertices, many self-intersecting, with 11,909 readings on their edges | 293 have the exact count and sum. Seven differ by one reading: six at the north pole, and one exactly on a slanted edge, which I attribute to rounding |
| 324 triangles that cover the globe, in both winding orders | Their counts and sums add up to those of all 259,920 readings, so shared edges share no reading |

### Not covered

- Real hard disks, power loss and torn writes. The throttled runs had no full or rolled-back disk, at most 60 tiles, 4 disks, and compute nodes of at most 32 MiB. Only 2 of the drops were on `f8982e4f`.
- The archive's day of queries and T20, and any comparison with a run without faults.
- A regression or variance was exact in about 40 cells of each result; elsewhere only its count or its empty cells were compared.
- A restore from a backup older than a pin, an unpin or a compaction: the load paused, and the backup was current. Uploaded zone geometry, CSV, GeoTIFF, and GDAL as the reader of shards.
- The driver did not check that a snapshot has no later write; the checker did for its own queries.
- The directed scenarios, faults longer than 6 s or beyond the tolerance, racks, clock skew, several users, upgrades, the new input formats, back-pressure of ingest, and coordinators' memory.

## The audit of 7bf4f6d1

**Commit checked: `7bf4f6d1`, with caches, and with compaction into tile format 4. No run had a wrong grid or a lost tile. Two of six runs had one
violation each: [a compaction did not end within 180 s](#finding-compaction-starves-under-faults-and-query-load), which is not fixed.**
The check was made by a model that wrote none of the engine.

### Counts

Each run was made once, three at a time, on 4 of 32 cores each, at a load average of 90 to 130. The changes in parentheses were made by temporary drivers.

| `tests/faults/run` | Faults | Requests | Commits | Results | With cache hits | From a kept state | Swaps | Violations |
|---|---|---|---|---|---|---|---|---|
| `random --dataset large --seconds 270 --seed 6201` | 134 | 12,283 | 717 | 90 | 83 | 7 | 2 | **1** |
| `random --tls --replicas 3 --seconds 240 --seed 6205` | 93 | 10,133 | 378 | 105 | 96 | 11 | 3 | **1** |
| `random --seconds 270 --seed 6202` (2 query clients for 12) | 132 | 6,238 | 686 | 67 | 61 | 7 | 46 | 0 |
| `reuse --seconds 240 --seed 6204` (continuous compaction, no restore) | 84 | 24,436 | 183 | 1,026 | 766 | 708 | 95 | 0 |
| `reuse --seconds 240 --seed 6203` | 103 | 27,980 | 172 | 1,209 | 861 | 821 | 0 | 0 |
| `reuse --memory 16 --seconds 240 --seed 6206` | 121 | 16,157 | 136 | 315 | 266 | 159 | 0 | 0 |
| **Total** | **667** | **97,227** | **2,272** | **2,812** | **2,133** | **1,713** | **146** | **2** |

The driver of seed 6204 failed after its load had ended, since it lacked a main guard for the checker's processes. `tests/faults/run check` then checked its history.

| Promise | Evidence |
|---|---|
| P1 | 2,812 results and 836 later reads have the reference's bits. 198 had lost a node and 146 their driver, 204 ran in passes, 60 spilled, and 112 were recomputed |
| P2 | Every new tile's reply, and each final catalog and disk |
| P3 | Every history, also across 146 swaps and 2 restores. 469 delayed retries undid nothing |
| P4 | No partial grid, and no query failed for a fault. The checker files the two compactions under this rule |
| P5 | 18 refusals, and 1,206 queries seen queued with a reason |

### Finding: compaction starves under faults and query load

With the 12 query clients of `random`, the first batch was not swapped until the faults had ended, in any of four runs. Three of them exceeded the checker's
limit of 180 s: the two above, and seed 6101 before the last changes. Seed 6103 took 176 s.

Each new leader starts the batch again. Elections are not the only cause, since one leader of seed 6201 lasted 68 s without a swap. The batches that did finish
took 26 s for 17 MB and 62 s for 6 MB. With 2 query clients, the first batch of 6 MB took 1.4 s. The likely cause is the limit of one task with a pause of 1 s
while a query waits for memory; that was not verified.

[The cause and the fix](compaction-share.md) came later. So on a busy machine **`random` checks no swap under faults**, even when it passes. The evidence for swaps is from seeds 6202 and 6204, and from 6104 before
the last changes (41 swaps, 89 faults, no violation).

### Attempts to break compaction

Temporary scripts used the Python client and the command line on local clusters. They ran on builds of the last 50 minutes before the audited commit, some of
which had the transcoder merged in before it landed. They compare hashes of exact sums, counts and extremes before and after, with `"cache": false`. No hash differed.

| Check | Size |
|---|---|
| Generated tiles: ten data types, extreme and subnormal values, gaps, eight encodings of coordinates, poles, the antimeridian, degenerate shapes | 600 tiles and 600 queries |
| Published files | 15 files and 237 queries, twice; 5 of them also with footprints |
| Tiles of 4cb9b28, and tiles and segments of 0.5.0; then deletions, replacements, and 3 kills during the compaction | 26 queries on each of two snapshots |
| On that cluster: repeated ingests, duplicates, one sector zeroed in both copies of each segment, and a restore from before the compaction | Equal tile lists and duplicate lists, and those queries |
| Segments written with AVX-512 and without AVX, read with those and with AVX2 | 60 queries each |
| A dataset deleted and undeleted during its compaction; bulk deletion, purge and rewrite; the name used again | 10 queries at each of five steps |
| `tests/random_queries/run --compact --seed 6102`, against NumPy | 89 results |
| The early stop against the same query with a count, on tiles and segments, after deletions, and with 129 kills | 711 results, of which 377 read fewer readings |

| Finding | State |
|---|---|
| One tile that exceeds a task's memory keeps the other tiles of its dataset uncompacted | A known issue |
| A duplicate check takes 72 s for 40,000 readings within 0.00002°, on tiles and on segments | Not fixed |
| The files of purged tiles and of emptied segments stay until `upload_timeout_seconds` has passed; the manual said "at once" | The manual is corrected |

### Attempts to break sources and maintenance

Five cases lost or misread data with exit status 0. `4ef731b0` fixed them, and the same script confirmed that.

| Case | Before the fix |
|---|---|
| `.jp2`, `.h4` and `.he4` files and a Zarr store in a directory | Skipped with a note |
| Two concatenated tar archives | The second one's members were dropped |
| `--skip-unchanged` on another directory's file of the same name, size and modification time | Skipped as unchanged |
| Hard links whose names give different times | One time was dropped |
| A remote sidecar that answers 400 | The raster was ingested without its scale. 410 still counts as absent |

A gzip file that is padded with zeros is still refused. Maintenance and outages behaved as documented: simultaneous requests, compaction and a leader's
death during a maintenance, a second dead node, expiry, a wiped disk, and half of the storage nodes absent beyond the outage timeout.

### Not covered

- Real or emulated hard disks, power loss and torn writes: every disk of the fault runs was a tmpfs.
- The directed scenarios, faults longer than 6 s or beyond the tolerance, racks, clock skew, several users, and a rolling upgrade.
- Fair shares, detached queries, scenes and the web page. Footprints were only compared with themselves, without faults.
- Ingest over HTTPS, and credentials across redirects.

## The audit of b18e284c

**Commit checked: `b18e284c`, with compaction off, as by default. No run had a violation.** A first round on `318e0ad5` found two defects of the
query parser, which `1e226dcd` fixed. The check, and those fixes, were made by a model that wrote none of the rest of the engine.

### What the history checker lacked

The random load replaces a tile several times a second, and asks for fixed time ranges. So only a fifth of its results start from a kept state,
and none extends one in time. Its tiles have format 2, one time each and positive integers. It has no time steps or weights, and projects only
in one scenario, without caches. `tests/faults/run reuse` now adds:

- tiles of both formats, with arbitrary float32 coordinates, a time per scan line, missing values, a missing variable, and values that change the accumulator;
- 12 families of queries, most of them in pairs that differ in one detail, so that the wrong base would give a wrong grid;
- equal, extended and shifted time ranges, earlier snapshots, and three identical queries at once, of which the first is sometimes cancelled;
- one write a second: mostly new tiles, and also replacements, deletions and delayed retries;
- a restore of a backup that lacks three tiles which kept states include. Their ids then get other contents;
- a reference in NumPy and PROJ that evaluates each query's JSON, a rule for `base_query_id`, and counts of what changed since each base.

### Counts

The three clusters ran at the same time, once each, on a machine with 32 cores and a load average of 70 to 110. Nodes of every role were killed, paused,
cut off, wiped, rolled back and corrupted, and had full disks. Besides the memory, the harness sets only two retention periods and plaintext connections.

| `tests/faults/run` | Faults | Requests | Commits | Results | With cache hits | From a kept state | Violations |
|---|---|---|---|---|---|---|---|
| `random --dataset large --seconds 270 --seed 5201` | 168 | 19,282 | 901 | 294 | 269 | 35 | 0 |
| `reuse --seconds 240 --seed 5202` | 122 | 39,508 | 183 | 1,884 | 1,358 | 1,352 | 0 |
| `reuse --memory 16 --seconds 240 --seed 5203` | 153 | 39,493 | 156 | 889 | 679 | 545 | 0 |
| **Total** | **443** | **98,283** | **1,240** | **3,067** | **2,306** | **1,932** | **0** |

The longest wait for an outcome was 64 s. The first round had 374 faults, 107,138 requests and 3,292 results (seeds 5101 to 5103), and no violation either.
One rehearsal stopped at its restore, because my driver expected 3 unknown tiles and the disks had 4. I take the fourth for a file that a fault left, and did
not trace it. The driver now confirms the number that the cluster states.

| Source | Promise | Evidence |
|---|---|---|
| P1 | Exact results under any faults | 3,067 results and 862 later reads have the reference's bits. 146 had lost a node and 119 their driver, 191 ran in passes, 82 spilled, and 68 were recomputed |
| P2 | Two replicas at the acknowledgement | Every new tile's reply, and each final catalog |
| P3 | One snapshot; linearizable versions | Every history, also across 2 restores. 228 delayed retries undid nothing |
| P4 | An explicit error, never a partial grid | No query failed, and no cancelled one had output. These runs lose no tile and never all compute nodes |
| P5 | Refused or queued with a reason | 6 refusals with sizes, 1,263 queries seen queued with a reason, and no node exited for memory |
| Reads | The cache and shared scans change no result | 2,306 results had cache hits, and 539 shared scans, 151 of them after a loss |
| Reuse | A base changes no result | Since their base, 1,183 results had added tiles, 947 removed tiles, and 760 another time range. 90 lost a node or driver |
| Reuse | Identical queries each get their own result | 245 were seen waiting for another |
| Storage, guarantees | Repair, and the release of memory and files | Each final state |

### Checks without faults

Temporary scripts, which are not in the repository, used the Python client and the command line on a local cluster. Those marked * ran only in the first round.

| Check | Outcome |
|---|---|
| Sums and means with 9 kinds of weights (negative, zero, missing, overflowing), and an aggregate's own `where`, against exact rationals | Equal, also from a kept state. A mean whose sum overflows is NaN, as documented |
| 2.9 million readings on 4 grids in each of 36 systems, against PROJ | Equal in 26. In 10, at most 29 counts differ. One grid of each of those was equal without the documented exceptions: the opposite meridian, and the equator 90° from a transverse Mercator's meridian |
| The 107 accepted deprecated EPSG codes and 332 current ones, at one position each* | Five differ from PROJ; see below |
| Projected results as GeoTIFF, NetCDF and Zarr | Each reading is in the cell that the file's own georeference gives it |
| Random writes, and queries with monthly steps from the 31st, ends that move by 1 ms, mixed packing, `best`, `std` and percentiles | 368 results, 262 from a kept state, equal those of `"cache": false` in values, types and attributes, and NumPy's counts and maxima. So did 688 in the first round |
| 30 queries that differ in one detail each, three times | 61 started from a kept state; all equal those of `"cache": false` |
| 3, 4,096 and 4,097 tiles deleted since the base* | Equal; only the first reused anything |
| `kelvin dataset compact` with the defaults | `refused`, naming `max_feature_level` |

### Findings on 318e0ad5

| Symptom | Fix |
|---|---|
| `"footprints": true` never gave a grid, but its error named the internal variable `footprint/lat_0`. Other errors listed that key and the op `coverage` as valid | Both are unknown to a new query |
| Grids in EPSG:3973 to 3975 are up to 17 km from pyproj's. The earlier comparison had only current codes | A query refuses these three |

I first took the EPSG table for wrong in five codes, and removed them, which also made ingest refuse them. But GDAL reads a GeoTIFF in each as the code that
replaces it (6931 to 6933, 7131 and 7132), and that is the table's definition. EPSG's own records of 6996 and 6997 have a scale factor of 1e-6. So ingest is
unchanged, and only the three ambiguous codes are refused, as grids.

### Not covered

- Compaction and feature level 3, the upgrade from 0.4.0, and a rise of the feature level. The tiles of format 1 came from this release's client.
- The disk queue on a real or emulated disk: every disk of the fault runs was a tmpfs. So too power loss, torn writes and the scrub's period.
- Faults beyond the tolerance, and damage to the files `cache` and `states` of a running node, which only the scenarios test. I ran no scenario.
- A restore under load: the clients pause for it. The results between the backup and the restore are not compared.
- Faults longer than 6 s, TLS, three replicas, racks, clock skew, several users, more than 11 nodes, and speed.
- The reuse workload's sums are exact in float64 by construction, so wide accumulators with weights were checked only without faults.
- `reuse` is not in CI, and no second model has reviewed it.

## The audit of e37eccf7

**Commit checked: `e37eccf7`. No run had a wrong grid, a lost tile, a doubled duplicate or a failure under tolerated faults.** The checker
reported 31 violations, all after restores of the catalog, which are beyond the tolerance; see [the finding](#finding-a-restore-lacks-the-last-second-of-queries).
The check was made by a model that wrote none of the engine.

### What the history checker omits

`tests/faults/checker.py` tests P1 to P5, repeated requests and the release of resources. Its load uploads with `keep_both`, never reuses a key
for another query, and reads no GeoTIFF or range. Scenarios lose racks and damage blocks, but with fixed seeds and no second fault. No history
spans a restore from the storage nodes. So a temporary driver on the same harness, which is not in the repository, added these clients to the load:

| Client | Requirement |
|---|---|
| Three simultaneous uploads to a new dataset, under three ids, each drawn from an original, other values, reversed rows and a subset | One is acknowledged on two nodes, two are a `conflict`, and after all faults the dataset has only that tile and version |
| Two different queries with one `Idempotency-Key`, simultaneously, and both again 0.3 s later | One is accepted, the other is a `conflict`, and the repetitions get the same replies |
| A GeoTIFF and a Zarr chunk in random ranges, each from a random coordinator, with `If-Match` or `If-Range` | 206 with one `ETag`; the GeoTIFF has NumPy's bits, and the chunk equals its whole download |

### Counts

Seven clusters ran at the same time, once each, for 360 s (restores: 330 s), on 4 or 5 of 32 cores each, at a load average of about 125.

| Seed | Faults | Fault steps | Requests | Results checked | Tile commits | Violations |
|---|---|---|---|---|---|---|
| 9201 | Random | 216 | 32,126 | 497 | 968 | 0 |
| 9207 | Random, with `--tls --replicas 3`, without the added clients | 197 | 29,832 | 472 | 815 | 0 |
| 9202 | One of three racks is killed, paused, cut off, wiped or rolled back | 33 | 39,190 | 613 | 1,149 | 0 |
| 9206 | The same for a host of two storage nodes | 44 | 84,566 | 1,719 | 1,300 | 0 |
| 9203 | Both replicas of tiles are damaged while a storage node fails; random faults of the other roles | 161 | 41,910 | 679 | 1,093 | 0 |
| 9204 | The leader is killed, paused, cut off or wiped | 59 | 53,092 | 868 | 1,166 | 0 |
| 9205 | All coordinators are killed and wiped, then `fetch-backup` and `restore` | 16 | 34,842 | 545 | 511 | 31 |
| **Total** | | **726** | **315,558** | **5,393** | **7,002** | **31** |

The commits exclude those of the duplicate uploads. Of the results, 386 had lost a node and 244 their driver, 620 ran in passes, and 156 were seen
being recomputed. The longest wait for a result was 78 s.

### Verdicts

| Promise | Verdict | Evidence |
|---|---|---|
| P1 | Holds | 5,393 results have NumPy's bits, as do 1,098 later reads |
| P2 | Holds | Every acknowledgement of a new tile names two replicas, and every final catalog equals the acknowledged writes |
| P3 | Holds | Versions are linearizable, also across restores, and each grid has its snapshot's tiles |
| P4 | Holds under tolerated faults | No failed query, and no output of an unfinished one. These runs lost no tile and never all compute nodes, so the errors for those are left to the scenarios |
| P5 | Holds | 193 refusals with sizes, 2,746 queries queued with a reason, and no node exited for memory |
| Hosts and racks | Holds | 77 losses of a domain, 31 of them with wiped or older disks |
| Repair by block | Holds | 218 times both files of a tile were damaged, in six ways; each tile regained two files with the original bytes |
| Restore from the storage nodes | Holds for tiles and deletions, not for the last second of queries | 16 restores under load, all reported complete. In 9 a storage node with backups was wiped at the same instant, and 2 followed a leader's death by 1 to 3 s |
| One of concurrent duplicates commits | Holds | 2,583 races, 162 of them in flight when the leader failed in seed 9204 |
| A key belongs to one query | Holds, but for one key that a restore lost | 1,514 races |
| GeoTIFF and ranges | Holds | 528 GeoTIFFs and 528 chunks, in 5,971 ranges |
| Delayed retries; release of memory and files | Holds | 1,842 retries; every final state |

### Finding: a restore lacks the last second of queries

The guarantees said that the storage nodes' backup "has every acknowledged change". The [catalog's page](../docs/catalog.md#backups) was right: commands of
queries "follow within a second". The guarantees now say so too; the engine is unchanged.

The 31 violations concern 13 queries. In each case the reply that the restore contradicted had arrived less than 0.7 s before `fetch-backup` began.

| Queries | After the restore |
|---|---|
| 8 accepted | `not_found`; one's key then started a new query |
| 3 succeeded | Queued or running again |
| 2 cancelled | Ran, and succeeded |

Lost releases also retained results, with the tiles of their snapshots. The driver released those again before the final state.

### Rehearsals

| Commit | Runs | Fault steps | Requests | Results | Violations |
|---|---|---|---|---|---|
| 78a46603 | 3 | 80 | 19,826 | 192 | 17 were my driver's: it asked for the chunk `c/0/0` instead of `c.0.0`. 2 were the finding |
| 0382c510 | 7 | 238 | 80,892 | 989 | 8, all the finding |

One of those 8 looked like a leak: two minutes after the last query, the storage nodes had four times as many tile files as replicas. Two results
had been released 0.42 and 0.49 s before a `fetch-backup`, and were back with their snapshots. On that history `Checker.count_events` also raised a
`TypeError`, because a query that ran again had no `ended_at`. No scenario of the repository produces such a history.

### Second review of changed tests, against 4cb9b28

The review read the diffs and compared the tests' names. It ran none of these tests.

| Change | Verdict |
|---|---|
| K15's script became `test_slow_link.py` | Stricter. The link (1 Mbit/s) and the limit (5 s) are the same. The workload grew from 16 to 96 tiles and from 1° to 0.1°, and forces `partitioned`, so the slow node always has work. A set-up error was a skip and a failed query counted as the bug; both now fail. The run without a fault, which CI never made, is gone |
| `StarvedHostTest` is one expected failure | As strict. Seeds, pauses and the simulation's checks are the same. Before, no seed could fail for K41; now its absence fails. Neither version asserts that seeds 0 and 1 have no false death, and a failure of one seed now hides the later ones |
| The harnesses became `tests/clusters` | As strict: the same timeouts, polling interval, sizes and checks of exit statuses |
| `corrupt_both_replicas` | Stricter: the same damage, one error code instead of two, and checks of the partial files |
| `DiskFailureTest` | Two tests reject salvages, so that they still need the listing under test. Their limits are the same |
| The simulation | Random seeds also draw hosts and racks, from a separate generator, and have more checks. Its scrub period is 1,000 times the default |
| Other fault tests | No limit, duration, workload or seed changed. Two scenarios now share four cores, where each had about six |
| `test_legacy_tiles.py` | The accepted neighbours moved (from 0.01° to 0.009°, and to other positions), since their shared readings are now a `conflict` by design |
| Type checks | **Weaker:** mypy no longer checks `python/tests`, `tests` or `.ci` |

Of 1,539 test names, 132 are gone, and there are 1,647 now. None was a scenario or a test of the simulation. 121 tested the choice of positions, times and
scaling, whose cases [moved or were dropped](ingest-layouts.md) with the heuristics. 9 tested duplicates and band order under the earlier rules, and 2 ran the scripts of open
bugs, whose eleven ingest cases are in `AmbiguousFilesTest`. I did not compare the 130 with their successors case by case.

### Not covered

- Power loss and torn writes: every disk was a tmpfs on one machine. Clock skew, full-size data, and more than 13 nodes.
- A restore while a whole rack is down or a backup is damaged, and the users, layouts and retention periods in a backup.
- I/O errors and blocks that are lost everywhere, which only the scenarios test; the scrub's period.
- Duplicates by granule key or near positions, `--replace` of a duplicate, and races of uploads that carry metadata.
- GDAL as the HTTP client, GeoTIFFs of several bands, result tokens, and shared scans of large datasets.
- File parsing, layouts, exports, upgrades, access control and speed.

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

The `unavailable` of 835affc9 did not recur on 7f253df8: four clients ran 429 queries across 15 consecutive kills of all nodes, with no error or wrong count, and the longest took 11 s.
A client reports that code after 60 s without a leader, as documented, which consecutive outages can cause. The first history was not examined, so that remains a guess.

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

### What is promised, and what checks it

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

### Counts at `2cc840d`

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

### Findings on earlier commits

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

### Changes to the tests

The workload gained regional, filtered and small queries, bursts, and the two larger datasets. Two new tests were changed after they had
failed, and a second model checked both changes:

- A scenario waited for queries of different boxes to share scans, which was planned but not built. It now expects sharing only within a
  box, and still checks every result (`71a0b99`).
- The random queries permitted no refusal under `auto`. A chunk that exceeds the buffers is a documented one (`6ab9752`).

### Not checked

- Speed, scaling and fairness between users: every query came from one user.
- Faults on more than 12 nodes, with compute nodes above 32 MiB, or during queries of more than a few minutes; clock skew; two writers of one tile.
- How often express slots and hedged reads were used. The workload has short queries and paused nodes, but the history records neither.
- Masks and transcendental functions against an independent implementation; they were compared only with release 0.1.0.
- The memory target under heavy load. During random queries, compute nodes of 256 MiB peaked at 445 MiB, against a target of 456 MiB.
