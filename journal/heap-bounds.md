# Bounding a compute node's heap and resident memory

## Problem

In one run of CI, a burst of 500 queries over 4,000 tiles of 64 readings ended a node with `OutOfMemoryError`. Separately, compute nodes
exceeded their budget plus 200 MiB of resident memory in the archive day.

Figures are from one run each, on a shared machine with a load of 30 to 115 on 32 vCPUs. Live heap is the most that a full collection left
on any compute node; `jcmd GC.class_histogram` forced one about every second.

## What was on the heap

The first suspect was the estimate of a plan's size. It was right: 12 plans took 7.0 of their 8 MiB. Heap dumps showed the first two rows, a
harder burst the third and fourth, and reading the code the last.

| Cause | Size | Bound |
|---|---|---|
| A leak. A waiting task remembers the job that it was last compared with, and kept that after it started. While the queue never emptied, each job retained the one before it | 7,117 tasks of 136 queries, of which at most 24 were running: 40 MiB | The reference is cleared when the task starts |
| Parsed indexes and chunk plans of running jobs. Only a job's input bytes were counted, and an index takes 3 KB however small its tile is | 32 MiB in 4 jobs | A pool of a quarter of the buffers, from which a job reserves before it reads an index (`MetadataSize`) |
| Plans and accumulators both at their limits | A sixth more than the accumulators' memory | Plans borrow only unreserved memory, and the leader withholds what they have borrowed |
| Explanations, and the first page of tiles that each new driver fetches for its estimate | 35 MiB for 200 explanations | 2 and 4 at a time on a node |
| An open query's scanner and queued tasks. Drivers on all nodes can choose one node, and its queue grew with the square of its queries | 70 KB, and 4 KB a task | The leader charges 0.5 MiB per core for each query after the sixteenth, and windows stop growing there |

Peak live heap in MiB, on two nodes of 64 MiB with a heap of 88:

| Burst | Before | Without the leak | All bounds |
|---|---|---|---|
| The test's: 500 queries | 81 | 37 | 34 |
| The same, with one node paused every other second | 60 | **Out of memory** | 34 |
| 900 queries, and one node killed | | 60 | 36 |
| 500 explanations, 200 at a time | | 38 and 49 | 14 and 14 |
| 300 queries with dense replicas over 16,000 tiles, on three nodes of 256 MiB | | 248 of 272 | 195 of 248 |

The first row suggested that the leak was the whole cause; the second shows that it was not. The limit on explanations doubled their burst's
time, from 4.6 to 9.0 s side by side, and it took 51 s at the highest load. The metadata pool should not limit ordinary tiles: of 8,929 jobs in
the archive day on every fifth tile, the largest needed 1.1 of 16 MiB.

| Alternative for plans | Why not |
|---|---|
| Take their whole pool from the accumulators | It costs a fifth of that memory, also when no plan is large |
| Reserve them strictly, like accumulators | Queued drivers would hold what the head of the queue needs. So plans leave every request its minimum |
| Ignore plans only on an idle node | Small queries could keep some node busy for ever, and starve a query that needs all nodes |

A forced strategy that needs nearly a whole node can therefore still run beside a full pool of plans. The leader also learns of plans one heartbeat late.

## Resident memory

Native memory tracking of two nodes with two cores each, after the archive day on every fifth tile, in MiB:

| | 256 MiB | 1 GiB |
|---|---|---|
| Heap, all resident | 276 | 988 |
| Direct buffers: at the end, peak | 42, 61 | 82, 82 |
| Compiled code and its metadata | 38 | 46 |
| Classes, symbols and the shared archive | 50 | 49 |
| The JVM's files | 22 | 22 |
| Compiler arenas, peak | 25 | 27 |
| **Peak before**, of which tracking takes 3 | 460 and 464 | 1,204 and 1,207 |
| **Peak after** | 421 and 430 | 1,165 and 1,166 |
| The same on a later build, with kept states | 423 and 443 | 1,159 and 1,163 |
| Limit | 456 | 1,224 |

Nothing leaks. The sizing assumed that direct memory stays within the payload arena, at 5/8 of the buffers. It reaches their whole size,
probably because the arena fragments and cache writes hold their buffers after the job has ended.

| Option | Verdict |
|---|---|
| Less heap for the same accumulators | Rejected for small nodes: the last burst above left 24 MiB. Above 512 MiB, up to 16 MiB of the young generation's allowance went |
| A large maximum heap, with explicit collections at a lower level | Not built. One young collection can promote more than the margin |
| **24 MiB less for accumulators, and for the heap** | Chosen. At first a node of 256 MiB then refused the strategy study's replicas of 190 MB, so a forced strategy may now exceed the accumulator memory, up to the budget less the buffers |

The full archive had peaked at 1,245 MiB on nodes of 1 GiB. Their heap is now 40 MiB smaller, but that run was not repeated.

## What differs in 0.5.0

The figures above are of 846ce79. The releases had meanwhile bounded the same memory in their own way ([open queries](bugs/bug-K104-masked-burst.md),
[large inputs](bugs/bug-K105-rare-variables.md), [large indexes](bugs/bug-K106-large-tile-index.md)), and 0.5.0 keeps the stricter of each pair.

| Memory | 846ce79 | 0.5.0 |
|---|---|---|
| An open query | 0.5 MiB per core after the sixteenth query | An estimate from the query itself, in its reservation (`SessionMemory`) |
| A job above the index pool or the task pool | Ran alone, whatever its size | Is scanned in parts (`MultipartScan`). A part takes half of what the contributions leave, since each costs a seek per column |
| A large index | A copy per job | One copy, charged once |
| Idle scanners | Strong references: 100 to 300 KB per query, kind of task and worker | Weak references |
| A query with a base | Three scan plans, each with a mask index | One mask index; the two further plans are charged |

`ScanMemoryTest` scans eight encodings of a chunk of 16,384 readings, and then adds up the arrays that are reachable from the scanner and from the decoders. The
estimates, which predated refined coordinates and projections, were too low in two of its five grids. In KB:

| Grid | Scanner | Old estimate | New | Decoders | Old estimate | New |
|---|---|---|---|---|---|---|
| Aligned with the quanta | 196 | 258 | 307 | 295 | 362 | 362 |
| Unaligned, coarse; the same with a mask | 99 | 258 | 307 | 410 | 570 | 766 |
| Unaligned, fine | 214 | 258 | 307 | **701** | 570 | 766 |
| Projected | **319** | 258 | 438 | **692** | 570 | 766 |

A scan of footprints has further buffers, which are not measured or charged. No dataset can have footprints yet.
