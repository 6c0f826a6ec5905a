# Bottlenecks beyond 30 nodes

Each section is one bottleneck, in the order found. [docs/scaling.md](../docs/scaling.md) has the current figures.

## Busy compute nodes starved the coordinators

The first run of 1,000 nodes on 32 cores started in 41 s, and then failed all 12 queries. The coordinators lost their leader, and the
new one heard no heartbeat and counted all 997 nodes dead. That happened with the default JIT options and with C1 alone.

The launcher gave each node its own session (`setsid`), and Linux's autogroups divide the CPU among sessions first. A coordinator
therefore weighed as much as one of 831 busy compute nodes: about a twenty-sixth of a core, whatever its thread count.

| Option | Result |
|---|---|
| `nice` alone | Not tried: nice values count only within an autogroup |
| Writing `/proc/PID/autogroup` | Not tried: the kernel allows an unprivileged user ten writes a second |
| One shared session for all compute nodes | Failed on a machine with other work (load 335): 60 nodes together weighed as much as one process, and most queries were unfinished after 3 minutes |
| **One session for every two cores, at nice 15** | Chosen, above 4 compute nodes per core |

## Every JVM compiles the same code

With 60 to 100 compute nodes of 16 MiB, the first run of the 12 queries cost 6.2 core-seconds per node, and the second 2.6. With C1
alone it was 5.4 and 2.7, of which 1.4 a node, 84 s in all, was unoptimized vector code, which does not grow with the node count. With
the default options the compiler threads took 3.9 s per node, which would be 100 s of the whole machine for 831 nodes.

C1 alone would make a large dataset unusably slow. So small nodes on an oversubscribed machine keep C2, with thresholds 400 times as
high. That change and the shared sessions were measured only together.

## Starved nodes were evicted as stalled

A driver evicted a node that completed nothing for 12 s. A cold node's first task takes over a second of CPU, and it has a twenty-sixth
of a core, so there were 215 and 701 evictions in the two failed runs, each of which added work. The timeouts grew with the cluster's
size, which also made separate machines wait too long: 3.9 s for a silent node among 243. Now most of the growth depends on the number
of nodes on the node's own host, which gives 3.0 s there, and a stall timeout of 91 s among 1,000 nodes on one machine.

The leader had the same fault. Among 243 nodes on a machine at load 500, the busy drivers were late without moving the median: there
were 75 false deaths, and 2 of the 12 queries failed after using up their drivers. Its timeout now grows by 25 ms for each node on a host
beyond 32. That run was not repeated; the later one of 1,000 nodes on a quiet machine had no false death.

## Upload timeouts multiplied the load

Twenty machines uploaded 160 tiles of 40 MB to four 1-core storage nodes, which took about 80 MB/s each. The client's timeout (12 s) and
the timeout of a piece (3 s) expired while the transfers were making progress. Each retry wrote new copies, and the old ones were not
cancelled: two storage nodes held 7.0 and 9.8 GB where 3.2 GB were due, and all 20 commands failed at their 60 s retry limit.

Both timeouts now detect only silence. The client extends an attempt while the compute node answers `/health`, and the compute node
waits 20 s for a piece while the storage node answers pings.

## Planning a million tiles

In a profile of planning 1 million tiles (167,000 tasks), placing every task for every candidate took 41% of the time, and more than a
third of that was one loop-invariant call. The estimator now places an even sample of at least 8,192 tasks; the predicted time changed by
0.04%, and the reservation by 20%. What remains is mostly cache misses in `TaskCutter`, which visits sections in curve order.

The plan is not hierarchical: the driver holds every task, at about 350 bytes each. That heap is not reserved. A plan larger than the
heap would end its driver and then each replacement, so it is now refused. Several large plans on one node can still end that node.

## One node drove a whole burst

On 1,000 machines, 12 queries at once ran no faster than on 231: 1,201 million readings a second, with planning times of up to 14 s. One
compute node was at 100%, and the leader's log showed 11 of the 12 drivers on it. The leader counted a driver only once its query had
committed, so a burst saw every node as idle, and the preference for the latest driver's node chose the same one each time. With pending
choices counted, the run took 59 s instead of 154 s; its JVMs were also warmer.

## Not solved

- One driver on one core dispatched about 1,900 tasks a second, and the query with 106,000 tasks took 55 s. Whether the driver was the
  limit was not profiled. Larger tasks, or drivers of drivers, are the options.
- `auto` gave a query 52 to 208 of the 831 compute nodes. Forced strategies were not run at that size.
- With capped links and cold caches, storage reached 59 to 81% of the cap. Cold reads that block the sending thread, and the tail of
  the busiest node, are the guesses; neither was tested.
