# Exact sums and variances

## Problem

A sum must have the same bits in any order, so no addition may round. An accumulator that holds any
sum of doubles has about 2,100 bits, which is far too many for a grid of 26 million cells.

## Options

| State | Bytes per cell | Add, ns per reading | Verdict |
|---|---|---|---|
| 64-bit fixed point | 8 | 0.9 at 0.1 degrees | Used where interval analysis bounds the values to 51 bits |
| Two doubles with a check for rounding | 16 | 3.5 at 0.25 degrees, with its count | Used otherwise |
| Two fixed-point limbs around the first batch's exponent | 16 | not built then | One outlier spoils a block, and partials would disagree on the exponent. [Added later](accumulator-costs.md#changes), with two doubles as the fallback |
| A full-width accumulator for each cell that needs one | about 550 | not built | Data of wide range would need it in every cell |

The benchmark's radiances span 43 bits and the dataset has 2^30 readings, so requiring the total to
fit in 63 bits would have excluded fixed point. Only single values must fit, and an element that
grows too large is evicted.

## One overflow table

Evicted counters, evicted fixed-point sums, the remainders of two doubles, and squares beyond the
float64 range all go to one structure: a hash table from (element, limb) to a 64-bit integer. A cell
pays only for the limbs that it uses. The table is chained rather than open-addressed, so that all
limbs of an element are in one chain, and so that importing another table in its order cannot
cluster. Only cells that have an entry are finished with `BigInteger`.

At first a denied reservation failed the query. That was wrong: admitted queries can reserve the
whole budget, and no plan can foresee one overflow. The table now moves to a mapped file. Its blocks
are written before it is mapped, so that a full disk is an exception and not a fault.

## Sums of many magnitudes

With values from 1e-30 to 1e30, nearly every addition left a remainder for the hash table: 90 ns per reading on the cluster, in dependent
cache misses and mispredicted branches. Choosing dense limbs from the dataset's statistics would charge every cell for one outlier, and would
miss expressions of unknown range. So the choice is made at run time: once a block has an entry per 8 cells, whole batches go to a
`DenseLimbs`, which has the same limbs for every cell. An addition is then three integer additions, without a lookup or a branch. That takes
21 ns, of which the additions are 9; the rest is the hash table before the switch and in merges, and `BigInteger` in the finish. The window
has at most 32 limbs, and is refused without harm if the budget lacks room. Those times are from a busy host. On an idle one, all
CPU time of the compute nodes fell from 41 to 45 ns per reading to 16 to 20 (three alternating runs of 42 million readings).

## Variance

Welford's update depends on the order, so the state is the count and the exact sums of x and x^2. A
float32's square is exact as a double. A float64's square is split by a fused multiply-add, and each
part has its own two doubles; in one pair the low parts would overflow in nearly every cell.

The finish computes `(n Sxx - Sx^2) / (n (n - ddof))` in double-double arithmetic with an error
bound. If both ends of the bound round to one double, that is the result. Ties, constant cells and
extreme magnitudes go to `BigInteger`. The mean cost is 16 to 23 ns per cell.

Vectorizing the squares changed a float32 variance at 0.05 degrees from 12.8 to 10.4 ns per reading,
which is within the noise of the machine. The three or four separate scatters dominate.
