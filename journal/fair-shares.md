# Fair shares

## Problem

One user's 50 long queries kept another's query of 0.2 s from ending in 30 s. There were three causes:

1. The long queries held all memory for as long as they ran.
2. A [deadline](deadlines.md) defers a large query by at most 60 s. A longer backlog is overdue, and passes everything, on the compute nodes and at the disks.
3. A running scan is not preempted, and one that many queries share takes seconds.

## Memory

| Option | Outcome |
|---|---|
| Headroom that one user may not take | Rejected by argument: it slows a user who is alone, and fits only queries below its size |
| A default limit on running queries | The same |
| **Preemption of a user's latest queries** | Kept. It costs nothing without contention, and reuses the recovery from the loss of all nodes |

The victim is the latest grant, which after a preemption is the same query again, so a stream of short queries wastes only the work since the last one. A waiter preempts
at its deadline, which is at once for a short query and after minutes for a long one. Spilling the victim's partials instead of dropping them was not tried.

## Compute nodes and disks

Equal shares in every queue had given a p95 of three times the mean, so deadlines stay, and shares are only a floor. `UserShares` divides a node's time among the users
of its running jobs, and decays over 5 s. A user below half of the greatest usage, less 1 s, is behind. That user's tasks start in slots of their own, join no job of the
user who is ahead, run on a second pool of threads, and get a deadline one day earlier. Reads carry that deadline, so storage nodes need no notion of users. With one user
nobody is ever behind.

The gap: a user whose tasks run on compute nodes where the heavy user has none is not promoted, and has only the disk's tenth for old requests against overdue ones.

## Measurements

`benchmarks/fair_shares.py`: 3 compute nodes of 256 MiB and 2 storage nodes on 6 cores of a machine with a load of over 100. One cluster per row; seconds per run of the short query.
The changes were not measured apart.

| 50 long queries | Version | Alone, median | Beside them |
|---|---|---|---|
| Bound by the CPU, filling memory, after 75 s | 0.5.0 | 0.18 | Over 30, in each of 3 runs |
| | This | 0.19 | 0.55, 0.69, 0.34, 0.72, 0.47; one preemption each |
| From emulated disks (`--disks --tiles 600`), after 75 s | 0.5.0 | 0.21 | Over 30, then 25.5; by then the long queries had ended |
| | This | 0.25 | 0.42, 0.32, 0.40, 0.37, 0.36; 10 long queries remained at the end |
| The same after 20 s | This | 0.41 | 0.84, 0.78, 0.49, 0.50, 0.50; 36 remained |

The effect on a day of many users was not measured. They share fewer scans while one of them is behind.

## A victim took its memory back

When both users had one running query, the victim and the preempting query had the same turn, and the victim's earlier deadline put it first. It was granted the memory that it had just yielded, and
preempted again: queries yielded 311 times in one simulated seed. A query that has preempted now precedes all others in the queue. `AdmissionTest` has the case.
