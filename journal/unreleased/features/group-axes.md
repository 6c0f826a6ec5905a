# Group axes

A monthly climatology took 12 queries, or one query with monthly steps and a client that merged means, which is wrong without the counts and impossible for
a median. The goal was at most 1.2 times the time of a plain mean.

## Where the groups go

| Option | For | Against |
|---|---|---|
| Inside a cell, like a histogram's bins | The planner does not change | Every accumulator needs a second index. With 366 days, a block of 1 MiB has 238 cells, every task reaches every group, and a result that needs passes reads all tiles in each |
| **Beside the time step: a layer is a step and a group** | Accumulators, merging, kept states and recovery do not change. Passes over months read only those months' tiles | A block must be a box of the Zarr array |

Only the second was built. A block has whole trailing axes, times a divisor of the axis before them, so no layer is padding and a block's number follows from
its first layer by one division. An axis of prime length that does not fit gets one group per block.

A block gives up area for the groups that one instant can have (classes, intervals), down to 64 cells. A page is then split by position alone. It gives up none for calendar axes.

## Which blocks a tile reaches

The planner has only bounds. Interval arithmetic does not bound `month(time) % 12 // 3`. But a key that reads only calendar functions of `time` is constant within
a day, or an hour, so `Grouping` evaluates it once for each of up to 32 such periods. The same test drops tiles from the listing. A longer span, or any other key, reaches all groups.

The scan uses the ranges of a chunk's columns. A chunk within one month takes exactly the path of a chunk within one time step.

## Keys that vary within a chunk

A mean of 252 million readings at 1°, on 4 cores of a loaded machine; CPU-seconds of all nodes, medians of five alternating runs (`benchmarks/grouped_queries.py`).

| Lookup | No groups | 12 months | 6 classes | 10 intervals |
|---|---|---|---|---|
| Scalar: a table for small integers, else a binary search; an integer division for the block | 1.53 | 1.60 | 4.19 | 6.76 |
| Up to 32 groups: one vector pass per group; a product for the block | 1.49 | 1.59 | 2.87 | 2.58 |

The wrong guess was that a branch-free binary search over 11 edges would cost about 3 ns. The intervals cost 21 ns more per stored reading than the plain mean, and now 4.
The rest was not profiled. Axes of more than 32 groups keep the scalar lookup.
