# Power loss and 1,000 nodes on 0.7.0

One shared machine cannot answer these questions, because its nodes share cores, one page cache and one power supply.

| Question | Smallest cluster that answers it |
|---|---|
| Does a real power loss of one machine, a rack or all machines lose an acknowledged tile or change a result, during ingest, the release of a compaction's inputs, or a restore? | 3 racks of a coordinator, a storage and a compute machine, and a client |
| Do 1,000 nodes start, ingest, answer exactly, and survive the loss of the leader and of a rack? | 10 machines of 32 GiB, 3 coordinators and a client. One machine has at most 64 GiB, and an earlier build needed 70 with the smallest nodes |
| What do 10 million tiles cost on an idle machine? | One machine of 32 GiB |
| How long does the day take on 51 and on 243 machines? | Those |

Everything ran once, at `bdecc713`, and took 130 core-hours. [docs/scaling.md](../docs/scaling.md) has the set-up and figures for the last three questions.

## Power loss

Each of 3 racks had a coordinator, a machine with a storage node, and one with a storage and a compute node. The settings were the defaults, without TLS. A power loss killed the processes without closing their connections, and dropped
unsynced writes. It did not tear blocks of 4 KiB, and any fsync saved all creations and renames, so **a missing fsync of a directory would not show**. In the last four losses the disks were capped at 400 requests a second.

For 18 minutes, 4 writers ingested, replaced and deleted tiles, 4 clients ran ten families of queries, and another compacted every few seconds. A checker with its own NumPy model compared every reply with the history.
At the end, 207 uncached queries read snapshots that together have every acknowledged version of every tile.

| Loss | Count | When |
|---|---|---|
| One machine | 3 | The leader, a storage machine and a compute machine, under load |
| One rack | 4 | Silently for 22 s; in a release; during `fetch-backup`; under load |
| All machines | 16 | 6 under load, one of them 10 s after the last restart; 3 in a release, one of which began a restore; 7 in the steps of a restore |

To hit a release, each node was suspended at its first log line of one (`releasing N files`, `deleted the tile blobs`), and the power was cut up to 12 s later.
The steps of a restore were: after `fetch-backup`, during `restore` (twice), after it, during and after the storage nodes' inventories, and after `enable-collection`.

| Checked | Count | Wrong or lost |
|---|---|---|
| Acknowledged uploads; distinct versions among them | 3,328; 1,786 | 0 |
| Results that were read | 2,781 | 0 |
| Listings; finished compactions | 365; 169 | 0 |

The losses were real: nodes found 1,329 unsynced slices of results corrupt, and the results were copied or recomputed. No node logged a corrupt tile or segment. Both backups were complete, and `fetch-backup` refused while a rack was down.

**One bug.** After a loss during `restore` on all three coordinators, they started as a new, empty cluster ([K1266](bugs/bug-K1266-interrupted-restore.md)). Until the restore was repeated, 50 s later, clients got 401 and 404. The other nodes were refused, and lost nothing.
With one finished restore and two interrupted ones, the cluster had started correctly. Outside those 50 s, the only unexpected replies were the documented refusals of compaction before `enable-collection`.

## 1,000 nodes and 243 machines

Ten machines were chosen from the documented memory of a node. The nodes used 7 GiB of each when idle, and 15 at the end, so five would have held them.

The cold day took 190 s on these 80 cores, against 107 s for an earlier build on 160; the two are not comparable. Only the lost rack's nodes and the lost leader counted as dead. The leader failed only 6 s before the second day's end,
so it was failed again amid 360 ingest commands.

Two figures are worse than those below, and were not investigated or repeated:

- On saturated links, `auto` and `replicated` report 1.48 and 1.29 times the needed bytes, and reach 76 and 80% of the caps, where a build that did not repeat an overdue read at the other replica reached 87 and 89%. Those repeats are the likely cause.
- One slow link makes the p95 1.36 times as long, against 1.12. It grows by 1.6 s from 4.6, where it grew by 1.2 s from 10.1.

Not repeated: capped storage on 30 machines and with capped disks, ingest and compaction on capped disks, the machines' utilization, a burst of uploads in a cluster's first seconds, 1,000 nodes on one machine (which needed about 70 GiB), and a driver's query over all 10 million tiles.

## Figures of earlier builds

The rest of this file is what docs/scaling.md had before these runs.

| Target | Result |
|---|---|
| 80% of linear throughput from 51 to 243 machines | Met for the day: 100%, without a failed query or an eviction. Compaction has 67%, and ingest 43% |
| Coordinator leader under one core | Met in the day: 0.41 cores with 243 machines, and 0.61 with 1,003 nodes |
| 1,000 nodes | Met on 20 machines: ingest, compaction and the day are exact, also while a rack fails. Cold nodes are evicted as slow |
| 85% of the storage bandwidth | On 30 machines, met for a long query under every strategy (88 to 97%), and missed for one of 2 s (73 to 82%). On 240: met under `auto` and `replicated` (87 to 92%); missed under `partitioned` and `hybrid` (64, 73%), and for a query of 2 to 5 s (31 to 79%) |

### The day on 243 machines

The [cold day](../docs/benchmarks.md#cold-day) at commit `fd3cb5ef`, with the data grown in proportion to the machines, and the same 240 queries. Storage and compute nodes are 1-core virtual machines
with 4 GiB. A compute node has a budget of 256 MiB and a cache of 39 MiB. A storage node's disk is half of a hard disk: 70 requests and 100 MB a second, with 128 MiB of page cache.
Coordinators have 2 cores, and the client 8. Traffic goes through tunnels that use those cores, and processors differ by up to a factor of 2.

```sh
benchmarks/machine_sampler.py DISK INTERFACE --nodes PID >samples.csv &                   # on every machine
benchmarks/observatory.py evict DATA_DIRECTORY &                                          # on each storage machine
benchmarks/observatory.py watch URLS >metrics.jsonl &                                     # on the client
benchmarks/generate_archive.py DAY --scale 5 --tile-factor 2 --seed 31 --shard INDEX 200  # on each compute machine; the client needs its queries
benchmarks/observatory.py ingest URLS DAY >>phases.jsonl                                  # on each compute machine, at once
benchmarks/observatory.py compact URLS DAY >>phases.jsonl                                 # on the client
benchmarks/observatory.py day URLS DAY >>phases.jsonl
benchmarks/observatory_report.py RECORDS                                                  # with a directory of those files for each machine
```

| Coordinators + storage + compute | 3 + 8 + 40 | 3 + 40 + 200 |
|---|---|---|
| Readings; bytes of one replica | 1.1 billion; 12 GB | 5.4 billion; 58 GB |
| Ingest, from every compute machine | 156 s | 364 s |
| Compaction | 192 s | 286 s |
| **The day** | **135.4 s** | **135.3 s** |
| Its waits: median, p95, longest | 6.2, 12.1, 18.6 s | 6.1, 12.4, 16.2 s |
| GB from the disks, sent, merged | 72, 42, 1.3 | 346, 209, 5.0 |
| The leader: cores, calls a second | 0.20, 260 | 0.41, 772 |
| Most sockets of a coordinator, storage and compute node | 175, 99, 164 | 748, 168, 543 |
| Their greatest resident memory, MiB | 194, 163, 420 | 241, 168, 431 |

The day is bound by the disks, which are 95% busy. On 243 machines, global counts equal the acknowledged readings, and the first 12 queries have the same values before and after compaction.
At `b8cbd571` and with `--seed 47`, ingest takes 227 s on uncapped disks, and its [duplicate check](../docs/ingest.md#duplicate-tiles) reads 40 GB.

#### Whole disks, a slow node and a burst

The same 243 machines with `--seed 47`, disks of 150 requests and 190 MiB a second, and caches of 36 MiB. Three runs on new processes gave the same results.
[The journal](tails-at-full-size.md) has the version, where the time goes, and the figures from before these tails were shortened.

| Load | Total, s | p95, s | p95 of the half with the fewest readings, s |
|---|---|---|---|
| The day, 12 in flight | 93.3, 96.2, 95.8 | 9.6, 9.3, 9.4 | 6.4, 7.2, 7.6 |
| `--no-cache --in-flight-count 120` | 76.2, 77.4, 78.8 | 60.9, 62.5, 63.6 | 16.6, 20.6, 15.9 |
| `--no-cache --query-count 120`, one run | 48.1 | 10.1 | 7.0 |
| That, with one compute node's link at 10 Mbit/s | 50.6, 51.4, 49.4 | 11.3, 11.3, 11.1 | 6.3, 7.6, 7.8 |

No node was evicted without a fault. The storage machines are the limit: their disks are 69% busy, and their single cores 73%.

### 1,000 nodes

20 such machines with 8 cores each run 8 storage nodes and 42 compute nodes of 64 MiB, without a warm-up or caps, in 10 racks. The coordinators have machines of their own.
The archive is that of `--scale 0.2 --seed 7`, and the commands are those above. Both days have the digest that 11 nodes give without compaction.

| Step | Result |
|---|---|
| Start | All 1,003 nodes are live within 36 s |
| 320 commands ingest 1,915 tiles | 116 s |
| Compaction | 48 s |
| The day | 107 s, with a p95 of 16 s. The median query uses 18 nodes, and the largest 388. No query fails; nodes are evicted as slow 679 times |
| The day with `"cache": false`; a rack of 100 nodes fails silently after 20 s | 79 s, with a p95 of 8.8 s. No query fails, and every tile has two replicas again within 20 s |
| 360 commands of `kelvin generate --size 8` offer 34,560 uploads at once | Two runs. Seconds after the cluster's start, **they overloaded the leader** and failed with errors ([K38](bugs/bug-K38-many-uploaders.md)). After it had recovered by itself, all 36,000 tiles took 113 s, with the leader at about one core |

A coordinator has up to 2,600 sockets, and a compute node up to 1,200.

`benchmarks/many_nodes.py GRANULES WORK_DIRECTORY QUERY.json...` runs as many nodes on one machine, which needs about 70 GiB. Above 4 compute nodes per core, `kelvin cluster start` runs them at low
priority, and those under 64 MiB optimize code later, which makes compaction very slow. Failure timeouts grow with the nodes on one host: among 1,000, the leader counts a node dead after 27 s.

### Capped storage

These figures are of tiles, without segments or a disk queue, from `benchmarks/scale_out.py URLS swath OUTPUT_DIRECTORY globe-sum:hybrid` on the output of
`kelvin generate swath --size 2048`. `benchmarks/network_ceiling.py` measures the same links without Kelvin.

The storage nodes have capped links or disks, and their page caches are dropped every 2 s; one query runs at a time. A share is the bytes read
over the command's whole time, divided by the summed caps. [The journal](storage-bandwidth.md) has the design.

On 5 + 25 machines with links of 400 Mbit/s and one 1-core coordinator, at commit 967a8cc:

| Strategy | Global sum, 3.0 GB: share | Bytes per reading | Pacific mean, 0.34 GB: share | Bytes per reading |
|---|---|---|---|---|
| `auto` | 88% | 3.55 | 82% | 1.30 |
| `replicated` | 95% | 3.55 | 77% | 1.30 |
| `partitioned` | 97%, 97% | 3.55 | 73% | 1.32 |
| `hybrid` | 95%, 97% | 3.55 | 77% | 1.32 |

A global mean reaches 90% in 4.7 s there, with 1.25 bytes per reading.

On 40 + 200 machines, with a build that did not repeat an overdue read at the other replica:

| Cap | Strategy | Global sum, 24 GB: share | Bytes per reading | Pacific mean, 2.8 GB: share | Bytes per reading |
|---|---|---|---|---|---|
| Links, 400 Mbit/s | `auto` | 87% | 3.57 | 49% | 1.30 |
| | `replicated` | 89% | 3.58 | 49% | 1.31 |
| | `partitioned` | 64% | 3.63 | 43% | 1.40 |
| | `hybrid` | 73% | 3.64 | 31% | 1.39 |
| Disks, 48 MiB/s | `auto` | 92% | 3.57 | 69% | 1.30 |

Under every strategy, the global sum reads for about 13 s; `partitioned` and `hybrid` then take 3 to 6 s more to end. A global mean, which
selects everything, reaches 79% in 5.4 s and reads 1.27 bytes per reading, tile indexes included. The regional one reads at most 1.10 times that.

### Ten million tiles

The catalog is that of 600 TB: 10 million tiles of 60 MB in 8,943,600 segments. It takes 7.55 GB of heap, which the leader estimates as 7.71 GB, and its snapshot has 5.9 GB.
Every figure is from 4 of 32 vCPUs of an AMD EPYC that other work shared, at a load average of 50 to 225. [The catalog](../docs/catalog.md#measurements) has the class path.

One coordinator with a heap of 12 GiB and its data in memory runs beside 2 storage nodes and 4 compute nodes of 512 MiB. The entries have no files, and their storage nodes are absent, so the
leader keeps searching all segments for lost tiles. A query is timed until its driver reports the first tasks. The two storage nodes had no space for the continuous backups.

```sh
java -Xmx12g -XX:+UseCompactObjectHeaders -Dkelvin.compacted=true -Dkelvin.tile_reading_count=7500000 \
  -cp "$(classpath catalog)" io.kelvin.catalog.CatalogBenchmark 10000000 backup BACKUP_FILE
benchmarks/large_catalog.py BACKUP_FILE WORK_DIRECTORY --coordinator-count 1 --coordinator-memory 12GiB --compute-memory 512MiB
```

| | Two runs, or one |
|---|---|
| `cluster restore`, in a heap of 10 GiB | 114 and 86 s |
| Start of the whole cluster | 119 and 111 s |
| Restart of the coordinator | 86 s |
| The first query, over 1 million tiles, which also derives the regions | 46 and 37 s |
| The next two | 8.6 and 6.1 s; 6.2 and 4.5 s |
| A query over all tiles (`--tile-count 10000000`) | 51 and 21 s; 48 s |
| `cluster backup`: its first byte; its last | 17 s; 33 s |
| The longest logged event | 3.0 and 1.1 s |
| The coordinator's peak resident memory | 12.4 GiB |

A driver plans from one **window** of at most 16,384 tiles, an even sample of the selection, and lists the other windows while the query
runs ([journal](plan-windows.md)). A query of several windows finishes no slice before the last is listed, and reserves memory
for empty blocks too. A query is refused only if its plan [exceeds a node's memory](../docs/strategies.md#memory-and-admission).

The next figures are for the real leader and driver on one thread, with 166 storage and 831 compute nodes that are stubs, which read and copy nothing. The benchmark fails
if an event of the leader takes over 100 ms of CPU time, as three of these [do](bugs/bug-K1023-slow-events-remain.md).

```sh
java -Xmx11g -XX:+UseCompactObjectHeaders --add-modules jdk.incubator.vector -cp "$(classpath testing)" io.kelvin.testing.LargeCatalogBenchmark BACKUP_FILE 831
```

| One run, at a low priority | Elapsed | The leader's longest event, in CPU time |
|---|---|---|
| Reading the snapshot | 94 s | |
| An election, and the nodes' registrations, on a cold JVM | 3.5 s | 134 ms |
| A query over all tiles, until its first task | 24 s | 72 ms |
| Two further ones, until a first page; until all their pages | 3.5 s; 182 s | 27 ms; 23 ms |
| Capturing a snapshot; encoding it, on another thread | 0.04 s; 30 s | 44 ms |
| A lost storage node, until the first copy; until all its 108,015 files have two replicas | 6.6 s; 22 s | 145 ms; 50 ms |
| The choice of the next compaction batch | 7.4 s | 86 ms |
| Deleting every 1,000th tile; purging them | 30 s; 12 s | 39 ms; 39 ms |
| Deleting 1.1 million consecutive tiles; purging them | 59 s; 35 s | 145 ms; 72 ms |
| Purging the dataset | 370 s | 96 ms |
| The replica counts of the status and the metrics | 0.5 ms | 3.1 ms |

### Predictions for full size

These are **predictions** of the cost model, for one global mean at a time with empty caches. The archive has 600 TB in segments of 6 million readings, on 40 storage hosts with links of 10 Gbit/s. There are
200 compute nodes with 8 cores and 16 GB. Each disk is a storage node, and serves 150 requests of 1 MiB a second. The rates of CPU time and latency are those that the leader fitted on the 243 machines above (`rates`
of `kelvin explain --json`). The download is left out.

```sh
java --add-modules jdk.incubator.vector -cp "$(classpath planner)" io.kelvin.planner.FullSizePrediction benchmarks/results/fitted_rates.json DISKS_PER_HOST
```

| Segments selected | Bytes read, for a result of 50 MB to 78 GB | One disk per host: 50 MB | 1 GB | 78 GB | Ten disks: 50 MB | 1 GB | 78 GB |
|---|---|---|---|---|---|---|---|
| 1,000 | 9 to 24 GB | 1.5 s | 2.5 s | 4.4 s | 0.3 s | 0.5 s | 1.0 s |
| 10,000 | 88 to 240 GB | 14 s | 24 s | 40 s | 2.2 s | 3.5 s | 8.3 s |
| 100,000 | 0.9 to 2.4 TB | 2.3 min | 3.9 min | 6.4 min | 23 s | 38 s | 80 s |
| 1,000,000 | 9 to 24 TB | 23 min | 39 min | 64 min | 3.9 min | 6.3 min | 13 min |
| 10,000,000 | 88 to 240 TB | 3.9 h | 6.5 h | 10.6 h | 39 min | 63 min | 2.2 h |

A coarser grid reads fewer bytes of coordinates. With one disk per host the disks are the limit (6.3 GB/s). With ten they could deliver more than the links (50 GB/s), and these queries reach 30 to 39 GB/s.

The model assumes that every disk request is full of needed bytes. In the day on 243 machines, the disks made 1.8 times as many requests as that, so multiply the times by up to 1.8 for a mixed load.
Planning any of these queries, which is measured, takes at most 0.4 s and 18 MB.
