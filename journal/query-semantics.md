# Queries that mean what they mean in NumPy

## Problem

The arithmetic was exact, but everyday queries selected other readings than the same text does in xarray.

| Query | Was | Cause |
|---|---|---|
| `sea_ice_fraction >= 0.95` on OISST | 68,446 readings, not 71,739 | The float32 0.95 is below the float64 0.95 |
| `~(quality_level < 4)` | Every reading | `~1` is -2 and `~0` is -1; both are true |
| `quality_level >= 4 & l2p_flags == 0` | Every reading | Python reads a chain around `4 & l2p_flags` |
| `-60 <= lon < 20` on ASCAT | A third of the readings | The file stores 0 to 360 |
| `median` of TROPOMI methane | 1.2 ppb low | The lower middle value |
| `1e16 // 3` | One too high | The quotient rounds to a half, which `rint` took up; NumPy takes it down |

## Thresholds

Packing differs between the tiles of a dataset, so the value of a constant depends on the tile.

| Option | Verdict |
|---|---|
| Round by the dataset's `isFloat32` | Wrong: it says that float32 holds the values, which is also true of small integers, and one float64 tile would change the selection in all others |
| Compile a plan per set of float32 variables | Each scanner would need buffers for each plan |
| A pseudo-column that holds the threshold | An extra subtraction per reading, and no lookup table for `where` |
| Comparison kernels take the threshold as an argument | Chosen: one more call per page, and nothing per reading |

Only the last was built. Chunk pruning takes the threshold from the same node, and the lookup table of `PageFilter` is rebuilt when the
column's type changes. `TileIndex.isFloat32` looked like the right test and is not, since it also holds for unscaled 16-bit integers.

One case differs from xarray: a float32 variable with a float64 `scale_factor` of exactly 1. xarray widens it, and `>= 0.95` misses a stored
0.95. A tile does not record that such an attribute was present, so here the variable is float32 and the reading is selected.

## Chains

Refusing only the chain `a >= 4 & b == 0` would leave `(a >= 4) & b == 0` and `a >= 4 & (b == 0)`, which are as wrong. So a comparison is also
invalid if one side is a bitwise operation, without parentheses, of a condition and a number. `a >= 4 & b` stays valid: it has the form
of `0 == flags & 4`. The suggested text splits at a bitwise operator only after a whole condition. Splitting at every one would turn
`a >= 4 & flags & 2 == 0` into `(a >= 4) & flags & (2 == 0)`.

## Longitude

The parser wraps `lon` in an operator, so the evaluator, the pruning and the choice of accumulators all see it. Cell mapping still uses
the stored value. A chunk that straddles 180 has the range [-180, 180), and is not pruned by `lon`.

## Interpolated percentiles

They need the keys of two consecutive ranks. A second selection would repeat every pass over the rows, which may be on disk. Instead, the
next key is the least one behind the quickselect's target or, if the target is the last candidate, the least key above the narrowed
interval, which the gathering pass records. With the fraction, that takes 16 more bytes per cell and, unless narrowing has left nothing to gather, no more passes. The result is float64,
because the midpoint of two float32 values is not one.

## Stored queries

The catalog stores a query's text, and derives the result's data types from it on each read. With the new meaning, a stored float32 median
would be labelled float64, a stored chain would no longer parse, and a recomputed slice would lie beside slices of the old meaning.
Refusing to recompute would lose results that the previous release promised to keep, and would still need the old types. So each query has a
`language_version`, absent and therefore 0 in old records. Only the parser reads it: every difference is a different expression tree.

## Cell and bin edges

Longitudes 5.0, 5.1, ... on cells of 0.1° counted 2, 0, 2, 0: `(5.1 - 5) * 10` is 0.9999999999999964. Version 2 adds 2^-38 degrees, or 2^-30 bins,
before the floor. That is 64 times the rounding error of a longitude offset, and with the other errors it stays under the 1e-11 margin of stored
coarse coordinates, so no tile changes. The tolerance is a field of `Grid` and `Histogram`, 0 for earlier versions: a recomputed slice of a stored
result must have the bits of its neighbours. The float32 approximations need no new proof, since the term only moves the position that they start from.

Masks have the same kind of error at the limits of the globe: Natural Earth has vertices at -90.00000000000003, which were refused. Clamping would
accept those, but a vertex at 89.99999999999997 would still leave out the pole. Vertices within 1e-9° of a pole, ±180° or ±360° are snapped instead.

## Bit operations on large integers

`flags & 1` selected nothing from uint64 flags with bit 60 set, because a value is rounded to float64 as it is decoded.

| Option | Verdict |
|---|---|
| An integer type in the evaluator | Exact, but a second set of kernels, ranges and lookup tables for a rare input; not built |
| Make the query invalid if a variable under a bit operation reaches 2^53 | Built first. It misses `flags & ~(1 << 60)` and `flags & ((1 << 60) - 1)`, which are wrong for 8-bit flags too |
| Also refuse every large constant | Refuses `flags & (1 << 60)`, which is exact |
| Track which values are rounded | Chosen (`BitOperations`). `&`, `<<` and `>>` of exact values are exact; `~`, `\|` and `^` are not above 2^53 |

The check uses the snapshot's bounds, and runs again in the driver, because a tile can commit between the leader's check and the acceptance.
The bounds cannot tell a rounded integer from a large float, so a bit operation on the latter is invalid too.

## Reused idempotency keys

A key that was reused with another query returned the first query's result. Comparing texts would refuse a retry that a client serialized in another
order, and the text of an old record is dropped when the history is full. So the record holds a fingerprint of the parsed JSON. It is no SHA-256,
since every command and executor parses queries, and it only has to tell one user's queries apart. Records without one are compared by text.
