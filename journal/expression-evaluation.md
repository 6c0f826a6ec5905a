# Expression evaluation

Expressions must be bit-exact, with missing values and three-valued logic, and fast from a query's first page.

## Generated code or fixed kernels

A fused loop generated per query saves the loads and stores between operations: 0.08 to 0.17 ns a reading each. It was not built.
Each new query would start in the interpreter, and vector code there costs seconds of throughput (see
[scan-compilation.md](scan-compilation.md)). The costliest benchmark expression has 18 kernel calls and takes 4.1 ns beyond decoding,
of which its 4 square roots (0.33 each) and 4 divisions (0.20 each) are a floor of 2.1. Fusion could save at most 1.5 ns on a
query that has about 3% of the benchmark's readings.

So `ProgramCompiler` lowers expressions to a few kernels that all queries share:

- `x * a + b` and `x * a + y * b` cover addition, subtraction, negation, scaling and division by a power of two.
- `r + (r - r)` turns an infinity into NaN and -0.0 into 0.0 without a comparison.
- A condition is a pair of bit sets, true and false, so `not` is free and `and` and `or` are word operations. Every comparison is
  `sign * x >= c` or `x == c`; one between two columns tests their difference.

Arithmetic kernels are plain loops. C2 vectorizes them to the speed of the Vector API (0.08 to 0.09 against 0.09 to 0.10 ns), and
they cannot box. Their weakness is the profile: after 6,600 queries on tiles of mostly a few dozen readings, the costly
expression took 5.4 and 8.2 ns in two JVMs, presumably because C2 unrolls less when trip counts are low.

## Bit operations

| `flags & 4`, ns per reading | AVX-512 | AVX2 |
|---|---|---|
| Adding 1.5 * 2^52 to expose the integer, with passes that check for fractions and large values | 0.46 | 0.67 |
| The same in one pass, for a constant mask | 0.21 to 0.31 | 0.32 |
| Plain loop through `int`; wrong from 2^31 | 0.13 to 0.19 | 0.23 |
| Plain loop through `long` | 0.12 to 0.17 | 0.67 |

The first version was chosen because AVX2 has no 64-bit conversion; it was no faster there than the scalar loop. The `long` loop
is exact for every operand and needs no fallback, so it stayed.

## Scalar functions

`log`, `sin`, `**` and the like must give the bits of `StrictMath`, which rules out the Vector API's own functions. Vector forms of its
algorithms would be one long kernel per function, each very slow until it is compiled; they were not built. But most variables are packed
in 16 bits, so a thread keeps its last 4,096 results (`ScalarKernel`). The time of a whole scan, relative to no cache:

| | `sst ** 4` | `exp(-sst / 300)` | `log(red)` | `log(radiance)`, float32 | `cos(radians(lat))`, float32 |
|---|---|---|---|---|---|
| Always cached | 0.19 | 0.51 | 0.66 | 1.18 | 1.12 |
| **A batch bypasses the cache once 3/4 of its lookups miss** | 0.22 | 0.50 | 0.83 | 1.05 | 0.97 |

## Using the tile index

Interval arithmetic over each chunk's column ranges skips the chunk if `where` cannot be true or all inputs are missing. It skips
`where` and its columns if it is always true, and replaces a constant column, or a coordinate that stays in one row or column, by a
fill. Readings that a filter removed are compressed away before the inputs are evaluated only if that saves more than it costs:
`log` takes about 16 ns.

## Checks

30,000 random expressions over 60 rows of extreme operands gave the same bits as a NumPy evaluation, and the same 1,709 syntax
errors as Python's parser. A nesting limit of 128 overflowed a 256 KiB stack in the parser; it is 48.
