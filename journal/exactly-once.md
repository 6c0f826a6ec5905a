# Exactly once: coverage per slice, and eviction of whole nodes

## Problem

A dead node held partial sums. Redoing too much counts readings twice, and redoing too little drops them. Partials cannot be
subtracted, and a node that seems dead may be running.

## What was chosen

- **A task is a list of (tile, chunk range).** The catalog keeps up to 16 sections per tile, each a chunk range with a box. The driver
  sorts sections along the block curve and cuts tasks from them. It therefore knows a superset of each task's slices without reading
  any tile index.
- **Coverage is per slice, not per block.** A slice is a run of blocks of at most 4 MiB. One bitmap per (holder, slice) is enough,
  because a task's contribution to a holder is applied whole.
- **Read everything, then write.** A task fetches and verifies all its bytes (a few MB) before it touches a partial. After that only the
  node's own death can interrupt it, and that takes the partial too. So local readings go straight into the shared accumulator, with no
  private copy per task.
- **A holder fetches a contribution whole** before it applies any of it. It asks only when it has memory for all of it, so half-received
  contributions cannot hold the credits.
- **Partial ids only grow.** A node refuses to create a partial whose id is below its session's id or below one that it released. That
  one rule stops late messages from reviving an abandoned partial.
- **The owner merges into a copy**, and checks that the sources are disjoint and complete. If a source dies midway, the other partials
  are unchanged, and only the dead node's pairs are redone.
- **Any trouble evicts the whole node from the query**: silence, a stall, a broken link to a peer. Its timeouts then double, so that a
  node that was only slow is not evicted forever.
- **A new driver adopts the partials.** Opening a session fences the old epoch and returns each partial's coverage.

## Options rejected, by reasoning rather than measurement

| Option | Why not |
|---|---|
| Tasks as (tiles, "chunk's centre lies in this slice") | With slices smaller than a tile, many tasks read an index and find no chunk. Granules of one regional sensor share their 16 chunk centres, so 16 slices would get all the work |
| A private accumulator per task, merged when the task ends | A task of 1M readings on a 0.02° grid touches several MB of cells; zeroing and merging them costs as much as the scan |
| Sealing partials before the merge | If a source dies during the merge, the redone pairs need new partials beside the sealed ones. That needs memory that was never reserved, and can deadlock. Instead readers and writers exclude each other, and the owner compares the coverage of successive reads |
| One long call per task | A timeout cannot tell a queued task from a lost message. One long poll per (query, node) carries numbered commands and reports, batches them under load, and is the liveness probe too |
| Short timeouts on storage reads | With storage as the bottleneck a healthy read waits for seconds, and retries would double the load. A silent peer is probed on the control connection instead |
| Keeping only finished slices when the driver dies | A coarse grid has few slices, and they finish late; half of such a query would be redone |
| Reserving a slice's memory at its first touch | It needs far less memory, but a node can fill up with unfinished slices, and the rereads that follow cannot be predicted. Passes reserve up front |

## A case found while writing it

A superseded attempt to finish a slice can read an evicted node that is still alive together with a survivor that has since redone that
node's tasks. The coverage check then fails, correctly. The driver must ignore that error, because the attempt is stale; only the
present attempt's errors end the query. A stale attempt that passes the check is right, and is accepted.
