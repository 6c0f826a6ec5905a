# Planning a large query in windows

## The problem

One driver listed every section of a query, cut every task, and only then asked for memory. With 10 million tiles in the catalog, a query
over 1 million started reading after 2.9 to 4.5 s (6.8 s on cold JVMs), and the target is 2 s. The plan took about 160 bytes per section
and 350 per task, so a query over the whole catalog was refused on nodes of 1 GiB.

## Options

| Option | Verdict |
|---|---|
| Faster listing and cutting | Not built. The time stays linear, and the whole catalog would still take 10 times as long |
| A tree of drivers, each with a region | Not built. It needs a second level of epochs, fencing and adoption, and the driver's logic takes only about 35 µs a task |
| Summaries in the catalog (quadtree cell by time range), and tasks that are predicates | Not built. A task must fit a node's buffers, which a summary cannot promise. Summaries would also have to be exact for every retained snapshot, and be stored |
| **Plan from a sample, and list the rest while the query runs** | Chosen. No stored format changes |

## The design

The leader selects the query's tiles from their overall bounds, in at most 30 ns a tile, and reads no section until a page is asked for. It
deals the tiles into pages of 2,048 so that each page is an even sample. A *window* is up to 8 pages, and fewer on small nodes.

The first window, scaled up, gives the slices, the strategy and the reservation. Every block is assumed to be touched, since a later
window can touch any. The driver loads the next window when fewer than 4,096 tasks are queued, and keeps only the definitions of tasks
that are queued or running. A later pass, or a lost holder, makes it load a window again.

Tasks are numbered in the order of windows, so a replacement driver arrives at the same numbers. Until the last window is listed, every
slice misses a task that stands for the unlisted ones. So slice completion, passes and recovery needed no change.

Two choices were made without a measurement:

- **Interleaved pages, not consecutive ones.** With time steps, a window of consecutive tiles would lie in the slices of a few nodes. A
  fixed stride could resonate with a daily period, so each run of tiles is rotated pseudorandomly; a test has a period equal to the stride.
- **A new method id for the pages.** A leader change between releases could otherwise mix two divisions in one query, and count tiles twice.

## Results

| 10 million tiles, on a virtual machine with 8 cores | Before | After |
|---|---|---|
| A query over 1 million tiles, until the driver reports tasks (it reports every 0.4 s) | 2.9 to 6.8 s | 0.42 to 0.52 s |
| Of that, listing and planning | 2.5 to 6.4 s | 0.08 to 0.20 s |
| A query over all tiles | Refused | First task after 0.95 s on a cold JVM (stub executors) |

On real nodes of 64 MiB, a count of 40,000 tiles (3 windows or more) was exact in one pass and in 11.

## What it costs

- No slice of a query with several windows finishes before the last window is listed, so its download overlaps less of the scan.
- Such a query reserves memory for empty blocks too.
- Each pass lists the windows again.
- The coverage sets still grow with the tasks. Run-length encoding them every 8 windows saved nothing (43 MB for 2 million tiles either way).

## Several drivers on one node

A window could take a quarter of a node's heap. In a fault run over 17,000 tiles, eight drivers of 2.2 MB each exhausted the heap of a
16 MiB node. A window now takes at most a twelfth of the accumulator memory, but at least one page. That was not enough, because nothing
limited the number of drivers. A burst of 240 global queries over 4,476 tiles ended all three compute nodes of 256 MiB within 10 s, as
each dead node's drivers moved to the next, and every query failed.

| Option | Verdict |
|---|---|
| Refuse submissions above a number per node | Not built. The same number is too many large queries and too few small ones |
| Charge plans to the accumulators' memory, at the leader | Not built. Queued drivers would hold what the head of the queue needs, unless they dropped their plans |
| **A pool for plans on each node** (`PlanMemory`) | Chosen. The same burst, with one node killed, completed in 26 s |

A driver estimates its plan from the first page of tiles, and drops that page while it waits. A replacement driver whose query still holds
accumulator memory does not wait, since the plans ahead of it may be waiting for that memory. With the estimate raised so that a node had
room for one plan, the default simulation passed.

The pool is not taken from the accumulators, which would refuse forced strategies that now fit. It relies on the heap's slack, so plans and
accumulators that are both at their limits could still exhaust the heap. So could the scan buffers of running queries, at 0.2 MB for each
query and worker: 900 mid-sized queries at once left 152 running on a node, with 57 MB of live heap. Both have since been [bounded](heap-bounds.md).

## What the change uncovered

The simulation runs with pages of 1 and 3 tiles in most seeds. That shifted its schedules, and one seed then failed for an older reason:
a call that was lost in a partition made its peer look stalled, and a new call to a tile's last replica was failed within a millisecond.

My own mistake: I discarded an earlier shape that had no window size. That would have changed the Zarr chunks of a recomputed result, and
it disabled the simulation's small shapes until it was noticed. An earlier shape's blocks are now always kept.

## Merged sections undid the regions

To list fewer rows, the leader merged each tile's sections, up to 524,288 readings, once a query selected over 16,384 tiles. That predates
[regions](regions.md). A merged section has another region key than its parts, so a large query missed what small ones had cached, and a worldwide
file of fires became one section that touched every block. The archive day reaches that size only on 1,000 machines; reading the code before that
run found it.

Merging within a region would make the pages depend on the leader's soft state, so the merging was deleted, and a window's limit halved to
24 MiB. The price is the planning of small tiles. With 831 stub executors on a busy machine, a query over 1 million tiles of 262,144 readings
takes 37 s of the leader's and driver's CPU time, where 10 million took 80 s; its first task still leaves after 0.98 s on a cold JVM. Tiles of over 4 million
readings were never merged. A seventh of those 37 s was a loop over all participants for each finished task, which now runs only after a failed read.

With [tile units](tile-units.md) the merging is back. A section's key is that of its unit, which depends on the tile alone, and sections are merged
only within a unit. So a large query and a small one agree on every region, and the listing of small tiles is cheap again.

## Bounds for regions, split tasks and kept states

Regions and kept states were built beside the accounting of plans, and had their own coarse checks. Under the accounting:

| Part | Bound |
|---|---|
| Assigning regions to nodes | Charged by the length of their encoding; checks for cancellation per region. Tasks are placed once per candidate, not once per pass |
| The parts of a task with footprints | Each is reserved before it is created |
| A base | Its listing, its states, the second cut of each window and the cost model's copy of the tasks are charged. The search for states ends where memory is not free at once, and a plan that is refused with a base is made again without one |
| Replicas along regions | No reservation limits them, so the driver's records of partials follow from the predicted holders per slice |

Two of the accounting's tests then failed. In one, 100 tiles that each cover the globe were planned in 185 MB instead of 64, and refused.
The cause was the rule that gives a large result more tasks, so that its slices finish early: it cut 100 tasks instead of 13, each of which
still touched all 49,562 slices. A task is never narrower than its sections, so the rule now stops at 16 tasks per area of a mean section.
In the other, the test's pages had no regions, which a catalog's always have, and the plan by slices shuffled.
