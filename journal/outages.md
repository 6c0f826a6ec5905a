# Outages, maintenance, and a node's status

## Problem

After a power cut, every accepted query failed if the compute nodes started 30 s late, or half of the storage nodes 75 s late. Repair began
7.5 s into any absence, so a reboot copied a whole disk, and the early nodes of a staggered boot grew by 60%. The rules were spread over 17
predicates, with names such as `isLiveWithoutDiskFault` that state a condition and not its purpose.

The options below were compared by argument. `OutageTest` and `operations/test_late_nodes.py` check the outcome; nothing here is timed.

## One status, and one table

`NodeStatus` has the liveness, the operator's two intents and the two faults. `Permission` is the table: each row lists the conditions that it tolerates, so a new
condition denies everything until someone decides otherwise. Maintenance was the first test of that, and needed one new row, `REPLACE_OTHER_COPY`.

Two kinds of rule are no function of one status, and stay in `Membership`: those that depend on time, whose limits are in `AbsenceTimeouts`, and those that depend
on the other nodes, such as using a draining node when no other is live.

## Waiting for storage nodes

| Option | Verdict |
|---|---|
| Raise the driver's 30 s to 10 minutes | A lost tile would also fail after 10 minutes. The failing reads go on, and the rules for a reader that is cut off would evict healthy nodes |
| Have the leader put the query back in its queue | Frees its memory, but loses its partials, and the leader does not know which tiles it needs |
| **The driver holds the task, without reads, while the leader says that a replica's node is awaited** | Chosen. It asks for the tile's location every 10 s, since a repeated ingest can restore it |

The price is that a waiting query keeps its memory. A task's failures are normally dated from the start of the outage; they now date from the end of
the wait, or the first failure after a node's return would have ended the query.

## Repair after a power cut

Suspending repair only while half of the nodes are absent fails in a staggered boot: it resumes when one more has started, and copies the rest. So each node that
was absent at such a moment keeps the long grace. Nodes in maintenance, and those whose repair has begun, do not count toward the half.

That alone made the loss of one of two racks wait 10 minutes (K737). `OutageDetector` now also counts the survivors, which have been live since before the absent nodes' last heartbeat.

| Option | Verdict |
|---|---|
| No outage if the absent nodes share a rack | A rack that boots late after a power cut would be copied |
| An outage if the present nodes have restarted within the timeout | A rolling restart would delay the repair of a rack that is lost soon after it |
| **An outage if the survivors are a minority, unless one rack or host without a survivor has all absent nodes** | Chosen |

A second leader has not seen the restarts, so it took every present node for a survivor and began the repair. From feature level 6 on, `NodeRecord.is_in_outage` has
the first leader's finding until the node is live or its wait has expired. Recording the times of each node's death and return instead would also cover an election
before the finding, but a power cut stops the leader with the nodes, so their deaths have no recorded time.

## Maintenance

Its end is in the catalog's running time, which a wrong wall clock cannot advance. A request counts from before its commit, so that two
simultaneous ones cannot take both replicas of a tile. A storage node in maintenance still takes uploads: they are durable there, and a cluster of
two could otherwise not ingest.

## A disk that returns

One start without the disk removes all of the node's replicas from the catalog, and the next inventory read each file whole before the node served any. At
200 MB/s, 30 TB take 42 hours. Recording files by name and length alone was rejected, since a restored catalog can give an id to another tile, and only the header's
checksum shows that. Headers cost a seek each: by calculation, about an hour for 470,000 segments, during which the node is still `starting`. Up to 256
files or 1 GiB are still read whole first, so that a small cluster's status is exact when `start-node` returns.
