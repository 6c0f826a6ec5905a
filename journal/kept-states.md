# Kept states: answering a query from an earlier one

## Problem

An identical query reread all 75 million readings while its result was still stored, and so did a rerun after four new granules. The target is
a tenth of the readings after 1% more tiles or time, at almost no cost to a query that is never repeated. The command line releases a result
as soon as it has it.

## Options, weighed by reasoning

| Question | Option | Verdict |
|---|---|---|
| What to keep | The slice packs | Serves only an identical query. A rounded sum or a mean cannot be extended exactly |
| | A state per tile or per day | Would survive deletions and serve any range, but is many times the size, and every query pays during its scan |
| | **The merged state of each slice** | Chosen. The owner has it in memory anyway, and the encoding of the merge already exists |
| Where | Storage nodes | Their links are the limit of the archive day |
| | The tile cache, as its least valuable entries | That cache is always full on a real archive, and would admit none |
| | **A ring buffer in a file of the owner** | Chosen. No deletion protocol, no sweep, and no stored format, since it starts empty |
| Who knows of it | The leader's memory | Lost at each election |
| | Locations in the catalog | Grows with the slices, and is wrong after each eviction |
| | **A short description in the query's record; the driver asks the nodes** | Chosen. A restore drops exactly the records whose versions it reuses. The base comes with the first page of tiles, so a new query makes no further call |
| How to plan | List only the new tiles | Cheapest, but a state that is lost midway needs a new plan, which discards the finished slices, and so does each recomputation of a result |
| | **List everything, and cut the base's readings into tasks of their own** | Chosen. The state is one more partial with a coverage, which the owner checks as ever. A loss makes pairs missing, as a lost holder does. The price is planning as long as for the full query |
| Queries in flight | One driver and one result for several records | Needs reference counts in cancellation, release, expiry, repair and recomputation, and equal snapshots |
| | **The later one waits, and then has a base** | Chosen. Nothing is shared. It encodes its own result, and loses the time that it waited if the first is cancelled |

## What exactness needed

- **Identity comes from the parsed query.** It was at first the JSON text less four keys, so that a new key would make queries differ without any code
  here, but then a renamed aggregate or `1.0` for `1` rescanned everything. A hand-written canonical form would turn a forgotten field into a wrong
  grid. `ValueHasher` instead visits every record component that is not named as irrelevant, and throws at an unknown type. The edge tolerances are
  such components, and the language version is added.
- **The state's encoding follows the dataset's statistics.** A new tile can change the unit of a fixed-point sum, so the encoding is part of the key.
- **A tile can straddle the base's end.** Its sections are then in two tasks, with opposite conditions on `time` added to `where`. The scan's range analysis drops
  the condition for every chunk on one side, so the kernels did not change.
- **A purged tile leaves no bounds.** The record has a hash of the base's blob ids, and the base is used only if the catalog still selects the same ones.
- **A base is never later than the query's snapshot.** The other direction would work, but which tiles it has would then depend on versions that a restore can reuse.
- **A new driver adopts no partial of a slice that starts from a state**, since its predecessor may have lost that state and scanned the same tasks.

## What keeping costs

The archive day at scale 1 and seed 1 ran once with every state kept: one dataset at a time, on three compute nodes of one core, without downloads, on a heavily
loaded machine. No query had a base. The compute nodes took 372 s of CPU. Exporting the states took 5.8 s of the workers' elapsed time, beside 14.8 s for
encoding the results and 276 s for scans; the workers had a core for 65% of their time, so that is about 3.8 s of CPU. The threads that wrote the states took 2.2 s.
Together that is 2.9 ns a byte. The other rows are sums over the queries that each rule selects, with the writes in proportion to the bytes.

| Kept if the estimated state is at most | Queries of 240 | Their share of the readings | State, GB | Share of the compute nodes' CPU |
|---|---|---|---|---|
| 4 MiB + 0.5 bytes a reading | 151 | 79% | 0.25 | 0.2% |
| 16 MiB + 1 byte a reading | 195 | 90% | 0.66 | 0.5% |
| **16 MiB + 4 bytes a reading** | 217 | 96% | 1.10 | 0.9% |
| No limit | 240 | 100% | 2.08 | 1.6% |

The first row was the first guess. It was too strict: on a quarter of the swath dataset, 5 of the 12 public queries kept nothing at their first run.
The estimate is the dense size, and a histogram of 133 MB exported to 5.6 MB. The day's states are smaller than its results (3.0 GB). Some limit is
still needed, for percentiles, whose state exceeds their input. A query that the catalog shows to be repeated keeps its state whatever the ratio.
The day's waits were not compared with and without states; 1% is far below this machine's noise.

## What it gains

[The benchmark](../docs/benchmarks.md#reruns) scans 1.0% of the readings after 1% more tiles, and at most 2.9% after either change. The waits fall only by 40%, because
those queries take under a second, of which starting the client, encoding and downloading remain. One deleted tile of 4,032 costs a global 1° grid 15% of its scan, and a
0.05° grid 10%: the unit of reuse is the slice, and a coarse grid has few. With the larger slices of 846ce79, the former was 53%. A test that expected
partial reuse from 12 readings was wrong for the same reason: they made one slice.

## What went wrong

- **A finished slice listed its later windows' tasks as ordinary ones.** Had its pack been lost, they would have run beside the state, and the coverage check cannot
  see that. It was found by rereading, before the first run.
- **Footprints gave the grid a margin that the query's text does not determine.** The base's grid was parsed from the text, and so lacked it. It is now the query's
  own grid with the base's steps.
- **An identical query scanned 0.01% of its readings:** the chunks that straddle the end of the range looked as if they had further times.
- **Seeds 853 and 5952 never ended, for an older reason.** A driver sent its full report to the new leader, and then its slices to the deposed one, which
  acknowledged them. Reports are now numbered, and a gap makes the leader ask again.
- **The simulation's chain of variants went on during an outage,** where each query takes 260 s to fail, and so exceeded the bound on one failure. It now ends at the first.

## Not done

- The cost model ignores the fetches of state, and an owner is not chosen for having it.
- A rerun writes its whole state again, even if nothing changed, and the base's stays until the ring buffer overwrites it.
- Aggregates in another order are another query, since their order is the state's layout.
- A base that has lost its state is not replaced by the next best one.
