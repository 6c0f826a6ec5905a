# Queries on segments

## Which members count

| Option | Verdict, by reasoning |
|---|---|
| List a segment twice for a query with a base, with a range of versions each | The pages then depend on whether a base was offered, so a replacement driver could get another plan hash and start over |
| **List it once with its excluded members, and derive the range from the task's kind** | Chosen. A segment with members on both sides of the base is in tasks of both kinds, and the planner counts its readings twice |

## Recomputing a result

A retained result does not pin its files, so a lost slice can be recomputed from other ones. The slices used to follow from the tiles' bounds, and
the plan hash, which names the packs, from the tasks. A new hash would recompute everything and change the URLs of a running download. So the
leader sends the published slices' sizes, and the driver keeps them and the hash.

That hash also told a node whether a new driver may adopt its partials. Two drivers of one recomputation can have different layouts, in which a
task number means other chunks: adopting would count readings twice. `recomputation_hash` has the real definitions for that check.

## Segments do not speed up the cold day with large tiles

The guess was that long column runs would halve the disk requests. Seed 1, 60 queries, `--tile-factor 8`, on a machine with a load of 2 to 8
times its cores, so that only requests and bytes are comparable. Each figure is one run, and all digests were equal. Compacting the 10.9 GB on
unthrottled disks took 34 to 36 s.

| Layout | Disk requests | GB from disks | GB sent |
|---|---|---|---|
| Tiles | 27,700; 25,100 | 20.1; 19.2 | 12.0; 11.4 |
| Segments from batches of 4 to 8 days | 27,700; 26,100 | 21.9; 20.6 | 11.6; 11.1 |
| Segments from one batch per dataset, the default here | 30,700 | 24.4 | 11.8 |
| That, with units of 32 million readings, cut by their selected share | 29,700 | 24.8 | 11.8 |
| One batch, with `typical_query_degrees=120` and `typical_query_seconds` of 2 days | 28,700 | 20.9 | 12.2 |
| That, with those units | 29,800 | 22.5 | 12.8 |

A trace of every request in the run with 26,100, replayed through the storage node's planning of reads:

| Finding | Figure |
|---|---|
| Requested bytes, and the reads of 1.25 MiB that would hold them | 15.8 GB; 12,100 |
| Of those, coordinate residuals, which the disk reads whole and no cache keeps; the buckets that were selected of them | 5.0 GB; 0.26 GB |
| One job's bytes of one column of one segment, on average | 1.1 MB, so that rounding up to whole reads alone gives 20,300 |
| Gaps that were read between selected chunks | 5.3 GB, and 8 GB with one batch per dataset |
| Indexes | 660 reads |

The day's large tiles already have runs of a megabyte. Most of its bytes belong to boxes of a continent or more, often over a part of the time. The Hilbert
order interleaves times, so such a query reads a segment's other times as gaps, and the more so the longer the segment lasts. Larger units gained little,
probably because a task's input is limited to 12 MiB on a node of 256 MiB.

## Not done

- Small tiles and small boxes, for which segments are meant, were not measured here.
- Residuals stored by bucket across a section's chunks could save up to 30% of the requested bytes. Ordering a segment by time first would remove gaps, and cost a small box one read per period.
