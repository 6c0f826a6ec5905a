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

[segments.md](segments.md) has the measurements.
