# Journal

One file per design decision, with its measurements and wrong guesses. Start with [regions](regions.md), [exactly-once](exactly-once.md)
and the [open problems](open-problems.md).

| File | Subject |
|---|---|
| [accumulator-costs](accumulator-costs.md) | Where the accumulators' time goes |
| [accumulator-kernels](accumulator-kernels.md) | Accumulator kernels |
| [accumulator-memory](accumulator-memory.md) | The memory of accumulators and results |
| [admission](admission.md) | Admission |
| [archive-scan](archive-scan.md) | The scan and the compilers on a mixed archive |
| [scan-structure](scan-structure.md) | Mapping from quanta and axes, and comparing packed keys |
| [blob-identity](blob-identity.md) | Proving whose bytes a reader got |
| [blob-store](blob-store.md) | Storing blobs, and relaying them |
| [bulk-deletion](../bulk-deletion.md) | Deleting tiles in bulk, and datasets |
| [catalog-layout](catalog-layout.md) | The catalog's layout in memory |
| [cell-mapping](cell-mapping.md) | Cell mapping and splitting by block |
| [coarse-coordinates](coarse-coordinates.md) | Coarse coordinates: half the bytes for grids in decimal degrees |
| [collection](collection.md) | Inventory and collection |
| [command-line-start-up](command-line-start-up.md) | Start-up of the command line |
| [cost-model](cost-model.md) | The cost model: physical terms, rates fitted on the cluster |
| [day-roofline](day-roofline.md) | The roofline of the archive day |
| [deadlines](deadlines.md) | Deadlines instead of fair shares |
| [degraded-nodes](degraded-nodes.md) | Nodes that run but are unfit |
| [detached-queries](../detached-queries.md) | Detached queries, resumed downloads, and retention |
| [disk-errors](disk-errors.md) | Read errors and failed disks |
| [disks-and-hosts](disks-and-hosts.md) | Several disks per host, and full disks |
| [exact-sums](exact-sums.md) | Exact sums and variances |
| [exactly-once](exactly-once.md) | Exactly once: coverage per slice, and eviction of whole nodes |
| [export-speed](export-speed.md) | Converting results |
| [expression-evaluation](expression-evaluation.md) | Expression evaluation |
| [file-detection](file-detection.md) | Choosing coordinates, time and variables without flags |
| [file-readers](file-readers.md) | Parsing NetCDF, HDF5 and TIFF directly |
| [float32-batches](float32-batches.md) | Float32 batches, and what limits the scan |
| [footprints](footprints.md) | Footprints and weights |
| [heap-bounds](heap-bounds.md) | Bounding a compute node's heap and resident memory |
| [heap-per-core](heap-per-core.md) | A compute node's heap grows with its cores |
| [ingest-speed](ingest-speed.md) | The speed of ingest |
| [intermittent-links](intermittent-links.md) | Degrading a node that lacks links to changing peers |
| [intermittent-scenarios](intermittent-scenarios.md) | Three fault scenarios that failed intermittently |
| [jit-warm-up](jit-warm-up.md) | Warming up a compute node |
| [jvm-sizing](jvm-sizing.md) | Sizing the nodes' JVMs |
| [late-sharing](late-sharing.md) | Sharing reads with tasks that arrive late |
| [liveness](liveness.md) | Liveness |
| [load-limit](load-limit.md) | A limit on a node's share of the readings |
| [lossy-links](lossy-links.md) | False deaths and resignations on congested storage links |
| [map-projections](map-projections.md) | Which map projections to trust |
| [mixed-tiles](mixed-tiles.md) | Duplicate tiles and mixed units |
| [monitoring](monitoring.md) | Watching a cluster without slowing it |
| [netcdf-compression](netcdf-compression.md) | Compressing NetCDF |
| [one-machine-cost](one-machine-cost.md) | What locality costs on one machine |
| [operator-procedures](operator-procedures.md) | What running the operator's procedures showed |
| [output-metadata](output-metadata.md) | Results in CDO, NCO and GDAL |
| [packing-conventions](packing-conventions.md) | Packing outside CF, masks and sidecars |
| [percentiles](percentiles.md) | Exact percentiles in bounded memory |
| [placement](placement.md) | Placement, repair and rebalancing |
| [plan-windows](plan-windows.md) | Planning a large query in windows |
| [polygon-masks](polygon-masks.md) | Polygon masks |
| [promise-audit](promise-audit.md) | Promise audit |
| [query-records](query-records.md) | Bounding query records |
| [query-semantics](query-semantics.md) | Queries that mean what they mean in NumPy |
| [query-warm-up](query-warm-up.md) | Warming up the code around the kernels |
| [raft-latency](raft-latency.md) | Raft's transport, commit latency and timeouts |
| [raft-reads](raft-reads.md) | Linearizable reads |
| [raft-restart](raft-restart.md) | Restarting a Raft member whose disk may be empty or old |
| [raft-safety](raft-safety.md) | Rules of Raft that Ratis 3.3.1 can break |
| [read-volume](read-volume.md) | Read volume: 29% fewer bytes for the archive day |
| [z-order-codes](z-order-codes.md) | Read volume: Z-order codes, bit summaries and shorter headers |
| [recovery-time](recovery-time.md) | The time to recover from a silent compute node |
| [regions](regions.md) | Stable regions |
| [remaining-time](../remaining-time.md) | The remaining time, and a page that does not mislead |
| [repeated-uploads](repeated-uploads.md) | Acknowledging a repeated upload |
| [restore-generations](restore-generations.md) | Fencing the disks from before a restore |
| [result-codec](result-codec.md) | The codec of result chunks |
| [result-recovery](result-recovery.md) | Recovering results |
| [result-shards](result-shards.md) | From finished blocks to the client's disk |
| [scaling](scaling.md) | Bottlenecks beyond 30 nodes |
| [scan-compilation](scan-compilation.md) | Getting the scan compiled |
| [scan-passes](scan-passes.md) | Fewer passes over a page |
| [scenes](scenes.md) | Scenes of several files |
| [scheduling](scheduling.md) | Scheduling on a compute node |
| [shared-scans](shared-scans.md) | Shared scans |
| [simulation](simulation.md) | A seeded simulation of the whole cluster |
| [slice-batches](slice-batches.md) | Queries with very many slices |
| [small-query-latency](small-query-latency.md) | The latency of a small query |
| [sparse-blocks](sparse-blocks.md) | Sparse blocks, and the accumulators on a mixed archive |
| [storage-bandwidth](storage-bandwidth.md) | Keeping storage nodes busy |
| [strategy-predictions](strategy-predictions.md) | Which strategy should win where: predictions made before the executor |
| [strategy-study](strategy-study.md) | The strategy study, against the predictions |
| [task-batches](task-batches.md) | Dispatching tasks in batches |
| [task-recall](task-recall.md) | Recalling tasks from a busy node |
| [task-size](task-size.md) | The size of a task |
| [thousand-machines](thousand-machines.md) | The archive day on 1,000 machines |
| [tile-compression](tile-compression.md) | Tile compression |
| [tile-decoder-speed](tile-decoder-speed.md) | Speed of the tile codec |
| [transport](transport.md) | Moving tile bytes between nodes |
| [upload-admission](upload-admission.md) | Limiting the uploads in progress |
| [write-without-reply](write-without-reply.md) | A write that timed out and had committed |
