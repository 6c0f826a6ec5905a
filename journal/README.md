# Journal

One file per design decision, with every option, its numbers and the wrong guesses. [bugs/](bugs) has one file per bug, and
[unreleased/](unreleased/README.md) the decisions of features that are not merged.

## Queries and values

- [Queries that mean what they mean in NumPy](query-semantics.md)
- [Expression evaluation](expression-evaluation.md)
- [Cell mapping and splitting by block](cell-mapping.md)
- [Polygon masks](polygon-masks.md)
- [Exact sums and variances](exact-sums.md)
- [Exact percentiles in bounded memory](percentiles.md)
- [Leads on queries, and their outcomes](query-leads.md)

## Scans and accumulators

- [Accumulator kernels](accumulator-kernels.md)
- [The memory of accumulators and results](accumulator-memory.md)
- [Float32 batches, and what limits the scan](float32-batches.md)
- [Fewer passes over a page](scan-passes.md)
- [Getting the scan compiled](scan-compilation.md)
- [Warming up a compute node](jit-warm-up.md)
- [Shared scans](shared-scans.md)
- [Sharing reads with tasks that arrive late](late-sharing.md)
- [Sparse blocks, and the accumulators on a mixed archive](sparse-blocks.md)
- [Bounding a compute node's heap and resident memory](heap-bounds.md)
- [What locality costs on one machine](one-machine-cost.md)
- [Where the time goes on 243 machines](observatory.md)
- [The day's tails on 243 machines](tails-at-full-size.md)
- [Moving reads between replicas](moving-reads.md)
- [Where the accumulators' time goes](accumulator-costs.md)
- [The scan and the compilers on a mixed archive](archive-scan.md)
- [Mapping from quanta and axes, and comparing packed keys](scan-structure.md)
- [Footprints](footprints.md)
- [Warming up whole queries](query-warm-up.md)
- [Stopping early for the latest reading](early-stop.md)

## Planning and scheduling

- [Which strategy should win where: predictions made before the executor](strategy-predictions.md)
- [The strategy study, against the predictions](strategy-study.md)
- [The cost model: physical terms, rates fitted on the cluster](cost-model.md)
- [A limit on a node's share of the readings](load-limit.md)
- [Planning a large query in windows](plan-windows.md)
- [The size of a task](task-size.md)
- [Dispatching tasks in batches](task-batches.md)
- [Scheduling on a compute node](scheduling.md)
- [Admission](admission.md)
- [The latency of a small query](small-query-latency.md)
- [Deadlines instead of fair shares](deadlines.md)
- [Stable regions](regions.md)
- [Recalling tasks from a busy node](task-recall.md)
- [Kept states: answering a query from an earlier one](kept-states.md)
- [Whole tiles per task and region](tile-units.md)
- [The order of a batch, and recall from nodes that wait for disks](batch-order.md)
- [The order in an overload](overload-order.md)
- [Fair shares on top of deadlines](fair-shares.md)
- [Running queries leave slow nodes, and grow](slow-nodes.md)
- [The leader measures slow nodes](slow-nodes-at-scale.md)
- [The remaining time](remaining-time.md)

## Failures

- [Exactly once: coverage per slice, and eviction of whole nodes](exactly-once.md)
- [Liveness](liveness.md)
- [The time to recover from a silent compute node](recovery-time.md)
- [Recovering results](result-recovery.md)
- [A seeded simulation of the whole cluster](simulation.md)
- [Promise audit](promise-audit.md)
- [Statements that contradicted each other](disagreements.md)
- [Failing in time when all replicas hang](hung-storage.md)
- [Fault tests with a tile cache](caches-in-fault-tests.md)
- [Outages, maintenance, and a node's status](outages.md)

## Ingest

- [Ingest by layout](ingest-layouts.md)
- [Saved layouts](saved-layouts.md)
- [Product profiles](product-profiles.md)
- [Time bounds, repeated meridians, calendars and geographic datums](declared-geometry.md)
- [Stale metadata in converted files](converted-files.md)
- [Matching components exactly](component-labels.md)
- [Duplicates by granule identity and coinciding readings](duplicate-readings.md)
- [Screening an upload's candidates: filters, an exact join and sketches](screening-candidates.md)
- [An index of readings for the duplicate check](reading-index.md)
- [An upload's candidates are fixed at its first decision](pending-uploads.md)
- [Readings that two files repeat: masks or a conflict](repeated-readings.md)
- [How the catalog knows that a variable is one quantity](variable-declarations.md)
- [When a value beyond a limit is a reading](valid-ranges.md)
- [Replacing within one command](replacing-within-a-command.md)
- [One merge of options](option-layers.md)
- [Absent and unchanged](absent-and-unchanged.md)
- [Choosing coordinates, time and variables without flags](file-detection.md)
- [Parsing NetCDF, HDF5 and TIFF directly](file-readers.md)
- [Packing outside CF, masks and sidecars](packing-conventions.md)
- [Which map projections to trust](map-projections.md)
- [The speed of ingest](ingest-speed.md)
- [Acknowledging a repeated upload](repeated-uploads.md)
- [Uploads over a saturated storage link](saturated-storage-link.md)
- [Skipping unchanged sources](unchanged-sources.md)
- [Scenes of several files](scenes.md)

## Storage

- [Tile compression](tile-compression.md)
- [Speed of the tile codec](tile-decoder-speed.md)
- [Coarse coordinates: half the bytes for grids in decimal degrees](coarse-coordinates.md)
- [Storing blobs, and relaying them](blob-store.md)
- [Keeping storage nodes busy](storage-bandwidth.md)
- [Placement, repair and rebalancing](placement.md)
- [Failure domains and capacity](failure-domains.md)
- [Repair by block](repair-by-block.md)
- [Scrub by period](scrub-period.md)
- [Inventory and collection](collection.md)
- [Read volume: 29% fewer bytes for the archive day](read-volume.md)
- [Z-order codes, bit summaries and shorter headers](z-order-codes.md)
- [Recognizing a tile across format versions](content-hashes.md)
- [The compute nodes' disk cache](disk-cache.md)
- [Priority at the storage nodes, and busy, slow or hung disks](storage-priority.md)
- [Segments in the catalog](segment-catalog.md)
- [Moves of tiles](tile-moves.md)
- [One rule for every deletion](deletion-rule.md)
- [An identical catalog on every member](catalog-determinism.md)
- [What an acknowledgement says about the backup](acknowledged-backups.md)
- [The format of a segment](segment-format.md)
- [A queue per disk](disk-queue.md)
- [The compaction job](compaction-job.md)
- [Queries on segments](segment-queries.md)
- [Segments](segments.md)
- [The checks of compaction](compaction-checks.md)
- [Compaction by default](compaction-by-default.md)
- [Compaction's minimum share](compaction-share.md)
- [Resuming a compaction under a new leader](resumable-compaction.md)
- [Full-size disk reads](full-reads.md)
- [The read window: sharing reads in the disks' queues](read-window.md)
- [A denser codec at compaction](dense-codec.md)

## The catalog

- [The catalog's layout in memory](catalog-layout.md)
- [The leader's longest event](leader-events.md)
- [Dividing a coordinator's heap](coordinator-memory.md)
- [The leader decides on a commit, and the log holds the outcome](commit-decisions.md)
- [Raft's transport, commit latency and timeouts](raft-latency.md)
- [Linearizable reads](raft-reads.md)
- [Restarting a Raft member whose disk may be empty or old](raft-restart.md)
- [Rules of Raft that Ratis 3.3.1 can break](raft-safety.md)
- [The identity of a catalog](lineage.md)
- [Automatic backups of the catalog](catalog-backups.md)
- [Retention periods in the catalog](retention.md)
- [Feature levels](feature-levels.md)
- [Deleting tiles in bulk, and datasets](bulk-deletion.md)
- [False deaths and resignations on congested storage links](lossy-links.md)

## Results and clients

- [The codec of result chunks](result-codec.md)
- [Converting results](export-speed.md)
- [Detached queries and resumed downloads](detached-queries.md)
- [GDAL over HTTP, ranges, and the token of a lazy result](gdal-over-http.md)
- [Start-up of the command line](command-line-start-up.md)
- [Deterministic projections, and pruning for them](projected-grids.md)

## Operations and scale

- [Power loss and 1,000 nodes on 0.7.0](power-loss-and-1000-nodes.md)
- [Moving tile bytes between nodes](transport.md)
- [Clear text and the admin token between hosts](clear-text.md)
- [Sizing the nodes' JVMs](jvm-sizing.md)
- [Watching a cluster without slowing it](monitoring.md)
- [What running the operator's procedures showed](operator-procedures.md)
- [Bottlenecks beyond 30 nodes](scaling.md)
- [What the correctness fixes cost](fix-costs.md)
- [Earlier benchmark runs](benchmark-history.md)
- [The first complete version against release 0.2.0](first-version.md)
- [One queue for CI](ci-queue.md)
- [A second check of changed tests](changed-tests.md)
- [Eight older reproduction scripts that no longer ran](older-scripts.md)
- [The roofline of the archive day](day-roofline.md)
- [Merging the engine of 846ce79](engine-merge.md)
