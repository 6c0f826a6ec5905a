# The roofline of the archive day

## Problem

On 243 machines the day took 138 s, where T12 needs 104, and it was not known how much of that gap a better order or cache policy could close.

## Model

A trace has every column chunk that the day's queries select on every fifth tile, at scale 1 and with the tiles of `7c63d27`. The model has 40 caches of one
sixth in all, joint jobs, and one link that is never idle while a task waits. Each query takes 0.4 s before its first task and 1.2 s after its last, or 0.5 s if it is small.
Figures are means over the queries of 8 seeds, scaled to the observatory; those marked * are over 6 of them, where the present order reads 35.2 GB.

| Policy | GB per unit of scale | Total, s | p50 | p95 | Longest |
|---|---|---|---|---|---|
| **The present [deadlines](deadlines.md)** | 35.6 | 117 | 5.3 | 12.5 | 15.8 |
| The dataset that is being read leads by 2 s | 35.6 | 117 | 5.4 | 12.0 | 16.6 |
| It is read until none of its queries is left* | 35.8 | 118 | 4.9 | 12.3 | 18.8 |
| A dataset leads by 2 s for each of its queries | 35.6 | 117 | 5.4 | 12.1 | 17.5 |
| Within a query, the tasks that the fewest others need go first* | 35.2 | 116 | 5.3 | 12.4 | 15.9 |
| A full scan leads by 1.6 s | 36.6 | 121 | 5.8 | 12.0 | 15.4 |
| A full scan leads by 8 s | 37.8 | 125 | 5.8 | 13.2 | 16.6 |
| A full scan yields for 8 s* | 33.5 | 110 | 3.9 | 14.0 | 19.1 |
| A full scan yields for 16 s* | 32.6 | 107 | 2.7 | 17.6 | 22.4 |
| 0.3 s after the last task* | 34.4 | 112 | 5.3 | 12.2 | 15.9 |
| One cache for all nodes | 35.4 | 116 | 5.4 | 12.4 | 16.0 |
| The day's frequencies known in advance | 33.3 | 110 | 5.1 | 11.9 | 15.3 |

**No order moves the p95 by more than 4% in its favour, and no cache policy reaches 104 s.** Nothing was changed. Only [fewer bytes per reading](read-volume.md) shorten both.

The wrong guess was that serving one dataset at a time would double the queries that share a read. It gains nothing, probably because a query that arrives
during its dataset's turn runs at once, and alone.

## The engine against the model

`archive_day.py --storage-rate` caps the links on one machine. With 4 storage and 33 compute nodes at scale 1 and seed 5, one run took 130 s with a p95 of 12.0 s, and read
38.5 GB. The model gives 119 s, 12.0 s and 36.1 GB for that seed. After the first 12 s the links were full, except for four dips of 1 to 3 s. The first dip coincided with the merges
of outputs of 0.4 and 1.2 GB.

**New processes set the p95 on 243 machines.** In the run of `fdd060f`, 10 of the 12 longest waits were among the first 22 queries; with an unlimited cache, 11 were among
the first 20. Part of that is seed 2's heavy start, but queries 2 and 4 took 19 to 29 s where the model has under 13 s, or under 9 s with an unlimited cache. Locally, a run whose kernels
had not finished warming up had a p95 of 19.9 s. The control path had no warm-up, which compute nodes [now have](query-warm-up.md). Connections also open on first
use, and the storage machines' page caches may be cold. The shares of these causes on separate machines are not known.

## Messages on one machine

Half of the day's CPU time on the peer set-up is outside the workers. 80 queries of seed 5 without the cache, twice each within one cluster, on 14 cores of a loaded machine:

| Variant | Core-seconds | Of storage nodes | Thousands of `sendfile` calls | GB from storage |
|---|---|---|---|---|
| Unchanged; the first run includes more compilation | 239, 219 | 41, 40 | 705, 733 | 21.5, 21.9 |
| Tasks are cut by time from 16 times a section's area | 221, 221 | 38, 42 | 655, 692 | 21.3, 22.2 |
| Tasks are cut only by region and time | 214, 216 | 38, 39 | 648, 649 | 21.3, 21.4 |
| Tasks three times as large | 218, 216 | 40, 39 | 738, 738 | 22.8, 22.7 |
| Jobs of up to 8 MB even while storage is fast | 212, 204 | 37, 37 | 729, 746 | 22.5, 23.0 |
| No `TCP_CORK` | 208, 217 | 32, 32 | 706, 709 | 21.3, 21.4 |

None was kept. Larger tasks were expected to need fewer ranges, but the regions fix their number: a global file of points has a section in each. Larger jobs share less, and delay
small queries by a fifth. The cork is costly only under [BBR's pacing](transport.md), and without it there are 1.5 times as many packets.
