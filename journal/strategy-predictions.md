# Which strategy should win where: predictions made before the executor

Written before any executor code, from formulas alone. [strategy-study.md](strategy-study.md) tests them.

## Model

P compute nodes of c cores and memory M, links of L bytes/s, summed storage egress S. A query selects N readings of b stored
bytes, each costing k ns to decode, map and add. A mapped reading is r bytes on the wire. The dense accumulator is A bytes. The
nodes form G groups: G = 1 is replicated, G = P is partitioned. h is the load of the busiest holder over the mean.

These are the textbook forms: dense replicas, slices of equal area, tasks placed without regard to region.

| | Replicated | Hybrid | Partitioned |
|---|---|---|---|
| Memory per node | A | A / G | A / P |
| Storage traffic | N b | N b | N b |
| Shuffle traffic X | 0 | N r (1 - 1/G) | N r (1 - 1/P) |
| Merge traffic Y | (P - 1) A | (P/G - 1) A | 0 |

    time = max(N b / S,  N k / (P c),  (N b + h X) / (P L))  +  (Y + A) / (P L)

Storage traffic is the same in every column only because one node reads each chunk.

## Numbers

P = 200, c = 8, M = 12 GB for accumulators, L = 1.25 GB/s, S = 50 GB/s, N = 2e11 (0.8 TB at b = 4), r = 12, G = 14 for hybrid.
Under 30x skew, h is 13 for 200 slices of equal area, and a guessed 4.2 for 14 groups. Each cell lists replicated / hybrid / partitioned.

| A | Memory per node | Merge traffic | Uniform, s | 30x skew, s |
|---|---|---|---|---|
| 50 MB | 50 MB / 3.6 MB / 0.25 MB | 10 GB / 0.7 GB / 0 | 16 / 16 / 16 | 16 / 40 / 127 |
| 1 GB | 1 GB / 71 MB / 5 MB | 199 GB / 13 GB / 0 | 17 / 16 / 16 | 17 / 40 / 127 |
| 12 GB | 12 GB / 0.86 GB / 60 MB | 2.4 TB / 159 GB / 0 | 26 / 17 / 16 | 26 / 41 / 127 |
| 80 GB | does not fit / 5.7 GB / 0.4 GB | 16 TB / 1.1 TB / 0 | - / 21 / 16 | - / 45 / 128 |

Shuffle traffic is 2.2 TB for hybrid and 2.4 TB for partitioned at every A. The times are the same for a cheap expression
(k = 4 ns, 0.5 s of compute) and a costly one (k = 60 ns, 7.5 s): storage needs 16 s, and hides both. Compute limits only above
k = 128 ns, and then it adds the same time to every strategy. The 12 GB replica fits only if no other query runs.

## Predictions

1. Uniform input, A up to 1 GB: a tie within 10%, because storage is the limit.
2. Uniform input, A of 12 GB or more: partitioned wins; replicated pays A / L for its merge, or does not fit.
3. Skew: replicated wins wherever it fits, and hybrid elsewhere. Textbook partitioned is 8 times slower.
4. A costly expression narrows every gap, and changes no winner.
5. Three remedies should remove most of the differences. Tasks from one region with blocks allocated on first touch cut the replicated
   merge from (P - 1) A to 1 to 3 A. The same locality cuts the shuffle to the readings near slice borders. Slices of equal work bring h
   near 1. With all three, the strategies should lie within 20% of each other on swaths, and differ much only for scattered points,
   where no task is local: there replicated should win if N r > P A, and partitioned otherwise.
